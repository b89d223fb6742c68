//! One WebSocket connection.

use std::{
    io,
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll, ready},
    time::Duration,
};

use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use pawl_api::limits::MAX_REQUEST_BYTES;
use soketto::{
    Incoming, Receiver, Sender,
    connection::{Builder, Error, Mode},
};
use tokio::{
    io::{AsyncRead, BufReader, BufWriter, Join, ReadBuf, ReadHalf, WriteHalf},
    sync::mpsc,
    task::JoinSet,
    time::{Instant, interval_at, sleep, timeout},
};
use tokio_util::{
    compat::{Compat, TokioAsyncReadCompatExt},
    sync::CancellationToken,
};

use super::{
    budget::{ChargedBuffer, Reservation},
    caller::Connection,
    dispatch::{Dispatcher, create_error},
    fragment_limit::FragmentLimit,
    message::{ProtocolError, RequestId},
    subscriptions::{OutgoingMessage, SubscriptionContext, Subscriptions},
};

/// Unsent messages, and running calls, per connection.
const MAX_BUFFERED_MESSAGES: usize = 32;
/// Every connection has these for its lifetime. Larger messages bypass them.
const READ_BUFFER_BYTES: usize = 1024;
const WRITE_BUFFER_BYTES: usize = 4096;
/// A client that completes no message, not even a pong, for two intervals is disconnected.
const PING_INTERVAL: Duration = Duration::from_secs(60);
/// Lets a client read the error before a close with unread data resets its connection.
const CLOSE_DELAY: Duration = Duration::from_secs(1);
const NO_PANIC: &str = "no code panics while it holds the partial message";

type Socket = Compat<Join<MeteredReader, BufWriter<WriteHalf<TokioIo<Upgraded>>>>>;

/// The message that is being received.
struct PartialMessage {
    received_bytes: usize,
    reservation: Reservation,
}

/// Charges the buffer that is being read into. `soketto` allocates it as soon as a frame's header
/// has arrived, with the length that the header states.
struct MeteredReader {
    reader: BufReader<ReadHalf<TokioIo<Upgraded>>>,
    message: Arc<Mutex<PartialMessage>>,
    fragment_limit: FragmentLimit,
}

impl AsyncRead for MeteredReader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { reader, message, fragment_limit } = self.get_mut();
        let message = &mut *message.lock().expect(NO_PANIC);
        let allocated_bytes = message.received_bytes + buffer.remaining();
        message.reservation.set_byte_count(allocated_bytes.min(MAX_REQUEST_BYTES as usize));
        ready!(message.reservation.poll_capacity(context));
        let filled_count = buffer.filled().len();
        ready!(Pin::new(reader).poll_read(context, buffer))?;
        fragment_limit.check_bytes(&mut buffer.filled_mut()[filled_count..])?;
        message.received_bytes = allocated_bytes - buffer.remaining();
        Poll::Ready(Ok(()))
    }
}

pub(super) async fn serve_websocket(connection: Arc<Connection>, stream: Upgraded) {
    let reservation = connection.create_request_reservation();
    let message = Arc::new(Mutex::new(PartialMessage { received_bytes: 0, reservation }));
    let (reader, writer) = tokio::io::split(TokioIo::new(stream));
    let reader = MeteredReader {
        reader: BufReader::with_capacity(READ_BUFFER_BYTES, reader),
        message: message.clone(),
        fragment_limit: FragmentLimit::default(),
    };
    let writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, writer);
    let mut builder = Builder::new(tokio::io::join(reader, writer).compat(), Mode::Server);
    builder.set_max_message_size(MAX_REQUEST_BYTES as usize);
    let (sender, receiver) = builder.finish();
    let (outgoing_messages, queue) = mpsc::channel(MAX_BUFFERED_MESSAGES);
    let result = tokio::select! {
        result = send_messages(sender, queue) => result,
        result = receive_messages(&connection, receiver, &message, outgoing_messages) => result,
    };
    if let Err(error) = result {
        tracing::debug!(connection = connection.id, error = error.to_string(), "WebSocket closed");
    }
}

async fn send_messages(
    mut sender: Sender<Socket>,
    mut queue: mpsc::Receiver<OutgoingMessage>,
) -> Result<(), Error> {
    let mut ping_timer = interval_at(Instant::now() + PING_INTERVAL, PING_INTERVAL);
    loop {
        tokio::select! {
            Some((mut message, _permit)) = queue.recv() => {
                sender.send_text(str::from_utf8(message.join_parts())?).await?;
            }
            _ = ping_timer.tick() => {
                sender.send_ping([].as_slice().try_into().expect("0 bytes fit in a ping")).await?;
            }
        }
        if queue.is_empty() {
            sender.flush().await?;
        }
    }
}

async fn receive_messages(
    connection: &Arc<Connection>,
    mut receiver: Receiver<Socket>,
    partial_message: &Mutex<PartialMessage>,
    outgoing_messages: mpsc::Sender<OutgoingMessage>,
) -> Result<(), Error> {
    let subscriptions = Arc::new(Subscriptions::new(outgoing_messages.clone()));
    let mut calls = JoinSet::new();
    let refuse_request = async || {
        let error = create_error(connection, RequestId::default(), ProtocolError::OversizedRequest);
        drop(outgoing_messages.send((error, None)).await);
    };
    loop {
        while calls.try_join_next().is_some() {}
        if calls.len() == MAX_BUFFERED_MESSAGES {
            calls.join_next().await;
        }
        let mut bytes = Vec::new();
        let result = timeout(2 * PING_INTERVAL, receiver.receive(&mut bytes)).await;
        let reservation = connection.create_request_reservation();
        *partial_message.lock().expect(NO_PANIC) =
            PartialMessage { received_bytes: 0, reservation };
        match result.map_err(io::Error::from)? {
            Ok(Incoming::Data(_)) => {
                let request = ChargedBuffer::new(bytes, connection.create_request_reservation());
                // Boxed, because a finished task keeps its size until the next message arrives.
                calls.spawn(Box::pin(answer_message(
                    connection.clone(),
                    subscriptions.clone(),
                    request,
                    outgoing_messages.clone(),
                )));
            }
            Ok(Incoming::Pong(_)) => {}
            Ok(Incoming::Closed(_)) => return Ok(()),
            Err(Error::MessageTooLarge { .. }) => {
                drop(bytes);
                refuse_request().await;
            }
            Err(Error::Io(error)) if error.kind() == io::ErrorKind::FileTooLarge => {
                drop(bytes);
                refuse_request().await;
                sleep(CLOSE_DELAY).await;
                return Err(error.into());
            }
            Err(error) => return Err(error),
        }
    }
}

async fn answer_message(
    connection: Arc<Connection>,
    subscriptions: Arc<Subscriptions>,
    ChargedBuffer { text, reservation: _reservation }: ChargedBuffer,
    outgoing_messages: mpsc::Sender<OutgoingMessage>,
) {
    let context = SubscriptionContext { subscriptions, response_queued: CancellationToken::new() };
    let dispatcher = Dispatcher { connection: &connection, subscriptions: Some(&context) };
    if let Some(response) = dispatcher.handle_message(text.bytes).await {
        // Fails only if the connection is closing.
        drop(outgoing_messages.send((response, None)).await);
    }
    context.response_queued.cancel();
}
