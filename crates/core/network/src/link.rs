//! One authenticated connection. A frame is a 4-byte big-endian length and that many bytes.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, IoSlice},
    mem,
    net::IpAddr,
    pin::Pin,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncBufRead, AsyncWrite},
    time::{Instant, Sleep, sleep, sleep_until},
};

use crate::{Limits, TransportKey, handshake::Stream};

pub(crate) const PREFIX_BYTES: usize = size_of::<u32>();
/// What each frame counts against the rate limit beyond its length, which bounds tiny frames too.
const FRAME_COST_BYTES: usize = 1024;
/// A peer may run ahead of its rate by this much.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// Reassembles frames. Its buffer grows with the bytes received, not with the stated length.
#[derive(Default)]
struct FrameReader {
    /// The length of the current frame, once its prefix is complete.
    frame_length: Option<usize>,
    buffer: Vec<u8>,
}

impl FrameReader {
    fn poll_frame(
        &mut self,
        stream: &mut Stream,
        context: &mut Context<'_>,
        max_frame_bytes: usize,
    ) -> Poll<io::Result<Vec<u8>>> {
        loop {
            let missing_count = self.frame_length.unwrap_or(PREFIX_BYTES) - self.buffer.len();
            if missing_count > 0 {
                let chunk = ready!(poll_chunk(stream, context))?;
                let count = missing_count.min(chunk.len());
                self.buffer.extend_from_slice(&chunk[..count]);
                Pin::new(&mut *stream).consume(count);
            } else if self.frame_length.take().is_some() {
                return Poll::Ready(Ok(mem::take(&mut self.buffer)));
            } else {
                let prefix = self.buffer[..].try_into().expect("the buffer holds one prefix");
                let length = u32::from_be_bytes(prefix) as usize;
                if length > max_frame_bytes {
                    let reason = format!("frame has {length} bytes, above {max_frame_bytes}");
                    return Poll::Ready(Err(io::Error::new(ErrorKind::InvalidData, reason)));
                }
                self.frame_length = Some(length);
                self.buffer.clear();
            }
        }
    }
}

/// Returns decrypted bytes without consuming them. The end of the stream is an error.
fn poll_chunk<'a>(stream: &'a mut Stream, context: &mut Context<'_>) -> Poll<io::Result<&'a [u8]>> {
    Poll::Ready(match ready!(Pin::new(stream).poll_fill_buf(context)) {
        Err(error) if error.kind() != ErrorKind::UnexpectedEof => Err(error),
        Ok([]) | Err(_) => Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the peer")),
        Ok(chunk) => Ok(chunk),
    })
}

/// Also frees memory, since the limits count lengths and a slow peer may never empty its queue.
fn remove_sent_bytes(send_queue: &mut VecDeque<u8>, count: usize) {
    send_queue.drain(..count);
    if send_queue.len() < send_queue.capacity().div_ceil(4) {
        send_queue.shrink_to_fit();
    }
}

/// The other end of a link.
#[derive(Clone, Copy)]
pub(crate) struct Remote {
    pub key: TransportKey,
    pub ip_address: IpAddr,
    pub is_dialed: bool,
}

pub(crate) struct Link {
    pub remote: Remote,
    stream: Stream,
    waker: Waker,
    reader: FrameReader,
    /// Whether this side dialed the link or has sent a frame on it.
    pub is_accepted: bool,
    send_queue: VecDeque<u8>,
    /// Whether `send_queue` or the TLS layer may hold bytes that the socket has not taken.
    has_unsent_bytes: bool,
    /// When the frames received so far would have arrived at exactly the rate limit.
    rate_deadline: Instant,
    /// While it runs, the peer is above its rate and nothing is read.
    throttle_timer: Option<Pin<Box<Sleep>>>,
    /// Set once the link is closing. The link is dropped when it fires.
    close_timer: Option<Pin<Box<Sleep>>>,
    /// Since when its buffer has been large. See [`Limits::max_buffered_bytes`].
    pub large_since: Option<Instant>,
}

impl Link {
    pub fn new(stream: Stream, waker: Waker, remote: Remote) -> Self {
        waker.wake_by_ref();
        Self {
            remote,
            stream,
            waker,
            reader: FrameReader::default(),
            is_accepted: remote.is_dialed,
            send_queue: VecDeque::new(),
            has_unsent_bytes: false,
            rate_deadline: Instant::now(),
            throttle_timer: None,
            close_timer: None,
            large_since: None,
        }
    }

    pub fn is_closing(&self) -> bool {
        self.close_timer.is_some()
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.send_queue.len()
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.send_queue.len() + self.reader.buffer.len()
    }

    pub fn enqueue_frame(&mut self, frame: &[u8]) {
        let length = u32::try_from(frame.len()).expect("max_send_queue_bytes is below 4 GiB");
        self.send_queue.reserve(PREFIX_BYTES + frame.len());
        self.send_queue.extend(length.to_be_bytes());
        self.send_queue.extend(frame);
        (self.has_unsent_bytes, self.is_accepted) = (true, true);
    }

    pub fn start_closing(&mut self, timeout: Duration) {
        self.reader = FrameReader::default();
        self.close_timer.get_or_insert_with(|| Box::pin(sleep(timeout)));
        self.waker.wake_by_ref();
    }

    /// Writes as much as the socket takes. The link is woken when it takes more.
    pub fn write_queue(&mut self) -> io::Result<()> {
        let waker = self.waker.clone();
        let _ = self.poll_write(&mut Context::from_waker(&waker))?;
        Ok(())
    }

    /// Continues writing, and returns the next frame if one is complete. After an error, which is
    /// also how closing ends, the link must be dropped.
    pub fn advance_io(&mut self, limits: &Limits) -> io::Result<Option<Vec<u8>>> {
        let waker = self.waker.clone();
        let context = &mut Context::from_waker(&waker);
        let is_written = self.poll_write(context)?.is_ready();
        if self.is_closing() {
            let _ = self.poll_close(context, is_written)?;
            return Ok(None);
        }
        Ok(match self.poll_frame(context, limits)? {
            Poll::Ready(frame) => Some(frame),
            Poll::Pending => None,
        })
    }

    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.has_unsent_bytes {
            return Poll::Ready(Ok(()));
        }
        while !self.send_queue.is_empty() {
            let (front, back) = self.send_queue.as_slices();
            let slices = [IoSlice::new(front), IoSlice::new(back)];
            match ready!(Pin::new(&mut self.stream).poll_write_vectored(context, &slices))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                count => remove_sent_bytes(&mut self.send_queue, count),
            }
        }
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        self.has_unsent_bytes = false;
        Poll::Ready(Ok(()))
    }

    fn poll_frame(
        &mut self,
        context: &mut Context<'_>,
        limits: &Limits,
    ) -> Poll<io::Result<Vec<u8>>> {
        if let Some(timer) = &mut self.throttle_timer {
            ready!(timer.as_mut().poll(context));
            self.throttle_timer = None;
        }
        let max_bytes = if self.is_accepted {
            limits.max_frame_bytes
        } else {
            limits.max_handshake_frame_bytes
        };
        let frame = ready!(self.reader.poll_frame(&mut self.stream, context, max_bytes))?;
        let now = Instant::now();
        let cost = Duration::from_secs((frame.len() + FRAME_COST_BYTES) as u64);
        self.rate_deadline = self.rate_deadline.max(now) + cost / limits.max_bytes_per_second;
        if self.rate_deadline > now + BURST_DURATION {
            self.throttle_timer = Some(Box::pin(sleep_until(self.rate_deadline - BURST_DURATION)));
        }
        // Any further frame waits for the other links' turns.
        self.waker.wake_by_ref();
        Poll::Ready(Ok(frame))
    }

    /// Discards input until the peer closes too: closing a socket with unread input resets the
    /// connection, and the peer would lose the last frames.
    fn poll_close(&mut self, context: &mut Context<'_>, is_written: bool) -> Poll<io::Result<()>> {
        if self.close_timer.as_mut().is_some_and(|timer| timer.as_mut().poll(context).is_ready()) {
            return Poll::Ready(Err(ErrorKind::TimedOut.into()));
        }
        if is_written {
            let _ = Pin::new(&mut self.stream).poll_shutdown(context)?;
        }
        let count = ready!(poll_chunk(&mut self.stream, context))?.len();
        Pin::new(&mut self.stream).consume(count);
        self.waker.wake_by_ref();
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_of_a_send_queue_follows_its_length() {
        let mut send_queue = VecDeque::from(vec![0; 1 << 20]);
        while !send_queue.is_empty() {
            remove_sent_bytes(&mut send_queue, 4096);
            assert!(send_queue.capacity() <= 4 * send_queue.len());
        }
    }
}
