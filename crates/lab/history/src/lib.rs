//! The record of a test run, and one checker per promise.
//!
//! The simulator and real-process runs both describe what they observe as [`Record`]s and feed them
//! to a [`Checker`]. This crate depends on no other part of pawl: it has its own quorum arithmetic
//! and ancestry, so that a bug in the product cannot hide itself.

mod ancestry;
mod checker;
mod event;
mod json_lines;
mod report;

pub use checker::Checker;
pub use event::*;
pub use json_lines::{HISTORY_VERSION, HistoryError, read_history, write_header, write_record};
pub use report::{Omission, Percentiles, Promise, Report, Violation};
