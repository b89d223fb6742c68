//! A signer whose turns take time certifies no block before the delay (promise P3, rule T1).

use std::{collections::HashMap, sync::Arc, time::Duration};

use pawl_certificate::Bls;
use pawl_engine::*;
use pawl_inline_host::InlineEngine;
use pawl_store::MemoryStore;

use crate::network::*;

#[test]
fn duration_of_the_mining_turn_does_not_count_toward_the_delay() {
    let genesis = Network::new(0).genesis;
    let delay = genesis.parameters.get_confirmation_delay();
    // The longer duration models a process that is suspended between its clock reading and the block.
    for mining_duration in [Duration::from_millis(300), 2 * delay] {
        let mut config = EngineConfig::new(get_node_id(0), get_address(0), [0; 32]);
        config.hash_rate = 0.2 * DIFFICULTY as f64;
        let (store, scheme) = (Arc::new(MemoryStore::default()), Arc::new(Bls::default()));
        let resources = Resources { store, scheme, signer: Some(create_signer(0, &genesis)) };
        let mut now = Duration::ZERO;
        let mut engine = InlineEngine::open(config, &genesis, resources, now).unwrap();

        let (mut mining_times, mut checkpoint_count) = (HashMap::new(), 0);
        while checkpoint_count < 10 {
            now = now.max(engine.get_deadline());
            engine.handle_input(now, Input::Timer).unwrap();
            while let Some(output) = engine.poll_output() {
                match output {
                    Output::Event(Event::BlockMined { hash, .. }) => {
                        now += mining_duration;
                        mining_times.insert(hash, now);
                    }
                    Output::Event(Event::Finalized { certificate, .. }) => {
                        let age = now - mining_times[&certificate.checkpoint.pivot_hash];
                        assert!(age >= delay, "block age is {age:?}, expected at least {delay:?}");
                        checkpoint_count += 1;
                    }
                    _ => {}
                }
            }
        }
    }
}
