//! Converts the state at the recovery point into the lists of a genesis. Rule V3.

use anyhow::{Context, Result, ensure};
use pawl_certificate::{Address, Bls, PublicKey, StakeRegistration};
use pawl_chain::{
    GenesisAccount, GenesisStake, InactiveStake, InactiveStatus,
    ledger::{Account, Stake},
};
use pawl_store::{Store, Table, decode_value};

use super::exports::GuardExports;

const PAGE_ROW_COUNT: usize = 4096;

/// Returns all accounts in ascending order of address, and their nonces.
pub fn read_accounts(store: &dyn Store) -> Result<(Vec<GenesisAccount>, Vec<u64>)> {
    let (mut accounts, mut nonces, mut start) = (Vec::new(), Vec::new(), Vec::new());
    loop {
        let rows = store.scan(Table::Accounts, &start, PAGE_ROW_COUNT)?;
        let Some((last_key, _)) = rows.last() else { return Ok((accounts, nonces)) };
        start = [last_key, &[0][..]].concat();
        for (key, value) in &rows {
            let Account { balance, nonce } = decode_value(Table::Accounts, key, value)?;
            accounts.push(GenesisAccount {
                address: decode_value(Table::Accounts, key, key)?,
                balance,
            });
            nonces.push(nonce);
        }
    }
}

/// Returns the active and the inactive stakes. A key has one valid registration for each owner, so
/// the result does not depend on which of `registrations` supplies it.
pub fn partition_stakes(
    stakes: Vec<Stake>,
    exports: &GuardExports,
    registrations: &[(Address, StakeRegistration)],
    double_signers: &[PublicKey],
    untrusted_keys: &[PublicKey],
) -> Result<(Vec<GenesisStake>, Vec<InactiveStake>)> {
    for key in untrusted_keys {
        ensure!(stakes.iter().any(|it| it.public_key == *key), "--unlock {key} has no stake");
    }
    let (mut active_stakes, mut inactive_stakes, scheme) = (Vec::new(), Vec::new(), Bls::default());
    for stake @ Stake { public_key, owner, amount, .. } in stakes {
        let status = if stake.is_forfeited || double_signers.contains(&public_key) {
            InactiveStatus::Forfeited
        } else if stake.unlocked_term.is_some() || untrusted_keys.contains(&public_key) {
            InactiveStatus::Unlocked
        } else if !exports.contains_key(&public_key) {
            InactiveStatus::Suspended
        } else {
            let (_, registration) = (registrations.iter())
                .find(|(address, it)| (*address, it.public_key) == (owner, public_key) && it.verify(&scheme, &owner).is_ok())
                .with_context(|| format!("key {public_key} was staked after the genesis; give the file of `pawl key register --owner {owner}` as --registration"))?;
            active_stakes.push(GenesisStake { owner, amount, registration: registration.clone() });
            continue;
        };
        inactive_stakes.push(InactiveStake { public_key, owner, amount, status });
    }
    Ok((active_stakes, inactive_stakes))
}
