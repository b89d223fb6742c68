//! The keys and coins of a test chain, and transactions that spend them without a wallet.

use std::sync::LazyLock;

use bitcoin::{
    Amount, CompressedPublicKey, EcdsaSighashType, OutPoint, ScriptBuf, Sequence, Transaction,
    TxIn, TxOut, WPubkeyHash, Witness,
    absolute::LockTime,
    ecdsa,
    hashes::Hash as _,
    opcodes::OP_TRUE,
    secp256k1::{All, Secp256k1, SecretKey},
    sighash::SighashCache,
    transaction::Version,
};
use pawl_bitcoin::OwnerKey;
use pawl_certificate::hash_value;

/// The value of a coin that pays one deposit.
pub const COIN_VALUE: Amount = Amount::from_sat(1_000_000);
/// Over 10 units per virtual byte of a payment.
pub const FEE: Amount = Amount::from_sat(2000);

static CONTEXT: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);

/// An unspent output that pays [`derive_payer_key`].
#[derive(Clone, Copy, Debug)]
pub struct Coin {
    pub outpoint: OutPoint,
    pub value: Amount,
}

fn derive_key(purpose: &str, seed: u64, index: usize) -> SecretKey {
    let digest = hash_value("pawl/test-coin-key", &(purpose, seed, index as u64));
    SecretKey::from_slice(&digest.0).expect("a digest is below the curve's order")
}

pub fn derive_payer_key(seed: u64) -> SecretKey {
    derive_key("payer", seed, 0)
}

/// Returns the key whose coins the first enforcing node's wallet has.
pub fn derive_wallet_key(seed: u64) -> SecretKey {
    derive_key("wallet", seed, 0)
}

pub fn derive_stake_owner_key(seed: u64, node_index: usize) -> SecretKey {
    derive_key("owner", seed, node_index)
}

pub fn compute_owner_key(key: &SecretKey) -> OwnerKey {
    OwnerKey(key.public_key(&CONTEXT).serialize())
}

pub fn create_key_script(key: &SecretKey) -> ScriptBuf {
    ScriptBuf::new_p2wpkh(&CompressedPublicKey(key.public_key(&CONTEXT)).wpubkey_hash())
}

/// Returns the output script of a test account, for which no key is known.
pub fn create_account_script(account_index: u64) -> ScriptBuf {
    ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(&account_index.to_le_bytes()))
}

/// Returns the witness script of the miners' outputs, which anyone can spend.
pub fn create_miner_witness_script() -> ScriptBuf {
    ScriptBuf::builder().push_opcode(OP_TRUE).into_script()
}

pub fn create_transaction(input: Vec<TxIn>, output: Vec<TxOut>) -> Transaction {
    Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input, output }
}

pub fn create_input(previous_output: OutPoint, witness: Witness) -> TxIn {
    TxIn { previous_output, script_sig: ScriptBuf::new(), sequence: Sequence::MAX, witness }
}

impl Coin {
    /// Returns a transaction whose output 0 is `payment`, and whose output 1 is the change.
    pub fn sign_payment(self, seed: u64, payment: TxOut) -> Transaction {
        let key = derive_payer_key(seed);
        let script = create_key_script(&key);
        let change =
            TxOut { value: self.value - payment.value - FEE, script_pubkey: script.clone() };
        let input = create_input(self.outpoint, Witness::new());
        let mut transaction = create_transaction(vec![input], vec![payment, change]);
        let digest = SighashCache::new(&transaction)
            .p2wpkh_signature_hash(0, &script, self.value, EcdsaSighashType::All)
            .expect("the input exists and spends P2WPKH");
        let signature = ecdsa::Signature::sighash_all(CONTEXT.sign_ecdsa(&digest.into(), &key));
        transaction.input[0].witness = Witness::p2wpkh(&signature, &key.public_key(&CONTEXT));
        transaction
    }
}
