//! Reads, writes, combines and finalizes partially signed transactions (BIP 174).

use std::{
    io::Read,
    mem,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use bitcoin::{
    Psbt, Transaction,
    consensus::encode::{deserialize, deserialize_hex},
    psbt::Input,
    secp256k1::{Message, Secp256k1},
    sighash::{EcdsaSighashType, SighashCache},
};
use pawl_bitcoin::StakeLock;
use pawl_bitcoin_driver::RpcClient;
use pawl_text_file::open_text_file;
use serde::Deserialize;

const BINARY_MAGIC: &[u8] = b"psbt\xff";
const MAX_FILE_BYTES: u64 = 16 << 20;

pub fn decode_psbt(text: &str) -> Result<Psbt> {
    let bytes = BASE64_STANDARD.decode(String::from_iter(text.split_whitespace()));
    Ok(Psbt::deserialize(&bytes.context("expected a PSBT, in Base64 or binary")?)?)
}

pub fn encode_psbt(psbt: &Psbt) -> String {
    BASE64_STANDARD.encode(psbt.serialize())
}

/// Returns the PSBT whose inputs are final with the signatures of `transaction`.
fn convert_transaction(mut transaction: Transaction) -> Result<Psbt> {
    let take_signatures = |input: &mut bitcoin::TxIn| Input {
        final_script_sig: Some(mem::take(&mut input.script_sig)).filter(|it| !it.is_empty()),
        final_script_witness: Some(mem::take(&mut input.witness)).filter(|it| !it.is_empty()),
        ..Input::default()
    };
    let inputs = transaction.input.iter_mut().map(take_signatures).collect();
    Ok(Psbt { inputs, ..Psbt::from_unsigned_tx(transaction)? })
}

/// Nodes write a PSBT in Base64. Hardware wallets write it in binary or hexadecimal, or write the signed transaction.
pub fn read_psbt(path: &Path) -> Result<Psbt> {
    let read = || {
        // It leaves a file without a byte order mark unchanged.
        let mut bytes = Vec::new();
        open_text_file(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "the file exceeds {MAX_FILE_BYTES} bytes");
        if let Ok(text) = str::from_utf8(&bytes) {
            let text = String::from_iter(text.trim_start_matches('\u{feff}').split_whitespace());
            let decoded =
                const_hex::decode(&text).ok().or_else(|| BASE64_STANDARD.decode(&text).ok());
            bytes = decoded.unwrap_or(bytes);
        }
        match bytes.starts_with(BINARY_MAGIC) {
            true => Ok(Psbt::deserialize(&bytes)?),
            false => convert_transaction(deserialize(&bytes).ok().context(
                "expected a PSBT or a signed transaction, in Base64, hexadecimal or binary",
            )?),
        }
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

pub fn write_psbt(path: &Path, psbt: &Psbt) -> Result<()> {
    let result = std::fs::write(path, encode_psbt(psbt) + "\n");
    result.with_context(|| format!("cannot write {}", path.display()))
}

/// Returns one PSBT per transaction, with the signatures of all its files, and the first of those.
pub fn combine_files(paths: &[PathBuf]) -> Result<Vec<(&Path, Psbt)>> {
    let mut psbts: Vec<(&Path, Psbt)> = Vec::new();
    for path in paths {
        let psbt = read_psbt(path)?;
        match psbts.iter_mut().find(|(_, other)| other.unsigned_tx == psbt.unsigned_tx) {
            Some((_, other)) => other.combine(psbt).with_context(|| path.display().to_string())?,
            None => psbts.push((path, psbt)),
        }
    }
    Ok(psbts)
}

/// Returns the lock and the amount of the stake output that `input` spends, if it spends one.
pub fn find_spent_stake(input: &Input) -> Option<(StakeLock, bitcoin::Amount)> {
    // A finalizer moves the script into the witness.
    let final_script =
        || input.final_script_witness.as_ref()?.last().map(bitcoin::Script::from_bytes);
    let lock =
        StakeLock::parse_witness_script(input.witness_script.as_deref().or_else(final_script)?)?;
    let output = input.witness_utxo.as_ref()?;
    (output.script_pubkey == lock.create_output_script()).then_some((lock, output.value))
}

/// Builds the witness of each stake input that has a signature. A node without miniscript cannot.
fn finalize_stake_inputs(psbt: &mut Psbt) -> Result<()> {
    for (index, input) in psbt.inputs.iter_mut().enumerate() {
        let Some((lock, amount)) = find_spent_stake(input) else { continue };
        let key = bitcoin::PublicKey::from_slice(&lock.owner_key.0).context("owner_key")?;
        let final_signature = input.final_script_witness.as_ref().and_then(|it| it.nth(0));
        let signature = match (final_signature, input.partial_sigs.get(&key)) {
            (Some(bytes), _) => bitcoin::ecdsa::Signature::from_slice(bytes)?,
            (None, Some(signature)) => *signature,
            (None, None) => {
                return Err(anyhow!(
                    "input {index} spends stake, and has no signature of {key}; sign it with `pawl stake sign`, \
                     or with a wallet that supports miniscript"
                ));
            }
        };
        let script = lock.create_witness_script();
        let sighash = SighashCache::new(&psbt.unsigned_tx).p2wsh_signature_hash(
            index,
            &script,
            amount,
            EcdsaSighashType::All,
        )?;
        let result = Secp256k1::verification_only().verify_ecdsa(
            &Message::from(sighash),
            &signature.signature,
            &key.inner,
        );
        ensure!(
            result.is_ok() && signature.sighash_type == EcdsaSighashType::All,
            "the signature of input {index} is not a valid SIGHASH_ALL signature of {key}"
        );
        input.final_script_witness =
            Some(bitcoin::Witness::from_slice(&[signature.to_vec(), script.into_bytes()]));
    }
    Ok(())
}

/// Returns the signed transaction. Fails if a signature is missing.
pub async fn finalize_psbt(client: &RpcClient, mut psbt: Psbt) -> Result<Transaction> {
    #[derive(Deserialize)]
    struct Finalized {
        hex: Option<String>,
    }
    finalize_stake_inputs(&mut psbt)?;
    let Finalized { hex } = client.call("finalizepsbt", [encode_psbt(&psbt)]).await?;
    Ok(deserialize_hex(&hex.context("a signature is missing or invalid; pass the signed file")?)?)
}

#[cfg(test)]
mod tests {
    use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut, secp256k1::SecretKey};
    use pawl_bitcoin::StakeOwner;

    use super::*;

    const AMOUNT: Amount = Amount::from_sat(1_000_000);

    fn create_owner(byte: u8) -> StakeOwner {
        StakeOwner::new(SecretKey::from_slice(&[byte; 32]).unwrap())
    }

    /// Returns a withdrawal of the stake of owner 1, with a signature that `signer` has made for `amount`.
    fn create_psbt(signer: &StakeOwner, amount: Amount) -> Psbt {
        let lock =
            StakeLock { owner_key: create_owner(1).get_owner_key(), lock_time: 1_900_000_000 };
        let mut transaction = lock.create_spend(OutPoint::null(), [ScriptBuf::new()]);
        transaction.input[0].witness.clear();
        let signature = signer.sign_input(&transaction, 0, &lock.create_witness_script(), amount);
        let mut psbt = Psbt::from_unsigned_tx(transaction).unwrap();
        psbt.inputs[0] = Input {
            witness_script: Some(lock.create_witness_script()),
            witness_utxo: Some(TxOut { value: AMOUNT, script_pubkey: lock.create_output_script() }),
            partial_sigs: [(bitcoin::PublicKey::from_slice(&lock.owner_key.0).unwrap(), signature)]
                .into(),
            ..Input::default()
        };
        psbt
    }

    #[test]
    fn stake_input_is_finalized_only_with_a_valid_signature() {
        let mut psbt = create_psbt(&create_owner(1), AMOUNT);
        finalize_stake_inputs(&mut psbt).unwrap();
        assert_eq!(psbt.inputs[0].final_script_witness.as_ref().unwrap().len(), 2);
        for mut psbt in
            [create_psbt(&create_owner(2), AMOUNT), create_psbt(&create_owner(1), AMOUNT * 2)]
        {
            assert!(
                finalize_stake_inputs(&mut psbt).unwrap_err().to_string().contains("not a valid")
            );
        }
    }

    #[test]
    fn finalized_stake_input_is_verified_without_its_script_field() {
        let mut psbt = create_psbt(&create_owner(1), AMOUNT);
        finalize_stake_inputs(&mut psbt).unwrap();
        (psbt.inputs[0].witness_script, psbt.inputs[0].partial_sigs) = Default::default();
        finalize_stake_inputs(&mut psbt).unwrap();
        psbt.unsigned_tx.output[0].value += Amount::ONE_SAT;
        assert!(finalize_stake_inputs(&mut psbt).unwrap_err().to_string().contains("not a valid"));
    }

    #[test]
    fn files_of_each_form_are_combined() {
        let signed = create_psbt(&create_owner(1), AMOUNT);
        let (mut unsigned, mut trimmed) = (signed.clone(), signed.clone());
        unsigned.inputs[0].partial_sigs.clear();
        (trimmed.inputs[0].witness_script, trimmed.inputs[0].witness_utxo) = (None, None);
        let directory = tempfile::tempdir().unwrap();
        let paths = ["text", "binary"].map(|name| directory.path().join(name));
        let mut text = encode_psbt(&unsigned);
        text.insert_str(64, "\r\n");
        std::fs::write(&paths[0], format!("\u{feff}{text}\r\n")).unwrap();
        std::fs::write(&paths[1], trimmed.serialize()).unwrap();
        assert_eq!(combine_files(&paths).unwrap(), [(paths[0].as_path(), signed)]);
    }
}
