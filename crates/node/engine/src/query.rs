//! Answers to clients. Everything that they call final is verified, reproduced and durable.

use pawl_chain::{dag::Dag, ledger::Ledger, mempool::Mempool};
use pawl_finality::{certificate_chain::CertificateChain, election::Election};
use pawl_status::Status;

/// A consistent view of a node, with the latest state up to date and the final state durable.
///
/// `certificates` can run ahead of `status.checkpoint_height`; nothing above that height is final.
pub struct Queries<'a> {
    pub status: Status,
    pub dag: &'a Dag,
    pub ledger: &'a Ledger,
    pub mempool: &'a Mempool,
    pub certificates: &'a CertificateChain,
    pub election: &'a Election,
    /// The most recently refused forks, oldest first.
    pub refused_forks: &'a [pawl_status::RefusedFork],
}
