//! Decodes large frames on other threads, and keeps the order of all network events.
//!
//! Decoding hashes and allocates each transaction, which takes about 1 µs. A small frame is decoded at
//! once, so a node without large ones starts no thread.

use std::{
    collections::VecDeque,
    io,
    panic::resume_unwind,
    pin::Pin,
    task::{Context, Poll, ready},
};

use borsh::BorshDeserialize;
use pawl_network::{LinkId, NetworkEvent};
use pawl_peers::decode_frame;
use tokio::task::{JoinHandle, spawn_blocking};

/// About 100 transfers. A shorter frame takes less time than two thread wakeups.
const MIN_FRAME_BYTES: usize = 16 << 10;
/// No further event is read while this many wait. That bounds the memory, and the threads.
const MAX_QUEUED_EVENTS: usize = 4;

pub(crate) enum DecodedEvent<M> {
    Frame {
        link: LinkId,
        messages: io::Result<Vec<M>>,
    },
    /// Any event but `NetworkEvent::Received`.
    Other(NetworkEvent),
}

enum QueuedEvent<M> {
    Ready(DecodedEvent<M>),
    Decoding(JoinHandle<DecodedEvent<M>>),
}

/// Each event that follows a link's start has that link.
pub(crate) struct FrameDecoder<M>(VecDeque<(Option<LinkId>, QueuedEvent<M>)>);

impl<M> Default for FrameDecoder<M> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

fn decode_event<M: BorshDeserialize>(event: NetworkEvent) -> DecodedEvent<M> {
    match event {
        NetworkEvent::Received { link, frame } => {
            DecodedEvent::Frame { link, messages: decode_frame(&frame) }
        }
        event => DecodedEvent::Other(event),
    }
}

impl<M: BorshDeserialize + Send + 'static> FrameDecoder<M> {
    /// Returns the events of `poll_network`, in order. No event is lost if the caller stops polling.
    pub fn poll_event(
        &mut self,
        context: &mut Context,
        mut poll_network: impl FnMut(&mut Context) -> Poll<NetworkEvent>,
    ) -> Poll<DecodedEvent<M>> {
        loop {
            if let Some((_, QueuedEvent::Decoding(job))) = self.0.front_mut()
                && let Poll::Ready(result) = Pin::new(job).poll(context)
            {
                let event = result.unwrap_or_else(|error| resume_unwind(error.into_panic()));
                self.0[0].1 = QueuedEvent::Ready(event);
            }
            if let Some((_, QueuedEvent::Ready(event))) =
                self.0.pop_front_if(|(_, event)| matches!(event, QueuedEvent::Ready(_)))
            {
                return Poll::Ready(event);
            }
            if self.0.len() == MAX_QUEUED_EVENTS {
                return Poll::Pending;
            }
            let event = ready!(poll_network(context));
            let link = match event {
                NetworkEvent::Received { link, .. } | NetworkEvent::Disconnected { link, .. } => {
                    Some(link)
                }
                NetworkEvent::Connected { .. } | NetworkEvent::DialFailed { .. } => None,
            };
            let event = match &event {
                NetworkEvent::Received { frame, .. } if frame.len() >= MIN_FRAME_BYTES => {
                    QueuedEvent::Decoding(spawn_blocking(|| decode_event(event)))
                }
                _ => QueuedEvent::Ready(decode_event(event)),
            };
            self.0.push_back((link, event));
        }
    }

    /// Must accompany `Network::close_link`, after which a link has no event.
    pub fn discard_events(&mut self, link: LinkId) {
        self.0.retain(|(other, _)| *other != Some(link));
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use pawl_peers::encode_frame;

    use super::*;

    #[test]
    fn small_frames_and_errors_follow_earlier_large_frames() {
        let lengths = [1 << 20, 1, 1 << 16, 2, 3, 4, 5, 1 << 15];
        let mut frames = Vec::from_iter(lengths.map(|it| encode_frame(&[vec![0_u8; it]])));
        frames[2].pop();
        let create_event = |frame| NetworkEvent::Received { link: 0, frame };
        let (mut events, mut decoder) =
            (frames.into_iter().map(create_event), FrameDecoder::<Vec<u8>>::default());
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        for (index, length) in lengths.into_iter().enumerate() {
            let event = runtime.block_on(poll_fn(|context| {
                decoder.poll_event(context, |_| events.next().map_or(Poll::Pending, Poll::Ready))
            }));
            let DecodedEvent::Frame { messages, .. } = event else { panic!("not a frame") };
            assert_eq!(messages.ok().map(|it| it[0].len()), (index != 2).then_some(length));
        }
    }
}
