//! Streams and subscriptions beside mock nodes.

mod stream;
mod subscription;
