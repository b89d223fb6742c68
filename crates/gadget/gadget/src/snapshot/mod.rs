//! Snapshots of the final state: their storage, their exchange and their installation. Rules N2 to N5.

mod archive;
mod download;
mod gap;
mod install;
mod manifest;
mod page_queue;
mod restorer;
mod serve;
mod sync;
mod trust;

pub(crate) use archive::{Archive, ArchivedSnapshot};
pub(crate) use download::DownloadStage;
pub(crate) use gap::{GapAcceptance, Stall, save_stalled_height};
pub(crate) use install::complete_installation;
pub use manifest::{Manifest, ManifestPage, SnapshotMessage, SnapshotRequest, SnapshotResponse};
pub(crate) use page_queue::PageVerdict;
pub(crate) use restorer::{Restorer, end_initial_sync};
pub(crate) use serve::answer_request;
pub(crate) use sync::SnapshotSync;
