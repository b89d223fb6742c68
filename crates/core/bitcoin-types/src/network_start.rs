//! Where a network starts on its chain, as the preimage of its chain id proves (rule V11).

use borsh::BorshDeserialize;
use pawl_certificate::{BlockId, Parameters};

use crate::Network;

/// An outpoint, an amount, a lock and a registration.
const GENESIS_STAKE_BYTES: u64 = 36 + 8 + 37 + 240;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NetworkStart {
    /// The last block without receipts.
    pub anchor: BlockId,
    /// Whether the network continues a halted one (rule B18).
    pub is_recovery: bool,
}

impl NetworkStart {
    /// `prefix` is the start of a verified preimage of `preimage_length` bytes. Returns `None` for another
    /// kind of chain.
    pub fn from_chain_id_preimage(prefix: &[u8], preimage_length: u64) -> Option<Self> {
        let rest = &mut &*prefix;
        let (_, version) = Network::read_preimage(rest)?;
        let (anchor, _time_ms) = <(BlockId, u64)>::deserialize(rest).ok()?;
        Parameters::read_version(version, rest).ok()?;
        let stake_bytes = u64::from(u32::deserialize(rest).ok()?) * GENESIS_STAKE_BYTES;
        // The last field is the optional recovery, which takes one byte if it is absent.
        let recovery_offset = (prefix.len() - rest.len()) as u64 + stake_bytes;
        Some(Self { anchor, is_recovery: preimage_length > recovery_offset + 1 })
    }
}
