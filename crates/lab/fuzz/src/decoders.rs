//! Every decoder of bytes that a peer, a file or a database supplies, with the first use of its result.

use std::{fmt::Debug, sync::LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_adversary::FakeScheme;
use pawl_agreement::ProposerSchedule;
use pawl_audit::{Evidence, verify_evidence};
use pawl_certificate::{Certificate, Committee, CommitteeRecord, encode, hash_value};
use pawl_chain::{Block, Genesis, Transaction};
use pawl_client::StreamCursor;
use pawl_engine::{decode_frame, encode_frame};
use pawl_history::{Checker, read_history};
use pawl_node::{NodeConfig, keystore::Keystore};
use pawl_signer::{GuardRecord, SecretKey, export_guard, import_guard};
use pawl_testnet::scenario::Scenario;
use serde::{Serialize, de::DeserializeOwned};

use crate::session::{MemoryGuard, get_key};

/// The committee of term 0 of the public vectors.
pub(crate) static COMMITTEE: LazyLock<Committee> = LazyLock::new(|| {
    let text = include_str!("../../../../vectors/committees/term-0.json");
    Committee::new(serde_json::from_str(text).unwrap()).unwrap()
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decoder {
    Frame,
    Transaction,
    Block,
    Certificate,
    CommitteeRecord,
    /// The stored record without its checksum, which the target appends.
    GuardRecord,
    /// The JSON of certificates, records, proofs, headers, stake tables and conflicts.
    Evidence,
    Cursor,
    GuardExport,
    Keystore,
    Config,
    Genesis,
    Scenario,
    History,
}

/// Gives the rest of `bytes` to the decoder that the first byte selects.
pub fn run_decoder(bytes: &[u8]) {
    if let Some((&index, input)) = bytes.split_first() {
        Decoder::ALL[usize::from(index) % Decoder::ALL.len()].decode_input(input);
    }
}

impl Decoder {
    pub const ALL: [Self; 14] = [
        Self::Frame,
        Self::Transaction,
        Self::Block,
        Self::Certificate,
        Self::CommitteeRecord,
        Self::GuardRecord,
        Self::Evidence,
        Self::Cursor,
        Self::GuardExport,
        Self::Keystore,
        Self::Config,
        Self::Genesis,
        Self::Scenario,
        Self::History,
    ];

    /// Returns whether `bytes` was accepted.
    ///
    /// # Panics
    /// If the decoder panics, or accepts a value that does not survive a round trip.
    pub fn decode_input(self, bytes: &[u8]) -> bool {
        self.try_decode(bytes).is_some()
    }

    fn try_decode(self, bytes: &[u8]) -> Option<()> {
        let (text, public_key) = (str::from_utf8(bytes).ok(), get_key(0).get_public_key());
        match self {
            Self::Frame => assert_eq!(encode_frame(&decode_frame(bytes).ok()?), bytes),
            Self::Transaction => {
                assert_eq!(decode_borsh::<Transaction>(bytes)?.get_byte_count(), bytes.len())
            }
            Self::Block => drop(decode_borsh::<Block>(bytes)?),
            Self::Certificate => {
                let certificate: Certificate = check_json_round_trip(decode_borsh(bytes)?);
                assert!(certificate.verify(&FakeScheme, &COMMITTEE).is_err());
            }
            Self::CommitteeRecord => {
                let record: CommitteeRecord = check_json_round_trip(decode_borsh(bytes)?);
                let committee = Committee::new(record).ok()?;
                let proposer = ProposerSchedule::new(&committee).get_proposer(u64::MAX, u32::MAX);
                assert!(committee.get_member(proposer).is_ok());
                check_json_round_trip(StreamCursor::from_committee(&committee));
            }
            Self::GuardRecord => {
                let bytes = [bytes, &hash_value("pawl/guard-record", bytes).0].concat();
                let record = GuardRecord::from_bytes(&bytes, &public_key).ok()?;
                assert_eq!(check_json_round_trip(record).to_bytes(), bytes);
            }
            Self::Evidence => {
                let mut evidence = Evidence::default();
                evidence.add_text("input", text?).ok()?;
                verify_evidence(&COMMITTEE, &evidence).ok()?;
            }
            Self::Cursor => {
                check_json_round_trip::<StreamCursor>(serde_json::from_slice(bytes).ok()?);
            }
            Self::GuardExport => {
                let mut guard = MemoryGuard::default();
                import_guard(&mut guard, &public_key, text?).ok()?;
                let exported = export_guard(&mut guard, &public_key).unwrap();
                import_guard(&mut guard, &public_key, &exported).unwrap();
            }
            Self::Keystore => {
                let keystore: Keystore = serde_json::from_slice(bytes).ok()?;
                // A permitted cost can take seconds, which the fuzzer would report as a hang.
                let parameters =
                    &serde_json::to_value(&keystore).unwrap()["crypto"]["kdf"]["params"];
                let costs =
                    ["c", "n", "r", "p"].map(|name| parameters[name].as_f64().unwrap_or(1.0));
                if (1e3..2e7).contains(&costs.iter().product::<f64>()) {
                    return None;
                }
                let key = keystore.decrypt_key("").ok()?;
                assert!(keystore.get_public_key().ok().is_none_or(|it| it == key.get_public_key()));
            }
            Self::Config => {
                let text = NodeConfig::parse_toml(text?).ok()?.to_toml().ok()?;
                assert_eq!(NodeConfig::parse_toml(&text).unwrap().to_toml().unwrap(), text);
            }
            Self::Genesis => {
                let genesis: Genesis = check_json_round_trip(serde_json::from_slice(bytes).ok()?);
                genesis.validate().ok()?;
                let chain_id = genesis.compute_chain_id();
                let committee = genesis.create_committee(chain_id);
                assert_eq!(committee.get_total_seats(), genesis.parameters.seat_count);
            }
            Self::Scenario => drop(Scenario::parse_toml(text?, &[]).ok()?),
            Self::History => {
                let (header, records) = read_history(bytes).ok()?;
                let mut checker = Checker::new(header);
                for record in records {
                    checker.observe_record(&record.ok()?);
                }
                checker.create_report().compute_excess_wait(..);
            }
        }
        Some(())
    }
}

/// Each value has one encoding, so that hashes of bytes and of values agree.
fn decode_borsh<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    borsh::from_slice(bytes).ok().inspect(|value| assert_eq!(encode(value), bytes))
}

fn check_json_round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(value: T) -> T {
    let text = serde_json::to_string(&value).unwrap();
    assert_eq!(serde_json::from_str::<T>(&text).unwrap(), value);
    value
}
