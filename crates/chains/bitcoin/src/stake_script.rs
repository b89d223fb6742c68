//! The scripts and transactions that lock and withdraw stake (rule B12).

use bitcoin::{
    CompressedPublicKey, FeeRate, OutPoint, Script, ScriptBuf, Sequence, Transaction, TxIn, TxOut,
    Witness,
    absolute::{LOCK_TIME_THRESHOLD, LockTime},
    ecdsa,
    hashes::{Hash as _, sha256},
    opcodes::all::{OP_CHECKSIG, OP_CHECKSIGVERIFY, OP_CLTV, OP_EQUALVERIFY, OP_SHA256},
    script::PushBytesBuf,
    secp256k1::{Message, Secp256k1, SecretKey},
    sighash::{EcdsaSighashType, SighashCache},
    transaction::Version,
};
use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Address, Amount, ProtocolVersion, SignatureScheme, StakeRegistration, VerifyError, encode,
};
use serde::{Deserialize, Serialize};

use crate::{StakeOutput, to_node_hash};

/// Starts the data output of a transaction that locks stake.
const MARKER_TAG: [u8; 4] = *b"pawl";
/// The largest witness item that nodes relay. A registration fills three.
const WITNESS_ITEM_BYTES: usize = 80;
const REGISTRATION_ITEM_COUNT: usize = 3;
/// With its hash type.
const MAX_SIGNATURE_BYTES: usize = 73;
/// The owner in an open registration, which is valid for every owner key. No key is known to have this digest.
pub const ANY_OWNER: Address = Address([0; 32]);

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

    /// Returns the key's P2WPKH script, unless it is no point of the curve.
    pub fn create_key_hash_script(&self) -> Option<ScriptBuf> {
        Some(ScriptBuf::new_p2wpkh(&CompressedPublicKey::from_slice(&self.0).ok()?.wpubkey_hash()))
    }

    /// Returns the witness script that only this key can satisfy, and only by revealing `registration`.
    pub fn create_registration_script(&self, registration: &StakeRegistration) -> ScriptBuf {
        let mut builder = ScriptBuf::builder();
        for item in encode(registration).chunks(WITNESS_ITEM_BYTES).rev() {
            let digest = sha256::Hash::hash(item).to_byte_array();
            builder = builder.push_opcode(OP_SHA256).push_slice(digest).push_opcode(OP_EQUALVERIFY);
        }
        builder.push_slice(self.0).push_opcode(OP_CHECKSIG).into_script()
    }

    /// Checks that `registration` lets this key lock stake under the rules of `version`.
    pub fn verify_registration(
        &self,
        registration: &StakeRegistration,
        scheme: &dyn SignatureScheme,
        version: ProtocolVersion,
    ) -> Result<(), VerifyError> {
        match registration.verify(scheme, &self.compute_address()) {
            Err(_) if version.has_open_registrations() => registration.verify(scheme, &ANY_OWNER),
            result => result,
        }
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

    /// The inverse of [`Self::create_witness_script`].
    pub fn parse_witness_script(script: &Script) -> Option<Self> {
        let mut instructions = script.instructions().map_while(Result::ok);
        let owner_key = OwnerKey(instructions.next()?.push_bytes()?.as_bytes().try_into().ok()?);
        // A time from 2038 on takes 5 bytes, which a script number of the `bitcoin` crate cannot.
        let (mut time_bytes, instruction) = ([0; 8], instructions.nth(1)?);
        let bytes = instruction.push_bytes()?.as_bytes();
        time_bytes.get_mut(..bytes.len())?.copy_from_slice(bytes);
        let lock = Self { owner_key, lock_time: u64::from_le_bytes(time_bytes).try_into().ok()? };
        (lock.create_witness_script() == *script).then_some(lock)
    }

    /// Returns a transaction that spends this lock's output at `outpoint`. Its values are zero, and its
    /// signature is a placeholder of the greatest size.
    pub fn create_spend(
        &self,
        outpoint: OutPoint,
        output_scripts: impl IntoIterator<Item = ScriptBuf>,
    ) -> Transaction {
        let mut transaction = create_unsigned(&[], self.create_witness_script(), output_scripts);
        transaction.lock_time = LockTime::from_consensus(self.lock_time);
        transaction.input[0].previous_output = outpoint;
        transaction
    }

    pub fn create_output_script(&self) -> ScriptBuf {
        self.create_witness_script().to_p2wsh()
    }

    /// Returns whether `lock_time` is a time, not a block height, and is at least `time_ms`.
    pub fn is_locked_until(&self, time_ms: u64) -> bool {
        self.lock_time >= LOCK_TIME_THRESHOLD && u64::from(self.lock_time) * 1000 >= time_ms
    }
}

/// Returns the lock of output 0, if `transaction` has the outputs of a lock.
pub fn find_created_lock(transaction: &Transaction) -> Option<StakeLock> {
    let [stake, marker, ..] = &transaction.output[..] else { return None };
    let data = marker.script_pubkey.as_bytes().get(2..)?.strip_prefix(&MARKER_TAG)?;
    let lock: StakeLock = borsh::from_slice(data).ok()?;
    (marker.script_pubkey == create_marker(&lock)
        && stake.script_pubkey == lock.create_output_script())
    .then_some(lock)
}

/// Returns the lock of output 0 and the unverified registration, if `transaction` locks stake.
pub fn parse_lock(transaction: &Transaction) -> Option<(StakeLock, StakeRegistration)> {
    let lock = find_created_lock(transaction)?;
    let items = transaction.input.first()?.witness.iter().skip(1).take(REGISTRATION_ITEM_COUNT);
    Some((lock, borsh::from_slice(&items.collect::<Vec<_>>().concat()).ok()?))
}

fn create_marker(lock: &StakeLock) -> ScriptBuf {
    let data = PushBytesBuf::try_from(encode(&(MARKER_TAG, lock)));
    ScriptBuf::new_op_return(data.expect("the marker has 41 bytes"))
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StakeTransactionError {
    #[error("the input of {amount} does not cover the fee of {fee} and a spendable output")]
    InsufficientAmount { amount: Amount, fee: Amount },
    #[error("the stake output belongs to another owner key")]
    WrongOwner,
}

/// Signs the transactions of one owner key.
pub struct StakeOwner {
    secret_key: SecretKey,
}

impl StakeOwner {
    pub fn new(secret_key: SecretKey) -> Self {
        Self { secret_key }
    }

    pub fn get_owner_key(&self) -> OwnerKey {
        OwnerKey(self.secret_key.public_key(&Secp256k1::signing_only()).serialize())
    }

    /// Returns the output script that funds [`Self::create_lock`]. Only this owner can spend it, and
    /// spending it reveals `registration`.
    pub fn create_funding_script(&self, registration: &StakeRegistration) -> ScriptBuf {
        self.get_owner_key().create_registration_script(registration).to_p2wsh()
    }

    /// Returns the transaction that spends `amount` at `funding`, an output with
    /// [`Self::create_funding_script`], and locks it less the fee in its output 0.
    pub fn create_lock(
        &self,
        (funding, amount): (OutPoint, Amount),
        registration: &StakeRegistration,
        lock_time: u32,
        fee_rate: FeeRate,
    ) -> Result<Transaction, StakeTransactionError> {
        let mut transaction =
            self.create_unsigned_lock(registration, &self.create_own_lock(lock_time));
        transaction.input[0].previous_output = funding;
        self.sign_transaction(transaction, amount, fee_rate)
    }

    /// Returns the fee that [`Self::create_lock`] deducts.
    pub fn compute_lock_fee(
        &self,
        registration: &StakeRegistration,
        lock_time: u32,
        fee_rate: FeeRate,
    ) -> Amount {
        compute_fee(
            &self.create_unsigned_lock(registration, &self.create_own_lock(lock_time)),
            fee_rate,
        )
    }

    fn create_own_lock(&self, lock_time: u32) -> StakeLock {
        StakeLock { owner_key: self.get_owner_key(), lock_time }
    }

    /// Returns a transaction that creates `lock` for another owner. Input 0 is for an output with
    /// [`Self::create_funding_script`], and input 1 for a P2WPKH output. Outpoints, values and signatures
    /// are placeholders.
    pub fn create_two_input_lock(
        &self,
        registration: &StakeRegistration,
        lock: &StakeLock,
    ) -> Transaction {
        let mut transaction = self.create_unsigned_lock(registration, lock);
        let witness = Witness::from_slice(&[&[0; MAX_SIGNATURE_BYTES][..], &lock.owner_key.0]);
        transaction.input.push(TxIn { witness, ..transaction.input[0].clone() });
        transaction
    }

    fn create_unsigned_lock(
        &self,
        registration: &StakeRegistration,
        lock: &StakeLock,
    ) -> Transaction {
        create_unsigned(
            &encode(registration),
            self.get_owner_key().create_registration_script(registration),
            [lock.create_output_script(), create_marker(lock)],
        )
    }

    /// Returns the transaction that pays `output` less the fee to `destination`. A node accepts it
    /// once the chain's median time is past the lock. To renew, `destination` is a funding script.
    pub fn create_withdrawal(
        &self,
        output: &StakeOutput,
        destination: ScriptBuf,
        fee_rate: FeeRate,
    ) -> Result<Transaction, StakeTransactionError> {
        if output.lock.owner_key != self.get_owner_key() {
            return Err(StakeTransactionError::WrongOwner);
        }
        let outpoint = OutPoint::new(to_node_hash(output.transaction_hash), output.output_index);
        self.sign_transaction(
            output.lock.create_spend(outpoint, [destination]),
            output.amount,
            fee_rate,
        )
    }

    /// Sets the value of output 0 to `amount` less the fee, and replaces the placeholder signature.
    fn sign_transaction(
        &self,
        mut transaction: Transaction,
        amount: Amount,
        fee_rate: FeeRate,
    ) -> Result<Transaction, StakeTransactionError> {
        let fee = compute_fee(&transaction, fee_rate);
        let output = &mut transaction.output[0];
        output.value = bitcoin::Amount::from_sat(amount.0.saturating_sub(fee.0));
        if output.value < output.script_pubkey.minimal_non_dust() {
            return Err(StakeTransactionError::InsufficientAmount { amount, fee });
        }
        self.replace_signature(&mut transaction, bitcoin::Amount::from_sat(amount.0));
        Ok(transaction)
    }

    /// Replaces the placeholder signature of input 0, which spends `value`.
    pub fn replace_signature(&self, transaction: &mut Transaction, value: bitcoin::Amount) {
        let mut items = transaction.input[0].witness.to_vec();
        let script = Script::from_bytes(items.last().expect("the witness has a script"));
        items[0] = self.sign_input(transaction, 0, script, value).to_vec();
        transaction.input[0].witness = Witness::from_slice(&items);
    }

    /// Signs the input `index` of `transaction`, which spends `value` from the P2WSH of `witness_script`.
    pub fn sign_input(
        &self,
        transaction: &Transaction,
        index: usize,
        witness_script: &Script,
        value: bitcoin::Amount,
    ) -> ecdsa::Signature {
        let sighash = SighashCache::new(transaction)
            .p2wsh_signature_hash(index, witness_script, value, EcdsaSighashType::All)
            .expect("the input exists");
        let message = Message::from(sighash);
        ecdsa::Signature::sighash_all(
            Secp256k1::signing_only().sign_ecdsa(&message, &self.secret_key),
        )
    }
}

/// Returns a transaction whose one input has a placeholder signature, `data` and `witness_script`.
fn create_unsigned(
    data: &[u8],
    witness_script: ScriptBuf,
    output_scripts: impl IntoIterator<Item = ScriptBuf>,
) -> Transaction {
    let mut witness = Witness::from_slice(&[[0; MAX_SIGNATURE_BYTES]]);
    data.chunks(WITNESS_ITEM_BYTES).for_each(|item| witness.push(item));
    witness.push(witness_script);
    let create_output = |script_pubkey| TxOut { value: bitcoin::Amount::ZERO, script_pubkey };
    Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: vec![TxIn {
            sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
            witness,
            ..TxIn::default()
        }],
        output: output_scripts.into_iter().map(create_output).collect(),
    }
}

pub fn compute_fee(transaction: &Transaction, fee_rate: FeeRate) -> Amount {
    Amount(fee_rate.fee_vb(transaction.vsize() as u64).map_or(u64::MAX, bitcoin::Amount::to_sat))
}

#[cfg(test)]
mod tests {
    use pawl_certificate::{Hash, PublicKey, Signature};

    use super::*;

    const LOCK_TIME: u32 = 1_900_000_000;
    const FEE_RATE: FeeRate = FeeRate::from_sat_per_vb_u32(10);
    const REGISTRATION: StakeRegistration = StakeRegistration {
        public_key: PublicKey([1; 48]),
        proof_of_possession: Signature([2; 96]),
        owner_proof: Signature([3; 96]),
    };

    fn create_owner(byte: u8) -> StakeOwner {
        StakeOwner::new(SecretKey::from_slice(&[byte; 32]).unwrap())
    }

    fn create_lock(amount: u64) -> Result<Transaction, StakeTransactionError> {
        create_owner(1).create_lock(
            (OutPoint::null(), Amount(amount)),
            &REGISTRATION,
            LOCK_TIME,
            FEE_RATE,
        )
    }

    #[test]
    fn witness_script_is_parsed_also_after_2038() {
        for lock_time in [LOCK_TIME, u32::MAX] {
            let lock = create_owner(1).create_own_lock(lock_time);
            let mut script = lock.create_witness_script();
            assert_eq!(StakeLock::parse_witness_script(&script), Some(lock));
            script.push_opcode(OP_CLTV);
            assert_eq!(StakeLock::parse_witness_script(&script), None);
        }
    }

    #[test]
    fn lock_is_parsed_and_costs_the_stated_fee() {
        let (owner, transaction) = (create_owner(1), create_lock(100_000).unwrap());
        let lock = StakeLock { owner_key: owner.get_owner_key(), lock_time: LOCK_TIME };
        assert_eq!(parse_lock(&transaction), Some((lock, REGISTRATION)));
        let fee = owner.compute_lock_fee(&REGISTRATION, LOCK_TIME, FEE_RATE).0;
        assert_eq!(transaction.output[0].value.to_sat(), 100_000 - fee);
        assert!((fee - 20..=fee).contains(&(10 * transaction.vsize() as u64)));
        assert!(matches!(
            create_lock(fee + 100),
            Err(StakeTransactionError::InsufficientAmount { .. })
        ));
    }

    #[test]
    fn marker_that_overstates_the_lock_or_lacks_a_registration_is_no_stake() {
        let lock =
            StakeLock { owner_key: create_owner(1).get_owner_key(), lock_time: LOCK_TIME + 1 };
        let edits: [&dyn Fn(&mut Transaction); 4] = [
            &|it| it.output[1].script_pubkey = create_marker(&lock),
            &|it| it.output[1].script_pubkey.as_mut_bytes()[0] = OP_CHECKSIG.to_u8(),
            &|it| it.output.swap(0, 1),
            &|it| it.input[0].witness = Witness::from_slice(&it.input[0].witness.to_vec()[..3]),
        ];
        for edit in edits {
            let mut transaction = create_lock(100_000).unwrap();
            edit(&mut transaction);
            assert_eq!(parse_lock(&transaction), None);
        }
    }

    #[test]
    fn block_height_is_no_lock_time() {
        let lock = StakeLock {
            owner_key: create_owner(1).get_owner_key(),
            lock_time: LOCK_TIME_THRESHOLD - 1,
        };
        assert!(!lock.is_locked_until(0));
    }

    #[test]
    fn only_the_owner_withdraws() {
        let output = StakeOutput {
            transaction_hash: Hash::ZERO,
            output_index: 0,
            public_key: REGISTRATION.public_key,
            amount: Amount(100_000),
            staked_amount: Amount(0),
            lock: StakeLock { owner_key: create_owner(1).get_owner_key(), lock_time: LOCK_TIME },
        };
        let withdraw = |byte| {
            create_owner(byte).create_withdrawal(
                &output,
                output.lock.create_output_script(),
                FEE_RATE,
            )
        };
        assert_eq!(withdraw(1).unwrap().lock_time.to_consensus_u32(), LOCK_TIME);
        assert_eq!(withdraw(2), Err(StakeTransactionError::WrongOwner));
    }
}
