//! `pawl deposits` while a PostgreSQL primary crashes and its standby is promoted.

use std::{
    fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    path::Path,
    process::Command,
};

use pawl_certificate::{Address, Receipt};
use pawl_fixtures::{MockNode, TestChain, TestDatabase, create_receipts};
use pawl_testnet::process::Process;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::crediting::{spawn_pawl, wait_until};

/// The port numbers name Unix sockets in a private directory.
const PRIMARY: u16 = 1;
const STANDBY: u16 = 2;
const LAST_HEIGHT: u64 = 9;

/// A primary and its streaming standby, which are stopped on drop.
struct Cluster(TempDir);

impl Cluster {
    fn start(is_synchronous: bool) -> Self {
        let cluster = Self(tempfile::tempdir().unwrap());
        if rustix::process::geteuid().is_root() {
            assert!(
                Command::new("chown")
                    .arg("postgres")
                    .arg(cluster.0.path())
                    .status()
                    .unwrap()
                    .success()
            );
        }
        cluster.run_tool(&format!("initdb -D {PRIMARY} -U pawl -A trust --no-locale --no-sync"));
        cluster.start_server(PRIMARY);
        let url = cluster.create_url(&[PRIMARY]);
        cluster.run_tool(&format!("pg_basebackup -D {STANDBY} -R -c fast --no-sync -d {url}"));
        cluster.start_server(STANDBY);
        if is_synchronous {
            let database = cluster.open_database(PRIMARY);
            database.execute_sql("ALTER SYSTEM SET synchronous_standby_names = '*'");
            database.execute_sql("SELECT pg_reload_conf(), pg_sleep(0.5)");
        }
        cluster
    }

    /// PostgreSQL refuses to run as root.
    fn create_command(&self, command_line: &str) -> Command {
        let directory = std::env::var("PAWL_TEST_POSTGRES_BIN").expect("PAWL_TEST_POSTGRES_BIN");
        let prefix =
            if rustix::process::geteuid().is_root() { "runuser -u postgres --" } else { "env" };
        let line = format!("{prefix} {directory}/{command_line}");
        let mut words = line.split(' ');
        let mut command = Command::new(words.next().unwrap());
        command.args(words).current_dir(&self.0);
        command
    }

    fn run_tool(&self, command_line: &str) {
        let output = self.create_command(command_line).output().unwrap();
        assert!(output.status.success(), "{command_line}: {output:?}");
    }

    fn start_server(&self, port: u16) {
        let directory = self.0.path().display();
        let settings = format!("-o--listen_addresses= -o-p{port} -o-k{directory}");
        self.run_tool(&format!("pg_ctl -D {port} -l {port}.log {settings} start"));
    }

    fn wait_for_replication(&self) {
        let query = "DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM pg_stat_replication WHERE flush_lsn >= pg_current_wal_lsn())
                     LOOP PERFORM pg_sleep(0.05), pg_stat_clear_snapshot(); END LOOP; END $$";
        self.open_database(PRIMARY).execute_sql(&format!("SET statement_timeout = '60s'; {query}"));
    }

    fn crash_server(&self, port: u16) {
        self.run_tool(&format!("pg_ctl -D {port} -m immediate stop"));
    }

    fn create_url(&self, ports: &[u16]) -> String {
        let host = self.0.path().display().to_string().replace('/', "%2F");
        let hosts = Vec::from_iter(ports.iter().map(|port| format!("{host}:{port}")));
        format!("postgres://pawl@{}/postgres", hosts.join(","))
    }

    fn open_database(&self, port: u16) -> TestDatabase {
        TestDatabase::open_postgres(self.create_url(&[port]))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for port in [PRIMARY, STANDBY] {
            // Fails for a server that has crashed.
            drop(self.create_command(&format!("pg_ctl -D {port} -m immediate stop")).output());
        }
    }
}

fn count_printed_credits(directory: &Path) -> usize {
    let log = fs::read_to_string(directory.join("deposits.log")).unwrap();
    log.lines().filter(|line| line.starts_with('{')).count()
}

fn run_failover(is_synchronous: bool) {
    let (cluster, runtime) = (Cluster::start(is_synchronous), Runtime::new().unwrap());
    let mut chain = TestChain::create_sample(0);
    for index in 0..LAST_HEIGHT {
        chain.append_checkpoint(create_receipts(10 * index..10 * index + 10));
    }
    let list_receipts = |height: usize| -> Vec<Receipt> {
        chain.entries[..height].iter().flat_map(|entry| entry.receipts.clone()).collect()
    };
    let node = runtime.block_on(MockNode::start_honest(&chain));
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let record = serde_json::to_string(chain.committees[0].get_record()).unwrap();
    fs::write(directory.join("committee.json"), record).unwrap();
    // The standby is listed first, and must be skipped until it is promoted.
    let arguments = format!(
        "deposits --committee committee.json --all-addresses --until-height {LAST_HEIGHT} --rpc-url {} --database {}",
        node.url,
        cluster.create_url(&[STANDBY, PRIMARY])
    );
    let credit_checkpoints = |service: &mut Process, height: u64| {
        node.set_final_height(height);
        runtime.block_on(wait_until("credits", async || {
            let log = fs::read_to_string(directory.join("deposits.log"));
            assert_eq!(service.get_exit_status().unwrap(), None, "{log:?}");
            (count_printed_credits(directory) == 10 * height as usize).then_some(())
        }))
    };
    let wait_for_exit_code = |mut service: Process| {
        runtime.block_on(wait_until("an exit", async || service.get_exit_status().unwrap())).code()
    };

    node.set_final_height(0);
    let mut service = spawn_pawl(directory, "deposits.log", &arguments);
    credit_checkpoints(&mut service, 3);
    if !is_synchronous {
        cluster.wait_for_replication();
        cluster.crash_server(STANDBY);
    }
    credit_checkpoints(&mut service, 6);
    cluster.crash_server(PRIMARY);
    node.set_final_height(LAST_HEIGHT);
    assert_eq!(wait_for_exit_code(service), Some(75));
    if !is_synchronous {
        cluster.start_server(STANDBY);
    }
    assert_eq!(wait_for_exit_code(spawn_pawl(directory, "deposits.log", &arguments)), Some(75));

    cluster.run_tool(&format!("pg_ctl -D {STANDBY} promote"));
    let promoted = cluster.open_database(STANDBY);
    assert_eq!(promoted.read_credits(), list_receipts(if is_synchronous { 6 } else { 3 }));
    assert_eq!(wait_for_exit_code(spawn_pawl(directory, "deposits.log", &arguments)), Some(0));
    assert_eq!(promoted.read_credits(), list_receipts(LAST_HEIGHT as usize));
    // The credits that the standby lost are printed again.
    assert_eq!(count_printed_credits(directory), if is_synchronous { 90 } else { 120 });
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_BIN"]
fn each_deposit_has_one_row_after_a_synchronous_standby_is_promoted() {
    run_failover(true);
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_BIN"]
fn each_deposit_has_one_row_after_a_standby_that_lost_commits_is_promoted() {
    run_failover(false);
}

/// Instances with the HTTP API, and a database whose URL lists the primary first.
struct Exchange {
    cluster: Cluster,
    node: MockNode,
    directory: TempDir,
    api_address: String,
    runtime: Runtime,
}

const TOKEN: &str = "0123456789abcdef0123456789abcdef";

impl Exchange {
    /// No other test uses the loopback `host`, so its port stays free.
    fn new(host: &str) -> Self {
        let (chain, runtime) =
            (TestChain::create_sample(LAST_HEIGHT as _), Runtime::new().unwrap());
        let (node, directory) =
            (runtime.block_on(MockNode::start_honest(&chain)), tempfile::tempdir().unwrap());
        let record = serde_json::to_string(chain.committees[0].get_record()).unwrap();
        for (name, text) in [("committee.json", &record[..]), ("token.txt", TOKEN)] {
            fs::write(directory.path().join(name), text).unwrap();
        }
        let api_address = TcpListener::bind((host, 0)).unwrap().local_addr().unwrap().to_string();
        Self { cluster: Cluster::start(false), node, directory, api_address, runtime }
    }

    /// Returns once the instance has migrated the database, and serves its API.
    fn start_service(&self) -> Process {
        let arguments = format!(
            "deposits --committee committee.json --stall-timeout 1s --api-token-file token.txt --api-address {} --rpc-url {} --database {}",
            self.api_address,
            self.node.url,
            self.cluster.create_url(&[PRIMARY, STANDBY])
        );
        let service = spawn_pawl(self.directory.path(), "deposits.log", &arguments);
        self.runtime
            .block_on(wait_until("the API", async || self.send_request("GET /openapi.json", "")));
        service
    }

    fn send_request(&self, target: &str, body: &str) -> Option<String> {
        let (mut socket, mut response) =
            (TcpStream::connect(&self.api_address).ok()?, String::new());
        let header = format!("authorization: Bearer {TOKEN}\r\ncontent-length: {}", body.len());
        write!(socket, "{target} HTTP/1.0\r\n{header}\r\n\r\n{body}").ok()?;
        socket.read_to_string(&mut response).ok().map(|_| response)
    }

    fn register_address(&self, byte: u8) {
        let body =
            serde_json::json!({"role": "deposit", "addresses": [{"address": Address([byte; 32])}]});
        let send_request = async || {
            self.send_request("POST /v1/addresses", &body.to_string())
                .filter(|it| it.contains(" 200 OK"))
        };
        self.runtime.block_on(wait_until("a registration", send_request));
    }

    fn list_addresses(&self, port: u16) -> Vec<String> {
        self.cluster
            .open_database(port)
            .query_rows("SELECT address FROM pawl_address_roles ORDER BY address")
            .concat()
    }

    fn promote_standby(&self) {
        self.cluster.run_tool(&format!("pg_ctl -D {STANDBY} promote"));
    }
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_BIN"]
fn former_primary_that_accepts_writes_gets_no_registration() {
    let exchange = Exchange::new("127.0.53.1");
    let service = exchange.start_service();
    exchange.cluster.wait_for_replication();
    drop(service);
    exchange.cluster.crash_server(PRIMARY);
    exchange.promote_standby();
    let service = exchange.start_service();
    exchange.cluster.start_server(PRIMARY);
    // The sessions of the API connect again, and that of crediting stays.
    exchange.cluster.open_database(STANDBY).execute_sql(
        "SELECT pg_terminate_backend(pid, 60000) FROM (SELECT pid FROM pg_stat_activity WHERE backend_type = 'client backend'
             AND pid <> pg_backend_pid() ORDER BY backend_start OFFSET 1) AS later",
    );
    exchange.register_address(1);
    drop(service);
    let _service = exchange.start_service();
    exchange.register_address(2);
    assert_eq!(exchange.list_addresses(STANDBY), [1, 2].map(|it| Address([it; 32]).to_string()));
    assert_eq!(exchange.list_addresses(PRIMARY), [""; 0]);
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_BIN"]
fn registration_that_the_standby_lacks_is_replayed_or_reported() {
    let exchange = Exchange::new("127.0.53.2");
    let (cluster, directory) = (&exchange.cluster, exchange.directory.path());
    let service = exchange.start_service();
    exchange.register_address(1);
    let wait_for_log = |text| {
        let has_text =
            || fs::read_to_string(directory.join("deposits.log")).unwrap().contains(text);
        exchange.runtime.block_on(wait_until(text, async || has_text().then_some(())));
    };
    wait_for_log("crediting deposits");
    cluster.wait_for_replication();
    cluster.crash_server(STANDBY);
    exchange.register_address(2);
    drop(service);
    cluster.crash_server(PRIMARY);
    cluster.start_server(STANDBY);
    exchange.promote_standby();

    // An instance on another host has no journal.
    fs::rename(directory.join("pawl-journals"), directory.join("lost")).unwrap();
    let service = exchange.start_service();
    wait_for_log("may lack commands of the journal");
    drop(service);
    assert_eq!(exchange.list_addresses(STANDBY).len(), 1);
    fs::remove_dir_all(directory.join("pawl-journals")).unwrap();
    fs::rename(directory.join("lost"), directory.join("pawl-journals")).unwrap();
    let _service = exchange.start_service();
    assert_eq!(exchange.list_addresses(STANDBY), [1, 2].map(|it| Address([it; 32]).to_string()));
}
