//! Signatures, parameters and the verification of certificates.

mod batch;
mod bls_vectors;
mod parameters;
mod shares;
mod verification;
