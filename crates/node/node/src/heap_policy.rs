//! Trades memory for speed while the node is busy: glibc keeps freed memory, in huge pages.
//!
//! Otherwise each buffer of a large block or checkpoint is mapped, faulted in and unmapped, and most
//! lookups in the ledger's tables miss the TLB. `journal/engine-cost.md` has the gain.
//!
//! A node that is not busy returns its free pages. Otherwise each thread's arena stays at its own
//! peak, and their sum rises for hours (`journal/node-memory.md`).

use std::{fs, mem, time::Duration};

use pawl_gadget::Event;

const WINDOW: Duration = Duration::from_secs(2);
/// A node is busy if a window's blocks have this many transactions and it has this much resident memory.
const MIN_TRANSACTION_COUNT: usize = 4000;
const MIN_RESIDENT_BYTES: usize = 128 << 20;
/// The node stays busy for this long, and afterwards returns free memory this often.
const RETENTION: Duration = Duration::from_secs(60);

#[derive(Debug, PartialEq, Eq)]
enum HeapAction {
    Retain,
    Release,
}

#[derive(Default)]
pub(crate) struct HeapPolicy {
    /// The end of the heap, while the node is busy.
    advised_end: Option<usize>,
    window_started_at: Duration,
    transaction_count: usize,
    released_or_busy_at: Duration,
}

impl HeapPolicy {
    pub fn record_event(&mut self, event: &Event) {
        if let Event::BlockMined { transaction_count, .. }
        | Event::BlockReceived { transaction_count, .. } = event
        {
            self.transaction_count += transaction_count;
        }
    }

    pub fn update_allocator(&mut self, now: Duration) {
        // Pages that are touched before they have the advice stay small.
        let has_grown = self.advised_end.is_some_and(|end| end < read_heap_end());
        let action = self.select_action(now, read_resident_bytes);
        if let Some(action) = action.or(has_grown.then_some(HeapAction::Retain)) {
            self.advised_end = (action == HeapAction::Retain).then(read_heap_end);
            apply_action(action);
        }
    }

    fn select_action(&mut self, now: Duration, read_bytes: fn() -> usize) -> Option<HeapAction> {
        let is_starting =
            self.advised_end.is_none() && self.transaction_count >= MIN_TRANSACTION_COUNT;
        if now < self.window_started_at + WINDOW && !is_starting {
            return None;
        }
        self.window_started_at = now;
        let is_busy = mem::take(&mut self.transaction_count) >= MIN_TRANSACTION_COUNT
            && read_bytes() >= MIN_RESIDENT_BYTES;
        if !is_busy && now < self.released_or_busy_at + RETENTION {
            return None;
        }
        self.released_or_busy_at = now;
        Some(if is_busy { HeapAction::Retain } else { HeapAction::Release })
    }
}

/// Returns 0 where there is no `/proc`.
fn read_resident_bytes() -> usize {
    let text = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = text.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    line.and_then(|line| line.split_whitespace().next()?.parse().ok()).unwrap_or(0) << 10
}

#[allow(unsafe_code)]
fn read_heap_end() -> usize {
    // SAFETY: an increment of 0 changes nothing.
    unsafe { libc::sbrk(0) as usize }
}

#[cfg(not(target_env = "gnu"))]
fn apply_action(_: HeapAction) {}

/// A failed call costs only speed or memory.
#[cfg(target_env = "gnu")]
#[allow(unsafe_code)]
fn apply_action(action: HeapAction) {
    /// The heap grows by this much address space, so that it has the advice before it is touched.
    const GROWTH_BYTES: i32 = 256 << 20;
    /// The defaults of glibc.
    const ARENA_BYTES: usize = 64 << 20;
    const DEFAULT_GROWTH_BYTES: i32 = 128 << 10;
    const DEFAULT_MAPPING_COUNT: i32 = 1 << 16;

    let (mapping_count, growth_bytes, advice) = match action {
        HeapAction::Retain => (0, GROWTH_BYTES, libc::MADV_HUGEPAGE),
        HeapAction::Release => (DEFAULT_MAPPING_COUNT, DEFAULT_GROWTH_BYTES, libc::MADV_NOHUGEPAGE),
    };
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let parse_range = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        usize::from_str_radix(start, 16).ok().zip(usize::from_str_radix(end, 16).ok())
    };
    // The arena of another thread, such as that of the ledger's jobs, has anonymous heaps at aligned addresses.
    let find_heap = |line: &str| {
        let (start, end) = parse_range(line)?;
        let is_arena =
            line.trim_end().ends_with("rw-p 00000000 00:00 0") && start % ARENA_BYTES == 0;
        (is_arena || line.ends_with("[heap]")).then_some((start, end))
    };
    // SAFETY: `mallopt` and `malloc_trim` take no pointer and hold the allocator's lock. This advice
    // changes no content or protection, also if the range is no longer mapped.
    unsafe {
        libc::mallopt(libc::M_MMAP_MAX, mapping_count);
        libc::mallopt(libc::M_TOP_PAD, growth_bytes);
        for (start, end) in maps.lines().filter_map(find_heap) {
            libc::madvise(start as *mut libc::c_void, end - start, advice);
        }
        if action == HeapAction::Release {
            libc::malloc_trim(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the action at `now`, after a window with `transaction_count`.
    fn finish_window(
        policy: &mut HeapPolicy,
        now: Duration,
        transaction_count: usize,
        read_bytes: fn() -> usize,
    ) -> Option<HeapAction> {
        policy.transaction_count = transaction_count;
        policy.select_action(now, read_bytes)
    }

    #[test]
    fn small_or_quiet_node_releases_memory_periodically() {
        let (policy, release) = (&mut HeapPolicy::default(), Some(HeapAction::Release));
        assert_eq!(finish_window(policy, RETENTION, 1 << 20, || 32 << 20), release);
        assert_eq!(finish_window(policy, RETENTION + WINDOW, 250, || unreachable!()), None);
        assert_eq!(finish_window(policy, 2 * RETENTION, 250, || unreachable!()), release);
        assert!(read_resident_bytes() > 0);
    }

    #[test]
    fn memory_is_released_after_the_load() {
        let (policy, large): (_, fn() -> usize) = (&mut HeapPolicy::default(), || 1 << 30);
        assert_eq!(finish_window(policy, WINDOW, 1 << 20, large), Some(HeapAction::Retain));
        assert_eq!(finish_window(policy, RETENTION, 0, large), None);
        assert_eq!(finish_window(policy, 2 * RETENTION, 0, large), Some(HeapAction::Release));
    }
}
