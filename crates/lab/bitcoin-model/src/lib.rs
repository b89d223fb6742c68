//! A model of a Bitcoin-family node for the simulator. [`check_contract`] runs against both the
//! model and real nodes, so that the backend relies on no behavior that only the model has.

mod builder;
mod contract;
mod mempool;
mod mweb;
mod mweb_contract;
mod node;

pub use builder::{BlockBuilder, create_open_script, create_payment};
pub use contract::{check_announcements, check_contract};
pub use mempool::{FAUCET_AMOUNT, MempoolPolicy};
pub use mweb::{MwebPart, encode_transaction, has_peg_in, read_extension};
pub use mweb_contract::{MwebPayments, check_mweb_contract, create_funding};
pub use node::{
    ALTERED_EXTENSION, EXTENSION_MARKER, MAX_ANNOUNCED_TRANSACTIONS, ModelNode, TipChange,
};
