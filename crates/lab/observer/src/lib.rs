//! Translates the product's types into the events of `pawl-history`, which depends on none of them.
//! The simulator and the scenario runner share this translation.

mod certificates;
mod ledger;
mod node;

pub use certificates::{describe_certificate, describe_committee};
pub use ledger::{create_run_header, describe_credit, describe_run, describe_transfer};
pub use node::NodeObserver;
use pawl_certificate::Hash;
use pawl_history::Id;

pub fn to_id(hash: &Hash) -> Id {
    Id::from_bytes(&hash.0)
}
