//! Sortition, election and the certificate chain, with real signatures.

mod accumulator;
mod certificate_chain;
mod election;
mod fixture;
mod sortition;
mod stake;
