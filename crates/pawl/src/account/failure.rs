//! The outcomes of a command other than success. docs/wallet.md lists their exit statuses.

use std::{borrow::Cow, fmt, process::ExitCode};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureKind {
    /// The transaction may still take effect.
    Undecided = 1,
    NotSent = 3,
    /// No listed node has stored the transaction.
    Refused = 4,
    /// The payment's cancellation is final.
    Cancelled = 5,
    /// An unrelated final transaction has the nonce.
    Failed = 6,
    /// A final transaction has the nonce, and the command cannot establish which one.
    Unresolved = 7,
    /// The payment that was to be cancelled is final.
    Paid = 8,
}

#[derive(Debug)]
pub struct Failure {
    pub kind: FailureKind,
    pub message: Cow<'static, str>,
}

/// The context of every error that precedes the first send.
pub const NOT_SENT: Failure =
    Failure { kind: FailureKind::NotSent, message: Cow::Borrowed("nothing was sent") };

impl Failure {
    pub fn new(kind: FailureKind, message: impl fmt::Display) -> Self {
        Self { kind, message: message.to_string().into() }
    }

    /// Returns the exit status for an `error` of any command.
    pub fn get_exit_code(error: &anyhow::Error) -> ExitCode {
        error.downcast_ref::<Self>().map_or(ExitCode::FAILURE, |it| ExitCode::from(it.kind as u8))
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.message.fmt(formatter)
    }
}

impl std::error::Error for Failure {}
