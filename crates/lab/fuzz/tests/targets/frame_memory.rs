//! Decoding a frame takes memory close to its wire size.

use std::collections::{BTreeMap, BTreeSet};

use pawl_certificate::{Amount, CommitteeRecord, Header, PublicKey, encode};
use pawl_chain::{
    AccountKey, Action,
    batch::{BodyLayout, EncodedTransactions},
};
use pawl_engine::*;
use pawl_fuzz::Decoder;

/// A list that grows by doubling holds up to twice its items, and three times while it moves.
const MAX_RATIO: u64 = 4;
/// The fixed part of a decoded message is largest for an `Answer`, at 1.7 KiB.
const SLACK_BYTES_PER_MESSAGE: u64 = 2048;
/// Covers the capacity that a list reserves before its items are read.
const MIN_SLACK_BYTES: u64 = 64 * 1024;

/// Returns the peak heap use of decoding `frame`, and whether it was accepted.
#[track_caller]
fn check_frame(frame: &[u8], message_count: usize) -> (u64, bool) {
    let mut is_accepted = false;
    let peak = allocation_counter::measure(|| is_accepted = decode_frame(frame).is_ok()).bytes_max;
    let slack = MIN_SLACK_BYTES.max(SLACK_BYTES_PER_MESSAGE * message_count as u64);
    let limit = MAX_RATIO * frame.len() as u64 + slack;
    assert!(peak <= limit, "{peak} bytes for {} bytes: {:?}", frame.len(), &frame[..16]);
    (peak, is_accepted)
}

/// One item more than a power of two leaves a list the most unused capacity.
fn create_long_list<T: Clone + borsh::BorshSerialize>(item: T) -> Vec<T> {
    let max_count = (MAX_FRAME_BYTES - 1024) / encode(&item).len();
    vec![item; (1 << (max_count - 1).ilog2()) + 1]
}

#[test]
fn longest_lists_of_the_smallest_items() {
    let sender = AccountKey::derive_test_key(0);
    let record: CommitteeRecord =
        borsh::from_slice(&Decoder::CommitteeRecord.create_samples()[0]).unwrap();
    let hash = record.chain_id;
    let header = Header {
        version: 1,
        parent_hash: hash,
        height: 1,
        references: Vec::new(),
        transactions_root: hash,
        miner_tag: 0,
        timestamp_ms: 0,
        nonce: 0,
    };
    let transfer = Action::Transfer {
        recipient: sender.get_address(),
        amount: Amount(1),
        memo: String::new(),
    };
    let transaction = sender.sign_transaction(&hash, 0, transfer);
    let announce = |header, ranges| {
        let layout = BodyLayout { transaction_count: 0, batches: Vec::new(), ranges }.into();
        Message::Chain(DagMessage::Announce(Announcement { header, layout }.into()))
    };
    let request = |request| Message::Chain(DagMessage::Request { id: 0, request });
    let respond = |response| Message::Chain(DagMessage::Response { id: 0, response });
    let respond_with_record = |record| Message::Certificates {
        id: 0,
        page: CertificatePage { certificates: Vec::new(), committees: vec![record] },
    };
    let members = create_long_list(record.members[0].clone());
    let messages = BTreeMap::from([
        ("ranges", announce(header.clone(), create_long_list(0))),
        (
            "references",
            announce(Header { references: create_long_list(hash), ..header.clone() }, vec![]),
        ),
        (
            "transactions",
            Message::Chain(DagMessage::push_transactions(&create_long_list(transaction.clone()))),
        ),
        (
            "sequences",
            Message::Link(LinkMessage::GetAddressRecords(create_long_list((
                PublicKey::ZERO,
                (0, 0),
            )))),
        ),
        ("hashes", request(Request::Bodies { hashes: vec![hash; MAX_BODIES] })),
        (
            "headers",
            respond(Response::Headers(create_long_list(BlockOutline {
                header,
                transaction_count: 0,
            }))),
        ),
        ("members", respond_with_record(CommitteeRecord { members, ..record.clone() })),
        (
            "seats",
            respond_with_record(CommitteeRecord { seat_holders: create_long_list(0), ..record }),
        ),
        (
            "bodies",
            respond(Response::Bodies(vec![
                EncodedTransactions::new(std::slice::from_ref(
                    &transaction
                ));
                MAX_BODIES
            ])),
        ),
        (
            "batches",
            respond(Response::Batches(vec![Some(EncodedTransactions::new(&create_long_list(
                transaction,
            )))])),
        ),
    ]);
    for (name, message) in messages {
        let frame = encode_frame(&[message]);
        let (peak, is_accepted) = check_frame(&frame, 1);
        assert!(is_accepted, "{name}");
        println!("{name}: {:.2} times {} bytes", peak as f64 / frame.len() as f64, frame.len());
    }
}

/// An empty body is 8 bytes on the wire and 52 in memory, so only the limits on counts bound it.
#[test]
fn frame_of_empty_bodies_takes_less_than_a_full_frame() {
    let response = Response::Bodies(vec![EncodedTransactions::new(&[]); MAX_BODIES]);
    let frame = encode_frame(&vec![
        Message::Chain(DagMessage::Response { id: 0, response });
        MAX_FRAME_MESSAGES
    ]);
    let peak = allocation_counter::measure(|| assert!(decode_frame(&frame).is_ok())).bytes_max;
    println!("empty bodies: {peak} bytes for {}", frame.len());
    assert!(peak < MAX_FRAME_BYTES as u64, "{peak} bytes");
}

#[test]
fn full_frames_and_false_lengths_of_every_message_type() {
    let mut types = BTreeSet::new();
    for frame in Decoder::Frame.create_samples() {
        for message in decode_frame(&frame).unwrap() {
            let frame = encode_frame(std::slice::from_ref(&message));
            let is_nested = matches!(message, Message::Link(_) | Message::Chain(_));
            types.insert((frame[4], is_nested.then_some(frame[5])));
            let full_frame = encode_frame(&vec![message; MAX_FRAME_MESSAGES]);
            assert!(check_frame(&full_frame, MAX_FRAME_MESSAGES).1);
            for index in 0..frame.len() - 3 {
                let mut frame = frame.clone();
                frame[index..index + 4].fill(0xff);
                check_frame(&frame, 1);
            }
        }
    }
    assert_eq!(types.len(), 24, "{types:?}");
}
