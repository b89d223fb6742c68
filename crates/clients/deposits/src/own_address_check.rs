//! Keeps the API and the webhook from delivering a credit that this instance's own addresses are about to make
//! invalid, as after an upgrade or a restore. A scan waits for the same.

use std::sync::{Mutex, MutexGuard};

use crate::{Role, ServiceConfig, WalletDescriptor, address_file::FileRecord, state::State};

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct OwnAddressesPending(String);

pub(crate) struct OwnAddressCheck {
    descriptors: Vec<WalletDescriptor>,
    /// `None` until `--own-addresses` is read, and then its record, if there is a valid file.
    file_record: Mutex<Option<Option<FileRecord>>>,
}

impl OwnAddressCheck {
    pub fn new(config: &ServiceConfig) -> Self {
        let descriptors =
            config.descriptors.iter().filter(|it| it.role == Role::Own).cloned().collect();
        let file_record = Mutex::new(config.own_address_file.is_none().then_some(None));
        Self { descriptors, file_record }
    }

    fn lock_record(&self) -> MutexGuard<'_, Option<Option<FileRecord>>> {
        self.file_record.lock().expect("no holder of the record panics")
    }

    pub fn set_file_record(&self, record: Option<FileRecord>) {
        *self.lock_record() = Some(record);
    }

    /// `state` is that of the transaction which reads the credits.
    pub fn require_registered(&self, state: &State) -> Result<(), OwnAddressesPending> {
        state.command_log.require_decisions().map_err(|it| OwnAddressesPending(it.0))?;
        let has_file = self
            .lock_record()
            .is_some_and(|it| it.is_none_or(|it| state.file_records.contains(&it)));
        let mut records = state.descriptors.iter().filter(|it| it.role != Role::Deposit);
        let is_registered = has_file
            && state.has_descriptors(&self.descriptors)
            && records.all(|it| it.rescan_position.is_none())
            && (state.has_own_addresses || !state.needs_own_addresses);
        let reason = "the exchange's own addresses are being registered; repeat the request";
        is_registered.then_some(()).ok_or_else(|| OwnAddressesPending(reason.into()))
    }
}
