//! SQLite implementations of the chain store and the signing guard's store.
