//! Binds a store to one schema version and one chain.

use pawl_certificate::Hash;
use pawl_store::{Batch, Store, Table};

use crate::EngineError;

const IDENTITY_KEY: &[u8] = b"engine/identity";

/// Writes the identity of a new store, and refuses a store of another chain or of a later schema. An earlier
/// schema version becomes `version`, so that older releases refuse the store before its migration starts.
pub fn check_identity(store: &dyn Store, chain_id: Hash, version: u16) -> Result<(), EngineError> {
    match store.load::<(u16, Hash)>(Table::Metadata, IDENTITY_KEY)? {
        Some((actual, _)) if !(1..=version).contains(&actual) => {
            Err(EngineError::WrongSchema { actual, expected: version })
        }
        Some((_, actual)) if actual != chain_id => {
            Err(EngineError::WrongChain { actual, expected: chain_id })
        }
        Some((actual, _)) if actual == version => Ok(()),
        _ => {
            let mut batch = Batch::default();
            batch.put(Table::Metadata, IDENTITY_KEY, &(version, chain_id));
            Ok(store.write(batch)?)
        }
    }
}
