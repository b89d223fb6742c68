//! Group commit: tracks what is durable, and merges requests into one `Job::Persist` at a time.

/// The number of the first sync that covers a write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncTicket(u64);

/// How far the store has been written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WritePosition {
    /// The newest executed checkpoint.
    pub checkpoint_height: u64,
    /// The blocks with a lower arrival index are written.
    pub arrival_index_end: u64,
}

impl WritePosition {
    pub fn covers(self, other: Self) -> bool {
        self.checkpoint_height >= other.checkpoint_height
            && self.arrival_index_end >= other.arrival_index_end
    }
}

pub struct Persistence {
    durable_position: WritePosition,
    completed_count: u64,
    /// The position at the start of the outstanding sync.
    outstanding_position: Option<WritePosition>,
    is_sync_requested: bool,
}

impl Persistence {
    pub fn new(durable_position: WritePosition) -> Self {
        Self {
            durable_position,
            completed_count: 0,
            outstanding_position: None,
            is_sync_requested: false,
        }
    }

    /// Requests a sync of all earlier writes.
    pub fn request_sync(&mut self) -> SyncTicket {
        self.is_sync_requested = true;
        SyncTicket(self.completed_count + 1 + u64::from(self.outstanding_position.is_some()))
    }

    /// Returns the greatest ticket whose writes are durable.
    pub fn get_durable_ticket(&self) -> SyncTicket {
        SyncTicket(self.completed_count)
    }

    pub fn has_outstanding_sync(&self) -> bool {
        self.outstanding_position.is_some()
    }

    pub fn get_durable_position(&self) -> WritePosition {
        self.durable_position
    }

    /// Returns whether the written `position` is durable. Otherwise requests a sync, unless the
    /// outstanding one covers it.
    pub fn request_position(&mut self, position: WritePosition) -> bool {
        if !self.outstanding_position.unwrap_or(self.durable_position).covers(position) {
            self.is_sync_requested = true;
        }
        self.durable_position.covers(position)
    }

    /// Returns whether the caller must emit `Job::Persist`, which then covers `position`.
    pub fn start_sync(&mut self, position: WritePosition) -> bool {
        let is_due = self.is_sync_requested && self.outstanding_position.is_none();
        if is_due {
            (self.is_sync_requested, self.outstanding_position) = (false, Some(position));
        }
        is_due
    }

    /// # Panics
    /// If no sync is outstanding.
    pub fn complete_sync(&mut self) {
        let position = self.outstanding_position.take();
        self.durable_position = position.expect("Completion::Persisted answers a Job::Persist");
        self.completed_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_position(checkpoint_height: u64) -> WritePosition {
        WritePosition { checkpoint_height, arrival_index_end: 1 }
    }

    #[test]
    fn outstanding_sync_does_not_cover_later_writes() {
        let mut persistence = Persistence::new(create_position(0));
        let first_ticket = persistence.request_sync();
        assert!(persistence.start_sync(create_position(1)));
        let second_ticket = persistence.request_sync();
        assert!(!persistence.start_sync(create_position(2)));
        assert!(persistence.get_durable_ticket() < first_ticket);

        persistence.complete_sync();
        assert!((first_ticket..second_ticket).contains(&persistence.get_durable_ticket()));
        assert!(!persistence.request_position(create_position(2)));
        assert!(persistence.start_sync(create_position(2)));
        persistence.complete_sync();
        assert_eq!(persistence.get_durable_ticket(), second_ticket);
    }

    #[test]
    fn position_within_the_outstanding_sync_requests_no_other() {
        let mut persistence = Persistence::new(create_position(0));
        assert!(!persistence.request_position(create_position(1)));
        assert!(persistence.start_sync(create_position(2)));
        assert!(!persistence.request_position(create_position(2)));
        persistence.complete_sync();
        assert!(persistence.request_position(create_position(2)));
        assert!(!persistence.start_sync(create_position(3)));
    }
}
