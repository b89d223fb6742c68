//! `pawl deposits` against a history that retired keys have signed, a long pause and a short delay.

use std::{
    fs,
    time::{Duration, UNIX_EPOCH},
};

use pawl_certificate::{Committee, Receipt};
use pawl_fixtures::*;
use pawl_testnet::process::Process;
use tempfile::TempDir;

use crate::crediting::{spawn_pawl, wait_until};

fn get_past_time_ms(day_count: u64) -> u64 {
    (UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(day_count * 86_400)).as_millis() as u64
}

/// Returns a version 2 chain with terms of 3 checkpoints, all `day_count` days old.
fn create_chain(day_count: u64, height: u64) -> TestChain {
    let mut chain = TestChain::new("trust", SKEWED_STAKES, 3);
    chain.enable_version_2(get_past_time_ms(day_count));
    chain.extend_sample(height);
    chain
}

/// Returns the honest continuation of `chain` and one with a forged deposit. Both are current.
fn fork_chain(mut chain: TestChain) -> [TestChain; 2] {
    chain.enable_version_2(get_past_time_ms(0));
    chain.parameters.as_mut().unwrap().evidence_terms = 1;
    let mut chains = [chain.clone(), chain];
    chains[1].append_checkpoint(create_receipts(9000..9001));
    chains.iter_mut().for_each(|chain| chain.extend_sample(14));
    chains
}

fn list_receipts(chain: &TestChain, height: usize) -> Vec<Receipt> {
    chain.entries[..height].iter().flat_map(|entry| entry.receipts.clone()).collect()
}

struct Exchange {
    directory: TempDir,
    database: TestDatabase,
}

impl Exchange {
    fn new() -> Self {
        Self { directory: tempfile::tempdir().unwrap(), database: TestDatabase::create_sqlite() }
    }

    fn start_service(&self, committee: &Committee, node: &MockNode, options: &str) -> Process {
        let directory = self.directory.path();
        let record = serde_json::to_vec(committee.get_record()).unwrap();
        fs::write(directory.join("committee.json"), record).unwrap();
        fs::write(directory.join("log"), "").unwrap();
        let arguments = format!(
            "deposits --committee committee.json --all-addresses --rpc-url {} --database {} {options}",
            node.url, self.database.location
        );
        spawn_pawl(directory, "log", &arguments)
    }

    fn read_log(&self) -> String {
        fs::read_to_string(self.directory.path().join("log")).unwrap()
    }

    /// Returns the log as the error if the service fails.
    async fn run_service(
        &self,
        committee: &Committee,
        node: &MockNode,
        options: &str,
    ) -> Result<(), String> {
        let mut service = self.start_service(committee, node, options);
        let status = wait_until("an exit", async || service.get_exit_status().unwrap()).await;
        status.success().then_some(()).ok_or_else(|| self.read_log())
    }

    async fn wait_for_refusal(&self, committee: &Committee, node: &MockNode) {
        let _service = self.start_service(committee, node, "--stall-timeout 1s");
        let is_refused = || self.read_log().contains("is not the trusted one");
        wait_until("a refusal", async || is_refused().then_some(())).await;
    }
}

#[tokio::test]
async fn expired_record_starts_no_database_and_is_safe_for_a_rescan() {
    let [honest, forged] = fork_chain(create_chain(30, 4));
    let (node, attacker) =
        (MockNode::start_honest(&honest).await, MockNode::start_honest(&forged).await);
    let (exchange, [old, recent]) = (Exchange::new(), [0, 4].map(|term| &honest.committees[term]));
    let error = exchange.run_service(old, &attacker, "--until-height 14").await.unwrap_err();
    assert!(error.contains("trusting period") && error.contains("--committee"), "{error}");

    exchange.run_service(recent, &node, "--start-height 13 --until-height 14").await.unwrap();
    let options = format!("--rescan-from 1 --until-height 14 --rpc-url {}", node.url);
    exchange.run_service(old, &attacker, &options).await.unwrap();
    let mut expected = list_receipts(&honest, 14);
    expected.rotate_left(list_receipts(&honest, 12).len());
    assert_eq!(exchange.database.read_credits(), expected);
}

#[tokio::test]
async fn version_1_cursor_follows_only_the_history_of_a_recent_record() {
    let [honest, forged] = fork_chain(TestChain::create_sample(4));
    let (node, attacker) =
        (MockNode::start_honest(&honest).await, MockNode::start_honest(&forged).await);
    let exchange = Exchange::new();
    exchange.run_service(&honest.committees[0], &node, "--until-height 4").await.unwrap();
    exchange.wait_for_refusal(&honest.committees[4], &attacker).await;
    exchange.run_service(&honest.committees[4], &node, "--until-height 14").await.unwrap();
    assert_eq!(exchange.database.read_credits(), list_receipts(&honest, 14));
}

#[tokio::test]
async fn pin_resumes_crediting_after_a_long_pause() {
    let chain = create_chain(30, 8);
    let (exchange, node) = (Exchange::new(), MockNode::start_honest(&chain).await);
    let (committee, first) = (&chain.committees[0], chain.get_certificate(1));
    let create_options = |hash| format!("--until-height 2 --pin {hash}");
    let result =
        exchange.run_service(committee, &node, &create_options(first.checkpoint_hash)).await;
    let pin_hash = first.checkpoint.parent_hash;
    assert!(result.unwrap_err().contains(&format!("pin {pin_hash}")));
    exchange.run_service(committee, &node, &create_options(pin_hash)).await.unwrap();
    exchange.run_service(committee, &node, "--until-height 8").await.unwrap();
    assert_eq!(exchange.database.read_credits(), list_receipts(&chain, 8));
}

#[tokio::test]
async fn shorter_delay_stops_crediting_until_it_is_accepted() {
    let mut chain = create_chain(0, 4);
    chain.parameters.as_mut().unwrap().confirmation_delay_ms = 60_000;
    chain.extend_sample(10);
    let (exchange, node) = (Exchange::new(), MockNode::start_honest(&chain).await);
    let committee = &chain.committees[0];
    let error = exchange.run_service(committee, &node, "--until-height 10").await.unwrap_err();
    assert!(error.contains("delay of term 2 is 60s") && error.contains("--min-"), "{error}");
    let error =
        exchange.run_service(&chain.committees[3], &node, "--until-height 10").await.unwrap_err();
    assert!(
        error.contains("delay of term 2 is 60s"),
        "a newer record lowered the minimum: {error}"
    );
    assert_eq!(exchange.database.read_credits(), list_receipts(&chain, 6));
    let options = "--until-height 8 --min-confirmation-delay 1m";
    exchange.run_service(committee, &node, options).await.unwrap();
    exchange.run_service(&chain.committees[3], &node, "--until-height 10").await.unwrap();
    assert_eq!(exchange.database.read_credits(), list_receipts(&chain, 10));
}

#[tokio::test]
async fn version_1_record_takes_its_minimum_delay_from_the_first_later_record() {
    let mut chain = TestChain::create_sample(1);
    chain.enable_version_2(get_past_time_ms(0));
    chain.extend_sample(4);
    chain.parameters.as_mut().unwrap().confirmation_delay_ms = 60_000;
    chain.extend_sample(8);
    let (exchange, node) = (Exchange::new(), MockNode::start_honest(&chain).await);
    exchange.run_service(&chain.committees[0], &node, "--until-height 5").await.unwrap();
    let error =
        exchange.run_service(&chain.committees[0], &node, "--until-height 8").await.unwrap_err();
    assert!(error.contains("delay of term 2 is 60s"), "{error}");
    assert_eq!(exchange.database.read_credits(), list_receipts(&chain, 6));
}

#[tokio::test]
async fn new_database_reads_the_whole_history_of_a_recent_record() {
    let [honest, forged] = fork_chain(create_chain(30, 4));
    let (node, attacker) =
        (MockNode::start_honest(&honest).await, MockNode::start_honest(&forged).await);
    let exchange = Exchange::new();
    exchange.wait_for_refusal(&honest.committees[4], &attacker).await;
    let options = format!("--until-height 14 --rpc-url {}", node.url);
    exchange.run_service(&honest.committees[4], &attacker, &options).await.unwrap();
    assert_eq!(exchange.database.read_credits(), list_receipts(&honest, 14));
}

#[test]
fn verify_refuses_the_signatures_of_an_expired_record_unless_it_was_trusted_in_time() {
    let (chain, directory) = (create_chain(30, 5), tempfile::tempdir().unwrap());
    let run_verify = |term: usize, options: &[&str]| {
        let write_file = |name, bytes| fs::write(directory.path().join(name), bytes).unwrap();
        write_file(
            "committee.json",
            serde_json::to_vec(chain.committees[term].get_record()).unwrap(),
        );
        write_file(
            "proof.json",
            serde_json::to_vec(&chain.create_linked_proof(1, 0, term as u64)).unwrap(),
        );
        let mut command = std::process::Command::new(crate::PAWL);
        command.current_dir(&directory).args([
            "verify",
            "--committee",
            "committee.json",
            "proof.json",
        ]);
        command.args(options).output().unwrap().status.code()
    };
    let format_time = |day_count| {
        humantime::format_rfc3339(UNIX_EPOCH + Duration::from_millis(get_past_time_ms(day_count)))
            .to_string()
    };
    assert_eq!(run_verify(0, &[]), Some(1));
    assert_eq!(run_verify(0, &["--trusted-at", &format_time(22)]), Some(1));
    assert_eq!(run_verify(0, &["--trusted-at", &format_time(24)]), Some(0));
    // A path in the accumulator relies on no signature.
    assert_eq!(run_verify(1, &[]), Some(0));
}
