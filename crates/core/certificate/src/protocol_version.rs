//! The rules that each protocol version added. Other code asks these predicates, and compares no number.

/// The version of a genesis, a checkpoint or a committee record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProtocolVersion(pub u16);

/// Defines one predicate per name, which holds from the version `$first` on.
macro_rules! define_predicates {
    ($($first:literal => { $($(#[$doc:meta])+ $name:ident,)+ })+) => {
        impl ProtocolVersion {
            $($($(#[$doc])+
            pub const fn $name(self) -> bool {
                self.0 >= $first
            })+)+
        }
    };
}

define_predicates! {
    2 => {
        /// Records carry the parameters, and a checkpoint announces their change.
        has_announcements,
        /// Checkpoints have a time, which also delays the release of stake (rule C15).
        has_certified_time,
        /// A term draws all seats instead of one cohort (rule C5).
        has_full_draw,
        /// A checkpoint records its defense window (rule I4).
        has_certified_defense,
        /// A genesis can continue a halted chain.
        has_recovery,
        /// A sender whose key has a small order cannot use a nonce.
        has_small_order_check,
        /// One checkpoint per term has a state root (rule M1).
        has_state_roots,
        /// Suspension has a cap and an end (rules C16 and C17).
        has_suspension_cap,
    }
    3 => {
        /// Term 0 is drawn instead of apportioned (rule C2).
        has_genesis_draw,
        /// The genesis must have a time, and parameters that are consistent with each other.
        has_strict_genesis,
        /// A new key needs one seat's share of the stake (rule C19).
        has_new_key_minimum,
        /// Only the heights before the draw have a `vrf_proof` (rule C4).
        has_seeding_window,
        /// The draw groups the keys by size (rule C18).
        has_size_classes,
        /// A node can start from the state of a handoff (rule N2).
        has_snapshots,
        /// A defense window ends at a certified time instead of a height (rule I4).
        has_timed_defense,
    }
    4 => {
        /// A receipt of a Bitcoin-family chain names the origin of its coins.
        has_sender_origins,
        /// The suspended amounts shrink with the cap (rule C16).
        has_suspension_cut,
        /// A suspension covers only the outputs that were locked before it (rule B13).
        has_top_ups,
        /// The seats keep their holders below a share of the peak stake, unless there is a floor (rule B13).
        has_stake_peak,
    }
    5 => {
        /// An excess suspension from an earlier version or cap is cut too (rule C16).
        has_inherited_suspension_cut,
        /// A receipt of a Bitcoin-family chain names its block (rule B9).
        has_receipt_blocks,
        /// A checkpoint can withdraw an open requirement (rule I9).
        has_requirement_withdrawal,
        /// The first deep reorg is undone too, unless a parameter tolerates it (rules I3 and I6).
        has_first_reorg_defense,
        /// The seed of the draw covers proofs of round 0, or the signatures of a seed group (rule C20).
        has_scored_seed,
        /// The stake behind the committee falls only at a limited rate (rule C21).
        has_stake_floor,
        /// A genesis can describe its Bitcoin-family chain by a profile (rule B31).
        has_chain_profiles,
        /// A registration can be valid for every owner key of a Bitcoin-family chain (rule B12).
        has_open_registrations,
    }
}
