//! The encodings of transactions and the genesis file.

use pawl_certificate::*;
use pawl_chain::*;
use proptest::prelude::*;

use crate::node::*;

fn create_samples() -> Vec<Transaction> {
    let node = Node::new(Limits::default());
    let transfer =
        Action::Transfer { recipient: get_address(1), amount: Amount(5), memo: "é1".into() };
    let actions = [
        transfer,
        create_lock(1, 0, 100),
        create_unlock(1),
        node.create_resume(1, 2),
        node.create_evidence(1, 1),
    ];
    actions.map(|action| node.sign(0, 3, action)).into()
}

#[test]
fn hashes_are_pinned() {
    assert_eq!(
        create_genesis().compute_chain_id().to_string(),
        "0x26ed093a69e9e7571e0e43e5044f3442f16cad1640e59a6db5475151c5944778"
    );
    let hashes: Vec<_> =
        create_samples().iter().map(|sample| sample.get_hash().to_string()).collect();
    assert_eq!(
        hashes,
        [
            "0xd6575b5dc7f40288f8fe5e5c9e9849f0fa2a8c737a4656e7fbfa5cceb9e4cbf4",
            "0x2639401be09523cc294385a463bfd884669726ffed486dc219cd5f5c928c36e9",
            "0x1e32892d5ffc131683ac9787b3c1c78b2d58caf8f7757c22887563e5d4e19077",
            "0x465136223c9c6ebc4c1e5073166567657747d86b97f34e61521ae5c7714aa050",
            "0xa36ff252db361d10226b395d06e2435a1fb722ccea04756198657454febfceb7"
        ]
    );
}

#[test]
fn transfer_has_the_documented_layout() {
    let transfer = create_samples().remove(0);
    let fields: [&[u8]; 9] = [
        &1u16.to_le_bytes(),
        &get_address(0).0,
        &3u64.to_le_bytes(),
        &[0],
        &get_address(1).0,
        &5u64.to_le_bytes(),
        &3u32.to_le_bytes(),
        "é1".as_bytes(),
        transfer.get_signature(),
    ];
    assert_eq!(encode(&transfer), fields.concat());
}

#[test]
fn memo_length_is_checked_before_the_memo_is_read() {
    let mut bytes = encode(&create_samples()[0]);
    bytes.truncate(83);
    bytes.extend(u32::MAX.to_le_bytes());
    let error = borsh::from_slice::<Transaction>(&bytes).unwrap_err();
    assert_eq!(error.to_string(), "memo has 4294967295 bytes; the limit is 128");
}

#[test]
fn oversized_memo_and_unknown_version_are_invalid() {
    let mut node = Node::new(Limits::default());
    let create_transfer = |length| Action::Transfer {
        recipient: get_address(1),
        amount: Amount(1),
        memo: "x".repeat(length),
    };
    let valid = node.sign(0, 0, create_transfer(MAX_MEMO_BYTES));
    let body = TransactionBody { version: 2, ..valid.get_body().clone() };
    let cases = [
        (node.sign(0, 0, create_transfer(MAX_MEMO_BYTES + 1)), "memo"),
        (Transaction::new(body, [0; 64]), "version"),
    ];
    for (transaction, expected) in cases {
        crate::mempool::assert_refused(node.submit(&transaction), expected);
        assert!(node.verify_body(&[transaction]).is_err());
    }
    node.submit(&valid).unwrap();
}

#[test]
fn decoding_uses_memory_close_to_the_wire_size() {
    for sample in create_samples() {
        let bytes = encode(&vec![sample; 1000]);
        let decode =
            || assert_eq!(borsh::from_slice::<Vec<Transaction>>(&bytes).unwrap().len(), 1000);
        let peak = allocation_counter::measure(decode).bytes_max;
        assert!(peak < 2 * bytes.len() as u64, "{peak} bytes for {}", bytes.len());
    }
    let decode = || assert!(borsh::from_slice::<Vec<Transaction>>(&[0xff; 4]).is_err());
    assert!(allocation_counter::measure(decode).bytes_max < 8192);
}

#[test]
fn corrupted_transactions_are_refused_or_decode_canonically() {
    let samples: Vec<_> = create_samples().iter().map(encode).collect();
    let node = Node::new(Limits::default());
    proptest!(|(sample in 0..samples.len(), index: prop::sample::Index, mask in 1u8..)| {
        let mut bytes = samples[sample].clone();
        *index.get_mut(&mut bytes) ^= mask;
        if let Ok(transaction) = borsh::from_slice::<Transaction>(&bytes) {
            prop_assert_eq!(encode(&transaction), bytes);
            prop_assert!(node.verify_body(&[transaction]).is_err());
        }
    });
}

#[test]
fn genesis_errors_name_the_field() {
    type Corruption = fn(&mut Genesis);
    let cases: [(&str, Corruption); 13] = [
        ("version", |genesis| genesis.version = PROTOCOL_VERSION + 1),
        ("name", |genesis| genesis.name = "a\nb".into()),
        ("name", |genesis| genesis.name = "a ".into()),
        ("parameters.difficulty", |genesis| genesis.parameters.difficulty = 0),
        ("parameters.cohort_count", |genesis| genesis.parameters.cohort_count = 0),
        ("parameters.term_length", |genesis| genesis.parameters.term_length = 1),
        ("parameters.max_epoch_blocks", |genesis| genesis.parameters.max_epoch_blocks = 3073),
        ("accounts[1].address", |genesis| genesis.accounts[1] = genesis.accounts[0].clone()),
        ("accounts[1].balance", |genesis| genesis.accounts[0].balance = Amount(u64::MAX)),
        ("stakes", |genesis| genesis.stakes.clear()),
        ("stakes[0].amount", |genesis| genesis.stakes[0].amount = Amount(u64::MAX)),
        ("stakes[1].registration.public_key", |genesis| genesis.stakes.extend_from_within(..)),
        ("stakes[0].registration", |genesis| genesis.stakes[0].owner = get_address(1)),
    ];
    let check =
        |genesis: &Genesis| genesis.validate().and(genesis.verify_registrations(&Bls::default()));
    assert_eq!(check(&create_genesis()), Ok(()));
    for (field, corrupt) in cases {
        let mut genesis = create_genesis();
        corrupt(&mut genesis);
        assert_eq!(check(&genesis).unwrap_err().field, field);
    }
}
