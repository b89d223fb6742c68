//! What the executed checkpoints determine about the next one.

use std::{sync::Arc, task::Poll};

use pawl_certificate::{
    Announcement, BlockId, Checkpoint, Committee, CommitteeRecord, DefenseWindow, Hash, Parameters,
    ProtocolVersion, Signature, SignerSet, StateRoot,
};

use crate::{ExecutionResult, draw_seed::DrawSeed, election::create_committee, inclusion};

/// At most this many checkpoints of a term have a `vrf_proof`. Rule C4.
const SEEDING_HEIGHT_COUNT: u64 = 300;
/// The same in versions 3 and 4.
const LEGACY_SEEDING_HEIGHT_COUNT: u64 = 32;

/// All that agreement on the next height needs to know of the heights before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HeightContext {
    /// The newest executed checkpoint.
    pub parent: Checkpoint,
    pub parent_hash: Hash,
    /// The block of an existing work chain that takes the place of the pivot of checkpoint 0.
    pub anchor: Option<BlockId>,
    /// The committee for `parent.height + 1`.
    pub committee: Arc<Committee>,
    /// The parameters that govern that height.
    pub parameters: Parameters,
    /// The change that is certified and has not taken effect.
    pub pending_announcement: Option<Announcement>,
    /// If that height is a handoff, the next term's record except for its version and time.
    pub successor: Option<Arc<CommitteeRecord>>,
    /// The members of `committee` whose participation this term's checkpoints have shown.
    pub credited_members: SignerSet,
    /// The score and the proofs of rule C20, as of `parent`.
    pub draw_seed: DrawSeed,
    /// The `state_root` of the next checkpoint. Pending while this node lacks a root that is due.
    pub state_root: Poll<Option<StateRoot>>,
    /// The newest defense window before version 3, also after its end. No checkpoint of version 1 records it.
    pub defense: Option<DefenseWindow>,
}

impl HeightContext {
    /// Returns the protocol version that governs the next height.
    pub fn get_version(&self) -> u16 {
        self.committee.get_record().version
    }

    /// Returns the height of this term that draws the next committee. Rule C4.
    pub fn get_seed_height(&self) -> u64 {
        self.committee.get_record().first_height - 1 + self.parameters.term_length / 2
    }

    /// Returns whether the next checkpoint has a `vrf_proof` other than zero. Rule C4.
    pub fn needs_vrf_proof(&self) -> bool {
        let distance = self.get_seed_height().checked_sub(self.parent.height + 1);
        let height_count =
            if self.has_scored_seed() { SEEDING_HEIGHT_COUNT } else { LEGACY_SEEDING_HEIGHT_COUNT };
        !ProtocolVersion(self.get_version()).has_seeding_window()
            || distance.is_some_and(|it| it < height_count) && !self.has_complete_score()
    }

    /// Returns whether the next checkpoint's `participation` must be that of a seed group. Rule C20.
    ///
    /// In a term of under 4 heights, no checkpoint precedes the seed height for a group to sign.
    pub fn needs_seed_group(&self) -> bool {
        let height = self.parent.height + 1;
        self.has_scored_seed()
            && height == self.get_seed_height()
            && height > self.committee.get_record().first_height
            && !self.has_complete_score()
    }

    pub(crate) fn has_complete_score(&self) -> bool {
        self.draw_seed.is_complete(self.parameters.term_length)
    }

    /// Returns whether rule C20 gives the seed of this term's draw.
    pub(crate) fn has_scored_seed(&self) -> bool {
        ProtocolVersion(self.get_version()).has_scored_seed()
    }

    /// Returns the newest block that `checkpoint` makes final.
    pub fn get_pivot_of(&self, checkpoint: &Checkpoint) -> BlockId {
        self.anchor.filter(|_| checkpoint.height == 0).unwrap_or(checkpoint.get_pivot())
    }

    pub fn get_parent_pivot(&self) -> BlockId {
        self.get_pivot_of(&self.parent)
    }

    /// Returns the certified time of `parent`, which at height 0 is the time of the genesis.
    pub fn get_parent_time_ms(&self) -> u64 {
        self.parent.time_ms.max(self.committee.get_record().time_ms)
    }

    /// Returns whether the next height is in a defense window.
    pub fn is_defending(&self) -> bool {
        match ProtocolVersion(self.parent.version).has_timed_defense() {
            false => inclusion::is_defending(self.defense, self.parent.height + 1),
            true => self.parent.time_ms < self.parent.defense_end_ms,
        }
    }

    /// Returns whether the next checkpoint may withdraw the requirement of `parent`. Rule I9.
    pub fn allows_withdrawal(&self) -> bool {
        ProtocolVersion(self.get_version()).has_requirement_withdrawal()
    }

    /// Rule I4. Returns the `defense` and `defense_end_ms` of a child of `parent` that has
    /// `required_block` and `time_ms`.
    pub fn compute_defense_fields(
        &self,
        required_block: Option<Hash>,
        time_ms: u64,
    ) -> (Option<DefenseWindow>, u64) {
        let Self { parent, parameters, .. } = self;
        if !ProtocolVersion(self.get_version()).has_timed_defense() {
            let window = inclusion::compute_window(
                self.defense,
                parent,
                required_block,
                &parameters.defense,
            );
            return (
                window.filter(|_| ProtocolVersion(self.get_version()).has_certified_defense()),
                0,
            );
        }
        let starts_window = match self.is_defending() {
            true => !ProtocolVersion(parent.version).has_timed_defense(),
            false => required_block.is_some() && required_block != parent.required_block,
        };
        let new_end_ms = time_ms.saturating_add(parameters.defense_window_ms);
        (None, if starts_window { new_end_ms } else { parent.defense_end_ms })
    }

    /// Returns the announcement that takes effect after the next checkpoint.
    pub fn get_due_announcement(&self) -> Option<Announcement> {
        let parameters = self.successor.as_ref()?.parameters?;
        self.pending_announcement
            .filter(|announcement| announcement.get_effective_parameters() == parameters)
    }

    /// Returns the committee for `parent.height + 2`, if the child of `parent` has `time_ms`. A handoff
    /// names a record of `version`, or of the announced version if that is later.
    pub fn create_next_committee(&self, version: u16, time_ms: u64) -> Arc<Committee> {
        let Some(record) = self.successor.as_deref() else { return self.committee.clone() };
        let version = version.max(record.version);
        Arc::new(create_committee(version, CommitteeRecord { time_ms, ..record.clone() }))
    }

    /// Returns the committee that the child `checkpoint` names as next, if it may name that one.
    /// A handoff of version 1 chooses between the records of versions 1 and 2.
    pub fn find_next_committee(&self, checkpoint: &Checkpoint) -> Option<Arc<Committee>> {
        (self.get_version()..=self.get_version().max(2))
            .map(|version| self.create_next_committee(version, checkpoint.time_ms))
            .find(|committee| committee.get_hash() == checkpoint.next_committee_hash)
    }

    /// Returns the child of `parent` at `pivot`, with its time, the due state root and no other optional field.
    /// `vrf_proof` is ignored at a height that needs none.
    pub fn create_checkpoint(
        &self,
        pivot: BlockId,
        execution: ExecutionResult,
        round: u32,
        vrf_proof: Signature,
    ) -> Checkpoint {
        let vrf_proof = if self.needs_vrf_proof() { vrf_proof } else { Signature::ZERO };
        let (version, time_ms) = (self.get_version(), self.get_parent_time_ms());
        let (defense, defense_end_ms) = self.compute_defense_fields(None, time_ms);
        Checkpoint {
            version,
            chain_id: self.parent.chain_id,
            height: self.parent.height + 1,
            parent_hash: self.parent_hash,
            pivot_hash: pivot.hash,
            pivot_height: pivot.height,
            block_count: execution.block_count,
            receipt_count: execution.receipt_count,
            receipts_root: execution.receipts_root,
            committee_hash: self.committee.get_hash(),
            next_committee_hash: self.create_next_committee(version, time_ms).get_hash(),
            round,
            vrf_proof,
            seed: self.parent.compute_child_seed(&vrf_proof),
            participation: None,
            required_block: None,
            time_ms,
            defense,
            announcement: None,
            state_root: match self.state_root {
                Poll::Ready(state_root) => state_root,
                Poll::Pending => None,
            },
            defense_end_ms,
            stake_updates: Vec::new(),
        }
    }
}
