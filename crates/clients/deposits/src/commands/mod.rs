//! Keeps the operator's commands across a restore of the database, or a failover that loses commits.
//!
//! 1. The transaction of a command also appends it to the *log*, the table `pawl_commands`.
//! 2. Each instance copies the log to its *journal*, a file outside the database. A command is confirmed only
//!    once a journal has it.
//! 3. No transaction of an instance changes the state, or reads it for the exchange, while the log lacks a
//!    command of the instance's journal. The commands are replayed first, in their original order.
//! 4. The state lists the journals. After a restore or a promotion, no instance is ready until each of them has
//!    been compared with the log.
//! 5. Only the database at one location writes to a journal, so a copy cannot change the original.
//! 6. A journal of another location is replayed only if the state lists it. If an unlisted one may belong to this
//!    database and has a command that the log lacks, no instance is ready until the operator has assigned it.

mod earlier_release;
mod journal;
mod journal_records;
mod log;
mod replay;
mod succession;

pub(crate) use earlier_release::import_unlogged_roles;
pub(crate) use journal::{Header, Journal};
pub(crate) use journal_records::{
    confirm_commands, import_listed_journals, record_unassigned_journals, select_listed_journal,
    update_journal,
};
pub(crate) use log::{
    COMMAND_COLUMNS, COMMANDS_TABLE, CommandLog, ReplayScope, append_command, is_log_complete,
    restore_commands,
};
pub(crate) use replay::{Command, RecordedStart, apply_deferred_commands, replay_command};
pub(crate) use succession::{preserve_registry, report_failed_preservation};
