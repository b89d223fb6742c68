//! Every pairing that a voter needs, as a value that can run on any thread.

use std::sync::Arc;

use pawl_certificate::{
    Certificate, Checkpoint, Committee, Hash, MemberIndex, Participation, PublicKey, Signature,
    SignatureScheme, SignerSet, VerifiedCertificate, VerifyError,
};
use pawl_signer::{Quorum, Statement, VerifiedQuorum};

use crate::shares::{Shares, Verifier};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Check {
    Quorum(Quorum),
    Certificate(Certificate),
    Signature {
        key: PublicKey,
        message: Hash,
        signature: Signature,
    },
    /// The signatures within a new checkpoint. `participation` covers `first_checkpoint_hash`.
    Proposal {
        /// The proposer's key, if the height needs a `vrf_proof`.
        vrf_key: Option<PublicKey>,
        checkpoint: Checkpoint,
        first_checkpoint_hash: Hash,
    },
    VoteShares {
        statement: Statement,
        shares: Shares,
    },
    SignShares {
        checkpoint: Checkpoint,
        shares: Shares,
    },
    ParticipationShares {
        height: u64,
        checkpoint_hash: Hash,
        shares: Shares,
    },
}

/// What a successful [`Check`] yields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Verified {
    Quorum(Box<VerifiedQuorum>),
    Certificate(Box<VerifiedCertificate>),
    Participation(Box<Participation>),
    Signatures,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VerifyRequest {
    committee: Arc<Committee>,
    check: Box<Check>,
}

/// The result of [`VerifyRequest::run`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifyResponse {
    pub(crate) result: Result<Verified, VerifyError>,
    /// The senders of invalid shares.
    pub(crate) invalid_members: Vec<MemberIndex>,
    /// The other shares, if their first sum was invalid.
    pub(crate) valid_shares: Option<Box<Shares>>,
}

impl VerifyResponse {
    fn from_result(result: Result<Verified, VerifyError>) -> Self {
        Self { result, invalid_members: Vec::new(), valid_shares: None }
    }
}

impl VerifyRequest {
    pub(crate) fn new(committee: Arc<Committee>, check: Check) -> Self {
        Self { committee, check: Box::new(check) }
    }

    /// Returns the cost of [`Self::run`] in pairings, unless it has to find invalid shares. A
    /// request that costs at most 1 never takes longer.
    pub fn count_pairings(&self) -> u32 {
        match &*self.check {
            Check::Proposal { vrf_key, checkpoint, .. } => {
                u32::from(vrf_key.is_some()) + u32::from(checkpoint.participation.is_some())
            }
            Check::Quorum(_) | Check::Certificate(_) | Check::Signature { .. } => 1,
            // Adding up the shares takes about as long as the pairing.
            Check::VoteShares { .. }
            | Check::SignShares { .. }
            | Check::ParticipationShares { .. } => 2,
        }
    }

    pub fn run(self, scheme: &dyn SignatureScheme) -> VerifyResponse {
        let committee = &*self.committee;
        let verify_quorum =
            |quorum: Quorum| Ok(Verified::Quorum(Box::new(quorum.verify(scheme, committee)?)));
        let verify_certificate = |certificate: Certificate| {
            Ok(Verified::Certificate(Box::new(certificate.verify(scheme, committee)?)))
        };
        let verify_signature = |name, key: &PublicKey, message: Hash, signature: &Signature| {
            let is_valid = scheme.verify_signature(key, &message.0, signature);
            is_valid.then_some(Verified::Signatures).ok_or(VerifyError::InvalidSignature(name))
        };
        let create_verifier = |message| Verifier { scheme, committee, message };
        match *self.check {
            Check::Quorum(quorum) => VerifyResponse::from_result(verify_quorum(quorum)),
            Check::Certificate(value) => VerifyResponse::from_result(verify_certificate(value)),
            Check::Signature { key, message, signature } => VerifyResponse::from_result(
                verify_signature("signature", &key, message, &signature),
            ),
            Check::Proposal { vrf_key, checkpoint, first_checkpoint_hash: message } => {
                let input = Checkpoint::compute_vrf_input(&checkpoint.chain_id, checkpoint.height);
                let result = vrf_key.map_or(Ok(Verified::Signatures), |key| {
                    verify_signature("vrf_proof", &key, input, &checkpoint.vrf_proof)
                });
                VerifyResponse::from_result(result.and_then(|verified| {
                    if let Some(Participation { signers, signature, .. }) =
                        &checkpoint.participation
                    {
                        committee.verify_aggregate(scheme, signers, &message, signature)?;
                    }
                    Ok(verified)
                }))
            }
            Check::VoteShares { statement, shares } => {
                let message = statement.compute_signing_hash(&committee.get_record().chain_id);
                aggregate_shares(shares, &create_verifier(message), |signers, signature| {
                    verify_quorum(Quorum { statement, signers, signature })
                })
            }
            Check::SignShares { checkpoint, shares } => {
                let checkpoint_hash = checkpoint.compute_hash();
                aggregate_shares(shares, &create_verifier(checkpoint_hash), |signers, signature| {
                    let checkpoint = checkpoint.clone();
                    verify_certificate(Certificate {
                        checkpoint,
                        checkpoint_hash,
                        signers,
                        signature,
                    })
                })
            }
            Check::ParticipationShares { height, checkpoint_hash, shares } => {
                aggregate_shares(shares, &create_verifier(checkpoint_hash), |signers, signature| {
                    committee.verify_aggregate(scheme, &signers, &checkpoint_hash, &signature)?;
                    Ok(Verified::Participation(Box::new(Participation {
                        height,
                        signers,
                        signature,
                    })))
                })
            }
        }
    }
}

/// Passes the sum of `shares` to `verify_sum`. If that fails, removes the invalid shares and tries
/// again. Valid shares still have an invalid sum if their keys add up to the identity. Rule A9.
fn aggregate_shares(
    mut shares: Shares,
    verifier: &Verifier,
    verify_sum: impl Fn(SignerSet, Signature) -> Result<Verified, VerifyError>,
) -> VerifyResponse {
    let try_sum = |shares: &Shares| {
        let sum = shares.compute_sum(verifier.scheme);
        let (signers, signature) = sum.ok_or(VerifyError::InvalidSignature("the sum of shares"))?;
        verify_sum(signers, signature)
    };
    let result = try_sum(&shares);
    if result.is_ok() {
        return VerifyResponse::from_result(result);
    }
    let invalid_members = shares.remove_invalid(verifier);
    VerifyResponse {
        result: try_sum(&shares),
        invalid_members,
        valid_shares: Some(Box::new(shares)),
    }
}
