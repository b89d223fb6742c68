//! Runs the independent parts of one large step on several threads, which end with that step.
//!
//! No result depends on the number of threads. It is 1 unless the host sets it, so the simulator uses none.

use std::{
    panic::resume_unwind,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};

/// A part with fewer transactions takes less time than the start of a thread saves.
const MIN_PART_LENGTH: usize = 2048;
/// The other cores verify signatures.
const MAX_THREAD_COUNT: usize = 4;

static THREAD_COUNT: AtomicUsize = AtomicUsize::new(1);

/// Lets the steps of every chain in this process use up to half of `core_count` threads.
pub fn enable_fork_join(core_count: usize) {
    THREAD_COUNT.store((core_count / 2).clamp(1, MAX_THREAD_COUNT), Relaxed);
}

/// Returns the results of `local`, which runs on this thread, and of `forked`, which handles about
/// `transaction_count` transactions.
pub(crate) fn join_calls<A, B: Send>(
    transaction_count: usize,
    local: impl FnOnce() -> A,
    forked: impl FnOnce() -> B + Send,
) -> (A, B) {
    if transaction_count < MIN_PART_LENGTH || THREAD_COUNT.load(Relaxed) == 1 {
        return (local(), forked());
    }
    // This thread makes the call itself if the other has not started by then, or cannot be created.
    let forked = std::sync::Mutex::new(Some(forked));
    let call_forked = || {
        let function = forked.lock().expect("no call holds the lock").take();
        function.map(|function| function())
    };
    thread::scope(|scope| {
        let thread =
            thread::Builder::new().name("fork-join".into()).spawn_scoped(scope, call_forked);
        let local_result = local();
        let join_thread = || thread.ok()?.join().unwrap_or_else(|panic| resume_unwind(panic));
        (local_result, call_forked().or_else(join_thread).expect("one thread made the call"))
    })
}

/// Returns the result of `map_chunk` for each chunk of `items`, in order.
pub(crate) fn map_chunks<T: Sync, R: Send>(
    items: &[T],
    chunk_length: usize,
    map_chunk: impl Fn(&[T]) -> R + Sync,
) -> Vec<R> {
    let thread_count = THREAD_COUNT.load(Relaxed).min(items.len() / MIN_PART_LENGTH);
    map_parts(items, chunk_length, thread_count, &map_chunk)
}

fn map_parts<T: Sync, R: Send>(
    items: &[T],
    chunk_length: usize,
    part_count: usize,
    map_chunk: &(impl Fn(&[T]) -> R + Sync),
) -> Vec<R> {
    if part_count <= 1 {
        return items.chunks(chunk_length).map(map_chunk).collect();
    }
    let (first, others) = items.split_at(items.len() / part_count / chunk_length * chunk_length);
    let (mut results, other_results) = join_calls(
        others.len(),
        || map_parts(first, chunk_length, 1, map_chunk),
        || map_parts(others, chunk_length, part_count - 1, map_chunk),
    );
    results.extend(other_results);
    results
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_keep_their_bounds_and_order_on_any_number_of_threads() {
        for (core_count, length) in [(1, 9000), (4, 0), (4, 4096), (6, 7001), (64, 50_000)] {
            enable_fork_join(core_count);
            let items = Vec::from_iter(0..length);
            let expected = Vec::from_iter(items.chunks(1024).map(<[_]>::to_vec));
            assert_eq!(map_chunks(&items, 1024, <[u32]>::to_vec), expected);
        }
    }
}
