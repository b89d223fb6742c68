//! A malicious miner without a network. The simulator tests the attacks themselves.

use std::{sync::Arc, time::Duration};

use pawl_adversary::{
    Activity, Adversary, FakeScheme, FakeSecretKey, MaliciousMiner, MinerConfig, Release, Setup,
};
use pawl_chain::{AccountKey, Genesis, GenesisStake, Parameters};
use pawl_engine::{Engine, EngineConfig, Input, NodeId, Protocol, Resources};
use pawl_signer::create_registration;
use pawl_store::MemoryStore;

const POOL_CONFIG: &str = r#"
start = "5s"
end = "1m"

[strategy]
kind = "private_fork"
fork_point = { height = 0 }
premined_block_count = 10
filler_transaction_count = 1
"#;

/// Runs one member of a pool, whose clock starts at `origin` and whose timers fire `lag` late.
fn run_pool_member(seed_byte: u8, origin: Duration, lag: Duration) -> Release {
    run_attack(POOL_CONFIG, seed_byte, origin, lag)
}

fn run_attack(config_text: &str, seed_byte: u8, origin: Duration, lag: Duration) -> Release {
    let (owner, parameters) = (AccountKey::derive_test_key(0).get_address(), Parameters::default());
    let registration = create_registration(&FakeSecretKey::from_index(0), &owner);
    let stakes = vec![GenesisStake { owner, amount: parameters.minimum_stake, registration }];
    let genesis = Genesis {
        name: "pool".into(),
        parameters,
        accounts: Vec::new(),
        stakes,
        ..Genesis::default()
    };
    let engine_config = EngineConfig::new(NodeId([1; 32]), "127.0.0.1:1".parse().unwrap(), [1; 32]);
    let resources = Resources {
        store: Arc::<MemoryStore>::default(),
        scheme: Arc::new(FakeScheme),
        signer: None,
    };
    let engine = Engine::open(engine_config, &genesis, &resources, origin).unwrap();

    let (config, setup) =
        (toml::from_str(config_text).unwrap(), Setup { origin, random_seed: [seed_byte; 32] });
    let hash_rate = 2.0 * genesis.parameters.difficulty as f64;
    let mut miner = MaliciousMiner::new(engine, &genesis, config, hash_rate, setup);
    loop {
        let now = miner.get_deadline().max(origin) + lag;
        assert!(now < origin + Duration::from_secs(70), "the fork was not released at its end");
        miner.handle_input(now, Input::Timer).unwrap();
        while let Some(report) = miner.poll_report() {
            if let Activity::Released(release) = report.activity {
                return release;
            }
        }
    }
}

#[test]
fn pool_members_with_one_seed_derive_the_same_fork() {
    let release = run_pool_member(1, Duration::ZERO, Duration::from_millis(1));
    // 110 blocks are expected in 55 s, with a standard deviation of 10.5.
    assert!((10 + 70..10 + 150).contains(&release.block_count), "{release:?}");
    assert_eq!(run_pool_member(1, Duration::from_secs(1000), Duration::from_millis(900)), release);
    assert_ne!(run_pool_member(2, Duration::ZERO, Duration::from_millis(1)).tip, release.tip);
}

#[test]
fn rented_hash_rate_adds_to_the_fork() {
    let config_text =
        format!("rented_hash_rate = {}{POOL_CONFIG}", 8 * Parameters::DEFAULT.difficulty);
    let release = run_attack(&config_text, 1, Duration::ZERO, Duration::from_millis(1));
    // 550 blocks are expected, with a standard deviation of 23.
    assert!((10 + 460..10 + 640).contains(&release.block_count), "{release:?}");
}

#[test]
fn misspelled_field_is_named_in_the_error() {
    let text = POOL_CONFIG.replace("premined_block_count", "premined");
    let error = toml::from_str::<MinerConfig>(&text).unwrap_err().to_string();
    assert!(error.contains("unknown field `premined`"), "{error}");
}
