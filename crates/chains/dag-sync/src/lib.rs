//! The built-in chain as a backend of the gadget: block sync, transaction relay and mining.
//!
//! Like the gadget, it has no sockets, disk or clock.

mod admission;
mod backend;
mod block_sync;
mod checkpoint_capacity;
mod config;
mod execution_poll;
mod fetch;
mod flow_control;
mod history_challenge;
mod inbox;
mod initial_sync;
mod layout;
mod links;
mod load_monitor;
mod message;
mod miner;
mod mirror;
mod peer_error;
mod received_transactions;
mod serve;
mod state_cell;
mod state_work;
mod transaction_pipeline;
mod transaction_rate;
mod transaction_relay;
mod wakeups;
mod work_chain;
mod work_proof;

pub use admission::{SubmissionId, SubmissionResults};
pub use backend::DagBackend;
pub use config::{DagConfig, convert_genesis, create_gadget_genesis};
pub use layout::BodyLayout;
pub use message::{
    Announcement, BlockOutline, DagMessage, MAX_ACKNOWLEDGED_BLOCKS, MAX_BODIES,
    MAX_LOCATOR_BLOCKS, MAX_MESSAGE_TRANSACTIONS, Request, Response,
};
pub use mirror::Mirror;
pub use serve::create_body_response;
pub use state_cell::{ChainState, StateCell};

type Context = pawl_gadget::Context<DagMessage>;
