//! Connects `pawl-bitcoin` to unmodified nodes of the Bitcoin Core family, over their RPC and peer ports.

mod call_budget;
mod connection_expiry;
mod connector;
mod driver;
mod invalidation;
mod large_blocks;
mod mempool;
mod node_check;
mod peer_connection;
mod profile_check;
mod requests;
mod rpc_client;
mod rpc_methods;
mod supervision;
mod wallets;

pub use call_budget::CallBudget;
pub use driver::{Driver, NodeEndpoint, SetupError};
pub use peer_connection::{Announcement, PeerConnection};
pub use profile_check::{
    check_displayed_version, check_peer_fields, check_profile, identify_network,
};
pub use requests::{NodeHash, execute_request, get_template_rules, get_tip, has_active_block};
pub use rpc_client::{CallError, Credentials, RpcClient};
pub use rpc_methods::{GATEWAY_RPC_METHODS, RPC_METHODS, WALLET_RPC_METHODS, iter_rpc_methods};
