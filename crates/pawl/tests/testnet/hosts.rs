//! Scenarios on several loopback hosts, which crash, stall and lose their files.

use std::{fs, io::Write};

use pawl_testnet::{
    clock::get_unix_time,
    files::measure_directory,
    ports::{PortRange, reserve_ports},
    process::Process,
};
use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

/// The runners of `calm-small`.
struct Cluster {
    hosts: Vec<Process>,
    directory: RunDirectory,
    arguments: String,
    _ports: PortRange,
}

impl Cluster {
    fn start(host_count: usize, arguments: &str) -> Self {
        let (directory, ports) = (RunDirectory::new(), reserve_ports(16).unwrap());
        let addresses = String::from_iter((1..=host_count).map(|it| format!("127.0.0.{it}\n")));
        fs::write(directory.path().join("hosts.txt"), addresses).unwrap();
        let (start_s, base_port) = (get_unix_time().as_secs() + 4, ports.base_port);
        let arguments =
            format!("--start-at {start_s} --base-port {base_port} --digest {arguments}");
        let mut cluster = Self { hosts: Vec::new(), directory, arguments, _ports: ports };
        cluster.hosts = (0..host_count).map(|index| cluster.start_host(index)).collect();
        cluster
    }

    fn start_host(&self, index: usize) -> Process {
        let arguments = format!(
            "testnet run --hosts hosts.txt --host-index {index} --output-directory host-{index} \
             --network-directory network-{index} {}",
            self.arguments
        );
        let mut command = create_command(self.directory.path(), &arguments);
        command.arg(get_scenario_directory().join("calm-small.toml"));
        Process::spawn(command, &self.directory.path().join(format!("host-{index}.log"))).unwrap()
    }

    fn read_log(&self, index: usize) -> String {
        fs::read_to_string(self.directory.path().join(format!("host-{index}.log"))).unwrap()
    }

    fn wait_for_credit(&mut self) {
        let history_path = self.directory.path().join("network-0/history.jsonl");
        wait_until("a deposit is credited", || {
            for index in 0..self.hosts.len() {
                let status = self.hosts[index].get_exit_status().unwrap();
                assert_eq!(status, None, "{}", self.read_log(index));
            }
            fs::read_to_string(&history_path).is_ok_and(|text| text.contains("credited"))
        });
    }

    fn kill_host(&mut self, index: usize) {
        let nodes = list_children(self.hosts[index].get_id());
        self.hosts[index].send_signal(Signal::KILL).unwrap();
        wait_until("the host's nodes have ended", || !nodes.iter().any(|&node| is_running(node)));
    }

    /// Signals the runner and its nodes.
    fn signal_host(&self, index: usize, signal: Signal) {
        let runner = self.hosts[index].get_id();
        list_children(runner).into_iter().chain([runner]).for_each(|id| send_signal(id, signal));
    }

    #[track_caller]
    fn wait_for_exit(&mut self, index: usize, expected_code: i32) {
        let host = &mut self.hosts[index];
        wait_until("the host has ended", || host.get_exit_status().unwrap().is_some());
        let code = host.get_exit_status().unwrap().unwrap().code();
        assert_eq!(code, Some(expected_code), "{}", self.read_log(index));
    }

    /// Returns what the check of these hosts' outputs printed.
    #[track_caller]
    fn check_outputs(
        &self,
        indexes: impl IntoIterator<Item = usize>,
        expected_code: i32,
    ) -> String {
        let mut command =
            create_command(self.directory.path(), "testnet check --output-directory merged");
        command.args(indexes.into_iter().map(|index| format!("host-{index}")));
        run_command(&mut command, expected_code)
    }

    fn read_report(&self) -> Value {
        read_json(&self.directory.path().join("merged/report.json"))
    }
}

#[test]
fn host_resumes_its_share_and_the_merged_history_passes() {
    let _slot = acquire_network_slot();
    let mut cluster =
        Cluster::start(3, "--set duration='30s' --set traffic.background.transfers_per_s=20");
    cluster.wait_for_credit();
    cluster.kill_host(0);
    let history_path = cluster.directory.path().join("network-0/history.jsonl");
    let mut history = fs::File::options().append(true).open(&history_path).unwrap();
    history.write_all(b"{\"time_us\":17\0\0\0").unwrap();
    cluster.hosts[0] = cluster.start_host(0);
    (0..3).for_each(|index| cluster.wait_for_exit(index, 0));

    cluster.check_outputs([2, 0, 1], 0);
    let report = cluster.read_report();
    assert_eq!((&report["resume_count"], &report["lost_host_count"]), (&1.into(), &0.into()));
    assert!(report["credited_count"].as_u64() > Some(100), "{report}");
    assert!(report["transfer_count"].as_u64() > report["deposit_count"].as_u64(), "{report}");
    assert_eq!(report["unfinalized_transfer_count"], 0);
    assert!(cluster.check_outputs([0, 1], 0).contains("passed on 2 of 3 hosts"));
    assert!(cluster.check_outputs([0], 1).contains("2 of 3 hosts are lost"));
    assert!(cluster.check_outputs([1, 2], 1).contains("host 0 ran clients and is lost"));
    assert!(cluster.check_outputs([0, 1, 1], 1).contains("repeats the output of another host"));

    let path = cluster.directory.path().join("host-1/measurements.jsonl");
    let measurements = fs::read_to_string(&path).unwrap();
    fs::write(&path, measurements.replacen("\"first_height\":1,", "\"first_height\":2,", 1))
        .unwrap();
    assert!(cluster.check_outputs([0, 1, 2], 1).contains("are not the certified ones"));
    assert!(cluster.check_outputs([0, 1], 1).contains("are not the certified ones"));
}

#[test]
fn hosts_that_are_killed_paused_or_lose_their_files_are_reported_and_the_others_pass() {
    const MAX_OUTPUT_BYTES: u64 = 9000;
    let _slot = acquire_network_slot();
    // Hosts 5 to 7 each have one of the 12 signers, all of which mine.
    let arguments = format!(
        "--set duration='35s' --set groups.signers.count=12 --set sample_interval='100ms' \
         --max-output-bytes {MAX_OUTPUT_BYTES}"
    );
    let mut cluster = Cluster::start(11, &arguments);
    cluster.wait_for_credit();
    let directory = cluster.directory.path().to_owned();
    cluster.kill_host(5);
    cluster.signal_host(6, Signal::STOP);
    fs::rename(directory.join("network-7"), directory.join("removed")).unwrap();
    for index in [1, 2, 3, 4, 8, 9, 10] {
        cluster.wait_for_exit(index, 0);
        let byte_count = measure_directory(&directory.join(format!("host-{index}"))).unwrap();
        assert!(byte_count <= MAX_OUTPUT_BYTES, "{byte_count}");
    }
    cluster.signal_host(6, Signal::CONT);
    cluster.wait_for_exit(6, 0);
    cluster.wait_for_exit(7, 1);
    // The clients' records are never dropped.
    cluster.wait_for_exit(0, 1);
    assert!(cluster.read_log(0).contains("the output is complete, but"));

    let text = cluster.check_outputs(0..11, 0);
    assert!(
        text.contains("passed on 8 of 11 hosts") && text.contains("a host kept one of"),
        "{text}"
    );
    let report = cluster.read_report();
    let lost_hosts = report["lost_hosts"].as_array().unwrap();
    let expected = [(5, "it left no usable output"), (6, "it did not run for"), (7, "network-7")];
    for (host, (index, reason)) in lost_hosts.iter().zip(expected) {
        assert_eq!((&host["host_index"], &host["seats"]), (&index.into(), &25.into()));
        assert!(host["reason"].as_str().unwrap().contains(reason), "{host}");
    }
    assert_eq!(report["credited_count"], report["deposit_count"]);
    assert_eq!(report["signers"]["node_count"], 9);
    assert!(report["unverified_count"].as_u64() > Some(0), "{report}");

    let path = directory.join("host-8/history.jsonl.gz");
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 20]).unwrap();
    assert!(cluster.check_outputs(0..11, 0).contains("LOST: host 8,"));
}

#[test]
fn dry_run_writes_nothing_and_needs_the_disk_space_and_other_clocks() {
    let mut cluster = Cluster::start(3, "--dry-run");
    (0..3).for_each(|index| cluster.wait_for_exit(index, 0));
    assert!(!cluster.directory.path().join("network-0").exists());
    cluster.hosts[0] = cluster.start_host(0);
    cluster.arguments += " --set chain.account_count=1_000_000_000_000";
    cluster.hosts[1] = cluster.start_host(1);
    for (index, expected) in [(0, "cannot verify the clock: 0 of 2"), (1, "3 nodes need about")] {
        cluster.wait_for_exit(index, 1);
        assert!(cluster.read_log(index).contains(expected), "{}", cluster.read_log(index));
    }
}
