//! Keys and the signing guard.

mod bls_vectors;
mod guard;
