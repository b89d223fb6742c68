//! A signer's blocks are durable before its Prepare, at the cost of a sync only for new ones (rule A6), and no
//! earlier release opens its store.

use std::{sync::Arc, time::Duration};

use pawl_agreement::VoteKind;
use pawl_certificate::Bls;
use pawl_engine::*;
use pawl_inline_host::InlineEngine;
use pawl_store::{MemoryStore, PowerLossStore, StoreReader, Table};

use crate::network::*;

#[test]
fn prepare_follows_a_sync_of_its_blocks_and_rarely_needs_its_own() {
    let genesis = Network::new(0).genesis;
    let mut config = EngineConfig::new(get_node_id(0), get_address(0), [0; 32]);
    config.hash_rate = 2.0 * DIFFICULTY as f64;
    let store = Arc::new(PowerLossStore::default());
    let signer = Some(create_signer(0, &genesis));
    let resources = Resources { store: store.clone(), scheme: Arc::new(Bls::default()), signer };
    let mut engine = InlineEngine::open(config, &genesis, resources, Duration::ZERO).unwrap();

    let (mut durable_at_prepare, mut checkpoint_count) = (None, 0);
    while checkpoint_count < 60 {
        engine.handle_input(engine.get_deadline(), Input::Timer).unwrap();
        while let Some(output) = engine.poll_output() {
            match output {
                Output::Event(Event::Signed { kind: VoteKind::Prepare, .. }) => {
                    durable_at_prepare = Some(store.get_synced_store());
                }
                Output::Event(Event::Finalized { certificate, .. }) => {
                    let (durable, checkpoint) =
                        (durable_at_prepare.take().unwrap(), &certificate.checkpoint);
                    let has_row = |table, key: &[u8]| durable.get(table, key).unwrap().is_some();
                    assert!(has_row(Table::BlockIndex, &checkpoint.pivot_hash.0));
                    let parent_key = (checkpoint.height - 1).to_be_bytes();
                    assert!(checkpoint.height == 1 || has_row(Table::Certificates, &parent_key));
                    checkpoint_count += 1;
                }
                _ => {}
            }
        }
    }
    let sync_count = store.get_sync_count();
    assert!(sync_count < 75, "{sync_count} syncs for 60 checkpoints");
}

#[test]
fn earlier_releases_refuse_a_store_that_this_one_has_opened() {
    let genesis = Network::new(0).genesis;
    let (store, chain_id) = (Arc::new(MemoryStore::default()), genesis.compute_chain_id());
    // Every earlier release has this check, with schema version 1.
    let open_with_earlier_release = || pawl_gadget::check_identity(&*store, chain_id, 1);
    open_with_earlier_release().unwrap();
    let config = EngineConfig::new(get_node_id(0), get_address(0), [0; 32]);
    let resources =
        Resources { store: store.clone(), scheme: Arc::new(Bls::default()), signer: None };
    InlineEngine::open(config, &genesis, resources, Duration::ZERO).unwrap();
    let result = open_with_earlier_release();
    assert!(
        matches!(result, Err(EngineError::WrongSchema { actual: 2, expected: 1 })),
        "{result:?}"
    );
}
