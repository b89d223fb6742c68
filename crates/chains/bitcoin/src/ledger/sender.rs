//! The `sender` of a receipt: the owner of the output that the first input spends (rule B9).

use std::collections::BTreeMap;

use bitcoin::{
    OutPoint, PubkeyHash, Script, ScriptBuf, TxIn, WPubkeyHash, hashes::Hash as _,
    script::Instruction,
};
use borsh::{BorshDeserialize, BorshSerialize};
use pawl_bitcoin_types::{KeyHash, Origin, list_key_addresses, map_outpoint};
use pawl_certificate::{Address, Hash, ProtocolVersion, Receipt};
use pawl_store::{Batch, StoreReader, StoreResult, Table};

use super::is_address_script;
use crate::{BlockTransaction, convert_hash, map_script};

fn create_key(transaction_hash: Hash, output_index: u32) -> Vec<u8> {
    [&transaction_hash.0[..], &output_index.to_be_bytes()].concat()
}

/// Returns the key of the row that holds the [`KeyHash`] of the P2PK output with `output_key`.
fn create_p2pk_key(output_key: &[u8]) -> Vec<u8> {
    [output_key, b"p2pk"].concat()
}

/// Changed rows of [`Table::OutputRecipients`]. `None` deletes a row.
#[derive(Default)]
struct ChangedRows<T>(BTreeMap<Vec<u8>, Option<T>>);

impl<T: BorshSerialize + BorshDeserialize> ChangedRows<T> {
    fn remove_row(&mut self, store: &dyn StoreReader, key: Vec<u8>) -> StoreResult<Option<T>> {
        Ok(match self.0.remove(&key) {
            Some(value) => value,
            None => store.load(Table::OutputRecipients, &key)?.inspect(|_| {
                self.0.insert(key, None);
            }),
        })
    }

    fn write_changes(&self, batch: &mut Batch) {
        for (key, value) in &self.0 {
            match value {
                Some(value) => batch.put(Table::OutputRecipients, key, value),
                None => batch.delete(Table::OutputRecipients, key),
            }
        }
    }
}

/// The owners of the outputs that one checkpoint creates and spends.
#[derive(Default)]
pub(super) struct OutputRecipients {
    recipients: ChangedRows<Address>,
    /// The input that spends a P2PK output does not show its key.
    p2pk_key_hashes: ChangedRows<KeyHash>,
    has_origins: bool,
}

impl OutputRecipients {
    pub fn new(version: u16) -> Self {
        Self { has_origins: ProtocolVersion(version).has_sender_origins(), ..Self::default() }
    }

    pub fn add_outputs(&mut self, receipts: &[Receipt]) {
        for Receipt { transaction_hash, output_index, recipient, .. } in receipts {
            let key = create_key(*transaction_hash, output_index.unwrap_or(0));
            self.recipients.0.insert(key, Some(*recipient));
        }
    }

    pub fn add_p2pk_outputs(&mut self, transaction: &BlockTransaction) {
        for (index, output) in (0..).zip(&transaction.body.output).filter(|_| self.has_origins) {
            if let [_, public_key @ .., _] = output.script_pubkey.as_bytes()
                && output.script_pubkey.is_p2pk()
            {
                let key = create_p2pk_key(&create_key(transaction.hash, index));
                self.p2pk_key_hashes.0.insert(key, Some(hash_key(public_key)));
            }
        }
    }

    /// Such an output has no receipt, but a wallet spends it.
    pub fn add_zero_value_outputs(&mut self, transaction: &BlockTransaction) {
        for (index, output) in (0..).zip(&transaction.body.output).filter(|_| self.has_origins) {
            if output.value.to_sat() == 0 && is_address_script(&output.script_pubkey) {
                let recipient = map_script(&output.script_pubkey);
                self.recipients.0.insert(create_key(transaction.hash, index), Some(recipient));
            }
        }
    }

    /// Removes the outputs that `transaction` spends, and returns the sender and the memo of its receipts.
    pub fn spend_inputs(
        &mut self,
        store: &dyn StoreReader,
        transaction: &BlockTransaction,
    ) -> StoreResult<(Address, String)> {
        let mut fields = None;
        let inputs = transaction.body.input.iter().filter(|it| !it.previous_output.is_null());
        for input in inputs {
            let OutPoint { txid, vout: output_index } = input.previous_output;
            let transaction_hash = convert_hash(txid);
            let key = create_key(transaction_hash, output_index);
            let p2pk_key = create_p2pk_key(&key);
            let recipient = self.recipients.remove_row(store, key)?;
            let p2pk_key_hash = match recipient {
                None if self.has_origins => self.p2pk_key_hashes.remove_row(store, p2pk_key)?,
                _ => None,
            };
            fields.get_or_insert_with(|| {
                let sender = (recipient.or(p2pk_key_hash.map(|hash| list_key_addresses(hash)[0])))
                    .or_else(|| rebuild_script(input).map(|script| map_script(&script)))
                    .unwrap_or_else(|| map_outpoint(transaction_hash, output_index));
                let memo = self.has_origins.then(|| {
                    let key_hash = p2pk_key_hash.or_else(|| find_key_hash(input, sender));
                    Origin { transaction_hash, output_index, key_hash }.to_string()
                });
                (sender, memo.unwrap_or_default())
            });
        }
        Ok(fields.filter(|_| !transaction.is_integration).unwrap_or((Address::ZERO, String::new())))
    }

    pub fn write_changes(&self, batch: &mut Batch) {
        self.recipients.write_changes(batch);
        self.p2pk_key_hashes.write_changes(batch);
    }
}

fn hash_key(public_key: &[u8]) -> KeyHash {
    PubkeyHash::hash(public_key).to_byte_array()
}

/// Returns the key in `input` of which `sender` is an address. A miner can add other keys.
fn find_key_hash(input: &TxIn, sender: Address) -> Option<KeyHash> {
    let pushes = input.script_sig.instructions().filter_map(|instruction| match instruction {
        Ok(Instruction::PushBytes(item)) => Some(item.as_bytes()),
        _ => None,
    });
    let public_keys = pushes.chain(&input.witness).filter(|item| is_public_key(item));
    public_keys.map(hash_key).find(|hash| list_key_addresses(*hash).contains(&sender))
}

fn is_public_key(bytes: &[u8]) -> bool {
    matches!((bytes.len(), bytes.first()), (33, Some(2 | 3)) | (65, Some(4)))
}

/// A miner can make a P2PKH input show no script, but not another one.
fn rebuild_script(TxIn { script_sig, witness, .. }: &TxIn) -> Option<ScriptBuf> {
    if script_sig.is_empty() {
        // A Taproot input has a single signature, or ends in an annex or a control block.
        let is_taproot = |item: &[u8]| witness.len() == 1 || matches!(item, [0x50 | 0xc0.., ..]);
        let item = witness.last().filter(|item| !is_taproot(item))?;
        return Some(match witness.len() == 2 && is_public_key(item) {
            true => ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(item)),
            false => Script::from_bytes(item).to_p2wsh(),
        });
    }
    // With other operations, a miner could append a key that the script does not check.
    let last = script_sig.instructions().last().filter(|_| script_sig.is_push_only());
    let Ok(Instruction::PushBytes(item)) = last? else { return None };
    Some(match is_public_key(item.as_bytes()) {
        true => ScriptBuf::new_p2pkh(&PubkeyHash::hash(item.as_bytes())),
        false => Script::from_bytes(item.as_bytes()).to_p2sh(),
    })
}

#[cfg(test)]
mod tests {
    use bitcoin::{
        Transaction, Witness,
        absolute::LockTime,
        opcodes::all::{OP_CHECKSIG, OP_DROP},
        transaction::Version,
    };
    use pawl_bitcoin_types::list_senders;
    use pawl_certificate::Amount;
    use pawl_store::{MemoryStore, Store};

    use super::*;
    use crate::{create_receipts, to_node_hash};

    const KEY: [u8; 33] = [2; 33];
    const SIGNATURE: [u8; 71] = [0x30; 71];
    const PARENT_HASH: Hash = Hash([9; 32]);

    /// Spends output 0 of the parent, and then its output 1.
    fn create_transaction(script_sig: ScriptBuf, witness: &[&[u8]]) -> BlockTransaction {
        let create_input = |index| TxIn {
            previous_output: OutPoint::new(to_node_hash(PARENT_HASH), index),
            ..TxIn::default()
        };
        let first = TxIn { script_sig, witness: Witness::from_slice(witness), ..create_input(0) };
        let (input, lock_time) = (vec![first, create_input(1)], LockTime::ZERO);
        let body = Transaction { version: Version::TWO, lock_time, input, output: vec![] };
        BlockTransaction { hash: Hash::ZERO, body, is_integration: false }
    }

    /// Returns spends of Taproot outputs, and of a P2PKH output with a key that a miner has appended.
    fn list_opaque_transactions() -> [BlockTransaction; 3] {
        let signed = ScriptBuf::builder().push_slice(SIGNATURE).push_slice(KEY);
        [
            create_transaction(ScriptBuf::new(), &[&[7; 64]]),
            create_transaction(ScriptBuf::new(), &[&[0x51], &[0xc1; 33]]),
            create_transaction(signed.push_slice([3; 33]).push_opcode(OP_DROP).into_script(), &[]),
        ]
    }

    fn find_sender_without_receipt(transaction: &BlockTransaction) -> Address {
        OutputRecipients::default().spend_inputs(&MemoryStore::default(), transaction).unwrap().0
    }

    /// Returns the receipt of `transaction`. Its input spends `script`, or precedes the anchor if that is `None`.
    fn execute_spend(
        version: u16,
        script: Option<&ScriptBuf>,
        transaction: &BlockTransaction,
    ) -> Receipt {
        let (store, mut outputs) = (MemoryStore::default(), OutputRecipients::new(version));
        let finish_checkpoint = |outputs: &mut OutputRecipients| {
            let mut batch = Batch::default();
            std::mem::replace(outputs, OutputRecipients::new(version)).write_changes(&mut batch);
            store.write(batch).unwrap();
        };
        let mut parent =
            BlockTransaction { hash: PARENT_HASH, ..create_transaction(ScriptBuf::new(), &[]) };
        let value = bitcoin::Amount::ONE_SAT;
        parent
            .body
            .output
            .extend(script.map(|it| bitcoin::TxOut { value, script_pubkey: it.clone() }));
        outputs.add_outputs(&Vec::from_iter(create_receipts(&parent, Address::ZERO)));
        outputs.add_p2pk_outputs(&parent);
        finish_checkpoint(&mut outputs);
        let (sender, memo) = outputs.spend_inputs(&store, transaction).unwrap();
        finish_checkpoint(&mut outputs);
        assert_eq!(store.scan(Table::OutputRecipients, &[], 1).unwrap(), []);
        let (transaction_hash, recipient) = (transaction.hash, Address::ZERO);
        Receipt {
            transaction_hash,
            sender,
            recipient,
            amount: Amount(1),
            memo,
            output_index: Some(0),
            block: None,
        }
    }

    /// Returns each kind of output of [`KEY`], with a transaction that spends it.
    fn list_key_spends() -> [(ScriptBuf, BlockTransaction); 5] {
        let signed = || ScriptBuf::builder().push_slice(SIGNATURE);
        let p2pk = ScriptBuf::builder().push_slice(KEY).push_opcode(OP_CHECKSIG).into_script();
        let p2pkh = ScriptBuf::new_p2pkh(&PubkeyHash::hash(&KEY));
        let p2wpkh = ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(&KEY));
        let nested = ScriptBuf::from([&[22], p2wpkh.as_bytes()].concat());
        let [.., rewritten] = list_opaque_transactions();
        [
            (p2pk, create_transaction(signed().into_script(), &[])),
            (p2pkh.clone(), create_transaction(signed().push_slice(KEY).into_script(), &[])),
            (p2pkh, rewritten),
            (p2wpkh.to_p2sh(), create_transaction(nested, &[&SIGNATURE, &KEY])),
            (p2wpkh, create_transaction(ScriptBuf::new(), &[&SIGNATURE, &KEY])),
        ]
    }

    #[test]
    fn zero_value_output_has_its_address_as_sender_from_version_4() {
        let script_pubkey = ScriptBuf::from([&[0x51, 32][..], &[5; 32]].concat());
        let (address, [spend, ..]) = (map_script(&script_pubkey), list_opaque_transactions());
        let mut parent =
            BlockTransaction { hash: PARENT_HASH, ..create_transaction(ScriptBuf::new(), &[]) };
        parent.body.output.push(bitcoin::TxOut { value: bitcoin::Amount::ZERO, script_pubkey });
        for (version, expected) in [(3, map_outpoint(PARENT_HASH, 0)), (4, address)] {
            let mut outputs = OutputRecipients::new(version);
            outputs.add_zero_value_outputs(&parent);
            assert_eq!(outputs.spend_inputs(&MemoryStore::default(), &spend).unwrap().0, expected);
        }
    }

    #[test]
    fn each_address_of_a_key_is_a_sender_of_each_of_its_outputs() {
        for (script, transaction) in list_key_spends() {
            let receipt = execute_spend(4, Some(&script), &transaction);
            assert!(receipt.memo.len() + 9 <= pawl_certificate::MAX_MEMO_BYTES);
            for (listed, _) in &list_key_spends()[1..] {
                assert!(list_senders(&receipt).contains(&map_script(listed)), "{script}, {listed}");
            }
        }
    }

    #[test]
    fn spent_output_is_a_sender_whatever_its_script() {
        let multisig = ScriptBuf::from([&[0x51, 33][..], &KEY, &[0x51, 0xae]].concat());
        let signatures = ScriptBuf::builder().push_int(0).push_slice(SIGNATURE).into_script();
        let taproot = ScriptBuf::from([&[0x51, 32], &KEY[1..]].concat());
        let others = [
            (multisig, create_transaction(signatures, &[])),
            (taproot, create_transaction(ScriptBuf::new(), &[&[7; 64]])),
        ];
        for (script, transaction) in list_key_spends().into_iter().chain(others) {
            for script in [None, Some(&script)] {
                let senders = list_senders(&execute_spend(4, script, &transaction));
                assert!(senders.contains(&map_outpoint(PARENT_HASH, 0)), "{script:?}");
            }
        }
    }

    #[test]
    fn key_that_does_not_own_the_spent_output_is_no_sender() {
        let script = ScriptBuf::from(vec![OP_DROP.to_u8(), 0x51]);
        let transaction = create_transaction(ScriptBuf::new(), &[&KEY, script.as_bytes()]);
        let senders = list_senders(&execute_spend(4, Some(&script.to_p2wsh()), &transaction));
        assert_eq!(senders, [map_script(&script.to_p2wsh()), map_outpoint(PARENT_HASH, 0)]);
    }

    #[test]
    fn memo_of_the_built_in_chain_names_no_sender() {
        let [(script, transaction), ..] = list_key_spends();
        let receipt =
            Receipt { output_index: None, ..execute_spend(4, Some(&script), &transaction) };
        assert_eq!(list_senders(&receipt), [receipt.sender]);
    }

    #[test]
    fn version_3_takes_the_signature_of_a_p2pk_input_for_a_script() {
        let [(script, transaction), ..] = list_key_spends();
        let Receipt { sender, memo, .. } = execute_spend(3, Some(&script), &transaction);
        assert_eq!((sender, &*memo), (map_script(&Script::from_bytes(&SIGNATURE).to_p2sh()), ""));
    }

    #[test]
    fn without_a_receipt_the_sender_is_the_script_that_the_input_shows() {
        let signed = || ScriptBuf::builder().push_slice(SIGNATURE);
        let (p2wpkh, script) = (ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(&KEY)), [0x51; 40]);
        let nested =
            ScriptBuf::builder().push_slice(<[u8; 22]>::try_from(p2wpkh.as_bytes()).unwrap());
        let cases: [(ScriptBuf, &[&[u8]], ScriptBuf); 5] = [
            (ScriptBuf::new(), &[&SIGNATURE, &KEY], p2wpkh.clone()),
            (ScriptBuf::new(), &[&SIGNATURE, &script], Script::from_bytes(&script).to_p2wsh()),
            (nested.into_script(), &[&SIGNATURE, &KEY], p2wpkh.to_p2sh()),
            (
                signed().push_slice(KEY).into_script(),
                &[],
                ScriptBuf::new_p2pkh(&PubkeyHash::hash(&KEY)),
            ),
            (signed().push_slice(script).into_script(), &[], Script::from_bytes(&script).to_p2sh()),
        ];
        for (script_sig, witness, expected) in cases {
            let transaction = create_transaction(script_sig, witness);
            assert_eq!(find_sender_without_receipt(&transaction), map_script(&expected));
        }
    }

    #[test]
    fn without_a_receipt_or_a_script_the_sender_is_the_outpoint() {
        for transaction in list_opaque_transactions() {
            assert_eq!(find_sender_without_receipt(&transaction), map_outpoint(PARENT_HASH, 0));
        }
    }

    #[test]
    fn sender_is_the_recipient_of_the_spent_output_in_the_same_or_an_earlier_checkpoint() {
        let receipts = [0, 1, 2].map(|index| Receipt {
            transaction_hash: PARENT_HASH,
            sender: Address::ZERO,
            recipient: Address([index + 1; 32]),
            amount: Amount(1),
            memo: String::new(),
            output_index: Some(index.into()),
            block: None,
        });
        for is_earlier in [false, true] {
            for transaction in list_opaque_transactions() {
                let (store, mut outputs) = (MemoryStore::default(), OutputRecipients::default());
                let finish_checkpoint = |outputs: &mut OutputRecipients| {
                    let mut batch = Batch::default();
                    std::mem::take(outputs).write_changes(&mut batch);
                    store.write(batch).unwrap();
                };
                outputs.add_outputs(&receipts);
                if is_earlier {
                    finish_checkpoint(&mut outputs);
                }
                assert_eq!(
                    outputs.spend_inputs(&store, &transaction).unwrap(),
                    (Address([1; 32]), String::new())
                );
                finish_checkpoint(&mut outputs);
                let rows = store.scan(Table::OutputRecipients, &[], 3).unwrap();
                assert_eq!(rows, [(create_key(PARENT_HASH, 2), vec![3; 32])]);
            }
        }
    }
}
