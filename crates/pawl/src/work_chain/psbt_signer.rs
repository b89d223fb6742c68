//! `pawl stake sign`: signs PSBTs with a node's wallet, which needs no network and no blocks.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bitcoin::{Psbt, ScriptBuf};
use pawl_bitcoin::StakeLock;
use pawl_node::STANDARD_ERROR;

use super::{
    psbt::{find_spent_stake, read_psbt, write_psbt},
    psbt_summary::{PsbtSummary, summarize_psbt},
    stake::format_time,
    unsigned_stake::REGISTRATION_VALUE,
    wallet::Wallet,
};

/// Signs each file, and returns the paths of the results. Writes nothing unless all are signed.
pub async fn sign_files(wallet: &Wallet, paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    #[derive(serde::Deserialize)]
    struct WalletInfo {
        unlocked_until: Option<u64>,
    }
    let WalletInfo { unlocked_until } = wallet.client.call("getwalletinfo", ()).await?;
    ensure!(unlocked_until != Some(0), "the wallet is locked; unlock it with walletpassphrase");
    let mut results = Vec::new();
    for path in paths {
        let psbt = sign_file(wallet, path).await.with_context(|| path.display().to_string())?;
        results.push((path.with_extension("signed.psbt"), psbt));
    }
    results.into_iter().map(|(path, psbt)| write_psbt(&path, &psbt).map(|()| path)).collect()
}

async fn sign_file(wallet: &Wallet, path: &Path) -> Result<Psbt> {
    let unsigned = read_psbt(path)?;
    let is_signed = |input: &bitcoin::psbt::Input| {
        input.final_script_witness.is_some()
            || input.final_script_sig.is_some()
            || (find_spent_stake(input).is_some() && !input.partial_sigs.is_empty())
    };
    ensure!(
        !unsigned.inputs.iter().all(is_signed),
        "it is already signed; pass it to `pawl stake send`"
    );
    let PsbtSummary { spent_outputs, fee, stake } = summarize_psbt(&unsigned)?;
    let created_lock = stake.map(|(lock, _)| lock);
    if let Some(lock) = created_lock {
        let owner = wallet.load_owner(lock.owner_key).await;
        owner.context("this wallet could not withdraw the stake, so it does not sign the lock")?;
    }
    let mut psbt = wallet.sign_psbt(&unsigned).await?;
    // The wallet completes an input from its own transactions, and signs for their amounts.
    ensure!(
        psbt.iter_funding_utxos().map(Result::ok).eq(spent_outputs.iter().map(Some)),
        "this wallet has another amount or script for an input than the file"
    );
    for (index, input) in unsigned.inputs.iter().enumerate() {
        let Some((lock, amount)) = find_spent_stake(input) else { continue };
        let owner = wallet.load_owner(lock.owner_key).await?;
        let signature =
            owner.sign_input(&psbt.unsigned_tx, index, &lock.create_witness_script(), amount);
        let key = bitcoin::PublicKey::from_slice(&lock.owner_key.0)?;
        psbt.inputs[index].partial_sigs.insert(key, signature);
    }
    let count_signatures = |psbt: &Psbt| -> usize {
        let counts = psbt.inputs.iter().map(|it| match it.final_script_witness {
            Some(_) => usize::from(u16::MAX),
            None => it.partial_sigs.len(),
        });
        counts.sum()
    };
    ensure!(
        count_signatures(&psbt) > count_signatures(&unsigned),
        "this wallet has no key for an unsigned input"
    );
    let mut lines = vec![format!("{} pays:", path.display())];
    for (index, output) in psbt.unsigned_tx.output.iter().enumerate() {
        if output.value.to_sat() > 0 {
            // Only output 0 counts as stake.
            let lock = created_lock.filter(|_| index == 0);
            let recipient = describe_script(wallet, &output.script_pubkey, lock).await?;
            let is_registration =
                index == 0 && output.value == REGISTRATION_VALUE && output.script_pubkey.is_p2wsh();
            let note = if is_registration {
                ", as expected of the output that reveals the registration"
            } else {
                ""
            };
            lines.push(format!("{:>18} units to {recipient}{note}", output.value.to_sat()));
        }
    }
    lines.push(format!("{:>18} units as its fee", fee.to_sat()));
    lines.extend(stake.map(|(_, key)| format!("The stake is for the signing key {key}")));
    STANDARD_ERROR.write_line(lines.join("\n"));
    Ok(psbt)
}

async fn describe_script(
    wallet: &Wallet,
    script: &ScriptBuf,
    lock: Option<StakeLock>,
) -> Result<String> {
    let Some(address) = wallet.get_network().format_address(script) else {
        return Ok(format!("the script {script:x}, NOT this wallet's"));
    };
    Ok(match lock {
        Some(lock) => {
            format!("{address}, this wallet's stake until {}", format_time(lock.lock_time))
        }
        None if wallet.can_spend(&address).await? => format!("{address}, this wallet's"),
        None => format!("{address}, NOT this wallet's"),
    })
}
