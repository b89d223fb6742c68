//! Verifies, keeps and relays the proofs behind a checkpoint's `stake_updates` (rule B17).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    DoubleSignEvidence, Hash, PublicKey, Signature, SignatureScheme, StakeUpdate, StakeUpdateKind,
    compute_resume_hash,
};
use pawl_gadget::{PAIRING_COST, Priority, StakeAction, Verification, count_bytes};
use pawl_peers::ConnectionId;

use crate::{BitcoinMessage, Context, ledger::Stakes};

/// Far above the size of two checkpoints that an honest signer would sign.
const MAX_PROOF_BYTES: usize = 32 << 10;
/// A proof that no checkpoint has applied is relayed again after this long.
const RELAY_INTERVAL: Duration = Duration::from_secs(10);
/// Of peers' proofs that await their verdict, for trusted links and for the others: 2 MiB each.
const MAX_PENDING_PROOFS: usize = 64;
pub(crate) const VERIFICATION_COST: Duration = PAIRING_COST.saturating_mul(2);

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum StakeProof {
    DoubleSign(Box<DoubleSignEvidence>),
    Resume { public_key: PublicKey, suspended_term: u64, signature: Box<Signature> },
}

impl From<StakeAction> for StakeProof {
    fn from(action: StakeAction) -> Self {
        match action {
            StakeAction::SubmitEvidence(evidence) => Self::DoubleSign(evidence),
            StakeAction::Resume { public_key, suspended_term, proof } => {
                Self::Resume { public_key, suspended_term, signature: proof }
            }
        }
    }
}

impl StakeProof {
    fn get_update(&self) -> StakeUpdate {
        match *self {
            Self::DoubleSign(ref evidence) => {
                StakeUpdate { public_key: evidence.public_key, kind: StakeUpdateKind::Exclude }
            }
            Self::Resume { public_key, .. } => {
                StakeUpdate { public_key, kind: StakeUpdateKind::Resume }
            }
        }
    }

    /// Returns whether the update would change the final stake.
    fn is_applicable(&self, stakes: &Stakes) -> bool {
        let stake = stakes.get_stake(&self.get_update().public_key).filter(|it| !it.is_forfeited);
        stake.is_some_and(|stake| match *self {
            Self::DoubleSign(_) => true,
            Self::Resume { suspended_term, .. } => stake.suspended_term == Some(suspended_term),
        })
    }

    fn is_valid(&self, scheme: &dyn SignatureScheme, chain_id: &Hash) -> bool {
        match self {
            Self::DoubleSign(evidence) => evidence.verify(scheme, chain_id).is_ok(),
            Self::Resume { public_key, suspended_term, signature } => scheme.verify_signature(
                public_key,
                &compute_resume_hash(chain_id, *suspended_term).0,
                signature,
            ),
        }
    }
}

pub(crate) struct ProofVerdict {
    proof: StakeProof,
    sender: Option<ConnectionId>,
    is_valid: bool,
    /// A clone of one of [`StakeProofs::pending_slots`].
    _slot: Option<Arc<()>>,
}

struct HeldProof {
    proof: StakeProof,
    verified_at: Duration,
    relay_at: Duration,
}

/// Holds at most one verified and applicable proof per staked key. Evidence replaces a resumption.
pub(crate) struct StakeProofs {
    scheme: Arc<dyn SignatureScheme>,
    proofs: BTreeMap<PublicKey, HeldProof>,
    /// By whether the sender is trusted. Each pending proof holds a clone.
    pending_slots: [Arc<()>; 2],
    now: Duration,
}

impl StakeProofs {
    pub fn new(scheme: Arc<dyn SignatureScheme>) -> Self {
        Self {
            scheme,
            proofs: BTreeMap::new(),
            pending_slots: [Arc::new(()), Arc::new(())],
            now: Duration::ZERO,
        }
    }

    /// Returns whether `proof` would be kept if it is valid.
    pub fn is_new(&self, stakes: &Stakes, proof: &StakeProof) -> bool {
        let held = self.proofs.get(&proof.get_update().public_key).map(|held| &held.proof);
        matches!(
            (held, proof),
            (None, _) | (Some(StakeProof::Resume { .. }), StakeProof::DoubleSign(_))
        ) && proof.is_applicable(stakes)
            && count_bytes(proof) <= MAX_PROOF_BYTES
    }

    /// The caller has charged [`VERIFICATION_COST`] to `sender`. Drops a peer's proof beyond
    /// [`MAX_PENDING_PROOFS`]; an honest peer sends it again.
    pub fn verify_proof(
        &self,
        context: &mut Context,
        sender: Option<ConnectionId>,
        proof: StakeProof,
    ) {
        let slot =
            sender.map(|it| self.pending_slots[usize::from(context.peers.is_trusted(it))].clone());
        if slot.as_ref().is_some_and(|slot| Arc::strong_count(slot) > MAX_PENDING_PROOFS + 1) {
            return;
        }
        let (scheme, chain_id) = (self.scheme.clone(), context.checkpoints.get_chain_id());
        context.start_verification(Verification::new(
            Priority::Chain,
            VERIFICATION_COST,
            move || ProofVerdict {
                is_valid: proof.is_valid(&*scheme, &chain_id),
                proof,
                sender,
                _slot: slot,
            },
        ));
    }

    pub fn handle_verdict(
        &mut self,
        context: &mut Context,
        stakes: &Stakes,
        verdict: ProofVerdict,
    ) {
        let ProofVerdict { proof, sender, is_valid, .. } = verdict;
        if is_valid && self.is_new(stakes, &proof) {
            let (key, now) = (proof.get_update().public_key, context.now);
            self.proofs.insert(key, HeldProof { proof, verified_at: now, relay_at: now });
            self.relay_proofs(context);
        } else if let Some(connection) = sender.filter(|_| !is_valid) {
            context.peers.disconnect(connection, "it sent an invalid proof for a stake update");
        }
    }

    /// Relays the proofs that are due.
    pub fn relay_proofs(&mut self, context: &mut Context) {
        self.now = context.now;
        for held in self.proofs.values_mut().filter(|held| held.relay_at <= self.now) {
            held.relay_at = self.now + RELAY_INTERVAL;
            context
                .peers
                .relay(&BitcoinMessage::StakeProof(held.proof.clone()).into(), |_, _| true);
        }
    }

    pub fn remove_inapplicable(&mut self, stakes: &Stakes) {
        self.proofs.retain(|_, held| held.proof.is_applicable(stakes));
    }

    pub fn list_updates(&self, min_age: Duration) -> Vec<StakeUpdate> {
        let proofs = self.proofs.values().filter(|held| held.verified_at + min_age <= self.now);
        proofs.map(|held| held.proof.get_update()).collect()
    }
}
