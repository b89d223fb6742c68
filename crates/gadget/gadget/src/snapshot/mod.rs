//! Snapshots of the final state: their storage, their exchange and their installation. Rules N2 to N5.

mod archive;
mod gap;
mod install;
mod manifest;
mod restorer;
mod serve;
mod sync;

pub(crate) use archive::{Archive, ArchivedSnapshot};
pub(crate) use gap::{GapAcceptance, Stall, save_stalled_height};
pub(crate) use install::complete_installation;
pub use manifest::{Manifest, ManifestPage, SnapshotMessage, SnapshotRequest, SnapshotResponse};
pub(crate) use restorer::{Restorer, end_initial_sync};
pub(crate) use serve::answer_request;
pub(crate) use sync::{PageVerdict, SnapshotSync};
