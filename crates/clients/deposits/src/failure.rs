//! Tells the failures that a restart can resolve from those that need a person.

use std::error::Error;

use postgres::error::SqlState;
use rusqlite::ErrorCode;

/// A failure that does not depend on the configuration or the stored data.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct TemporaryFailure(pub String);

/// The tables lack at least `count` rows that precede the cursor.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub(crate) struct MissingRowsError {
    pub count: u64,
    pub message: String,
}

/// The prefixes of the SQLSTATE codes of a lost connection, a standby, an ended session, a deadlock,
/// exhausted resources, a lock timeout, a shutdown and an I/O error.
const TEMPORARY_SQL_STATES: [&str; 8] = ["08", "25006", "25P03", "40", "53", "55P03", "57", "58"];

/// pgbouncer reports all of its errors as 08P01, so only these parts of a message show a wrong setting.
const POOLER_SETTING_ERRORS: [&str; 4] =
    ["authentication failed", "does not exist", "no such database", "no such user"];

fn is_temporary_cause(cause: &(dyn Error + 'static)) -> bool {
    use ErrorCode::*;
    // A write of `COPY` wraps its error, and `source` skips the wrapped one.
    if let Some(inner) = cause.downcast_ref().and_then(std::io::Error::get_ref) {
        return is_temporary_cause(inner);
    }
    if let Some(error) = cause.downcast_ref::<postgres::Error>() {
        return match error.code() {
            Some(&SqlState::PROTOCOL_VIOLATION) => {
                let message = error.as_db_error().map_or("", |it| it.message());
                !POOLER_SETTING_ERRORS.iter().any(|part| message.contains(part))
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
    cause.is::<TemporaryFailure>()
        || matches!(
            sqlite_code,
            Some(DatabaseBusy | DatabaseLocked | DiskFull | ReadOnly | SystemIoFailure)
        )
}

/// Returns whether a restart with the same options can resolve `error`, which `run_service` returned.
pub fn is_temporary_failure(error: &anyhow::Error) -> bool {
    error.chain().any(is_temporary_cause)
}
