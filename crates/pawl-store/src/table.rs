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
    /// Arrival index to transactions, if there are any.
    Bodies,
    /// Pivot height to arrival index.
    Pivot,
    /// Page of pivot heights to the number of blocks that branch off at each.
    SideWeights,
    /// Arrival indices of the blocks that are not in the past of the pivot tip.
    UnmergedBlocks,

    // Ledger.
    /// Address to final account.
    Accounts,
    /// Signing key to final stake.
    Stakes,
    /// Checkpoint height to receipts.
    Receipts,
    /// Transaction hash to its position in the final ledger.
    TransactionIndex,

    // Gadget.
    /// Checkpoint height to certificate.
    Certificates,
    /// Term to committee record.
    Committees,
    /// Term to the stake table that its draw reads.
    StakeTables,

    // Engine.
    /// Signing key to verified address record.
    AddressRecords,
}
