//! The `sender` of a receipt, as far as the first input shows it (rule B9). A miner can hide it, but
//! cannot change it to another address.

use bitcoin::{
    PubkeyHash, Script, ScriptBuf, Transaction, TxIn, WPubkeyHash, hashes::Hash,
    script::Instruction,
};
use pawl_certificate::Address;

use crate::map_script;

/// Returns the address that the first input spends from, as far as that input shows it, or zero.
pub(super) fn find_sender(transaction: &Transaction) -> Address {
    let input = transaction.input.first().filter(|input| !input.previous_output.is_null());
    input.and_then(rebuild_script).map_or(Address::ZERO, |script| map_script(&script))
}

fn is_public_key(bytes: &[u8]) -> bool {
    matches!((bytes.len(), bytes.first()), (33, Some(2 | 3)) | (65, Some(4)))
}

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
        OutPoint, Witness, absolute::LockTime, opcodes::all::OP_DROP, transaction::Version,
    };

    use super::*;

    const KEY: [u8; 33] = [2; 33];
    const SIGNATURE: [u8; 71] = [0x30; 71];

    fn find_input_sender(script_sig: ScriptBuf, witness: &[&[u8]]) -> Address {
        let previous_output = OutPoint::new(Hash::hash(b"parent"), 0);
        let witness = Witness::from_slice(witness);
        let input = vec![TxIn { previous_output, script_sig, witness, ..TxIn::default() }];
        find_sender(&Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input,
            output: vec![],
        })
    }

    #[test]
    fn sender_is_the_spent_script_of_each_standard_input() {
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
            assert_eq!(find_input_sender(script_sig, witness), map_script(&expected));
        }
    }

    #[test]
    fn taproot_input_and_appended_key_have_no_sender() {
        assert_eq!(find_input_sender(ScriptBuf::new(), &[&[7; 64]]), Address::ZERO);
        assert_eq!(find_input_sender(ScriptBuf::new(), &[&[0x51], &[0xc1; 33]]), Address::ZERO);
        let signed = ScriptBuf::builder().push_slice(SIGNATURE).push_slice(KEY);
        let malleated = signed.push_slice([3; 33]).push_opcode(OP_DROP).into_script();
        assert_eq!(find_input_sender(malleated, &[]), Address::ZERO);
    }
}
