//! The wire format of leases.

use borsh::{BorshDeserialize, BorshSerialize};

/// Dates the sender's evidence on the receiver's clock. At most 27 bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LeaseMessage {
    pub sender_clock_ms: u64,
    /// Asks a member for an attestation at once.
    pub is_poll: bool,
    /// `None` until the sender has a reading of the receiver's clock.
    pub echo: Option<Echo>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Echo {
    /// A lower bound on the receiver's clock: its `sender_clock_ms`, plus the time for which the sender has held it.
    pub sent_at_ms: u64,
    /// At `sent_at_ms`, the sender's key had signed no checkpoint above this height.
    pub attested_height: Option<u64>,
}
