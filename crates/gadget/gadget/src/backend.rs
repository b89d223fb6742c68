//! What the engine needs of a proof-of-work chain.

use std::{collections::BTreeMap, fmt::Debug, ops::RangeInclusive, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    BlockId, Checkpoint, DoubleSignEvidence, Hash, Parameters, PublicKey, Signature, StakeTable,
};
pub use pawl_finality::stake::StakeStatus;
use pawl_finality::{WorkChain, election::Handoff};
use pawl_peers::{ConnectionId, UnknownBlock};
use pawl_store::{Batch, Store, StoreReader, StoreResult, Table};

use crate::{Context, Manifest, RequestId, Verdict};

/// A synchronous view of a local mirror of the chain, and a state machine for all that takes time.
///
/// No method may wait for a socket, a disk sync or another process. Every error is fatal to the node.
pub trait ChainBackend: WorkChain {
    /// What the backends of two nodes send each other.
    type Message: BorshSerialize + BorshDeserialize + Clone + Debug + Send + Sync + 'static;
    /// What the backend asks of its driver: the part of the host that runs or reaches the chain.
    type DriverCommand: Debug + Send + 'static;
    /// What the driver reports.
    type DriverEvent: Debug + Send + 'static;

    /// The version of the keys and values of all tables. The backend migrates a store of an earlier one.
    const SCHEMA_VERSION: u16 = 1;

    /// The tables of the final state, which only [`Self::finalize_checkpoint`] changes. The state root
    /// covers their bytes, so every node must store the same ones. Rule M2.
    const STATE_TABLES: &'static [Table];

    /// Whether a node can continue from those tables alone. Otherwise it stores no snapshot, and the
    /// three functions that restore one are not called.
    const HAS_SNAPSHOTS: bool = false;

    /// Returns whether the snapshot whose tables start at `first_keys` suffices to continue from.
    fn is_snapshot_complete(_manifest: &Manifest, _first_keys: &BTreeMap<Table, Vec<u8>>) -> bool {
        false
    }

    /// Once `batch` is written, [`Self::restore_snapshot`] keeps the final blocks readable. Rule N9.
    fn archive_history(_store: &dyn Store, _batch: &mut Batch) -> StoreResult<()> {
        Ok(())
    }

    /// Once `batch` is written, [`Self::restore_snapshot`] deletes the blocks of [`Self::archive_history`].
    fn discard_archived_history(_batch: &mut Batch) {}

    /// Replaces the backend's other tables, after the state tables in `store` have become those of
    /// `manifest`. A restart may repeat it. Rule N5.
    fn restore_snapshot(_store: &dyn Store, _manifest: &Manifest) -> StoreResult<()> {
        Ok(())
    }

    /// Reads the tables again after [`Self::restore_snapshot`]. [`Self::set_parameters`] follows.
    fn reload_tables(&mut self, _now: Duration) -> StoreResult<()> {
        Ok(())
    }

    /// Returns whether a node could continue from a snapshot whose pivot block is at `pivot_height` or
    /// above. Rules N1 and N5.
    fn allows_snapshot(&self, _pivot_height: u64) -> bool {
        false
    }

    /// Returns requests with `id` that only a holder of the first final blocks of `pivot_heights` can
    /// answer, each with the one valid response. Without any, no archive confirms anything. Rule N10.
    fn create_history_challenges(
        _store: &dyn StoreReader,
        _pivot_heights: RangeInclusive<u64>,
        _id: RequestId,
    ) -> StoreResult<Vec<[Self::Message; 2]>> {
        Ok(Vec::new())
    }

    /// Allows the deletion of the final blocks below `pivot_height`, in later steps. Rule N1.
    fn prune_history(&mut self, _pivot_height: u64) {}

    /// Called with each new clock reading, which was taken after every earlier call returned. Rule T1.
    fn advance_clock(&mut self, now: Duration) -> StoreResult<()>;

    /// Sets the version and the parameters that govern the next checkpoint. Called before the first
    /// input, and after the batch of each handoff is written.
    fn set_parameters(&mut self, version: u16, parameters: &Parameters) -> StoreResult<()>;

    fn get_tip(&self) -> BlockId;

    /// Returns at most 2 KiB that show the work of the tip, or nothing. Rule S12.
    fn create_work_proof(&self) -> Vec<u8> {
        Vec::new()
    }

    /// Returns the block of a peer's `proof`, if its work is valid and this node lacks it.
    fn verify_work_proof(&self, _proof: &[u8]) -> StoreResult<Option<UnknownBlock>> {
        Ok(None)
    }

    /// Returns false while the process that validates blocks is disconnected or lacks final blocks. Rule G10.
    fn can_validate_blocks(&self) -> bool {
        true
    }

    /// Returns the position of a block in the order of writing, in which its past precedes it.
    fn get_arrival_index(&self, hash: &Hash) -> StoreResult<Option<u64>>;

    /// Returns the arrival index of the next block. It grows whenever a block is stored.
    fn get_next_arrival_index(&self) -> u64;

    /// Returns a value that changes whenever a block is stored or validated, the tip moves, or
    /// [`Self::is_checkpoint_ready`] or [`WorkChain::poll_execution`] may have become ready. It wakes
    /// the voter and the finalizer.
    fn get_revision(&self) -> u64;

    /// Returns whether the next `checkpoint` can be executed now, or be found not to extend its parent.
    fn is_checkpoint_ready(&self, checkpoint: &Checkpoint) -> StoreResult<bool>;

    /// Returns the stake of `key` at the newest executed checkpoint.
    fn get_stake_status(&self, key: &PublicKey) -> StoreResult<StakeStatus>;

    /// Returns the certified time at which most of the stake of `key` stops counting, if locks end by themselves.
    fn find_stake_end_time_ms(&self, _key: &PublicKey) -> Option<u64> {
        None
    }

    fn create_summary(&self) -> StoreResult<ChainSummary>;

    /// Makes the past of the pivot block of `checkpoint` final, and restricts fork choice to its
    /// descendants. Adds the writes to `batch`, which the engine writes before the next call.
    fn finalize_checkpoint(
        &mut self,
        checkpoint: &Checkpoint,
        handoff: Option<Handoff>,
        batch: &mut Batch,
    ) -> StoreResult<FinalizationEffects>;

    /// Only [`ChainInput::Timer`] may do more than queue work, so that chain data delays no vote.
    fn handle_input(
        &mut self,
        context: &mut Context<Self::Message>,
        input: ChainInput<Self::Message>,
    ) -> StoreResult<()>;

    fn poll_command(&mut self) -> Option<Self::DriverCommand>;

    /// Only queues work, like [`Self::handle_input`].
    fn handle_event(
        &mut self,
        context: &mut Context<Self::Message>,
        event: Self::DriverEvent,
    ) -> StoreResult<()>;

    /// Returns the messages that have waited to share a frame on `connection`. They precede its others.
    fn take_deferred_messages(&mut self, connection: ConnectionId) -> Vec<Self::Message>;

    /// Returns when the backend needs [`ChainInput::Timer`].
    fn get_deadline(&self) -> Option<Duration>;
}

/// The commands and events for a [`ChainBackend`].
#[derive(Debug)]
pub enum ChainInput<M> {
    /// The deadline has passed and no vote is due. The backend does a few milliseconds of work.
    Timer,
    /// Periodic work is due. Sharing the engine's tick saves an idle node a wakeup.
    Tick,
    /// The backend charges `message` to its sender (rule S9).
    Received {
        connection: ConnectionId,
        message: M,
    },
    /// A peer's `Status` names `tip`.
    PeerTip {
        connection: ConnectionId,
        tip: BlockId,
    },
    /// One end of the link has subscribed to blocks and transactions.
    RelayStarted(ConnectionId),
    LinkClosed(ConnectionId),
    /// [`Context::checkpoints`] has changed. The backend fetches the blocks that certificates name.
    CheckpointsChanged,
    /// Fetch this live block and its past, from `connection` first. Repeated while it is needed.
    FetchBlock {
        hash: Hash,
        connection: Option<ConnectionId>,
    },
    SubmitStakeAction(StakeAction),
    /// Answers a verification that the backend requested.
    Verified(Verdict),
}

/// What a signer has the chain record. Each carries its own authorization and may be repeated.
#[derive(Debug)]
pub enum StakeAction {
    Resume { public_key: PublicKey, suspended_term: u64, proof: Box<Signature> },
    SubmitEvidence(Box<DoubleSignEvidence>),
}

/// The chain's part of a node's status.
pub struct ChainSummary {
    /// Why the node is not current, if only the backend can tell. No vote or lease depends on it.
    pub lag_reason: Option<String>,
    pub work_chain: Option<pawl_status::WorkChainStatus>,
    /// The pivot time of the first pivot block above the checkpoint.
    pub oldest_pivot_time: Option<Duration>,
    /// The hash of that block once it has its confirmations. Until then its times stop at the delay, so they give no date.
    pub oldest_confirmed_hash: Option<Hash>,
    /// The Unix time that the miner of that block claims. No vote depends on it.
    pub oldest_pivot_timestamp: Option<Duration>,
    /// What the next checkpoint waits for besides the pivot time, such as confirmations or the activation.
    pub wait_reason: Option<String>,
    /// When a peer named that block, also if this node still lacks it: [`crate::HeaderTimes::find_first_time`].
    pub oldest_known_at: Option<Duration>,
    pub unfinalized_block_count: u64,
    pub pending_transaction_count: usize,
}

impl ChainSummary {
    /// Returns the pivot time that the oldest block would have, had this node stored it when a peer named it.
    pub(crate) fn compute_known_time(&self, now: Duration) -> Duration {
        (now - self.oldest_known_at.unwrap_or(now)).max(self.oldest_pivot_time.unwrap_or_default())
    }
}

pub struct FinalizationEffects {
    /// The final stake after a handoff.
    pub stake_table: Option<StakeTable>,
    /// The number of blocks that left the pivot chain.
    pub reorg_depth: u64,
}
