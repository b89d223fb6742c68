//! What no honest peer sends.

use pawl_certificate::Hash;
use pawl_chain::{
    MAX_BLOCK_TRANSACTION_BYTES, TransactionError,
    batch::{BodyLayout, MAX_BATCH_LENGTH},
    dag::BlockError,
};
use pawl_peers::ConnectionId;

use crate::{Context, MAX_MESSAGE_PAIRINGS};

/// No transaction is shorter than 100 bytes.
const MAX_BODY_LENGTH: u32 = MAX_BLOCK_TRANSACTION_BYTES as u32 / 100;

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
    #[error("a block has {0} transactions; the limit is {MAX_BODY_LENGTH}")]
    BodyLength(u32),
    #[error("the ranges or batches of a layout do not fit its {0} transactions")]
    InconsistentLayout(u32),
    #[error("a message pushes {0} transactions; the limit is {MAX_BATCH_LENGTH}")]
    TransactionCount(usize),
    #[error(
        "a message has {0} transactions with BLS signatures; the limit is {MAX_MESSAGE_PAIRINGS}"
    )]
    PairingCount(usize),
}

impl PeerError {
    pub fn check_body_length(transaction_count: u32) -> Result<(), Self> {
        if transaction_count > MAX_BODY_LENGTH {
            Err(Self::BodyLength(transaction_count))
        } else {
            Ok(())
        }
    }

    pub fn check_layout(layout: &BodyLayout) -> Result<(), Self> {
        if !layout.is_consistent() {
            return Err(Self::InconsistentLayout(layout.transaction_count));
        }
        Self::check_body_length(layout.transaction_count)
    }

    pub fn close_link(&self, context: &mut Context, connection: ConnectionId) {
        if context.peers.get(connection).is_some() {
            context.peers.disconnect(connection, self.to_string());
        }
    }
}
