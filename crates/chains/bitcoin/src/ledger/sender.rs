//! The `sender` of a receipt: the owner of the output that the first input spends (rule B9).

use std::collections::BTreeMap;

use bitcoin::{
    OutPoint, PubkeyHash, Script, ScriptBuf, TxIn, WPubkeyHash, hashes::Hash as _,
    script::Instruction,
};
use pawl_certificate::{Address, Hash, Receipt, hash_value};
use pawl_store::{Batch, StoreReader, StoreResult, Table};

use crate::{BlockTransaction, convert_hash, map_script};

/// Returns the `sender` of a payment from an output that has no receipt, if its input shows no script.
pub fn map_outpoint(transaction_hash: Hash, output_index: u32) -> Address {
    Address(hash_value("pawl/outpoint", &(transaction_hash, output_index)).0)
}

fn create_key(transaction_hash: Hash, output_index: u32) -> Vec<u8> {
    [&transaction_hash.0[..], &output_index.to_be_bytes()].concat()
}

/// The changed rows of [`Table::OutputRecipients`]. `None` deletes a row.
#[derive(Default)]
pub(super) struct OutputRecipients(BTreeMap<Vec<u8>, Option<Address>>);

impl OutputRecipients {
    pub fn add_outputs(&mut self, receipts: &[Receipt]) {
        for Receipt { transaction_hash, output_index, recipient, .. } in receipts {
            let key = create_key(*transaction_hash, output_index.unwrap_or(0));
            self.0.insert(key, Some(*recipient));
        }
    }

    /// Removes the outputs that `transaction` spends, and returns the sender of its receipts.
    pub fn spend_inputs(
        &mut self,
        store: &dyn StoreReader,
        transaction: &BlockTransaction,
    ) -> StoreResult<Address> {
        let mut sender = None;
        let inputs = transaction.body.input.iter().filter(|it| !it.previous_output.is_null());
        for input in inputs {
            let OutPoint { txid, vout } = input.previous_output;
            let key = create_key(convert_hash(txid), vout);
            let recipient = match self.0.remove(&key) {
                Some(recipient) => recipient,
                None => store.load(Table::OutputRecipients, &key)?.inspect(|_| {
                    self.0.insert(key, None);
                }),
            };
            sender.get_or_insert_with(|| {
                (recipient.or_else(|| rebuild_script(input).map(|script| map_script(&script))))
                    .unwrap_or_else(|| map_outpoint(convert_hash(txid), vout))
            });
        }
        Ok(sender.filter(|_| !transaction.is_integration).unwrap_or(Address::ZERO))
    }

    pub fn write_changes(&self, batch: &mut Batch) {
        for (key, recipient) in &self.0 {
            match recipient {
                Some(recipient) => batch.put(Table::OutputRecipients, key, recipient),
                None => batch.delete(Table::OutputRecipients, key),
            }
        }
    }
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
        Transaction, Witness, absolute::LockTime, opcodes::all::OP_DROP, transaction::Version,
    };
    use pawl_certificate::Amount;
    use pawl_store::{MemoryStore, Store};

    use super::*;
    use crate::to_node_hash;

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
        OutputRecipients::default().spend_inputs(&MemoryStore::default(), transaction).unwrap()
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
                assert_eq!(outputs.spend_inputs(&store, &transaction).unwrap(), Address([1; 32]));
                finish_checkpoint(&mut outputs);
                let rows = store.scan(Table::OutputRecipients, &[], 3).unwrap();
                assert_eq!(rows, [(create_key(PARENT_HASH, 2), vec![3; 32])]);
            }
        }
    }
}
