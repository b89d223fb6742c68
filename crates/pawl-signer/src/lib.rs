//! Committee keys and the signing guard: the only code that can produce a committee signature.

mod guard;
mod key;

pub use guard::{GuardStore, Signer};
pub use key::{BlsSecretKey, KeyError, SecretKey, create_registration};
