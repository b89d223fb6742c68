//! Scenarios.

mod schema;

pub use schema::*;
