//! Streams and subscriptions beside mock nodes.

mod open_defects;
mod stream;
mod subscription;
