//! A limit in bytes on the memory that all connections hold together.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll},
    time::{Duration, Instant},
};

use hyper::body::Bytes;
use tokio_util::sync::CancellationToken;

use super::JsonText;

/// The range of the ages by which bytes are weighted for eviction. A stalled transfer is closed
/// before a larger one that has just started, and a small request never outweighs a large one.
const MIN_AGE: Duration = Duration::from_millis(50);
const MAX_AGE: Duration = Duration::from_secs(5);

/// The address and length of a buffer that several messages contain.
type PartId = (usize, usize);

struct Usage {
    byte_count: usize,
    shared_parts: Vec<PartId>,
    /// When it last held nothing, or released something.
    progress_time: Instant,
    cancellation: CancellationToken,
}

/// Bytes, in which each shared part counts once.
#[derive(Default)]
struct ByteTotal {
    byte_count: usize,
    holder_counts: HashMap<PartId, usize>,
}

struct BudgetState {
    limit_bytes: usize,
    /// Includes closed connections until they have dropped their reservations.
    used: ByteTotal,
    /// The connections that hold something.
    usages: HashMap<u64, Usage>,
}

impl ByteTotal {
    fn add_bytes(&mut self, byte_count: usize, shared_parts: &[PartId]) {
        self.byte_count += byte_count;
        for part in shared_parts {
            let holder_count = self.holder_counts.entry(*part).or_default();
            self.byte_count += if *holder_count == 0 { part.1 } else { 0 };
            *holder_count += 1;
        }
    }

    fn remove_bytes(&mut self, byte_count: usize, shared_parts: &[PartId]) {
        self.byte_count -= byte_count;
        for part in shared_parts {
            let holder_count = self.holder_counts.get_mut(part).expect("the part was added");
            *holder_count -= 1;
            if *holder_count == 0 {
                self.holder_counts.remove(part);
                self.byte_count -= part.1;
            }
        }
    }
}

impl Usage {
    fn count_bytes(&self) -> usize {
        self.byte_count + self.shared_parts.iter().map(|(_, length)| length).sum::<usize>()
    }
}

impl BudgetState {
    /// Closes connections until the open ones fit in `limit_bytes`.
    fn evict_connections(&self) {
        let mut usages =
            Vec::from_iter(self.usages.values().filter(|it| !it.cancellation.is_cancelled()));
        let (mut total, now) = (ByteTotal::default(), Instant::now());
        usages.iter().for_each(|usage| total.add_bytes(usage.byte_count, &usage.shared_parts));
        let compute_weight = |usage: &Usage| {
            usage.count_bytes() as u128
                * (now - usage.progress_time).clamp(MIN_AGE, MAX_AGE).as_millis()
        };
        if total.byte_count > self.limit_bytes {
            usages.sort_by_cached_key(|usage| compute_weight(usage));
        }
        while total.byte_count > self.limit_bytes {
            let usage = usages.pop().expect("the total is not 0");
            tracing::warn!(
                byte_count = usage.count_bytes(),
                limit_bytes = self.limit_bytes,
                "closing an RPC connection at the memory limit"
            );
            usage.cancellation.cancel();
            total.remove_bytes(usage.byte_count, &usage.shared_parts);
        }
    }
}

#[derive(Clone)]
pub(super) struct MemoryBudget(Arc<Mutex<BudgetState>>);

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Self {
        let state = BudgetState { limit_bytes, used: ByteTotal::default(), usages: HashMap::new() };
        Self(Arc::new(Mutex::new(state)))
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
            shared_parts: Vec::new(),
        }
    }
}

/// Bytes that one connection holds. Dropping it releases them.
pub(super) struct Reservation {
    budget: MemoryBudget,
    connection_id: u64,
    cancellation: CancellationToken,
    byte_count: usize,
    shared_parts: Vec<PartId>,
}

impl Reservation {
    pub fn set_byte_count(&mut self, byte_count: usize) {
        self.replace_content(byte_count, self.shared_parts.clone());
    }

    fn replace_content(&mut self, byte_count: usize, shared_parts: Vec<PartId>) {
        let previous_count = std::mem::replace(&mut self.byte_count, byte_count);
        let previous_parts = std::mem::replace(&mut self.shared_parts, shared_parts);
        if previous_count == byte_count && previous_parts == self.shared_parts {
            return;
        }
        let state = &mut *self.budget.lock_state();
        let usage = state.usages.entry(self.connection_id).or_insert_with(|| Usage {
            byte_count: 0,
            shared_parts: Vec::new(),
            progress_time: Instant::now(),
            cancellation: self.cancellation.clone(),
        });
        usage.byte_count = usage.byte_count - previous_count + byte_count;
        for part in &previous_parts {
            let index = usage.shared_parts.iter().position(|it| it == part);
            usage.shared_parts.swap_remove(index.expect("the part was added"));
        }
        usage.shared_parts.extend(&self.shared_parts);
        state.used.remove_bytes(previous_count, &previous_parts);
        state.used.add_bytes(byte_count, &self.shared_parts);
        if usage.count_bytes() == 0 {
            state.usages.remove(&self.connection_id);
        } else if byte_count < previous_count {
            usage.progress_time = Instant::now();
        } else if state.used.byte_count > state.limit_bytes {
            state.evict_connections();
        }
    }

    /// Yields to the tasks of evicted connections until they have freed their memory.
    pub fn poll_capacity(&self, context: &mut Context<'_>) -> Poll<()> {
        let state = self.budget.lock_state();
        if state.used.byte_count <= state.limit_bytes {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.replace_content(0, Vec::new());
    }
}

/// A message whose capacity is charged to its connection.
pub(super) struct ChargedBuffer {
    pub text: JsonText,
    pub reservation: Reservation,
}

/// One part of a message, which stays charged until all its parts are dropped.
struct MessagePart(Arc<ChargedBuffer>, usize);

impl ChargedBuffer {
    pub fn new(bytes: Vec<u8>, reservation: Reservation) -> Self {
        Self::from_text(JsonText { bytes, shared_parts: Vec::new() }, reservation)
    }

    pub fn from_text(text: JsonText, mut reservation: Reservation) -> Self {
        let parts = text.shared_parts.iter().map(|(_, part)| (part.as_ptr().addr(), part.len()));
        reservation.replace_content(text.bytes.capacity(), parts.collect());
        Self { text, reservation }
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        let own_bytes = &mut self.text.bytes;
        if own_bytes.capacity() - own_bytes.len() < bytes.len() {
            // Doubling would charge up to twice the length.
            own_bytes.reserve_exact(bytes.len() + own_bytes.len() / 4);
        }
        own_bytes.extend_from_slice(bytes);
        self.reservation.set_byte_count(own_bytes.capacity());
    }

    /// Own and shared parts alternate, and the first and last are own.
    fn get_part(&self, index: usize) -> &[u8] {
        let JsonText { bytes, shared_parts } = &self.text;
        let next_shared = shared_parts.get(index / 2);
        match next_shared.filter(|_| index % 2 == 1) {
            Some((_, part)) => part,
            None => {
                let start = (index / 2).checked_sub(1).map_or(0, |it| shared_parts[it].0);
                &bytes[start..next_shared.map_or(bytes.len(), |(offset, _)| *offset)]
            }
        }
    }

    fn count_parts(&self) -> usize {
        2 * self.text.shared_parts.len() + 1
    }

    pub fn iter_parts(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.count_parts()).map(|index| self.get_part(index))
    }

    pub fn count_bytes(&self) -> usize {
        self.iter_parts().map(<[u8]>::len).sum()
    }

    /// Returns the message in one piece. A copy of its shared parts is charged.
    pub fn join_parts(&mut self) -> &[u8] {
        if !self.text.shared_parts.is_empty() {
            let bytes = Vec::from_iter(self.iter_parts()).concat();
            self.reservation.replace_content(bytes.capacity(), Vec::new());
            self.text = JsonText { bytes, shared_parts: Vec::new() };
        }
        &self.text.bytes
    }

    pub fn into_parts(self) -> Vec<Bytes> {
        let message = Arc::new(self);
        let create_part = |index| Bytes::from_owner(MessagePart(message.clone(), index));
        (0..message.count_parts()).map(create_part).collect()
    }
}

impl AsRef<[u8]> for MessagePart {
    fn as_ref(&self) -> &[u8] {
        self.0.get_part(self.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_part_counts_once_until_its_last_holder_releases_it() {
        let budget = MemoryBudget::new(25_000);
        let parts = [b'1', b'2', b'3'].map(|byte| Bytes::from(vec![byte; 10_000]));
        let create_message = |connection_id, part_index: usize| {
            let (cancellation, mut text) = (CancellationToken::new(), JsonText::default());
            text.append_element(&parts[part_index]);
            text.append_element(&Bytes::from_static(b"0"));
            let reservation = budget.create_reservation(connection_id, &cancellation);
            (ChargedBuffer::from_text(text, reservation), cancellation)
        };
        let mut messages = Vec::from_iter((0..100).map(|id| create_message(id, id as usize / 50)));
        assert!(messages.iter().all(|(_, cancellation)| !cancellation.is_cancelled()));
        messages.push(create_message(100, 2));
        messages.retain(|(_, cancellation)| !cancellation.is_cancelled());
        assert!(budget.lock_state().used.byte_count <= 25_000 && !messages.is_empty());
        let (mut message, _) = create_message(101, 0);
        messages.clear();
        assert_eq!(message.join_parts(), [&parts[0][..], b",0"].concat());
        drop(message);
        let state = budget.lock_state();
        assert!(state.used.byte_count == 0 && state.usages.is_empty());
    }
}
