//! The genesis file of a network beside an existing chain.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::RangeInclusive,
};

use borsh::BorshSerialize;
use pawl_certificate::{
    Amount, BlockId, Hash, PROTOCOL_VERSION, Parameters, ProtocolVersion, Receipt, SignatureScheme,
    StakeEntry, StakeRegistration, StakeTable, hash_value,
};
use pawl_gadget::{EngineError, GadgetGenesis};
use serde::{Deserialize, Serialize};

use crate::{COINBASE_MATURITY, Network, StakeLock};

const MIN_VERSION: u16 = 3;
const MAX_NAME_BYTES: usize = 64;

/// A stake output in the anchor block or one of its ancestors.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisStake {
    pub transaction_hash: Hash,
    pub output_index: u32,
    pub amount: Amount,
    pub lock: StakeLock,
    /// Names `lock.owner_key.compute_address()` as the owner, or is open.
    pub registration: StakeRegistration,
}

/// What a network takes over from a halted one, whose last certified block is its anchor (rule B18).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BitcoinRecovery {
    /// The exported guards that may be renewed, in ascending order.
    pub guard_hashes: Vec<Hash>,
    /// The receipts of the coinbase transactions that mature after the anchor, by block height.
    pub immature_receipts: BTreeMap<u64, Vec<Receipt>>,
    /// The newest descendant of the anchor that the halted network may have certified. Every checkpoint
    /// is on its chain.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signed_block: Option<BlockId>,
}

impl BorshSerialize for BitcoinRecovery {
    /// An absent `signed_block` adds no byte, so that a genesis without the field keeps its chain id.
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { guard_hashes, immature_receipts, signed_block } = self;
        borsh::to_writer(&mut *writer, &(guard_hashes, immature_receipts))?;
        signed_block.map_or(Ok(()), |block| borsh::to_writer(writer, &block))
    }
}

/// Stored as JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BitcoinGenesis {
    pub version: u16,
    pub name: String,
    pub work_chain: Network,
    /// This block and its ancestors are final from the start, and have no receipts.
    pub anchor: BlockId,
    /// Unix time of the network's creation.
    pub time_ms: u64,
    pub parameters: Parameters,
    pub stakes: Vec<GenesisStake>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery: Option<BitcoinRecovery>,
}

impl BorshSerialize for BitcoinGenesis {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { version, name, work_chain, anchor, time_ms, parameters, stakes, recovery } =
            self;
        borsh::to_writer(&mut *writer, &(version, name, work_chain, anchor, time_ms))?;
        parameters.write_version(*version, writer)?;
        borsh::to_writer(writer, &(stakes, recovery))
    }
}

fn create_error(field: impl Into<String>, reason: impl ToString) -> EngineError {
    EngineError::InvalidGenesis { field: field.into(), reason: reason.to_string() }
}

impl BitcoinGenesis {
    pub fn compute_chain_id(&self) -> Hash {
        hash_value("pawl/bitcoin-genesis", self)
    }

    /// Returns the bytes whose SHA-256 hash is the chain id.
    pub fn encode_chain_id_preimage(&self) -> Vec<u8> {
        pawl_certificate::encode(&("pawl/bitcoin-genesis", self))
    }

    /// Returns the part that the gadget reads. [`Self::validate`] has passed.
    pub fn create_gadget_genesis(&self) -> GadgetGenesis {
        let mut amounts = BTreeMap::new();
        for stake in &self.stakes {
            *amounts.entry(stake.registration.public_key).or_insert(0) += stake.amount.0;
        }
        let create_entry = |(public_key, amount)| StakeEntry { public_key, amount: Amount(amount) };
        GadgetGenesis {
            chain_id: self.compute_chain_id(),
            version: self.version,
            time_ms: self.time_ms,
            parameters: self.parameters,
            stake_table: StakeTable { entries: amounts.into_iter().map(create_entry).collect() },
            anchor: Some(self.anchor),
        }
    }

    pub fn get_signed_block(&self) -> Option<BlockId> {
        self.recovery.as_ref()?.signed_block
    }

    /// Returns the heights of the blocks up to the anchor whose coinbase matures after it.
    pub fn get_immature_heights(&self) -> RangeInclusive<u64> {
        (self.anchor.height + 1).saturating_sub(COINBASE_MATURITY).max(1)..=self.anchor.height
    }

    /// Checks ranges and duplicates. Costs no pairing, and does not look the outputs up.
    pub fn validate(&self) -> Result<(), EngineError> {
        let Self { version, name, parameters, .. } = self;
        if !(MIN_VERSION..=PROTOCOL_VERSION).contains(version) {
            let reason =
                format!("{version} is outside the range {MIN_VERSION} to {PROTOCOL_VERSION}");
            return Err(create_error("version", reason));
        }
        if matches!(self.work_chain, Network::Custom(_))
            && !ProtocolVersion(*version).has_chain_profiles()
        {
            let reason = format!("a profile needs version 5, not {version}");
            return Err(create_error("work_chain", reason));
        }
        if name.trim() != name
            || name.chars().any(char::is_control)
            || !(1..=MAX_NAME_BYTES).contains(&name.len())
        {
            let reason = format!(
                "expected 1 to {MAX_NAME_BYTES} bytes without control characters or outer whitespace"
            );
            return Err(create_error("name", reason));
        }
        parameters
            .validate(self.version)
            .map_err(|error| create_error(format!("parameters.{}", error.field), error.reason))?;
        if self.stakes.is_empty() {
            return Err(create_error("stakes", "the first committee needs at least one stake"));
        }
        let mut heights = self.recovery.iter().flat_map(|it| it.immature_receipts.keys());
        if let Some(height) = heights.find(|height| !self.get_immature_heights().contains(height)) {
            let reason = format!("height {height} is not in {:?}", self.get_immature_heights());
            return Err(create_error("recovery.immature_receipts", reason));
        }
        if let Some(block) = self.get_signed_block().filter(|it| it.height <= self.anchor.height) {
            let reason = format!("height {} is not above the anchor", block.height);
            return Err(create_error("recovery.signed_block", reason));
        }
        // Ended locks went on counting in the halted network, and no later lock can precede the anchor.
        let allows_ended_locks =
            self.recovery.is_some() && ProtocolVersion(*version).has_stake_floor();
        let min_lock_time_ms = self.time_ms.saturating_add(parameters.stake.lock_time_ms);
        let (mut outpoints, mut total) = (BTreeSet::new(), 0_u64);
        for (index, stake) in self.stakes.iter().enumerate() {
            let refuse =
                |field, reason| Err(create_error(format!("stakes[{index}].{field}"), reason));
            let GenesisStake { transaction_hash, output_index, amount, lock, .. } = *stake;
            let minimum = parameters.minimum_stake;
            if !outpoints.insert((transaction_hash, output_index)) {
                return refuse(
                    "output_index",
                    format!("{transaction_hash}:{output_index} is listed twice"),
                );
            }
            if amount < minimum {
                return refuse("amount", format!("{amount} is below minimum_stake {minimum}"));
            }
            if !allows_ended_locks && !lock.is_locked_until(min_lock_time_ms) {
                let (actual, expected) = (lock.lock_time, min_lock_time_ms.div_ceil(1000));
                let reason = format!(
                    "{actual} is not a Unix time of at least {expected}, which is time_ms plus \
                     parameters.stake.lock_time_ms"
                );
                return refuse("lock.lock_time", reason);
            }
            match total.checked_add(amount.0) {
                Some(sum) => total = sum,
                None => return refuse("amount", "the total stake exceeds 2^64 - 1".into()),
            }
        }
        Ok(())
    }

    /// Checks every stake's registration, at two pairings each.
    pub fn verify_registrations(&self, scheme: &dyn SignatureScheme) -> Result<(), EngineError> {
        self.stakes.iter().enumerate().try_for_each(|(index, stake)| {
            let result = stake.lock.owner_key.verify_registration(
                &stake.registration,
                scheme,
                ProtocolVersion(self.version),
            );
            result.map_err(|error| create_error(format!("stakes[{index}].registration"), error))
        })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use pawl_certificate::{PublicKey, Signature};

    use super::*;
    use crate::OwnerKey;

    pub(crate) fn create_genesis() -> BitcoinGenesis {
        let create_stake = |output_index| GenesisStake {
            transaction_hash: Hash::ZERO,
            output_index,
            amount: Parameters::DEFAULT.minimum_stake,
            lock: StakeLock { owner_key: OwnerKey([2; 33]), lock_time: 1_900_000_000 },
            registration: StakeRegistration {
                public_key: PublicKey::ZERO,
                proof_of_possession: Signature::ZERO,
                owner_proof: Signature::ZERO,
            },
        };
        BitcoinGenesis {
            version: PROTOCOL_VERSION,
            name: "test".into(),
            work_chain: Network::LitecoinRegtest,
            anchor: BlockId { height: 1400, hash: Hash::ZERO },
            time_ms: 1_800_000_000_000,
            parameters: Parameters::DEFAULT,
            stakes: vec![create_stake(0), create_stake(1)],
            recovery: None,
        }
    }

    #[test]
    fn outputs_of_one_key_add_up() {
        let genesis = create_genesis();
        assert_eq!(genesis.validate(), Ok(()));
        let entries = genesis.create_gadget_genesis().stake_table.entries;
        assert_eq!(
            Vec::from_iter(entries.iter().map(|it| it.amount.0)),
            [2 * genesis.stakes[0].amount.0]
        );
    }

    #[test]
    fn chain_id_covers_the_profile_which_needs_version_5() {
        let profile =
            crate::Profile { name: "fork".into(), ..Network::Litecoin.get_profile().clone() };
        let work_chain = Network::from_profile(profile).unwrap();
        let (built_in, mut fork) =
            (create_genesis(), BitcoinGenesis { work_chain, ..create_genesis() });
        assert_eq!(fork.validate(), Ok(()));
        for genesis in [&built_in, &fork] {
            let network =
                Network::from_chain_id_preimage(&genesis.encode_chain_id_preimage()).unwrap();
            assert_eq!(
                pawl_certificate::encode(&network),
                pawl_certificate::encode(&genesis.work_chain)
            );
        }
        fork.version = 4;
        assert!(fork.validate().unwrap_err().to_string().contains("work_chain"));
    }

    #[test]
    fn chain_id_covers_the_signed_block_only_if_it_is_present() {
        let mut genesis =
            BitcoinGenesis { recovery: Some(BitcoinRecovery::default()), ..create_genesis() };
        let preimage = genesis.encode_chain_id_preimage();
        // The tag of `recovery`, and the lengths of its two collections.
        assert!(preimage.ends_with(&[1, 0, 0, 0, 0, 0, 0, 0, 0]));
        let block = BlockId { height: 1401, hash: Hash([7; 32]) };
        genesis.recovery.as_mut().unwrap().signed_block = Some(block);
        let expected = [preimage, pawl_certificate::encode(&block)].concat();
        assert_eq!(genesis.encode_chain_id_preimage(), expected);
    }

    #[test]
    fn error_names_the_invalid_field() {
        type Edit = fn(&mut BitcoinGenesis);
        let edits: [(&str, Edit); 9] = [
            ("recovery.signed_block", |it| {
                let signed_block = Some(it.anchor);
                it.recovery = Some(BitcoinRecovery { signed_block, ..Default::default() });
            }),
            ("recovery.immature_receipts", |it| {
                let immature_receipts = [(1300, Vec::new())].into();
                it.recovery = Some(BitcoinRecovery { immature_receipts, ..Default::default() });
            }),
            ("version", |it| it.version = 2),
            ("name", |it| it.name = " test".into()),
            ("stakes", |it| it.stakes.clear()),
            ("stakes[1].output_index", |it| it.stakes[1].output_index = 0),
            ("stakes[1].amount", |it| it.stakes[1].amount.0 -= 1),
            ("stakes[1].amount", |it| it.stakes[1].amount.0 = u64::MAX),
            ("stakes[0].lock.lock_time", |it| it.stakes[0].lock.lock_time = 1_800_000_001),
        ];
        for (expected, edit) in edits {
            let mut genesis = create_genesis();
            edit(&mut genesis);
            let result = genesis.validate();
            assert!(
                matches!(&result, Err(EngineError::InvalidGenesis { field, .. }) if field == expected),
                "{result:?}"
            );
        }
    }
}
