//! The tables of a node's store.

macro_rules! define_tables {
    ($($(#[$documentation:meta])* $name:ident,)*) => {
        /// A namespace of keys. Variant names are part of the stored format.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Table {
            $($(#[$documentation])* $name,)*
        }

        impl Table {
            /// Every table, in the order of its discriminant.
            pub const ALL: &[Table] = &[$(Table::$name,)*];

            pub fn get_name(self) -> &'static str {
                [$(stringify!($name),)*][self as usize]
            }
        }
    };
}

define_tables! {
    /// Singletons, keyed by a name that starts with the owning module.
    Metadata,

    // Block DAG.
    /// Block hash to arrival index.
    BlockIndex,
    /// Arrival index to header and DAG record.
    Blocks,
    /// Arrival index to a segment: the transactions that the block was the first to bring, if any.
    Bodies,
    /// Arrival index to the locations of a body's transactions, unless it is its own segment.
    BodyLayouts,
    /// Arrival index to the number of bodies that use the segment, unless that is 1.
    SegmentReferences,
    /// Pivot height to arrival index.
    Pivot,
    /// Page of pivot heights to the number of blocks that branch off at each.
    SideWeights,
    /// Arrival indices of the blocks that are not in the past of the pivot tip.
    UnmergedBlocks,
    /// Pivot height and position in its epoch to a final block that a live block may depend on.
    WindowBlocks,

    // Ledger.
    /// Address to final account.
    Accounts,
    /// Signing key to final stake.
    Stakes,
    /// Checkpoint height to the first chunk of its receipts.
    Receipts,
    /// Transaction hash to its position in the final ledger.
    TransactionIndex,
    /// Position in the unfinalized ledger order to a block's undo record.
    LatestRecords,
    /// Sequence number to the effects of an unfinalized block that are also held in memory.
    LatestEffects,
    /// Hashes of the blocks that have an undo record.
    LatestBlocks,
    /// Address to account, where the latest state differs from the final one.
    LatestAccounts,
    /// Transaction hash to the unfinalized block in which it took effect.
    LatestTransactions,
    /// Sequence number to a transaction from this node's clients that is not yet final or failed.
    ClientTransactions,
    /// Hashes of the client transactions that were already mined when they were submitted.
    ClientTransactionIndex,
    /// Sender, nonce and hash to a transaction for which the mempool has no capacity.
    OverflowTransactions,
    /// Transaction hash to sender and nonce, for transactions that overflowed or lost their nonce.
    DisplacedTransactions,

    // Gadget.
    /// Checkpoint height to certificate.
    Certificates,
    /// Term to committee record.
    Committees,
    /// Term to the stake table that its draw reads.
    StakeTables,
    /// End index and level to the root of a complete subtree of executed checkpoints.
    Accumulator,
    /// Hash to a chunk of a snapshot of the final state.
    SnapshotChunks,

    // Engine.
    /// Signing key to verified address record.
    AddressRecords,

    // Mirror of a Bitcoin-family node.
    /// Block hash to the header, validity and timer of an unfinalized block.
    MirrorBlocks,
    /// Block hash to the serialized block, until it is final and the node has flushed it.
    MirrorBodies,
    /// Transaction hash to the blocks that contain it, until it takes effect.
    MirrorTransactions,
    /// Block height to the header of a final block.
    FinalHeaders,
    /// Block hash to the height of a final block.
    FinalHeights,
    /// Block height to the receipts of a final coinbase transaction that has not matured.
    ImmatureReceipts,
    /// Outpoint to a final, unspent stake output.
    StakeOutputs,
    /// Outpoint to the recipient of a final, unspent output that has a receipt.
    OutputRecipients,
    /// What schema version 1 has in place of [`Self::Outbox`]. Only its migration reads it.
    RetainedTransactions,
    /// Transaction hash to a transaction that is submitted until it is final or has failed.
    Outbox,
    /// Output id to the hashes of the outbox's transactions that spend it.
    OutboxSpenders,
    /// Transaction hash to a final conflict of it or of an ancestor, which proves nothing if the chain has MWEB.
    /// Schema version 2 has it in place of [`Self::ConflictRecords`].
    FailedTransactions,
    /// Hash of a branch's newest block whose transactions have entered the outbox, to its fork's height.
    DisplacedBlocks,

    // RPC.
    /// The checkpoints and transactions of the halted chains that a recovered chain continues.
    RecoveredHistory,
    /// Checkpoint height and chunk index to a further chunk of receipts; at index 0, all chunks' roots.
    ReceiptChunks,
    /// Hash, or pivot height, to the arrival index of a final block that precedes a gap in the history.
    ArchivedBlocks,

    // Outcomes of payments beside a Bitcoin-family chain.
    /// Output id or MWEB kernel hash to the hash of the final transaction that spends or has it.
    FinalSpenders,
    /// Transaction hash to the final conflict that has ended its delivery, and its MWEB effect.
    ConflictRecords,
    /// Transaction hash to a copy from the enforcing node's mempool.
    MempoolCopies,
}
