//! Evidence that members are alive: Sign signatures on the first checkpoint of the term. Rule A16.
//!
//! All members sign the same checkpoint, so one aggregate credits them however late each one is.

use pawl_certificate::{Certificate, MemberIndex, Participation, Signature};
use pawl_store::StoreResult;

use super::{
    Step, VoteKind, VoterMessage, VoterOutput,
    shares::{Shares, Verifier},
};

/// The proposers of this many final heights of the term get every share, for the slowest members.
const FINAL_HEIGHT_COUNT: u64 = 4;

impl Step<'_> {
    /// Sends this voter's share, once per height, until a checkpoint credits it.
    pub fn send_participation(&mut self) -> StoreResult<()> {
        let (record, height) = (self.committee.get_record(), self.instance.height);
        let Some(own_index) = self.term.own_index else { return Ok(()) };
        if self.instance.has_sent_participation || !self.may_sign() {
            return Ok(());
        }
        self.instance.has_sent_participation = true;
        let parent_certificate = self.instance.parent_certificate.as_ref();
        let is_about_to_be_credited = height == record.first_height + 1
            && parent_certificate.is_some_and(|parent| parent.signers.contains(own_index));
        if height == record.first_height
            || is_about_to_be_credited
            || self.context.credited_members.contains(own_index)
            || self.certificates.get_newest().height >= record.last_height
        {
            return Ok(());
        }
        let Some(signature) = self.sign_participation()? else { return Ok(()) };
        // This voter's own delay is unknown, so the distances double.
        let distances = (0..u64::BITS).map(|exponent| (1 << exponent) - 1);
        let upcoming_heights = distances.map(|distance: u64| height.saturating_add(distance));
        let final_heights = record.last_height.saturating_sub(FINAL_HEIGHT_COUNT - 1).max(height)
            ..=record.last_height;
        let proposers: Vec<_> = upcoming_heights
            .take_while(|&height| height <= record.last_height)
            .chain(final_heights)
            .map(|height| self.term.schedule.get_proposer(height, 0))
            .collect();
        let message = VoterMessage::Participation { height: record.first_height, signature };
        self.send_message(&proposers, message);
        Ok(())
    }

    fn sign_participation(&mut self) -> StoreResult<Option<Signature>> {
        if self.term.own_participation.is_none()
            && let Some(certificate) = self.get_first_certificate()?
            && let Ok(certificate) = certificate.verify(self.scheme, self.committee)
            && let Ok(signature) = self.signer.sign_participation(&certificate, self.committee)
        {
            self.term.own_participation = Some(signature);
            self.outputs.push_back(VoterOutput::Signed {
                kind: VoteKind::Sign,
                height: certificate.checkpoint.height,
                round: None,
                checkpoint_hash: certificate.checkpoint_hash,
            });
        }
        Ok(self.term.own_participation)
    }

    pub fn receive_participation(
        &mut self,
        member: MemberIndex,
        height: u64,
        signature: Signature,
    ) {
        if height == self.committee.get_record().first_height
            && !self.peers.culprits.contains_key(&self.get_key(member))
        {
            self.term.participation_shares.insert(member, signature);
        }
    }

    /// Returns an aggregate that credits at least one more member, if there is one.
    pub fn create_participation(&mut self) -> StoreResult<Option<Participation>> {
        let credited_members = &self.context.credited_members;
        self.term.participation_shares.retain(|&member, _| !credited_members.contains(member));
        let Some(certificate) = self.get_first_certificate()? else { return Ok(None) };
        let mut shares = Shares::default();
        if certificate.signers.iter().any(|member| !credited_members.contains(member)) {
            shares =
                Shares::from_verified(self.committee, certificate.signers, certificate.signature);
        }
        for (&member, &signature) in &self.term.participation_shares {
            shares.add_share(self.committee, member, signature);
        }
        let message = certificate.checkpoint_hash;
        let verifier = Verifier { scheme: self.scheme, committee: self.committee, message };
        let culprits = shares.remove_invalid(&verifier);
        self.term.participation_shares.retain(|member, _| !culprits.contains(member));
        self.report_invalid_shares(culprits);
        let height = certificate.checkpoint.height;
        let sum = shares.compute_sum(self.scheme);
        let Some((signers, signature)) = sum else { return Ok(None) };
        // Valid shares have an invalid sum if their keys add up to the identity. No honest key is
        // among such keys, and proposing the sum would make this voter a culprit (rule A9).
        let participation = Participation { height, signers, signature };
        Ok(self.verify_participation(&participation)?.then_some(participation))
    }

    pub fn verify_participation(&self, participation: &Participation) -> StoreResult<bool> {
        let Participation { height, signers, signature } = participation;
        Ok(self.get_first_certificate()?.is_some_and(|certificate| {
            let message = &certificate.checkpoint_hash;
            *height == certificate.checkpoint.height
                && signers.iter().any(|member| !self.context.credited_members.contains(member))
                && self.committee.verify_aggregate(self.scheme, signers, message, signature).is_ok()
        }))
    }

    /// Returns `None` at the first height of the term.
    fn get_first_certificate(&self) -> StoreResult<Option<Certificate>> {
        let first_height = self.committee.get_record().first_height;
        if self.instance.height > first_height {
            self.certificates.get_certificate(first_height)
        } else {
            Ok(None)
        }
    }
}
