//! `pawl testnet` and `pawl demo`, on real processes.

mod commands;
mod hosts;
mod scenarios;
mod support;
mod work_chain;
