//! Sortition, election and the certificate chain, with real signatures.

mod accumulator;
mod capture;
mod certificate_chain;
mod draw_seed;
mod election;
mod fixture;
mod signer_policy;
mod sortition;
mod stake;
