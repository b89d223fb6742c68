//! What no honest peer sends.

use pawl_certificate::Hash;
use pawl_chain::{TransactionError, dag::BlockError};
use pawl_peers::ConnectionId;

use crate::{Context, MAX_MESSAGE_TRANSACTIONS};

#[derive(Debug, thiserror::Error)]
pub(crate) enum PeerError {
    #[error(transparent)]
    Block(#[from] BlockError),
    #[error(transparent)]
    Transaction(TransactionError),
    #[error("invalid block: {0}")]
    Body(TransactionError),
    #[error("invalid block: block {0} has failed an earlier verification")]
    KnownInvalid(Hash),
    #[error("the body of block {0} does not match its header")]
    BodyMismatch(Hash),
    #[error("a response has {0} headers")]
    HeaderCount(usize),
    #[error("header {0} is not in the past of a later one")]
    UnrelatedHeader(Hash),
    #[error("a response does not match its request")]
    UnexpectedResponse,
    #[error("a message lists too many transactions: {0}")]
    ShortIdCount(usize),
    #[error("a message has {0} transactions; the limit is {MAX_MESSAGE_TRANSACTIONS}")]
    TransactionCount(usize),
}

impl PeerError {
    pub fn close_link(self, context: &mut Context, connection: ConnectionId) {
        if context.peers.get(connection).is_some() {
            context.peers.disconnect(connection, self.to_string());
        }
    }
}
