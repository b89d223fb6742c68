//! Committee keys and the signing guard: the only code that can produce a committee signature.

mod guard;
mod key;
mod record;
mod remote;
mod request;
mod transfer;
mod vote;

pub use guard::{GuardError, GuardStore, Signer, compute_lease_hash};
pub use key::{BlsSecretKey, KeyError, SecretKey, create_registration};
pub use record::{GUARD_VERSION, GuardRecord, GuardStatus, Position, PreparedValue, TermSignature};
pub use remote::{GuardClient, GuardEvent, GuardServer, TakeoverPriority};
pub use request::{GuardState, SignRequest, SignResponse};
pub use transfer::{
    GuardExport, RenewalProof, TransferError, export_guard, export_signed_guard, import_guard,
    mark_guard_lost, parse_export, renew_guard,
};
pub use vote::{Evidence, Phase, Quorum, Statement, VerifiedQuorum, Vote};
