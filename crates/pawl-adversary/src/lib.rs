//! Malicious miners and signers for the simulator and test networks.

mod fake_signature;

pub use fake_signature::{FakeScheme, FakeSecretKey};
