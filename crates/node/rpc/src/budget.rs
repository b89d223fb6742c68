//! One limit in bytes on the responses that all connections hold.
//!
//! `jsonrpsee` limits only the number of queued messages, and does not report when one is written.
//! So a message is charged when it is produced, and released when the socket has flushed its length.

use std::{
    collections::HashMap,
    io::{self, IoSlice},
    mem,
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

#[derive(Default)]
struct Usage {
    byte_count: usize,
    /// The lengths of the messages that wait for the socket, in ascending order.
    message_lengths: Vec<usize>,
    cancellation: CancellationToken,
}

#[derive(Default)]
struct BudgetState {
    available_bytes: usize,
    next_id: u64,
    usages: HashMap<u64, Usage>,
}

impl BudgetState {
    /// Closes the connections that hold the most until `byte_count` more bytes fit.
    fn charge_bytes(&mut self, id: u64, byte_count: usize) {
        while self.available_bytes < byte_count && self.usages.contains_key(&id) {
            let get_total = |(&other, usage): (&u64, &Usage)| {
                (usage.byte_count + if other == id { byte_count } else { 0 }, other)
            };
            let (total, largest) = self.usages.iter().map(get_total).max().expect("`id` is a key");
            tracing::warn!(
                byte_count = total,
                "closing the RPC connection that holds the most memory"
            );
            self.close_connection(largest);
        }
        if let Some(usage) = self.usages.get_mut(&id) {
            usage.byte_count += byte_count;
            self.available_bytes -= byte_count;
        }
    }

    fn release_bytes(&mut self, id: u64, byte_count: usize) {
        if let Some(usage) = self.usages.get_mut(&id) {
            usage.byte_count -= byte_count;
            self.available_bytes += byte_count;
        }
    }

    fn close_connection(&mut self, id: u64) {
        if let Some(usage) = self.usages.remove(&id) {
            self.available_bytes += usage.byte_count;
            usage.cancellation.cancel();
        }
    }
}

#[derive(Clone)]
pub(crate) struct ResponseBudget(Arc<Mutex<BudgetState>>);

impl ResponseBudget {
    pub fn new(limit_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(BudgetState { available_bytes: limit_bytes, ..<_>::default() })))
    }

    fn lock_state(&self) -> MutexGuard<'_, BudgetState> {
        self.0.lock().expect("no code panics while it holds the budget")
    }

    pub fn wrap_stream(&self, stream: TcpStream) -> MeteredStream {
        let (mut state, usage) = (self.lock_state(), Usage::default());
        let (id, cancellation) = (state.next_id, usage.cancellation.clone());
        state.next_id += 1;
        state.usages.insert(id, usage);
        MeteredStream {
            stream,
            unflushed_bytes: 0,
            read_cancellation: Box::pin(cancellation.clone().cancelled_owned()),
            write_cancellation: Box::pin(cancellation.clone().cancelled_owned()),
            meter: Meter { budget: self.clone(), id, cancellation },
        }
    }
}

/// Charges the budget for one connection.
#[derive(Clone)]
pub(crate) struct Meter {
    budget: ResponseBudget,
    id: u64,
    /// Cancelled when the connection is closed.
    pub cancellation: CancellationToken,
}

impl Meter {
    pub fn charge_message(&self, length: usize) {
        let mut state = self.budget.lock_state();
        state.charge_bytes(self.id, length);
        if let Some(Usage { message_lengths: lengths, .. }) = state.usages.get_mut(&self.id) {
            lengths.insert(lengths.partition_point(|other| *other <= length), length);
        }
    }

    /// Releases the longest messages that fit in `byte_count`. The remainder is dropped, so that
    /// headers and pongs do not add up to the release of a message that is still queued.
    pub fn release_messages(&self, mut byte_count: usize) {
        let mut state = self.budget.lock_state();
        while let Some(Usage { message_lengths: lengths, .. }) = state.usages.get_mut(&self.id)
            && let Some(index) = lengths.iter().rposition(|length| *length <= byte_count)
        {
            let length = lengths.remove(index);
            byte_count -= length;
            state.release_bytes(self.id, length);
        }
    }

    pub fn create_reservation(&self) -> Reservation<'_> {
        Reservation { meter: self, byte_count: 0 }
    }
}

/// The bytes of a running batch. Dropping it releases them.
pub(crate) struct Reservation<'a> {
    meter: &'a Meter,
    byte_count: usize,
}

impl Reservation<'_> {
    pub fn add_bytes(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
        self.meter.budget.lock_state().charge_bytes(self.meter.id, byte_count);
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.meter.budget.lock_state().release_bytes(self.meter.id, self.byte_count);
    }
}

type Cancellation = Pin<Box<WaitForCancellationFutureOwned>>;

/// A socket that releases the messages that it has written, and fails once the budget closes it.
pub(crate) struct MeteredStream {
    pub meter: Meter,
    stream: TcpStream,
    unflushed_bytes: usize,
    /// One future per direction, because different tasks read and write a WebSocket.
    read_cancellation: Cancellation,
    write_cancellation: Cancellation,
}

fn check_open(cancellation: &mut Cancellation, context: &mut Context<'_>) -> io::Result<()> {
    match cancellation.as_mut().poll(context) {
        Poll::Ready(()) => Err(io::ErrorKind::ConnectionAborted.into()),
        Poll::Pending => Ok(()),
    }
}

impl AsyncRead for MeteredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        check_open(&mut self.read_cancellation, context)?;
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for MeteredStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        check_open(&mut self.write_cancellation, context)?;
        let byte_count = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, buffers))?;
        self.unflushed_bytes += byte_count;
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// HTTP/1 and WebSocket flush only after whole messages.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let byte_count = mem::take(&mut self.unflushed_bytes);
        self.meter.release_messages(byte_count);
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl Drop for MeteredStream {
    fn drop(&mut self) {
        self.meter.budget.lock_state().close_connection(self.meter.id);
    }
}
