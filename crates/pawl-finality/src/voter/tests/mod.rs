//! Tests of real voters and guards over a toy work chain and a simulated network.

mod agreement;
mod fixtures;
mod network;
mod performance;
mod restart;
mod toy_chain;
