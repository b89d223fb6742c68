//! Which linked members can vote now (rule A20). A link alone may lead to a signer that is syncing or hangs.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use borsh::BorshSerialize;
use pawl_agreement::VoterMessage;
use pawl_certificate::{PublicKey, Seats};
use pawl_peers::ConnectionId;

use crate::{CheckpointChain, Context, Message, lag::TOLERATED_LAG_HEIGHTS};

const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The heartbeats per second that a node gets from one committee, which divides them by seats.
const MAX_HEARTBEAT_RATE: u32 = 32;
/// Evidence is valid for its member's heartbeat interval plus this, which covers one lost heartbeat.
const HEARTBEAT_MARGIN: Duration = Duration::from_secs(2);
/// A link's first signature may be from an earlier process, and its second from a guard that still
/// has a Sign-only height (rule G7).
const IGNORED_SIGNATURE_COUNT: u64 = 2;

#[derive(Default)]
struct LinkEvidence {
    /// The member counts as voting before this time.
    voting_until: Duration,
    /// When the newest heartbeat expires, even one that names no height.
    contact_until: Option<Duration>,
    /// The seats of the current and the next committee whose votes the member does not get, except this key's.
    missing_seats: [Seats; 2],
    /// The member's signatures in certificates that arrived after a lease younger than the link.
    signature_count: u64,
}

#[derive(Default)]
pub(crate) struct VotingMembers {
    links: BTreeMap<ConnectionId, LinkEvidence>,
    observed_height: u64,
    heartbeat_at: Duration,
}

impl VotingMembers {
    /// Tells the members whether `own_key` can vote, if it is a member and its interval has passed.
    pub fn send_heartbeat<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        own_key: &PublicKey,
        can_vote: bool,
    ) {
        if context.now >= self.heartbeat_at
            && let Some(interval) = compute_heartbeat_interval(&context.checkpoints, own_key)
        {
            self.heartbeat_at = context.now + interval;
            let height = if can_vote { context.checkpoints.get_executed().height + 1 } else { 0 };
            // A link that has carried no heartbeat may be new, or lead to an earlier release.
            let is_silent = |link: &ConnectionId| {
                self.links
                    .get(link)
                    .is_some_and(|it| it.contact_until.is_some() && it.voting_until <= context.now)
            };
            let is_missing = |key: &PublicKey| {
                key != own_key && context.peers.get_signer_links(key).iter().all(is_silent)
            };
            let missing_members =
                Vec::from_iter(context.checkpoints.iter_committees().map(|committee| {
                    Vec::from_iter(
                        committee
                            .get_record()
                            .members
                            .iter()
                            .filter(|it| is_missing(&it.public_key)),
                    )
                }));
            let heartbeats =
                Vec::from_iter(context.peers.iter().filter_map(|(connection, peer)| {
                    let recipient = peer
                        .signer
                        .filter(|key| key != own_key && context.checkpoints.is_member(key))?;
                    let missing_seats = missing_members.iter().map(|members| {
                        members
                            .iter()
                            .filter(|it| it.public_key != recipient)
                            .map(|it| it.seats)
                            .sum()
                    });
                    Some((connection, VoterMessage::create_heartbeat(height, missing_seats)))
                }));
            for (connection, heartbeat) in heartbeats {
                context.peers.send(connection, Message::Voter(Arc::new(heartbeat)));
            }
        }
    }

    pub fn receive_heartbeat<M>(
        &mut self,
        Context { now, checkpoints, .. }: &Context<M>,
        connection: ConnectionId,
        sender: &PublicKey,
        (height, missing_seats): (u64, [Seats; 2]),
    ) {
        let Some(interval) = compute_heartbeat_interval(checkpoints, sender) else { return };
        let expires_at = *now + interval + HEARTBEAT_MARGIN;
        let min_height =
            checkpoints.get_certified_height().saturating_sub(TOLERATED_LAG_HEIGHTS) + 1;
        let evidence = self.links.entry(connection).or_default();
        evidence.contact_until = Some(expires_at);
        evidence.missing_seats = missing_seats;
        evidence.voting_until = if height >= min_height { expires_at } else { Duration::ZERO };
    }

    /// Records the signers of the newest certificate, for the links that carry no heartbeats.
    pub fn observe_certificate<M: BorshSerialize + Clone>(
        &mut self,
        Context { now, lease_time, checkpoints, peers, .. }: &Context<M>,
    ) {
        let committee = checkpoints.get_committee();
        let Some(certificate) = checkpoints.get_certificates().get_newest_certificate() else {
            return;
        };
        let checkpoint = &certificate.checkpoint;
        if checkpoint.height <= self.observed_height
            || checkpoint.committee_hash != committee.get_hash()
        {
            return;
        }
        self.observed_height = checkpoint.height;
        // The certificate is younger than the lease.
        let Some(max_age) = peers.get_leases().get_age(*lease_time) else { return };
        for index in certificate.signers.iter() {
            let key = committee.get_record().members[usize::from(index)].public_key;
            let interval = compute_heartbeat_interval(checkpoints, &key).expect("it is a member");
            for &connection in peers.get_signer_links(&key) {
                let evidence = self.links.entry(connection).or_default();
                if evidence.contact_until.is_none()
                    && peers.get(connection).is_some_and(|peer| peer.opened_at + max_age <= *now)
                {
                    evidence.signature_count += 1;
                    if evidence.signature_count > IGNORED_SIGNATURE_COUNT {
                        evidence.voting_until = *now + interval + HEARTBEAT_MARGIN;
                    }
                }
            }
        }
    }

    pub fn remove_link(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
    }

    pub fn is_voting<M: BorshSerialize + Clone>(
        &self,
        context: &Context<M>,
        member: &PublicKey,
    ) -> bool {
        let mut links = context.peers.get_signer_links(member).iter();
        links.any(|link| self.is_link_voting(context.now, *link))
    }

    /// Returns the seats of the committee at `committee_index` whose votes `member` does not get, or
    /// `None` if `member` is not voting.
    pub fn get_missing_seats<M: BorshSerialize + Clone>(
        &self,
        context: &Context<M>,
        member: &PublicKey,
        committee_index: usize,
    ) -> Option<Seats> {
        let links = context.peers.get_signer_links(member).iter();
        let voting_links = links.filter(|link| self.is_link_voting(context.now, **link));
        voting_links.map(|link| self.links[link].missing_seats[committee_index]).max()
    }

    pub fn is_link_voting(&self, now: Duration, connection: ConnectionId) -> bool {
        self.links.get(&connection).is_some_and(|it| now < it.voting_until)
    }

    /// Returns whether `member` has a link on which the heartbeats have not stopped.
    pub fn has_contact<M: BorshSerialize + Clone>(
        &self,
        context: &Context<M>,
        now: Duration,
        member: &PublicKey,
    ) -> bool {
        context.peers.get_signer_links(member).iter().any(|link| {
            self.links.get(link).and_then(|it| it.contact_until).is_none_or(|end| now < end)
        })
    }
}

/// Returns `None` if `key` has no seat in the current or the next committee. The interval is in whole
/// seconds, as are the ticks that send heartbeats.
fn compute_heartbeat_interval(checkpoints: &CheckpointChain, key: &PublicKey) -> Option<Duration> {
    let intervals = checkpoints.iter_committees().filter_map(|committee| {
        let seats = committee.get_member(committee.find_member(key)?).ok()?.seats;
        Some(
            MIN_HEARTBEAT_INTERVAL
                * committee.get_total_seats().div_ceil(MAX_HEARTBEAT_RATE * seats),
        )
    });
    intervals.min()
}
