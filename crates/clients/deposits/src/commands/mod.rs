//! Keeps the operator's commands across a restore of the database, or a failover that loses commits.
//!
//! 1. The transaction of a command also appends it to the *log*, the table `pawl_commands`.
//! 2. Each instance copies the log to its *journal*, a file outside the database. A command is confirmed only
//!    once a journal has it.
//! 3. No transaction of an instance changes the state, or reads it for the exchange, while the log lacks a
//!    command of the instance's journal. The commands are replayed first, in their original order.
//! 4. The state lists the journals. After a restore or a promotion, no instance is ready until each of them has
//!    been compared with the log.
//! 5. A journal has one owner for good: a database at one location, by a random id that only its state holds. A
//!    new database, or one at a location that its state does not list, therefore starts another journal, or
//!    continues the one that it has itself written there, if that has no further command.
//! 6. Only a journal with that id is replayed unasked. When a database arrives from another location, it takes
//!    the commands of the listed journals once, and gives up their id.
//! 7. If any other journal may belong to this database and has a command that the log lacks, no instance is ready
//!    until the operator has decided. If the database may have replaced its owner, nothing is credited or
//!    delivered either.

mod earlier_release;
mod journal;
mod journal_records;
mod journal_selection;
mod log;
mod replay;
mod succession;

pub(crate) use journal::{CompanionFile, Header, Journal};
pub(crate) use journal_records::{
    confirm_commands, read_report_state, select_listed_journal, update_journal,
};
pub(crate) use journal_selection::open_instance_journal;
pub(crate) use log::{
    COMMAND_COLUMNS, COMMANDS_TABLE, CommandLog, ReplayScope, append_command, is_log_complete,
    restore_commands,
};
pub(crate) use replay::{Command, RecordedStart, apply_deferred_commands, replay_command};
pub(crate) use succession::{preserve_registry, report_failed_preservation};
