//! Evidence that members are alive: Sign signatures on the first checkpoint of the term. Rule A16.
//!
//! All members sign the same checkpoint, so one aggregate credits them however late each one is.

use std::{collections::BTreeMap, task::Poll};

use pawl_certificate::{MemberIndex, Participation, Signature, VerifiedCertificate};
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

/// The participation shares of one term.
#[derive(Debug, Default)]
pub(crate) struct ParticipationTracker {
    /// Verified only if this voter has to sign it.
    first_certificate: Option<Box<VerifiedCertificate>>,
    own_share: Option<Signature>,
    /// The newest height at which `own_share` was sent.
    sent_height: u64,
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

    /// Returns a verified aggregate that credits at least one more member, if there is one.
    pub fn poll_aggregate(
        &mut self,
        view: &View,
        outbox: &mut Outbox,
    ) -> StoreResult<Poll<Option<Participation>>> {
        if let Some((height, aggregate)) = &self.aggregate
            && *height == view.height
        {
            return Ok(Poll::Ready(aggregate.clone()));
        }
        let credited_members = &view.context.credited_members;
        self.shares.retain(|&member, _| !credited_members.contains(member));
        let Some(certificate) = view.get_first_certificate()? else { return Ok(Poll::Ready(None)) };
        let mut shares = Shares::default();
        if certificate.signers.iter().any(|member| !credited_members.contains(member)) {
            shares =
                Shares::from_verified(view.committee, certificate.signers, certificate.signature);
        }
        for (&member, &signature) in &self.shares {
            shares.add_share(view.committee, member, signature);
        }
        if shares.get_seats() == 0 {
            return Ok(Poll::Ready(None));
        }
        let (height, checkpoint_hash) =
            (certificate.checkpoint.height, certificate.checkpoint_hash);
        let check = Check::ParticipationShares { height, checkpoint_hash, shares };
        let purpose = Purpose::ParticipationShares { height: view.height };
        outbox.request_verification(view, purpose, || check);
        Ok(Poll::Pending)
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
