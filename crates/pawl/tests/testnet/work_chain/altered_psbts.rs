//! `pawl stake sign` refuses a PSBT with an altered field, or prints and signs what it does for the original.

use std::{fs, path::Path};

use base64::{Engine, prelude::BASE64_STANDARD};
use bitcoin::{Amount, EcdsaSighashType, Psbt, ScriptBuf, TxOut, psbt::Input};
use pawl_bitcoin::{StakeLock, find_created_lock};
use pawl_testnet::work_chain::{WorkNode, ensure_wallet};
use serde_json::json;
use tempfile::TempDir;

use super::{fixture::*, operator::*, stake_refusals::start_wallet};
use crate::support::*;

fn read_psbt(directory: &Path, name: &str) -> Psbt {
    let text = fs::read_to_string(directory.join(format!("{name}.psbt"))).unwrap();
    Psbt::deserialize(&BASE64_STANDARD.decode(text.trim()).unwrap()).unwrap()
}

/// Returns what the command prints and the signatures of the wallet's inputs, or its error.
fn sign_psbt(directory: &Path, node: &WorkNode, psbt: &Psbt) -> Result<(String, String), String> {
    fs::write(directory.join("input.psbt"), psbt.serialize()).unwrap();
    let mut command = create_command(directory, "stake sign input.psbt");
    let output = command.env("PAWL_WORK_CHAIN_URL", node.get_rpc_url()).output().unwrap();
    let text = String::from_utf8(output.stderr).unwrap();
    if !output.status.success() {
        assert_eq!(output.status.code(), Some(1), "{text}");
        return Err(text);
    }
    let input = read_psbt(directory, "input.signed").inputs.pop().unwrap();
    Ok((text, format!("{:?} {:?}", input.final_script_witness, input.partial_sigs)))
}

/// Changes a field of the first input, where the second is from a lock for another key.
type Alteration = fn(&mut Input, &Input);

const ALTERATIONS: [(&str, Alteration); 10] = [
    ("lower witness_utxo", |input, _| lower_amount(input.witness_utxo.as_mut().unwrap())),
    ("lower witness_utxo alone", |input, _| {
        input.non_witness_utxo = None;
        lower_amount(input.witness_utxo.as_mut().unwrap());
    }),
    ("lower both", |input, _| {
        input.non_witness_utxo.as_mut().unwrap().output.iter_mut().for_each(lower_amount);
        lower_amount(input.witness_utxo.as_mut().unwrap());
    }),
    ("no witness_utxo", |input, _| input.witness_utxo = None),
    ("no non_witness_utxo", |input, _| input.non_witness_utxo = None),
    ("other witness", |input, other| {
        input.final_script_witness = other.final_script_witness.clone()
    }),
    ("other input", |input, other| *input = other.clone()),
    ("other witness_script", |input, _| input.witness_script = Some(ScriptBuf::new())),
    ("no derivation", |input, _| input.bip32_derivation.clear()),
    ("SIGHASH_NONE", |input, _| input.sighash_type = Some(EcdsaSighashType::None.into())),
];

fn lower_amount(output: &mut TxOut) {
    output.value = Amount::from_sat(output.value.to_sat().saturating_sub(100));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn altered_psbt_is_refused_or_changes_neither_the_summary_nor_the_signature() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (directory, (ports, node, _process)) =
        (directory.path(), start_wallet(directory.path(), &[]));
    register_key(directory, "second", run_with_wallet(directory, &node, "stake owner", 0).trim());
    for name in ["first", "second"] {
        let arguments = format!(
            "stake lock --before-genesis --registration-file {name}.json --amount 500000000 --duration 60days \
             --psbt --output {name}-stake.json"
        );
        run_with_wallet(directory, &node, &arguments, 0);
    }
    run_with_wallet(directory, &node, "stake withdraw --psbt --stake-file first-stake.json", 0);
    // The same keys on a node without blocks, whose wallet has no transaction.
    let offline_node = WorkNode::new("offline".into(), "offline".into(), ports.base_port, 1);
    let _offline_process = start_work_node(&create_launcher(directory), &offline_node, &[]);
    RUNTIME.block_on(async { ensure_wallet(&offline_node.create_client(), None).await.unwrap() });
    let dump_path = directory.join("wallet.dump");
    call_node(&node, "dumpwallet", json!([dump_path]));
    call_node(&offline_node, "importwallet", json!([dump_path]));

    let other_input = &read_psbt(directory, "second-stake.lock").inputs[0];
    let mut accepted_alterations = Vec::new();
    for (node, kind) in [&node, &offline_node]
        .into_iter()
        .flat_map(|node| ["payment", "lock", "withdrawal"].map(|kind| (node, kind)))
    {
        let original = read_psbt(directory, &format!("first-stake.{kind}"));
        let (summary, signature) = sign_psbt(directory, node, &original).unwrap();
        for (index, (name, alter_input)) in
            (0..original.inputs.len()).flat_map(|index| ALTERATIONS.map(|it| (index, it)))
        {
            let mut psbt = original.clone();
            alter_input(&mut psbt.inputs[index], other_input);
            let Ok(result) = sign_psbt(directory, node, &psbt) else { continue };
            // The signature of an only input covers its amount, so one for a false amount is invalid.
            let is_invalid = (name, original.inputs.len()) == ("lower witness_utxo alone", 1)
                && result.1 != signature;
            if result != (summary.clone(), signature.clone()) && !is_invalid {
                accepted_alterations.push(format!("{kind}, input {index}: {name}"));
            }
        }
    }
    assert!(accepted_alterations.is_empty(), "{accepted_alterations:#?}");

    let mut psbt = read_psbt(directory, "first-stake.lock");
    let lock = find_created_lock(&psbt.unsigned_tx).unwrap();
    let mut replace_lock = |lock: StakeLock| {
        let [stake, marker] = &mut psbt.unsigned_tx.output[..] else { unreachable!() };
        stake.script_pubkey = lock.create_output_script();
        let prefix = &marker.script_pubkey.as_bytes()[..6];
        marker.script_pubkey = [prefix, &borsh::to_vec(&lock).unwrap()].concat().into();
        sign_psbt(directory, &node, &psbt).unwrap_err()
    };
    let error = replace_lock(StakeLock { lock_time: 499_999_999, ..lock });
    assert!(error.contains("block height 499999999"), "{error}");
    let address = call_node(&node, "getnewaddress", json!(["", "bech32"]));
    let key = call_node(&node, "getaddressinfo", json!([address]))["pubkey"].take();
    let error = replace_lock(StakeLock { owner_key: serde_json::from_value(key).unwrap(), ..lock });
    assert!(error.contains("not for its owner"), "{error}");
}
