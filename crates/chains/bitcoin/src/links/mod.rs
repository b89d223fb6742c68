//! What the backends of two nodes send each other, and how they relay, fetch and serve blocks.

mod compact_block;
mod compact_relay;
mod downloader;
mod message;
mod parts;
mod relay;
mod server;

pub use compact_block::CompactBlock;
pub(crate) use compact_relay::CompactRelay;
pub(crate) use downloader::Downloader;
pub use message::{BitcoinMessage, Request, Response};
pub(crate) use message::{
    MAX_BLOCKS, MAX_HEADERS, MAX_LISTED_HASHES, MAX_MESSAGE_TRANSACTIONS,
    MAX_REQUESTED_TRANSACTIONS,
};
pub(crate) use relay::BlockRelay;
pub(crate) use server::{answer_request, send_blocks};
