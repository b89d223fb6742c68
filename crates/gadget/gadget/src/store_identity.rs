//! Binds a store to one schema version and one chain.

use pawl_certificate::Hash;
use pawl_store::{Batch, Store, Table};

use crate::EngineError;

/// Version of the keys and values of all tables.
const SCHEMA_VERSION: u16 = 1;
const IDENTITY_KEY: &[u8] = b"engine/identity";

/// Writes the identity of a new store, and refuses a store with any other.
pub fn check_identity(store: &dyn Store, chain_id: Hash) -> Result<(), EngineError> {
    match store.load::<(u16, Hash)>(Table::Metadata, IDENTITY_KEY)? {
        None => {
            let mut batch = Batch::default();
            batch.put(Table::Metadata, IDENTITY_KEY, &(SCHEMA_VERSION, chain_id));
            Ok(store.write(batch)?)
        }
        Some((SCHEMA_VERSION, actual)) if actual == chain_id => Ok(()),
        Some((SCHEMA_VERSION, actual)) => {
            Err(EngineError::WrongChain { actual, expected: chain_id })
        }
        Some((actual, _)) => Err(EngineError::WrongSchema { actual, expected: SCHEMA_VERSION }),
    }
}
