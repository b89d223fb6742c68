//! Evidence that members are alive: Sign signatures on the first checkpoint of the term. Rule A16.
//!
//! All members sign the same checkpoint, so one aggregate credits them however late each one is.
//! The aggregate of a seed group also gives the seed of a draw (rule C20).

use std::{collections::BTreeMap, task::Poll};

use pawl_certificate::{Certificate, MemberIndex, Participation, Signature, VerifiedCertificate};
use pawl_finality::draw_seed::iter_seed_groups;
use pawl_signer::SignRequest;
use pawl_store::StoreResult;

use crate::{
    VerifyResponse, VoterMessage,
    outbox::Outbox,
    requests::Purpose,
    shares::Shares,
    verification::{Check, Verified},
    view::View,
};

/// The proposers of this many final heights of the term get every share, for the slowest members.
const FINAL_HEIGHT_COUNT: u64 = 4;

/// Returns whether a new checkpoint of `round` may have `participation`, by its signers. Rules A16 and C20.
pub(crate) fn is_acceptable(
    view: &View,
    round: u32,
    participation: Option<&Participation>,
) -> bool {
    let signers = participation.map(|participation| &participation.signers);
    if view.context.needs_seed_group() {
        return iter_seed_groups(view.committee, round).any(|group| Some(&group) == signers);
    }
    let is_credited = |member| view.context.credited_members.contains(member);
    signers.is_none_or(|signers| !signers.iter().all(is_credited))
}

/// The participation shares of one term.
#[derive(Debug, Default)]
pub(crate) struct ParticipationTracker {
    /// Verified only if this voter has to sign it.
    first_certificate: Option<Box<VerifiedCertificate>>,
    own_share: Option<Signature>,
    /// The newest height at which `own_share` was sent.
    sent_height: u64,
    /// The newest round of the seed height in which `own_share` was sent.
    sent_seed_round: Option<u32>,
    /// The shares that members have sent, not yet verified.
    shares: BTreeMap<MemberIndex, Signature>,
    /// A height, and the `participation` of this voter's proposals at it.
    aggregate: Option<(u64, Option<Participation>)>,
}

impl ParticipationTracker {
    /// Sends this voter's share, once per height, until a checkpoint credits it.
    pub fn send_own_share(&mut self, view: &View, outbox: &mut Outbox) -> StoreResult<()> {
        let (record, height) = (view.committee.get_record(), view.height);
        let Some(own_index) = view.own_index else { return Ok(()) };
        let is_about_to_be_credited = height == record.first_height + 1
            && view.parent_certificate.is_some_and(|parent| parent.signers.contains(own_index));
        if self.sent_height == height
            || !view.may_sign()
            || height == record.first_height
            || is_about_to_be_credited
            || view.context.credited_members.contains(own_index)
            || view.certificates.get_newest().height >= record.last_height
        {
            return Ok(());
        }
        let Some(signature) = self.own_share else { return self.request_own_share(view, outbox) };
        self.sent_height = height;
        // This voter's own delay is unknown, so the distances double.
        let distances = (0..u64::BITS).map(|exponent| (1 << exponent) - 1);
        let upcoming_heights = distances.map(|distance: u64| height.saturating_add(distance));
        let final_heights = record.last_height.saturating_sub(FINAL_HEIGHT_COUNT - 1).max(height)
            ..=record.last_height;
        let proposers: Vec<_> = upcoming_heights
            .take_while(|&height| height <= record.last_height)
            .chain(final_heights)
            .map(|height| view.schedule.get_proposer(height, 0))
            .collect();
        let message = VoterMessage::Participation { height: record.first_height, signature };
        outbox.send_message(view, &proposers, message);
        Ok(())
    }

    /// Sends this voter's share to the proposers from `round` on, once per round, if their
    /// checkpoints need a seed group.
    pub fn send_seed_share(
        &mut self,
        view: &View,
        round: u32,
        outbox: &mut Outbox,
    ) -> StoreResult<()> {
        if !view.context.needs_seed_group()
            || self.sent_seed_round == Some(round)
            || view.own_index.is_none()
            || !view.may_sign()
            || view.certificates.get_newest().height >= view.height
        {
            return Ok(());
        }
        let Some(signature) = self.own_share else { return self.request_own_share(view, outbox) };
        self.sent_seed_round = Some(round);
        let mut proposers = view.list_backup_collectors(round);
        proposers.push(view.get_proposer(round));
        let height = view.committee.get_record().first_height;
        outbox.send_message(view, &proposers, VoterMessage::Participation { height, signature });
        Ok(())
    }

    fn request_own_share(&self, view: &View, outbox: &mut Outbox) -> StoreResult<()> {
        let first_height = view.committee.get_record().first_height;
        if let Some(certificate) = &self.first_certificate {
            let checkpoint_hash = certificate.checkpoint_hash;
            let purpose = Purpose::OwnParticipation { first_height, checkpoint_hash };
            outbox.request_signature(view, purpose, || SignRequest::Participation {
                certificate: certificate.clone(),
                committee: view.context.committee.clone(),
            });
        } else if let Some(certificate) = view.get_first_certificate()? {
            let purpose = Purpose::FirstCertificate { first_height };
            outbox.request_verification(view, purpose, || Check::Certificate(certificate));
        }
        Ok(())
    }

    pub fn set_first_certificate(&mut self, certificate: Box<VerifiedCertificate>) {
        self.first_certificate = Some(certificate);
    }

    pub fn set_own_share(&mut self, signature: Signature) {
        self.own_share = Some(signature);
    }

    pub fn add_share(&mut self, view: &View, member: MemberIndex, height: u64, share: Signature) {
        if height == view.committee.get_record().first_height && !view.is_excluded(member) {
            self.shares.insert(member, share);
        }
    }

    /// Returns the verified `participation` of a new checkpoint in `round`: that of a seed group if the
    /// height needs one, or else any that credits at least one more member.
    pub fn poll_aggregate(
        &mut self,
        view: &View,
        round: u32,
        outbox: &mut Outbox,
    ) -> StoreResult<Poll<Option<Participation>>> {
        if let Some((height, aggregate)) = &self.aggregate
            && *height == view.height
        {
            if is_acceptable(view, round, aggregate.as_ref()) {
                return Ok(Poll::Ready(aggregate.clone()));
            } else if aggregate.is_none() {
                // The keys of the group add up to the identity, so a repeated check would fail too.
                return Ok(Poll::Pending);
            }
        }
        let Some(certificate) = view.get_first_certificate()? else { return Ok(Poll::Ready(None)) };
        let shares = match view.context.needs_seed_group() {
            true => self.select_seed_group(view, round),
            false => self.select_uncredited_shares(view, &certificate),
        };
        if shares.get_seats() == 0 {
            return Ok(if is_acceptable(view, round, None) {
                Poll::Ready(None)
            } else {
                Poll::Pending
            });
        }
        let (height, checkpoint_hash) =
            (certificate.checkpoint.height, certificate.checkpoint_hash);
        let check = Check::ParticipationShares { height, checkpoint_hash, shares };
        let purpose = Purpose::ParticipationShares { height: view.height };
        outbox.request_verification(view, purpose, || check);
        Ok(Poll::Pending)
    }

    fn select_uncredited_shares(&self, view: &View, certificate: &Certificate) -> Shares {
        let is_new = |member| !view.context.credited_members.contains(member);
        let mut shares = Shares::default();
        if certificate.signers.iter().any(is_new) {
            let signers = certificate.signers.clone();
            shares = Shares::from_verified(view.committee, signers, certificate.signature);
        }
        for (&member, &signature) in self.shares.iter().filter(|(member, _)| is_new(**member)) {
            shares.add_share(view.committee, member, signature);
        }
        shares
    }

    /// Returns the shares of the first seed group of `round` that is complete, or none.
    fn select_seed_group(&self, view: &View, round: u32) -> Shares {
        let group = iter_seed_groups(view.committee, round)
            .find(|group| group.iter().all(|member| self.shares.contains_key(&member)));
        let mut shares = Shares::default();
        for member in group.unwrap_or_default().iter() {
            shares.add_share(view.committee, member, self.shares[&member]);
        }
        shares
    }

    /// Takes the result of [`Self::poll_aggregate`] at `height`.
    pub fn complete_aggregate(&mut self, height: u64, response: VerifyResponse) {
        self.shares.retain(|member, _| !response.invalid_members.contains(member));
        let aggregate = match response.result {
            Ok(Verified::Participation(aggregate)) => Some(*aggregate),
            _ => None,
        };
        self.aggregate = Some((height, aggregate));
    }
}
