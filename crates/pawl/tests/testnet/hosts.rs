//! A scenario on several loopback hosts, of which the one with the exchange crashes and resumes.

use std::{fs, io::Write, time::Duration};

use pawl_testnet::{clock::get_unix_time, ports::reserve_ports, process::Process};
use tempfile::TempDir;

use crate::support::*;

const HOST_COUNT: usize = 3;

#[test]
fn host_resumes_its_share_and_the_merged_history_passes() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let directory = directory.path();
    fs::write(directory.join("hosts.txt"), "127.0.0.1\n127.0.0.2\n127.0.0.3\n").unwrap();
    let (ports, start) = (reserve_ports(16).unwrap(), get_unix_time() + Duration::from_secs(3));
    let start_host = |index: usize| {
        let arguments = format!(
            "testnet run --hosts hosts.txt --host-index {index} --start-at {} --base-port {} \
             --output-directory host-{index} --digest --set duration='30s' \
             --set traffic.background.transfers_per_s=20",
            start.as_secs(),
            ports.base_port
        );
        let mut command = create_command(directory, &arguments);
        command.arg(get_scenario_directory().join("calm-small.toml"));
        Process::spawn(command, &directory.join(format!("host-{index}.log"))).unwrap()
    };
    let mut hosts: Vec<_> = (0..HOST_COUNT).map(start_host).collect();
    let history_path = directory.join("host-0/network/history.jsonl");
    let read_log =
        |index: usize| fs::read_to_string(directory.join(format!("host-{index}.log"))).unwrap();
    wait_until("a deposit is credited", || {
        for (index, host) in hosts.iter_mut().enumerate() {
            assert_eq!(host.get_exit_status().unwrap(), None, "{}", read_log(index));
        }
        fs::read_to_string(&history_path).is_ok_and(|text| text.contains("credited"))
    });
    let nodes = list_children(hosts[0].get_id());
    drop(hosts.remove(0));
    wait_until("the host's nodes have ended", || !nodes.iter().any(|&node| is_running(node)));
    let mut history = fs::File::options().append(true).open(&history_path).unwrap();
    history.write_all(b"{\"time_us\":17\0\0\0").unwrap();
    hosts.insert(0, start_host(0));
    for (index, host) in hosts.iter_mut().enumerate() {
        wait_until("the host has ended", || host.get_exit_status().unwrap().is_some());
        assert!(host.get_exit_status().unwrap().unwrap().success(), "{}", read_log(index));
    }

    let check = |arguments: &str, expected_code| {
        run_command(
            &mut create_command(directory, &format!("testnet check {arguments}")),
            expected_code,
        )
    };
    check("host-2 host-0 host-1 --output-directory merged", 0);
    let report = read_json(&directory.join("merged/report.json"));
    assert_eq!(report["resume_count"], 1);
    assert!(report["credited_count"].as_u64() > Some(100), "{report}");
    assert!(report["transfer_count"].as_u64() > report["deposit_count"].as_u64(), "{report}");
    assert_eq!(report["unfinalized_transfer_count"], 0);
    assert!(check("host-0 host-1", 1).contains("the output of host 2 is missing"));

    let path = directory.join("host-1/measurements.jsonl");
    let measurements = fs::read_to_string(&path).unwrap();
    fs::write(&path, measurements.replacen("\"first_height\":1,", "\"first_height\":2,", 1))
        .unwrap();
    assert!(check("host-0 host-1 host-2", 1).contains("are not the certified ones"));
}
