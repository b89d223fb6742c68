//! Tells the failures that a restart can resolve from those that need a person.

use std::error::Error;

use rusqlite::ErrorCode;
use tokio_postgres::error::{Severity, SqlState};

/// A failure that does not depend on the configuration or the stored data.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct TemporaryFailure(pub String);

/// A temporary failure of a report that needs the rows of unscanned checkpoints.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct IncompleteBackfill(pub String);

/// A request that has changed nothing, and that a repetition would not help.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    NotFound(String),
    /// It contradicts the database.
    #[error("{0}")]
    Conflict(String),
}

impl Refusal {
    pub fn from_invalid(error: anyhow::Error) -> Self {
        Self::Invalid(format!("{error:#}"))
    }
}

/// The prefixes of the SQLSTATE codes of a lost connection, a standby, an ended session or transaction, a
/// deadlock, exhausted resources, an object in use, a lock timeout, a shutdown, an I/O error and an old snapshot.
const TEMPORARY_SQL_STATES: [&str; 11] =
    ["08", "25006", "25P03", "25P04", "40", "53", "55006", "55P03", "57", "58", "72"];

/// pgbouncer reports all of its errors as 08P01, so only these parts of a message show a wrong setting.
const POOLER_SETTING_ERRORS: [&str; 4] =
    ["authentication failed", "does not exist", "no such database", "no such user"];

fn is_temporary_cause(cause: &(dyn Error + 'static)) -> bool {
    use ErrorCode::*;
    if let Some(error) = cause.downcast_ref::<tokio_postgres::Error>() {
        return match error.code() {
            Some(&SqlState::PROTOCOL_VIOLATION) => {
                let message = error.as_db_error().map_or("", |it| it.message());
                !POOLER_SETTING_ERRORS.iter().any(|part| message.contains(part))
            }
            // The server refuses the login while the database does not accept connections.
            Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE) => {
                error.as_db_error().is_some_and(|it| it.parsed_severity() == Some(Severity::Fatal))
            }
            Some(state) => {
                TEMPORARY_SQL_STATES.iter().any(|prefix| state.code().starts_with(prefix))
            }
            // A certificate that does not verify is an I/O error with invalid data.
            None => {
                let source = error.source().and_then(|it| it.downcast_ref::<std::io::Error>());
                error.is_closed()
                    || source.is_some_and(|it| it.kind() != std::io::ErrorKind::InvalidData)
            }
        };
    }
    let sqlite_code = cause.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
    let io_kind = cause.downcast_ref().map(std::io::Error::kind);
    cause.is::<TemporaryFailure>()
        || cause.is::<IncompleteBackfill>()
        || matches!(
            io_kind,
            Some(std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded)
        )
        || cause.is::<crate::own_address_check::OwnAddressesPending>()
        || matches!(
            sqlite_code,
            Some(
                DatabaseBusy
                    | DatabaseLocked
                    | DiskFull
                    | FileLockingProtocolFailed
                    | OutOfMemory
                    | ReadOnly
                    | SystemIoFailure
            )
        )
}

pub(crate) fn get_sql_state(error: &anyhow::Error) -> Option<&SqlState> {
    error.downcast_ref().and_then(tokio_postgres::Error::code)
}

/// Returns whether a restart with the same options can resolve `error`.
pub fn is_temporary_failure(error: &anyhow::Error) -> bool {
    error.chain().any(is_temporary_cause)
}
