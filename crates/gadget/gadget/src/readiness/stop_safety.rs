//! Whether finality continues without this signer (rule A20).

use borsh::BorshSerialize;
use pawl_certificate::{Member, ProtocolVersion, PublicKey, Seats};
use pawl_finality::election::Election;
use pawl_status::StopSafety;

use super::{Heartbeats, MemberState};
use crate::Context;

/// Returns `Unknown` if the answer depends on members without a recent heartbeat.
pub(crate) fn assess_stop_safety<M: BorshSerialize + Clone>(
    Context { lease_time, checkpoints, peers, .. }: &Context<M>,
    heartbeats: &Heartbeats,
    own_key: &PublicKey,
) -> StopSafety {
    let has_quorum_without_own_key = |counts_unknown: bool| {
        let get_missing_seats = |member: &Member| match heartbeats.get_member_state(
            peers,
            *lease_time,
            &member.public_key,
        ) {
            MemberState::Ready { missing_seats } => Some(missing_seats),
            MemberState::Unknown => counts_unknown.then_some([0; 2]),
            MemberState::NotReady => None,
        };
        checkpoints.iter_committees().enumerate().all(|(committee_index, committee)| {
            let Some(own_index) = committee.find_member(own_key) else { return true };
            let (members, quorum) = (&committee.get_record().members, committee.get_quorum());
            let own_seats = members[usize::from(own_index)].seats;
            // Votes are not relayed, so a member needs its own contact with a quorum without this key.
            let keeps_quorum = |member: &&Member| {
                get_missing_seats(member).is_some_and(|missing_seats| {
                    missing_seats[committee_index].saturating_add(own_seats + quorum)
                        <= committee.get_total_seats()
                })
            };
            let others = members.iter().filter(|member| member.public_key != *own_key);
            others.filter(keeps_quorum).map(|member| member.seats).sum::<Seats>() >= quorum
        }) && !is_needed_after_draw(&checkpoints.election, own_key, |member| {
            get_missing_seats(member).is_some()
        })
    };
    if has_quorum_without_own_key(false) {
        StopSafety::Safe
    } else if has_quorum_without_own_key(true) {
        StopSafety::Unknown
    } else {
        StopSafety::Unsafe
    }
}

/// Returns whether the next term, if it is not drawn yet, will need `own_key` by the shares of its stake table.
fn is_needed_after_draw(
    election: &Election,
    own_key: &PublicKey,
    is_voting: impl Fn(&Member) -> bool,
) -> bool {
    let context = election.get_context();
    let is_drawn = election.get_upcoming_committee().is_some()
        || !ProtocolVersion(context.get_version()).has_full_draw();
    let Some(table) = election.get_pending_stake().filter(|_| !is_drawn) else { return false };
    let (committee, seat_count) = (&context.committee, context.committee.get_total_seats());
    let seat_share = table.compute_seat_share(seat_count);
    let (mut own_amount, mut voting_amount, mut total) = (0, 0, 0);
    for entry in &table.entries {
        let member =
            committee.find_member(&entry.public_key).and_then(|it| committee.get_member(it).ok());
        let amount = u128::from(entry.amount.0);
        if entry.public_key == *own_key {
            own_amount = amount;
        } else if member.is_some_and(&is_voting) {
            voting_amount += amount;
        } else if member.is_none() && entry.amount < seat_share {
            // It sends no heartbeats, so the small keys that have seats represent it.
            continue;
        }
        total += amount;
    }
    own_amount > 0
        && voting_amount * u128::from(seat_count) < total * u128::from(committee.get_quorum())
}
