//! `LineWriter` on descriptors that are blocked, non-blocking, closed or full.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    os::{fd::AsFd, unix::net::UnixStream},
    thread,
    time::Duration,
};

use pawl_node::LineWriter;

const TIMEOUT: Duration = Duration::from_secs(60);
const CAPACITY_BYTES: usize = 1 << 20;
const LINE_BYTES: usize = 1000;
const LINE_COUNT: usize = 10_000;

fn write_numbered_lines(descriptor: impl AsFd + Send + Sync + 'static) -> LineWriter {
    let writer = LineWriter::new("test", descriptor, CAPACITY_BYTES);
    for index in 0..LINE_COUNT {
        writer.write_line(format_args!("{index:0width$}", width = LINE_BYTES - 1));
    }
    writer
}

fn check_recovery(reader: impl Read + Send, descriptor: impl AsFd + Send + Sync + 'static) {
    let writer = write_numbered_lines(descriptor);
    let unwritten_bytes = writer.flush_lines(Duration::from_millis(50));
    assert!((1..CAPACITY_BYTES + LINE_BYTES).contains(&unwritten_bytes), "{unwritten_bytes}");
    let lines: Vec<String> = thread::scope(|scope| {
        let lines = BufReader::new(reader).lines().map(Result::unwrap);
        let reader_thread = scope.spawn(|| lines.take_while(|line| line != "end").collect());
        assert_eq!(writer.flush_lines(TIMEOUT), 0);
        writer.write_line("end");
        reader_thread.join().unwrap()
    });
    assert!((CAPACITY_BYTES / LINE_BYTES..LINE_COUNT).contains(&lines.len()), "{}", lines.len());
    assert!(lines.is_sorted() && lines.iter().all(|line| line.len() == LINE_BYTES - 1));
}

#[test]
fn blocked_pipe_bounds_the_queue_and_later_receives_whole_lines() {
    let (reader, descriptor) = io::pipe().unwrap();
    check_recovery(reader, descriptor);
}

#[test]
fn non_blocking_socket_loses_no_queued_line() {
    let (reader, descriptor) = UnixStream::pair().unwrap();
    descriptor.set_nonblocking(true).unwrap();
    check_recovery(reader, descriptor);
}

#[test]
fn closed_pipe_and_full_device_discard_lines() {
    let (_, closed_pipe) = io::pipe().unwrap();
    assert_eq!(write_numbered_lines(closed_pipe).flush_lines(TIMEOUT), 0);
    let full_device = File::options().write(true).open("/dev/full").unwrap();
    assert_eq!(write_numbered_lines(full_device).flush_lines(TIMEOUT), 0);
}
