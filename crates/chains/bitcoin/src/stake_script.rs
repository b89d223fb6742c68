//! The script that locks stake.

use bitcoin::{
    ScriptBuf,
    absolute::LOCK_TIME_THRESHOLD,
    hashes::{Hash as _, sha256},
    opcodes::all::{OP_CHECKSIGVERIFY, OP_CLTV},
};
use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::Address;
use serde::{Deserialize, Serialize};

/// The compressed secp256k1 key that can spend a stake output.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct OwnerKey(#[serde(with = "const_hex")] pub [u8; 33]);

impl OwnerKey {
    /// Returns the owner that a `StakeRegistration` names: the SHA-256 digest of the key.
    pub fn compute_address(&self) -> Address {
        Address(sha256::Hash::hash(&self.0).to_byte_array())
    }
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct StakeLock {
    pub owner_key: OwnerKey,
    /// Unix time in seconds. The output can be spent once the chain's median time is past it.
    pub lock_time: u32,
}

impl StakeLock {
    /// Returns `<owner_key> OP_CHECKSIGVERIFY <lock_time> OP_CHECKLOCKTIMEVERIFY`.
    pub fn create_witness_script(&self) -> ScriptBuf {
        let builder = ScriptBuf::builder().push_slice(self.owner_key.0);
        let builder = builder.push_opcode(OP_CHECKSIGVERIFY).push_int(self.lock_time.into());
        builder.push_opcode(OP_CLTV).into_script()
    }

    pub fn create_output_script(&self) -> ScriptBuf {
        self.create_witness_script().to_p2wsh()
    }

    /// Returns whether `lock_time` is a time, not a block height, and is at least `time_ms`.
    pub fn is_locked_until(&self, time_ms: u64) -> bool {
        self.lock_time >= LOCK_TIME_THRESHOLD && u64::from(self.lock_time) * 1000 >= time_ms
    }
}
