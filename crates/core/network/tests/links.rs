//! Networks on loopback sockets.

use std::{future::poll_fn, io::ErrorKind, net::SocketAddr, time::Duration};

use pawl_network::{ChannelKeys, Limits, LinkId, Network, NetworkEvent, ReservedPeer};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    time::{Instant, timeout},
};

const MAX_FRAME_BYTES: usize = 1 << 20;
const EVENT_TIMEOUT: Duration = Duration::from_secs(60);

fn create_limits() -> Limits {
    let limits = Limits::new(MAX_FRAME_BYTES, u32::MAX);
    Limits { handshake_timeout: EVENT_TIMEOUT * 2, close_timeout: EVENT_TIMEOUT * 2, ..limits }
}

fn bind_network(limits: Limits, seed: u8) -> Network {
    Network::bind("127.0.0.1:0".parse().unwrap(), &[seed; 32], limits).unwrap()
}

fn get_address(network: &Network) -> SocketAddr {
    network.get_listen_address().unwrap()
}

async fn receive_event(network: &mut Network) -> NetworkEvent {
    timeout(EVENT_TIMEOUT, poll_fn(|context| network.poll_event(context))).await.unwrap()
}

/// Returns the next event of `network`, while polling `other`, which must have none.
async fn receive_beside(network: &mut Network, other: &mut Network) -> NetworkEvent {
    tokio::select! {
        biased;
        event = receive_event(network) => event,
        event = receive_event(other) => panic!("unexpected {event:?}"),
    }
}

/// Returns the link's ids at the dialer and at the listener.
async fn connect_networks(dialer: &mut Network, listener: &mut Network) -> (LinkId, LinkId) {
    dialer.dial_address(get_address(listener));
    match tokio::join!(receive_event(dialer), receive_event(listener)) {
        (
            NetworkEvent::Connected { link: outbound, peer_key, address, is_outbound: true },
            NetworkEvent::Connected {
                link: inbound, peer_key: dialer_key, is_outbound: false, ..
            },
        ) => {
            assert_eq!((peer_key, dialer_key), (listener.get_key(), dialer.get_key()));
            assert_eq!(address, get_address(listener));
            (outbound, inbound)
        }
        events => panic!("unexpected {events:?}"),
    }
}

/// Returns a sender, its link, and a receiver that has answered on it.
async fn create_pair(sender: Limits, receiver: Limits) -> (Network, LinkId, Network) {
    let (mut sender, mut receiver) = (bind_network(sender, 1), bind_network(receiver, 2));
    let (link, inbound_link) = connect_networks(&mut sender, &mut receiver).await;
    receiver.send_frame(inbound_link, b"hello");
    receiver.flush_links();
    expect_frame(receive_beside(&mut sender, &mut receiver).await);
    (sender, link, receiver)
}

fn expect_frame(event: NetworkEvent) -> Vec<u8> {
    let NetworkEvent::Received { frame, .. } = event else { panic!("unexpected {event:?}") };
    frame
}

fn expect_disconnection(event: NetworkEvent, expected_reason: &str) -> LinkId {
    let NetworkEvent::Disconnected { link, error } = event else { panic!("unexpected {event:?}") };
    assert!(error.to_string().contains(expected_reason), "{error}");
    link
}

async fn wait_until_closed(socket: &mut TcpStream, network: &mut Network) {
    let mut received = Vec::new();
    tokio::select! {
        _ = socket.read_to_end(&mut received) => {}
        event = receive_event(network) => panic!("unexpected {event:?}"),
    }
}

#[tokio::test]
async fn key_depends_on_the_seed_alone() {
    let [first, same, other] = [1, 1, 2].map(|seed| bind_network(create_limits(), seed).get_key());
    assert!(first == same && first != other);
}

#[tokio::test]
async fn frames_queued_before_a_close_arrive_in_order() {
    let (mut sender, link, mut receiver) = create_pair(create_limits(), create_limits()).await;
    let lengths = [0, 1, 4, 16_380, 16_384, MAX_FRAME_BYTES, 5, MAX_FRAME_BYTES, 0];
    let frames = lengths.map(|length| Vec::from_iter((0..length).map(|index| (index % 251) as u8)));
    frames.iter().for_each(|frame| sender.send_frame(link, frame));
    // Input that the sender has not read must not make its close reset the connection.
    receiver.send_frame(0, &[1; 100_000]);
    receiver.flush_links();
    sender.close_link(link);
    sender.send_frame(link, b"after the close");
    for frame in frames {
        assert!(expect_frame(receive_beside(&mut receiver, &mut sender).await) == frame);
    }
    expect_disconnection(receive_beside(&mut receiver, &mut sender).await, "closed by the peer");
}

#[tokio::test]
async fn oversized_frame_costs_the_connection() {
    let (mut sender, link, mut receiver) = create_pair(create_limits(), create_limits()).await;
    sender.send_frame(link, &vec![0; MAX_FRAME_BYTES + 1]);
    sender.flush_links();
    expect_disconnection(receive_event(&mut receiver).await, "frame has 1048577 bytes");
    assert_eq!(receiver.get_link_count(), 0);
}

#[tokio::test]
async fn inbound_link_that_was_not_answered_accepts_only_small_frames() {
    let (mut dialer, mut listener) =
        (bind_network(create_limits(), 1), bind_network(create_limits(), 2));
    let (link, _) = connect_networks(&mut dialer, &mut listener).await;
    dialer.send_frame(link, &[0; 4096]);
    dialer.send_frame(link, &[0; 4097]);
    dialer.flush_links();
    assert_eq!(expect_frame(receive_event(&mut listener).await).len(), 4096);
    expect_disconnection(receive_event(&mut listener).await, "frame has 4097 bytes");
}

#[tokio::test]
async fn peer_that_does_not_read_overflows_its_send_queue() {
    let (mut sender, link, _receiver) = create_pair(create_limits(), create_limits()).await;
    for _ in 0..256 {
        sender.send_frame(link, &vec![0; MAX_FRAME_BYTES]);
        sender.flush_links();
    }
    assert_eq!(expect_disconnection(receive_event(&mut sender).await, "send queue"), link);
}

#[tokio::test]
async fn total_buffer_limit_closes_the_link_with_the_oldest_buffer() {
    let limits = Limits { max_buffered_bytes: 1000, ..create_limits() };
    let (mut sender, large_link, mut receiver) = create_pair(limits, create_limits()).await;
    let (small_link, _) = connect_networks(&mut sender, &mut receiver).await;
    sender.send_frame(large_link, &[0; 800]);
    sender.send_frame(small_link, &[0; 300]);
    assert_eq!(expect_disconnection(receive_event(&mut sender).await, "link buffers"), large_link);
    assert_eq!(sender.get_link_count(), 1);
}

#[tokio::test]
async fn transfer_outlasts_unread_responses_to_inbound_links() {
    let limits = Limits { max_buffered_bytes: 10_000, max_link_count: 50, ..create_limits() };
    let (mut node, active_link, _peer) = create_pair(limits, create_limits()).await;
    let (mut dialer, mut inbound_links) = (bind_network(create_limits(), 3), Vec::new());
    for _ in 0..3 {
        inbound_links.push(connect_networks(&mut dialer, &mut node).await.1);
    }
    node.send_frame(active_link, &[0; 2500]);
    inbound_links.iter().for_each(|link| node.send_frame(*link, &[0; 3000]));
    assert_ne!(
        expect_disconnection(receive_event(&mut node).await, "link buffers"),
        active_link,
        "the active link was closed"
    );
}

/// Has `link_count` inbound links each send a quarter of a frame and then nothing. Returns the next event
/// of a dialed peer to which the node then sends half of `MAX_FRAME_BYTES`.
async fn send_frame_beside_partial_frames(link_count: usize) -> NetworkEvent {
    // A channel writes this length in little-endian order, so a link reads it as 984,064.
    const PART_BYTES: usize = 0x04_0f00;
    let (mut node, link, mut peer) = create_pair(create_limits(), create_limits()).await;
    let (keys, address) =
        (ChannelKeys::from_seeds(&[3; 32], &[1; 32]).unwrap(), get_address(&node));
    let mut channels = Vec::new();
    for _ in 0..link_count {
        let connect = keys.connect_channel(TcpStream::connect(address).await.unwrap());
        let (channel, event) = tokio::join!(connect, receive_event(&mut node));
        let NetworkEvent::Connected { link, .. } = event else { panic!("unexpected {event:?}") };
        node.send_frame(link, b"hello");
        node.flush_links();
        channels.push(channel.unwrap());
    }
    let send_parts = async {
        for channel in &mut channels {
            channel.write_frame(&vec![0; PART_BYTES]).await.unwrap();
        }
        tokio::time::sleep(Duration::from_millis(300)).await;
    };
    tokio::select! {
        () = send_parts => {}
        event = receive_event(&mut node) => panic!("unexpected {event:?}"),
    }
    node.send_frame(link, &vec![0; MAX_FRAME_BYTES / 2]);
    node.flush_links();
    loop {
        tokio::select! {
            event = receive_event(&mut peer) => return event,
            _ = receive_event(&mut node) => {}
        }
    }
}

#[tokio::test]
async fn large_frame_is_sent_beside_partial_frames_below_the_buffer_limit() {
    expect_frame(send_frame_beside_partial_frames(120).await);
}

#[tokio::test]
async fn large_frame_is_sent_beside_partial_frames_at_the_buffer_limit() {
    expect_frame(send_frame_beside_partial_frames(126).await);
}

#[tokio::test]
async fn idle_links_that_fill_the_buffer_limit_do_not_close_a_link_with_a_larger_frame() {
    let limits = Limits { max_buffered_bytes: 10_000, max_link_count: 50, ..create_limits() };
    let (mut sender, active_link, mut receiver) = create_pair(limits, create_limits()).await;
    let mut idle_links = Vec::new();
    for _ in 0..11 {
        idle_links.push(connect_networks(&mut sender, &mut receiver).await.0);
    }
    // The first buffer is small, and so is exempt although it is the oldest.
    for (link, length) in idle_links.iter().zip([90].into_iter().chain([980; 10])) {
        sender.send_frame(*link, &vec![0; length]);
    }
    sender.send_frame(active_link, &[0; 2500]);
    for link in &idle_links[1..4] {
        assert_eq!(expect_disconnection(receive_event(&mut sender).await, "link buffers"), *link);
    }
    assert_eq!(sender.get_link_count(), 9);
}

#[tokio::test]
async fn flooding_link_does_not_starve_another() {
    let (mut sender, busy_link, mut receiver) = create_pair(create_limits(), create_limits()).await;
    let (quiet_link, _) = connect_networks(&mut sender, &mut receiver).await;
    (0..2000).for_each(|_| sender.send_frame(busy_link, b"busy"));
    sender.send_frame(quiet_link, b"quiet");
    sender.flush_links();
    let mut busy_count = 0;
    while expect_frame(receive_event(&mut receiver).await) != b"quiet" {
        busy_count += 1;
        tokio::task::yield_now().await;
    }
    assert!(busy_count < 1000, "{busy_count} frames came first");
}

#[tokio::test]
async fn rate_limit_delays_frames_and_loses_none() {
    let limits = Limits { max_bytes_per_second: 1_000_000, ..create_limits() };
    let (mut sender, link, mut receiver) = create_pair(create_limits(), limits).await;
    let start = Instant::now();
    (0..14).for_each(|_| sender.send_frame(link, &[0; 100_000]));
    sender.flush_links();
    for _ in 0..14 {
        expect_frame(receive_beside(&mut receiver, &mut sender).await);
    }
    // The last frame waits for the cost of 13, minus a burst of one second.
    assert!(start.elapsed() >= Duration::from_millis(300));
}

#[tokio::test]
async fn silent_sockets_time_out_in_both_directions() {
    let handshake_timeout = Duration::from_millis(50);
    let mut network = bind_network(Limits { handshake_timeout, ..create_limits() }, 1);
    let mut socket = TcpStream::connect(get_address(&network)).await.unwrap();
    wait_until_closed(&mut socket, &mut network).await;

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    network.dial_address(listener.local_addr().unwrap());
    let event = receive_event(&mut network).await;
    let NetworkEvent::DialFailed { error, .. } = event else { panic!("unexpected {event:?}") };
    assert_eq!(error.kind(), ErrorKind::TimedOut);
}

#[tokio::test]
async fn plaintext_and_silent_sockets_do_not_keep_a_peer_out() {
    let mut network = bind_network(Limits { max_inbound_handshake_count: 1, ..create_limits() }, 1);
    let mut plaintext = TcpStream::connect(get_address(&network)).await.unwrap();
    plaintext.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    wait_until_closed(&mut plaintext, &mut network).await;

    let mut silent = TcpStream::connect(get_address(&network)).await.unwrap();
    let mut peer = bind_network(create_limits(), 2);
    connect_networks(&mut peer, &mut network).await;
    wait_until_closed(&mut silent, &mut network).await;
}

#[tokio::test]
async fn flood_of_sockets_from_one_address_evicts_no_handshake_of_another() {
    let mut network = bind_network(Limits { max_inbound_handshake_count: 3, ..create_limits() }, 1);
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.2:0".parse().unwrap()).unwrap();
    let oldest = socket.connect(get_address(&network)).await.unwrap();
    let mut flood = Vec::new();
    for _ in 0..10 {
        flood.push(TcpStream::connect(get_address(&network)).await.unwrap());
    }
    for socket in &mut flood[..8] {
        wait_until_closed(socket, &mut network).await;
    }
    assert_eq!(oldest.try_read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[tokio::test]
async fn closing_and_unanswered_links_do_not_keep_a_peer_out() {
    let mut listener = bind_network(Limits { max_link_count: 2, ..create_limits() }, 1);
    let mut dialers = [2, 3, 4, 5].map(|seed| bind_network(create_limits(), seed));
    let (_, unanswered_link) = connect_networks(&mut dialers[0], &mut listener).await;
    let (_, closing_link) = connect_networks(&mut dialers[1], &mut listener).await;
    listener.close_link(closing_link);
    connect_networks(&mut dialers[2], &mut listener).await;
    connect_networks(&mut dialers[3], &mut listener).await;
    let event = receive_event(&mut listener).await;
    assert_eq!(expect_disconnection(event, "2 links are open"), unanswered_link);
    assert_eq!(listener.get_link_count(), 2);
}

#[tokio::test]
async fn inbound_link_above_the_limit_is_refused() {
    let limits = Limits { max_link_count: 1, ..create_limits() };
    let (mut dialer, _, mut listener) = create_pair(create_limits(), limits).await;
    dialer.dial_address(get_address(&listener));
    // In TLS 1.3 the dialer finishes first.
    let event = receive_beside(&mut dialer, &mut listener).await;
    assert!(matches!(event, NetworkEvent::Connected { .. }), "{event:?}");
    expect_disconnection(receive_beside(&mut dialer, &mut listener).await, "");
    assert_eq!(listener.get_link_count(), 1);
}

#[tokio::test]
async fn port_is_reusable_at_once() {
    let (mut dialer, _, listener) = create_pair(create_limits(), create_limits()).await;
    let address = get_address(&listener);
    drop(listener);
    let mut listener = Network::bind(address, &[2; 32], create_limits()).unwrap();
    expect_disconnection(receive_event(&mut dialer).await, "");
    connect_networks(&mut dialer, &mut listener).await;
}

/// Opens a TCP connection to `network` from 127.0.0.`host`.
async fn connect_from(host: u8, network: &Network) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, host], 0).into()).unwrap();
    socket.connect(get_address(network)).await.unwrap()
}

/// Completes a handshake with the key of seed 3 on `socket`. `network` must have the key of seed 1.
async fn expect_handshake(socket: TcpStream, network: &mut Network) {
    let keys = ChannelKeys::from_seeds(&[3; 32], &[1; 32]).unwrap();
    let connect = async { keys.connect_channel(socket).await.expect("the socket was closed") };
    let (_channel, event) = tokio::join!(connect, receive_event(network));
    assert!(matches!(event, NetworkEvent::Connected { .. }), "{event:?}");
}

fn reserve_key(network: &mut Network, key: [u8; 32]) {
    network
        .set_reserved_peers(&[ReservedPeer { ip_address: [127, 0, 0, 2].into(), key: Some(key) }]);
}

#[tokio::test]
async fn reserved_handshake_outlasts_sockets_from_distinct_sources() {
    let mut network = bind_network(Limits { max_inbound_handshake_count: 3, ..create_limits() }, 1);
    reserve_key(&mut network, [0; 32]);
    let (oldest, mut sockets) = (connect_from(2, &network).await, Vec::new());
    for host in 10..20 {
        sockets.push(connect_from(host, &network).await);
    }
    for socket in &mut sockets[..7] {
        wait_until_closed(socket, &mut network).await;
    }
    expect_handshake(oldest, &mut network).await;
}

#[tokio::test]
async fn only_a_reserved_handshake_starts_above_the_rate_limit() {
    let limits = Limits { max_inbound_handshakes_per_second: 0, ..create_limits() };
    let mut network = bind_network(limits, 1);
    reserve_key(&mut network, [0; 32]);
    wait_until_closed(&mut connect_from(3, &network).await, &mut network).await;
    expect_handshake(connect_from(2, &network).await, &mut network).await;
}

#[tokio::test]
async fn unanswered_reserved_link_outlasts_newer_links() {
    let mut listener = bind_network(Limits { max_link_count: 2, ..create_limits() }, 1);
    let mut dialers = [2, 3, 4].map(|seed| bind_network(create_limits(), seed));
    reserve_key(&mut listener, dialers[0].get_key());
    connect_networks(&mut dialers[0], &mut listener).await;
    let (_, unreserved_link) = connect_networks(&mut dialers[1], &mut listener).await;
    connect_networks(&mut dialers[2], &mut listener).await;
    let event = receive_event(&mut listener).await;
    assert_eq!(expect_disconnection(event, "2 links are open"), unreserved_link);
}

#[tokio::test]
async fn buffer_of_a_reserved_link_outlasts_all_others_but_only_for_four_links_of_a_peer() {
    let limits = Limits { max_buffered_bytes: 10_000, max_link_count: 50, ..create_limits() };
    let (mut node, dialed_link, _peer) = create_pair(limits, create_limits()).await;
    let (mut member, mut member_links) = (bind_network(create_limits(), 3), Vec::new());
    reserve_key(&mut node, member.get_key());
    for _ in 0..5 {
        member_links.push(connect_networks(&mut member, &mut node).await.1);
    }
    member_links.iter().rev().for_each(|link| node.send_frame(*link, &[0; 1000]));
    node.send_frame(dialed_link, &[0; 1000]);
    node.send_frame(member_links[4], &[0; 5500]);
    for expected_link in [member_links[0], dialed_link] {
        let event = receive_event(&mut node).await;
        assert_eq!(expect_disconnection(event, "link buffers"), expected_link);
    }
    assert_eq!(node.get_link_count(), 4);
}
