//! Appends events with their Unix times to a file per process, in the directory `PAWL_TRACE`.

use std::{
    fmt::Arguments,
    fs::File,
    io::Write,
    path::Path,
    sync::{LazyLock, Mutex},
    time::{Duration, UNIX_EPOCH},
};

use pawl_certificate::Hash;

/// One transaction in this many is traced.
const SAMPLE_DIVISOR: u64 = 512;
const FLUSH_INTERVAL: Duration = Duration::from_millis(200);

static TRACE: LazyLock<Option<Mutex<(File, Vec<u8>, Duration)>>> = LazyLock::new(|| {
    let path =
        Path::new(&std::env::var_os("PAWL_TRACE")?).join(format!("{}.trace", std::process::id()));
    Some(Mutex::new((
        File::create(path).expect("PAWL_TRACE is a directory"),
        Vec::new(),
        Duration::ZERO,
    )))
});

pub fn record_line(line: Arguments) {
    let Some(trace) = &*TRACE else { return };
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    let (file, buffer, flushed_at) = &mut *trace.lock().expect("no thread panics with the lock");
    let _ = writeln!(buffer, "{} {line}", now.as_micros());
    if now > *flushed_at + FLUSH_INTERVAL {
        let _ = file.write_all(&std::mem::take(buffer));
        *flushed_at = now;
    }
}

pub fn is_sampled(short_id: u64) -> bool {
    short_id.is_multiple_of(SAMPLE_DIVISOR)
}

pub fn record_ids(event: &str, short_ids: impl Iterator<Item = u64>) {
    short_ids
        .filter(|it| is_sampled(*it))
        .for_each(|it| record_line(format_args!("tx {event} {it}")));
}

pub fn record_hashes<'a>(event: &str, hashes: impl Iterator<Item = &'a Hash>) {
    record_ids(event, hashes.map(|it| u64::from_be_bytes(*it.0.first_chunk().expect("32 bytes"))));
}

#[macro_export]
macro_rules! trace_line {
    ($($argument:tt)*) => { $crate::time_trace::record_line(format_args!($($argument)*)) };
}
