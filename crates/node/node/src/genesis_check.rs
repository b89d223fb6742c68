//! Keeps a node from running on a genesis whose proofs of possession nobody has verified. Rule L1.

use anyhow::{Context, Result, ensure};
use pawl_certificate::{Bls, Hash};
use pawl_chain::Genesis;
use pawl_store::{Batch, Store, Table};

const VERIFIED_CHAIN_KEY: &[u8] = b"node/v1/verified_chain_id";

/// The error omits `actual`, so that the id is taken from a command that verifies the file.
pub(crate) fn require_chain_id(actual: Hash, expected: Hash) -> Result<()> {
    ensure!(
        actual == expected,
        "genesis_file does not have the chain_id {expected}; `pawl genesis check` verifies a file and prints its id"
    );
    Ok(())
}

/// Verifies the registrations of `genesis`, unless `store` records that this was done.
pub(crate) fn verify_genesis_once(
    genesis: &Genesis,
    chain_id: Hash,
    store: &dyn Store,
) -> Result<()> {
    verify_once(chain_id, store, || genesis.verify_registrations(&Bls::default()))
}

/// Calls `verify_registrations`, unless `store` records that it has passed for `chain_id`.
pub(crate) fn verify_once<E: std::error::Error + Send + Sync + 'static>(
    chain_id: Hash,
    store: &dyn Store,
    verify_registrations: impl FnOnce() -> Result<(), E>,
) -> Result<()> {
    if store.load(Table::Metadata, VERIFIED_CHAIN_KEY)? != Some(chain_id) {
        verify_registrations().context("genesis_file")?;
        let mut batch = Batch::default();
        batch.put(Table::Metadata, VERIFIED_CHAIN_KEY, &chain_id);
        store.write(batch)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use pawl_certificate::{Address, Amount};
    use pawl_chain::{GenesisStake, Parameters};
    use pawl_signer::{BlsSecretKey, create_registration};
    use pawl_store::MemoryStore;

    use super::*;

    #[test]
    fn verification_is_skipped_only_for_the_recorded_chain_id() {
        let owner = Address([1; 32]);
        let registration = create_registration(&BlsSecretKey::from_seed(&[1; 32]), &owner);
        let mut genesis = Genesis {
            name: "test".into(),
            parameters: Parameters::default(),
            accounts: Vec::new(),
            stakes: vec![GenesisStake { owner, amount: Amount(1), registration }],
            ..Genesis::default()
        };
        let (store, valid_id) = (MemoryStore::default(), genesis.compute_chain_id());
        verify_genesis_once(&genesis, valid_id, &store).unwrap();
        genesis.stakes[0].owner = Address([2; 32]);
        verify_genesis_once(&genesis, genesis.compute_chain_id(), &store).unwrap_err();
        verify_genesis_once(&genesis, valid_id, &store).unwrap();
    }
}
