//! Derives what a signature of a PSBT commits to. The machine that wrote the file is not trusted, and
//! no signature covers its fields, so each is checked against the unsigned transaction.

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{Amount, EcdsaSighashType, Psbt, TapSighashType, TxOut};
use pawl_bitcoin::{OwnerKey, StakeLock, find_created_lock, parse_lock};
use pawl_certificate::{Bls, PROTOCOL_VERSION, ProtocolVersion, PublicKey};

pub struct PsbtSummary {
    /// By input.
    pub spent_outputs: Vec<TxOut>,
    pub fee: Amount,
    /// The lock that output 0 creates, and the signing key for which it counts.
    pub stake: Option<(StakeLock, PublicKey)>,
}

pub fn summarize_psbt(psbt: &Psbt) -> Result<PsbtSummary> {
    let verify_input =
        |index| verify_spent_output(psbt, index).with_context(|| format!("input {index}"));
    let spent_outputs = (0..psbt.inputs.len()).map(verify_input).collect::<Result<Vec<_>>>()?;
    let stake = match find_created_lock(&psbt.unsigned_tx) {
        Some(lock) => Some((lock, verify_signing_key(psbt, &spent_outputs)?)),
        None => None,
    };
    Ok(PsbtSummary { spent_outputs, fee: psbt.fee()?, stake })
}

/// Returns the output that input `index` spends.
fn verify_spent_output(psbt: &Psbt, index: usize) -> Result<TxOut> {
    let (input, outpoint) = (&psbt.inputs[index], psbt.unsigned_tx.input[index].previous_output);
    if let Some(sighash_type) = input.sighash_type {
        ensure!(
            [EcdsaSighashType::All.into(), TapSighashType::Default.into()].contains(&sighash_type),
            "it asks for {sighash_type}, and only SIGHASH_ALL covers the whole transaction"
        );
    }
    let Some(parent) = &input.non_witness_utxo else {
        // A SegWit signature covers the amount of its own input, and a Taproot one those of all inputs.
        let is_covered = |output: &TxOut| match psbt.inputs.len() {
            1 => output.script_pubkey.is_witness_program(),
            _ => psbt.iter_funding_utxos().all(|it| it.is_ok_and(|it| it.script_pubkey.is_p2tr())),
        };
        let output = input.witness_utxo.clone().filter(is_covered);
        return output
            .context("its amount cannot be verified, because non_witness_utxo is missing");
    };
    ensure!(
        parent.compute_txid() == outpoint.txid,
        "non_witness_utxo is not transaction {}, which the input spends",
        outpoint.txid
    );
    let Some(output) = parent.output.get(outpoint.vout as usize) else {
        bail!("non_witness_utxo has no output {}", outpoint.vout);
    };
    ensure!(
        input.witness_utxo.as_ref().is_none_or(|it| it == output),
        "witness_utxo differs from output {outpoint}, which has {} units",
        output.value.to_sat()
    );
    Ok(output.clone())
}

/// Returns the key of the only registration that can spend input 0 of a lock.
fn verify_signing_key(psbt: &Psbt, spent_outputs: &[TxOut]) -> Result<PublicKey> {
    let mut transaction = psbt.unsigned_tx.clone();
    let witness = psbt.inputs.first().and_then(|it| it.final_script_witness.as_ref());
    let witness = witness.context("the lock reveals no registration")?;
    transaction.input[0].witness = witness.clone();
    let (lock, registration) =
        parse_lock(&transaction).context("the lock reveals no registration")?;
    // The script ends with the revealing key and OP_CHECKSIG.
    let key = witness.last().and_then(|script| script.split_last()?.1.last_chunk());
    let script = key.map(|key| OwnerKey(*key).create_registration_script(&registration).to_p2wsh());
    ensure!(
        script.as_ref() == Some(&spent_outputs[0].script_pubkey),
        "the witness of input 0 has another registration than the output that it spends"
    );
    let version = ProtocolVersion(PROTOCOL_VERSION);
    let result = lock.owner_key.verify_registration(&registration, &Bls::default(), version);
    result.context("the stake would not count, because its registration is not for its owner")?;
    ensure!(
        lock.is_locked_until(0),
        "the lock would end at block height {}, and a stake needs a time",
        lock.lock_time
    );
    Ok(registration.public_key)
}
