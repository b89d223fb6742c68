//! Output that never blocks or fails its caller, whatever the state of the file descriptor.

use std::{
    collections::VecDeque,
    fmt::Display,
    io::{self, Write},
    mem,
    os::fd::AsFd,
    sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use nix::{
    errno::Errno,
    sys::signal::{SigSet, Signal},
};

const NO_PANIC: &str = "no code panics while it holds the queue";
/// The writer thread exits after this long without a line.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The delay before another write to a full descriptor that is in non-blocking mode.
const RETRY_DELAY: Duration = Duration::from_millis(10);
/// How long an exiting process waits for its queued lines.
pub const EXIT_FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// Standard error, with a queue of 1 MiB.
pub static STANDARD_ERROR: LazyLock<LineWriter> =
    LazyLock::new(|| LineWriter::new("stderr", io::stderr(), 1 << 20));

#[derive(Default)]
struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// The total length of `lines` and of the line that is being written.
    byte_count: usize,
    /// Lines that were dropped since the last warning.
    dropped_line_count: u64,
    is_thread_running: bool,
}

struct Shared {
    stream_name: &'static str,
    descriptor: Box<dyn AsFd + Send + Sync>,
    capacity_bytes: usize,
    queue: Mutex<Queue>,
    queue_changed: Condvar,
}

/// Queues lines for a thread that starts on demand. A line that exceeds the queue's capacity, or
/// whose write fails, is dropped. A warning gives their number once the descriptor accepts lines again.
#[derive(Clone)]
pub struct LineWriter(Arc<Shared>);

impl LineWriter {
    pub fn new(
        stream_name: &'static str,
        descriptor: impl AsFd + Send + Sync + 'static,
        capacity_bytes: usize,
    ) -> Self {
        Self(Arc::new(Shared {
            stream_name,
            descriptor: Box::new(descriptor),
            capacity_bytes,
            queue: Mutex::default(),
            queue_changed: Condvar::new(),
        }))
    }

    /// Queues `text` and a line feed.
    pub fn write_line(&self, text: impl Display) {
        self.enqueue_line(format!("{text}\n").into_bytes());
    }

    /// As [`Self::write_line`], but waits for the write. Returns whether it succeeded within `timeout`.
    pub fn write_line_and_wait(&self, text: impl Display, timeout: Duration) -> bool {
        self.write_line(text);
        // A successful write of the last line resets the count.
        self.flush_lines(timeout) == 0 && self.lock_queue().dropped_line_count == 0
    }

    /// Waits until the queue is empty, for at most `timeout`. Returns the number of unwritten bytes.
    pub fn flush_lines(&self, timeout: Duration) -> usize {
        let Shared { queue_changed, .. } = &*self.0;
        let has_lines = |queue: &mut Queue| queue.byte_count > 0;
        let result = queue_changed.wait_timeout_while(self.lock_queue(), timeout, has_lines);
        result.expect(NO_PANIC).0.byte_count
    }

    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.0.queue.lock().expect(NO_PANIC)
    }

    fn enqueue_line(&self, line: Vec<u8>) {
        let mut queue = self.lock_queue();
        if queue.byte_count >= self.0.capacity_bytes {
            queue.dropped_line_count += 1;
            return;
        }
        queue.byte_count += line.len();
        queue.lines.push_back(line);
        self.0.queue_changed.notify_all();
        if !queue.is_thread_running {
            let (writer, builder) = (self.clone(), thread::Builder::new());
            let result =
                builder.name(self.0.stream_name.into()).spawn(move || writer.drain_queue());
            // After a failure, the next line starts the thread.
            queue.is_thread_running = result.is_ok();
        }
    }

    fn drain_queue(&self) {
        // A write raises these at the limit on file size, and in a background job on a terminal
        // with `tostop`. By default they kill and suspend the process.
        let signals = SigSet::from_iter([Signal::SIGXFSZ, Signal::SIGTTOU]);
        signals.thread_block().expect("both signal numbers are valid");
        let mut has_partial_line = false;
        while let Some(line) = self.wait_for_line() {
            let is_written = (!has_partial_line || self.write_bytes(b"\n", &mut has_partial_line))
                && self.write_bytes(&line, &mut has_partial_line);
            let mut queue = self.lock_queue();
            queue.byte_count -= line.len();
            queue.dropped_line_count += u64::from(!is_written);
            if queue.byte_count > 0 {
                continue;
            }
            self.0.queue_changed.notify_all();
            if is_written && queue.dropped_line_count > 0 {
                let line_count = mem::take(&mut queue.dropped_line_count);
                drop(queue);
                tracing::warn!(
                    stream = self.0.stream_name,
                    line_count,
                    "output lines were dropped"
                );
            }
        }
    }

    /// Returns `None` if the calling thread must exit.
    fn wait_for_line(&self) -> Option<Vec<u8>> {
        let is_empty = |queue: &mut Queue| queue.lines.is_empty();
        let result =
            self.0.queue_changed.wait_timeout_while(self.lock_queue(), IDLE_TIMEOUT, is_empty);
        let (mut queue, _) = result.expect(NO_PANIC);
        queue.is_thread_running = !queue.lines.is_empty();
        queue.lines.pop_front()
    }

    /// Returns whether all `bytes` were written. Takes none of the standard library's stream locks.
    fn write_bytes(&self, mut bytes: &[u8], has_partial_line: &mut bool) -> bool {
        while !bytes.is_empty() {
            match nix::unistd::write(&self.0.descriptor, bytes) {
                Err(Errno::EAGAIN | Errno::EINTR) => thread::sleep(RETRY_DELAY),
                Ok(0) | Err(_) => return false,
                Ok(byte_count) => {
                    bytes = &bytes[byte_count..];
                    *has_partial_line = !bytes.is_empty();
                }
            }
        }
        true
    }
}

/// Each `buffer` must be whole lines, as `tracing-subscriber` writes them.
impl Write for &LineWriter {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.enqueue_line(buffer.to_vec());
        Ok(buffer.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
