//! Refused headers, blocks and stores.

use std::time::Duration;

use pawl_certificate::{Hash, Header};

use super::fixture::{Fixture, GENESIS};
use crate::{
    Parameters,
    dag::{BlockError, BlockStatus, Dag, Insertion, check_header},
};

#[test]
fn header_errors_name_the_field() {
    let valid = Fixture::default().create_block(GENESIS, &[]).header;
    let with_references = |bytes: &[u8]| Header {
        references: bytes.iter().map(|byte| Hash([*byte; 32])).collect(),
        ..valid.clone()
    };
    assert_eq!(check_header(&with_references(&Vec::from_iter(10..42)), &Hash::ZERO, 2), Ok(()));
    let cases = [
        (Header { version: 99, ..valid.clone() }, Hash::ZERO, "version is 99"),
        (Header { height: 0, ..valid.clone() }, Hash::ZERO, "height is 0"),
        (with_references(&Vec::from_iter(10..43)), Hash::ZERO, "references has 33 elements"),
        (with_references(&[2, 1]), Hash::ZERO, "strictly ascending"),
        (with_references(&[1, 1]), Hash::ZERO, "strictly ascending"),
        (with_references(&[7]), Hash::ZERO, "contains parent_hash"),
        (valid.clone(), Hash([0x80; 32]), "does not meet difficulty 2"),
    ];
    for (header, hash, expected) in cases {
        let message = check_header(&header, &hash, 2).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn refused_and_repeated_blocks_write_nothing() {
    let mut fixture = Fixture::default();
    let known = fixture.create_block(GENESIS, &[]);
    fixture.insert_block(&known);
    let batch_count = fixture.store.count_batches();

    let orphan = fixture.create_block(GENESIS, &[Hash::ZERO]);
    let expected = BlockError::MissingDependency(Hash::ZERO);
    assert_eq!(fixture.dag.insert_block(&orphan).unwrap(), Err(expected));
    let mut misnumbered = fixture.create_block(GENESIS, &[]);
    misnumbered.header.height = 2;
    let expected = BlockError::Invalid("height is 2, expected 1".to_owned());
    assert_eq!(fixture.dag.insert_block(&misnumbered).unwrap(), Err(expected));
    let expected = Insertion { status: BlockStatus::Live, reorg_depth: 0 };
    assert_eq!(fixture.insert_block(&known), expected);
    assert_eq!(fixture.store.count_batches(), batch_count);
}

#[test]
fn store_of_another_chain_is_refused() {
    let store = Fixture::default().store;
    let result = Dag::open(store, Hash::ZERO, &Parameters::default(), Duration::ZERO);
    assert!(result.is_err_and(|error| error.to_string().contains("the chain id of the block DAG")));
}
