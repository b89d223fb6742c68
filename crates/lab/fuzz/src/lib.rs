//! Fuzz targets for the decoders and the engine. Each takes arbitrary bytes and panics on a defect.
//!
//! `.fuzz/` runs them under libFuzzer, and this crate's tests run them on seeded inputs.

mod decoders;
mod samples;
mod session;

pub use decoders::{Decoder, run_decoder};
pub use session::{Coverage, Session, run_session};
