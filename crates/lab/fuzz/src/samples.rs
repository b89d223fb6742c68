//! Valid inputs of each decoder, from which mutation starts.

use std::{fs, path::Path};

use pawl_certificate::{Hash, encode};
use pawl_chain::batch::{BatchId, BatchReference};
use pawl_client::StreamCursor;
use pawl_engine::{
    DagMessage, Heartbeat, HeartbeatState, HistoryMessage, HistoryRequest, HistoryResponse,
    LeafPage, LeaseAnswer, LeaseProof, LeaseProofMessage, LinkMessage, Message, PathStep,
    SnapshotMessage, encode_frame,
};
use pawl_node::keystore::{KdfCost, Keystore};
use pawl_signer::{BlsSecretKey, SecretKey, export_guard};

use crate::{
    Decoder, Session,
    decoders::COMMITTEE,
    session::{create_genesis, get_key},
};

/// Returns the contents of the files in `directory`, which is relative to this crate.
fn read_directory(directory: &str) -> Vec<Vec<u8>> {
    let entries = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(directory)).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort();
    paths.iter().filter(|path| path.is_file()).map(|path| fs::read(path).unwrap()).collect()
}

/// Returns a session whose engine holds a quorum and has voted, with the messages of that run.
fn create_session() -> (Session, Vec<Message>) {
    let (mut session, mut messages) = (Session::new(1), Vec::new());
    for seed in 0..12_u8 {
        let steps =
            Vec::from_iter((0..16_u8).flat_map(|index| {
                pawl_certificate::hash_value("pawl/fuzz-sample", &(seed, index)).0
            }));
        session.run_steps(&steps);
        messages.extend(session.list_recent_messages());
    }
    // Whether a session has these messages depends on every choice that the engine makes.
    messages.push(Message::Link(LinkMessage::Full(vec![([192, 0, 2, 1], 7400).into()])));
    let link_messages = [
        LinkMessage::Ping,
        LinkMessage::Evicted(vec![([192, 0, 2, 1], 7400).into()]),
        LinkMessage::Subscription(Default::default()),
        LinkMessage::Lease(Default::default()),
    ];
    messages.extend(link_messages.map(Message::Link));
    let chain_messages = [
        DagMessage::BatchReferences(vec![BatchReference { id: BatchId(1), length: 1 }]),
        DagMessage::Acknowledge(vec![pawl_certificate::Hash::ZERO]),
    ];
    messages.extend(chain_messages.map(Message::Chain));
    messages.push(Message::Snapshot(SnapshotMessage::Pruned { first_retained_height: 2 }));
    let history_requests = [
        HistoryRequest::ArchivedRange { height: 1 },
        HistoryRequest::Ancestor { height: 1 },
        HistoryRequest::Leaves { heights: 0..1 },
    ];
    messages.extend(history_requests.map(|it| Message::History(HistoryMessage::Request(it))));
    let page = LeafPage { first_height: 1, peaks: vec![Hash::ZERO], leaves: vec![Hash::ZERO] };
    let response = Box::new(HistoryResponse::Leaves(page));
    messages.push(Message::History(HistoryMessage::Response(response)));
    let state = HeartbeatState::Ready { height: 1 };
    let heartbeat = Heartbeat { sent_at_ms: Some(1), state, missing_seats: [1, 0] };
    messages.push(Message::Heartbeat(heartbeat));
    let (hash, signature) = (Hash::ZERO, get_key(0).prove_possession());
    let proof = LeaseProof { term: 0, height: 1, signers: Default::default(), signature };
    let answer = Box::new(LeaseAnswer { hash, path: vec![PathStep::Left(hash)], proof });
    let lease_messages = [
        LeaseProofMessage::Request { hash, hop_count: 0 },
        LeaseProofMessage::Collect { hash },
        LeaseProofMessage::Sign { root: hash, min_height: 1 },
        LeaseProofMessage::Share { root: hash, height: 1, signature },
        LeaseProofMessage::Answer(answer),
    ];
    messages.extend(lease_messages.map(Message::LeaseProof));
    (session, messages)
}

impl Decoder {
    pub fn create_samples(self) -> Vec<Vec<u8>> {
        let (session, messages) = create_session();
        let export = export_guard(&mut session.guard.clone(), &get_key(0).get_public_key());
        let blocks = session.blocks.values();
        match self {
            Self::Frame => messages.chunks(2).map(encode_frame).collect(),
            Self::Transaction => blocks.flat_map(|block| &block.transactions).map(encode).collect(),
            Self::Block => blocks.map(encode).collect(),
            Self::Certificate => {
                let encode_certificate = |message| match message {
                    Message::Certificate(certificate) => Some(encode(&certificate)),
                    _ => None,
                };
                messages.into_iter().filter_map(encode_certificate).collect()
            }
            Self::CommitteeRecord => vec![encode(COMMITTEE.get_record())],
            Self::GuardRecord => {
                let bytes = session.guard.0.lock().unwrap().clone().unwrap();
                vec![bytes[..bytes.len() - 32].to_vec()]
            }
            Self::Evidence => read_directory("../../../vectors/valid"),
            Self::Cursor => {
                vec![serde_json::to_vec(&StreamCursor::from_committee(&COMMITTEE)).unwrap()]
            }
            Self::GuardExport => vec![export.unwrap().into_bytes()],
            Self::Keystore => {
                let key = BlsSecretKey::from_seed(&[1; 32]);
                let keystore = Keystore::encrypt_key(&key, "", KdfCost::Trivial);
                let text = serde_json::to_string(&keystore).unwrap();
                let scrypt =
                    text.replace("pbkdf2", "scrypt").replace("\"c\":1", "\"n\":2,\"r\":1,\"p\":1");
                vec![text.into_bytes(), scrypt.into_bytes()]
            }
            Self::Config => {
                let manual = include_str!("../../../../docs/configuration.md");
                let examples = manual.split("```toml").skip(1);
                examples.filter_map(|text| Some(text.split_once("```")?.0.into())).collect()
            }
            Self::Genesis => vec![serde_json::to_vec(&create_genesis(0)).unwrap()],
            Self::Scenario => read_directory("../../../scenarios"),
            Self::History => vec![include_bytes!("history.jsonl").to_vec()],
        }
    }
}
