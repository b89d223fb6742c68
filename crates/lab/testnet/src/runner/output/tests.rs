//! Writes and checks the outputs of 1,000 hosts with 10,000 nodes, from synthetic records.

use std::time::{Duration, Instant};

use pawl_history::{CertificateFacts, CommitteeFacts, Event, Id, Submission, VoteKind};
use pawl_observer::describe_committee;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::*;
use crate::{
    digest::extend_digest,
    files::{create_directory, measure_directory, remove_directory, write_bytes},
    hosts::Hosts,
    layout::Network,
    measurement::Sample,
    recorder::Recorder,
    report::{Report, check_run, create_run_header},
    scenario::{RUN_VERSION, RunSettings, Scenario},
};

const HOST_COUNT: usize = 1000;
const MAX_OUTPUT_BYTES: u64 = 64_000;
const DELAY_S: u64 = 180;
const DURATION_S: u64 = 780;
const DEPOSITS_PER_CHECKPOINT: u64 = 30;
const SCENARIO: &str = r#"
version = 1
description = "Synthetic records."
duration = "780s"
groups.exchange = { role = "relay", count = 3 }
groups.relays = { role = "relay", count = 9697, hash_share = 0.7 }
groups.signers = { role = "signer", count = 300, hash_share = 0.3 }
traffic = { entry_groups = ["relays"], duration = "590s", deposits_per_hour = 100_000 }
consumer.group = "exchange"
"#;

/// Block `h` is mined in second `h`, and checkpoint `h` certifies it one second after the delay.
struct SyntheticRun {
    plan: Plan,
    network: Network,
    header: RunHeader,
    committee: CommitteeFacts,
}

fn derive_id(kind: u64, index: u64) -> Id {
    extend_digest(Id(kind), Id(index))
}

fn get_checkpoint(height: u64) -> Id {
    derive_id(1, height)
}

fn get_miner_index(height: u64) -> usize {
    3 + (derive_id(2, height).0 % 9997) as usize
}

impl SyntheticRun {
    fn new(directory: &Path) -> Self {
        let path = directory.join("hosts.txt");
        let format_line = |index| format!("127.0.{}.{}\n", index / 200, 1 + index % 200);
        write_bytes(&path, String::from_iter((0..HOST_COUNT).map(format_line))).unwrap();
        let settings = RunSettings {
            version: RUN_VERSION,
            scenario: Scenario::parse_toml(SCENARIO, &[]).unwrap(),
            seed: 1,
            hosts: Hosts::load(Some(&path)).unwrap(),
            base_port: 7400,
            start_unix_ms: 1_800_000_000_000,
            history: None,
        };
        let (plan, network) = Plan::derive(settings).unwrap();
        let (header, committee) =
            (create_run_header(&plan, &network), describe_committee(&network.committee));
        Self { plan, network, header, committee }
    }

    fn get_time(&self, second: u64) -> Duration {
        self.plan.to_unix_time(Duration::from_secs(second))
    }

    fn get_block(&self, height: u64) -> Id {
        if height == 0 { self.header.genesis_block } else { derive_id(3, height) }
    }

    fn record_node(&self, node_index: usize, recorder: &mut Recorder) {
        let (node, mut random) = (node_index as u32, ChaCha8Rng::seed_from_u64(node_index as u64));
        let key =
            self.network.manifest.nodes[node_index].public_key.map(|it| Id::from_bytes(&it.0));
        let mut sample = Sample { node, is_first: true, ..Sample::default() };
        recorder.record_event(self.get_time(0), Event::ProcessStarted { node, key });
        for second in 0..DURATION_S {
            let time =
                self.get_time(second) + Duration::from_micros(random.random_range(0..100_000));
            let height = second.saturating_sub(DELAY_S + 1);
            let (checkpoint, tip) = (get_checkpoint(height), self.get_block(second));
            if second > 0 && get_miner_index(second) == node_index {
                let parent = self.get_block(second - 1);
                recorder.record_event(
                    time,
                    Event::BlockMined { node, block: tip, parent, height: second },
                );
            }
            if height > 0 {
                if let Some(key) = key {
                    let (kind, round) = (VoteKind::Sign, None);
                    recorder
                        .record_event(time, Event::Signed { key, kind, height, round, checkpoint });
                }
                recorder.record_event(time, Event::Finalized { node, height, checkpoint });
            }
            if second % 2 == node_index as u64 % 2 {
                sample.cpu_us += random.random_range(10_000..30_000);
                sample.sent_bytes += random.random_range(10_000..30_000);
                sample.received_bytes += random.random_range(10_000..30_000);
                sample.rss_kib = random.random_range(20_000..25_000);
                (sample.peak_rss_kib, sample.checkpoint_height) = (25_000, height);
                let status = Event::Status { node, checkpoint_height: height, checkpoint, tip };
                recorder.record_event(time, status);
                recorder.record_measurement(time, Measurement::Sample(sample));
                sample.is_first = false;
            }
        }
    }

    fn record_clients(&self, recorder: &mut Recorder) {
        let committee = self.committee.committee;
        recorder.record_event(self.get_time(0), Event::Committee(self.committee.clone()));
        for height in 1..DURATION_S - DELAY_S - 1 {
            let time = self.get_time(height + DELAY_S + 1);
            let first_index = height * DEPOSITS_PER_CHECKPOINT;
            for nonce in first_index..first_index + DEPOSITS_PER_CHECKPOINT {
                let (transaction, recipient) = (derive_id(4, nonce), derive_id(5, nonce % 999));
                let submission = Submission {
                    node: 3,
                    transaction,
                    sender: Id(1),
                    nonce,
                    recipient,
                    amount: 1,
                    is_deposit: true,
                    is_accepted: true,
                    is_double_spent: false,
                };
                recorder.record_event(self.get_time(height - 1), Event::Submitted(submission));
                let (consumer, amount, checkpoint_height) = (0, 1, height);
                let credit =
                    Event::Credited { consumer, transaction, recipient, amount, checkpoint_height };
                recorder.record_event(time, credit);
            }
            let certificate = CertificateFacts {
                height,
                checkpoint: get_checkpoint(height),
                parent: get_checkpoint(height - 1),
                pivot: self.get_block(height),
                committee,
                next_committee: committee,
                required_block: None,
                signers: (0..self.committee.members.len() as u16).collect(),
                is_signature_valid: true,
            };
            recorder.record_event(time, Event::Certificate(certificate));
        }
        let blocks = (1..DURATION_S).map(|it| (self.get_block(it), self.get_block(it - 1), it));
        let measurement = Measurement::KnownBlocks { blocks: blocks.collect() };
        recorder.record_measurement(self.get_time(DURATION_S), measurement);
    }

    /// Returns the output directory. Only that of the clients' host has no limit.
    fn write_host(&self, directory: &Path, host_index: usize) -> PathBuf {
        let [network_directory, output_directory] =
            ["network", "output"].map(|name| directory.join(format!("{name}-{host_index}")));
        let record_process = |directory: &Path, record: &dyn Fn(&mut Recorder)| {
            create_directory(directory).unwrap();
            let mut recorder = Recorder::open(directory, false).unwrap();
            record(&mut recorder);
            recorder.flush().unwrap();
        };
        let (nodes, end_time) =
            ((host_index..self.plan.nodes.len()).step_by(HOST_COUNT), self.get_time(DURATION_S));
        for index in nodes.clone() {
            let node_directory = network_directory.join(get_node_directory(index));
            record_process(&node_directory, &|recorder| self.record_node(index, recorder));
        }
        record_process(&network_directory, &|recorder| {
            if host_index == 0 {
                self.record_clients(recorder);
            }
            let live_nodes = nodes.clone().map(|index| index as u32).collect();
            recorder.record_event(end_time, Event::Ended { live_nodes, consumer_count: 1 });
            recorder.record_measurement(end_time, Measurement::HostEnded { host_index });
        });
        create_directory(&output_directory).unwrap();
        let writer = OutputWriter {
            plan: &self.plan,
            header: &self.header,
            host_index,
            network_directory: &network_directory,
            output_directory: &output_directory,
            writes_digests: true,
            max_bytes: Some(if host_index == 0 { u64::MAX } else { MAX_OUTPUT_BYTES }),
            end_us: end_time.as_micros() as u64,
        };
        writer.write_output(None).unwrap();
        remove_directory(&network_directory).unwrap();
        output_directory
    }
}

fn check_outputs(outputs: &[PathBuf], directory: &Path) -> Report {
    let start = Instant::now();
    let report = check_run(outputs, &directory.join("merged")).unwrap();
    println!("{report}\nthe check took {:.1?}", start.elapsed());
    report
}

#[test]
#[ignore = "takes minutes of CPU time"]
fn outputs_of_a_thousand_hosts_fit_their_limit_and_pass_without_ten_of_them() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, run) = (directory.path(), SyntheticRun::new(directory.path()));
    let outputs: Vec<_> =
        (0..HOST_COUNT).into_par_iter().map(|index| run.write_host(directory, index)).collect();
    let sizes = Vec::from_iter(outputs.iter().map(|it| measure_directory(it).unwrap()));
    let largest_size = *sizes[1..].iter().max().unwrap();
    println!("bytes: {} of the clients' host, at most {largest_size} of another", sizes[0]);
    assert!(largest_size <= MAX_OUTPUT_BYTES);

    let report = check_outputs(&outputs, directory);
    assert!(report.passed && report.unverified_count == 0 && report.credited_count > 17_000);
    assert_eq!(report.run.signers.node_count + report.run.non_signers.node_count, 10_000);
    assert!((9.5..10.5).contains(&report.run.node_cpu_ms_per_s.p50));

    let report = check_outputs(&outputs[..HOST_COUNT - 10], directory);
    assert!(report.passed && report.lost_host_count == 10 && report.unverified_count > 5000);
    assert_eq!(report.run.signers.node_count + report.run.non_signers.node_count, 9900);
}
