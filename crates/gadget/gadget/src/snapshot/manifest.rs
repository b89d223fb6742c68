//! The messages of snapshot sync, and the verification of a manifest against a trusted committee.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Certificate, Committee, CommitteeRecord, HandoffProof, Hash, ProtocolVersion, SignatureScheme,
    StateRoot, VerifyError, compute_accumulator_leaf, merkle,
};
use pawl_finality::{accumulator::fold_peaks, election::TermStartState, leaves::LeafProof};
use pawl_peers::decode_list;

use crate::{
    RequestId,
    state_root::{compute_election_hash, compute_manifest_root},
};

pub(super) const MAX_PAGE_HANDOFFS: usize = 64;
pub(super) const MAX_REQUEST_CHUNKS: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum SnapshotMessage {
    Request {
        id: RequestId,
        request: SnapshotRequest,
    },
    Response {
        id: RequestId,
        response: Box<SnapshotResponse>,
    },
    /// Follows the empty answer to a request for certificates below this height.
    Pruned {
        first_retained_height: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum SnapshotRequest {
    /// The certificate at this height, and the record that signed it.
    Checkpoint { height: u64 },
    /// The newest certified snapshot, and what links it to the record of `trusted_term`.
    Manifest { trusted_term: u64 },
    /// The leaf at `height` of the accumulator of the first `size` checkpoints.
    Leaf { height: u64, size: u64 },
    /// A prefix of these chunks.
    Chunks(#[borsh(deserialize_with = "decode_list::<_, _, MAX_REQUEST_CHUNKS>")] Vec<Hash>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum SnapshotResponse {
    Unavailable,
    Checkpoint(Box<(Certificate, CommitteeRecord)>),
    Manifest(ManifestPage),
    Leaf(LeafProof),
    /// The encodings that the chunks' hashes cover.
    Chunks(#[borsh(deserialize_with = "decode_list::<_, _, MAX_REQUEST_CHUNKS>")] Vec<Vec<u8>>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ManifestPage {
    /// The last certificate of each term from the trusted one on, and the record that it names.
    #[borsh(deserialize_with = "decode_list::<_, _, MAX_PAGE_HANDOFFS>")]
    pub handoffs: Vec<(Certificate, CommitteeRecord)>,
    /// `None` if the page is full before the snapshot's term.
    pub manifest: Option<Box<Manifest>>,
    /// If that term precedes the trusted one, the path of the root's checkpoint in the trusted record.
    pub accumulator_path: Vec<Hash>,
}

/// All of a snapshot but its chunks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The checkpoint after which the state was frozen.
    pub handoff: Certificate,
    /// The record that signed `handoff`.
    pub previous_committee: CommitteeRecord,
    /// The checkpoint that states the root (rule M1).
    pub root_certificate: Certificate,
    pub election: TermStartState,
    pub chunk_hashes: Vec<Hash>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ManifestError {
    #[error(transparent)]
    Verification(#[from] VerifyError),
    #[error("{0}")]
    Mismatch(&'static str),
}

fn require(condition: bool, reason: &'static str) -> Result<(), ManifestError> {
    condition.then_some(()).ok_or(ManifestError::Mismatch(reason))
}

impl ManifestPage {
    /// Returns the newest committee that the page leads to from `trusted`. Rule N3.
    pub(super) fn verify(
        &self,
        scheme: &dyn SignatureScheme,
        mut trusted: Arc<Committee>,
    ) -> Result<Arc<Committee>, ManifestError> {
        for (certificate, committee) in self.handoffs.iter().cloned() {
            trusted = Arc::new(HandoffProof { certificate, committee }.verify(scheme, &trusted)?);
        }
        let Some(manifest) = &self.manifest else {
            return require(!self.handoffs.is_empty(), "the page is empty").map(|()| trusted);
        };
        let committee = Committee::new(manifest.election.committee.clone())?;
        let root_certificate = manifest.root_certificate.clone().verify(scheme, &committee)?;
        let (record, height) = (trusted.get_record(), root_certificate.checkpoint.height);
        let leaf = compute_accumulator_leaf(&root_certificate.checkpoint_hash);
        require(
            committee.get_hash() == trusted.get_hash()
                || merkle::fold_path(leaf, height, record.accumulator_size, &self.accumulator_path)
                    == Some(record.accumulator_root),
            "its root is not on the trusted history",
        )?;
        manifest.verify_contents(scheme).map(|()| trusted)
    }
}

impl Manifest {
    pub fn get_height(&self) -> u64 {
        self.handoff.checkpoint.height
    }

    pub(crate) fn compute_election_hash(&self) -> Hash {
        let TermStartState { stake_table, pending_announcement, .. } = &self.election;
        compute_election_hash(self.handoff.checkpoint_hash, stake_table, *pending_announcement)
    }

    /// Checks each field against `root_certificate` and the record that signed it.
    fn verify_contents(&self, scheme: &dyn SignatureScheme) -> Result<(), ManifestError> {
        let (handoff, height) = (&self.handoff.checkpoint, self.get_height());
        require(
            ProtocolVersion(handoff.version).has_snapshots(),
            "it precedes protocol version 3",
        )?;
        self.handoff.clone().verify(scheme, &Committee::new(self.previous_committee.clone())?)?;
        let root = compute_manifest_root(self.compute_election_hash(), &self.chunk_hashes);
        require(
            self.root_certificate.checkpoint.state_root == Some(StateRoot { height, root }),
            "it does not have the certified state root",
        )?;
        let TermStartState { committee, accumulator_peaks: peaks, .. } = &self.election;
        require(
            peaks.len() == height.count_ones() as usize
                && fold_peaks(peaks) == Some(committee.accumulator_root),
            "its peaks do not have the record's accumulator_root",
        )
    }
}
