//! A limit in bytes on the memory that all connections hold together.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll},
    time::{Duration, Instant},
};

use tokio_util::sync::CancellationToken;

/// The range of the ages by which bytes are weighted for eviction. A stalled transfer is closed
/// before a larger one that has just started, and a small request never outweighs a large one.
const MIN_AGE: Duration = Duration::from_millis(50);
const MAX_AGE: Duration = Duration::from_secs(5);

struct Usage {
    byte_count: usize,
    /// When `byte_count` was last 0, or decreased.
    progress_time: Instant,
    cancellation: CancellationToken,
}

struct BudgetState {
    limit_bytes: usize,
    /// Includes closed connections until they have dropped their reservations.
    used_bytes: usize,
    /// The connections whose `byte_count` is not 0.
    usages: HashMap<u64, Usage>,
}

impl BudgetState {
    /// Closes connections until the open ones fit in `limit_bytes`.
    fn evict_connections(&self) {
        let iter_open = || self.usages.values().filter(|usage| !usage.cancellation.is_cancelled());
        let compute_weight = |usage: &&Usage| {
            usage.byte_count as u128
                * usage.progress_time.elapsed().clamp(MIN_AGE, MAX_AGE).as_millis()
        };
        while iter_open().map(|usage| usage.byte_count).sum::<usize>() > self.limit_bytes {
            let usage = iter_open().max_by_key(compute_weight).expect("the sum is not 0");
            tracing::warn!(
                byte_count = usage.byte_count,
                limit_bytes = self.limit_bytes,
                "closing an RPC connection at the memory limit"
            );
            usage.cancellation.cancel();
        }
    }
}

#[derive(Clone)]
pub(super) struct MemoryBudget(Arc<Mutex<BudgetState>>);

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(BudgetState {
            limit_bytes,
            used_bytes: 0,
            usages: HashMap::new(),
        })))
    }

    fn lock_state(&self) -> MutexGuard<'_, BudgetState> {
        self.0.lock().expect("no code panics while it holds the budget")
    }

    /// Returns an empty reservation. The budget closes the connection through `cancellation`.
    pub fn create_reservation(
        &self,
        connection_id: u64,
        cancellation: &CancellationToken,
    ) -> Reservation {
        Reservation {
            budget: self.clone(),
            connection_id,
            cancellation: cancellation.clone(),
            byte_count: 0,
        }
    }
}

/// Bytes that one connection holds. Dropping it releases them.
pub(super) struct Reservation {
    budget: MemoryBudget,
    connection_id: u64,
    cancellation: CancellationToken,
    byte_count: usize,
}

impl Reservation {
    pub fn set_byte_count(&mut self, byte_count: usize) {
        let previous_count = std::mem::replace(&mut self.byte_count, byte_count);
        if previous_count == byte_count {
            return;
        }
        let state = &mut *self.budget.lock_state();
        let usage = state.usages.entry(self.connection_id).or_insert_with(|| Usage {
            byte_count: 0,
            progress_time: Instant::now(),
            cancellation: self.cancellation.clone(),
        });
        usage.byte_count = usage.byte_count - previous_count + byte_count;
        state.used_bytes = state.used_bytes - previous_count + byte_count;
        if usage.byte_count == 0 {
            state.usages.remove(&self.connection_id);
        } else if byte_count < previous_count {
            usage.progress_time = Instant::now();
        } else if state.used_bytes > state.limit_bytes {
            state.evict_connections();
        }
    }

    /// Yields to the tasks of evicted connections until they have freed their memory.
    pub fn poll_capacity(&self, context: &mut Context<'_>) -> Poll<()> {
        let state = self.budget.lock_state();
        if state.used_bytes <= state.limit_bytes {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set_byte_count(0);
    }
}

/// A message whose capacity is charged to its connection.
pub(super) struct ChargedBuffer {
    pub bytes: Vec<u8>,
    pub reservation: Reservation,
}

impl ChargedBuffer {
    pub fn new(bytes: Vec<u8>, mut reservation: Reservation) -> Self {
        reservation.set_byte_count(bytes.capacity());
        Self { bytes, reservation }
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        if self.bytes.capacity() - self.bytes.len() < bytes.len() {
            // Doubling would charge up to twice the length.
            self.bytes.reserve_exact(bytes.len() + self.bytes.len() / 4);
        }
        self.bytes.extend_from_slice(bytes);
        self.reservation.set_byte_count(self.bytes.capacity());
    }
}

impl AsRef<[u8]> for ChargedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
