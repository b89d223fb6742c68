//! A network whose only signer holds every seat, in a temporary directory.

use std::{
    fs::{self, File},
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    os::fd::OwnedFd,
    path::PathBuf,
    process::{Child, Command, ExitStatus, Output, Stdio},
    thread,
    time::{Duration, Instant},
};

use pawl_api::Status;
use pawl_certificate::{Address, Amount};
use pawl_chain::{AccountKey, Genesis, GenesisAccount, GenesisStake, Parameters};
use pawl_node::{keystore::KdfCost, signer_files::create_signer_files};
use pawl_signer::{BlsSecretKey, create_registration};
use serde_json::{Value, json};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(60);
/// A valid account address: the Ed25519 base point.
pub const OWNER: &str = "0x5866666666666666666666666666666666666666666666666666666666666666";

const CONFIG: &str = "version = 1
genesis_file = 'genesis.json'
data_directory = 'data'
network.listen_address = '127.0.0.1:0'
rpc.listen_address = '127.0.0.1:0'
log.format = 'json'
miner.hash_rate = 20000

[signer]
keystore_file = 'keystore.json'
password_file = 'password.txt'
guard_directory = 'guard'
checkpoint_interval = '100ms'
";

#[track_caller]
pub fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout while waiting for {description}");
        thread::sleep(Duration::from_millis(20));
    }
}

pub struct Fixture(TempDir);

impl Fixture {
    pub fn new() -> Self {
        let fixture = Self(tempfile::tempdir().unwrap());
        let (key, owner) = (BlsSecretKey::from_seed(&[1; 32]), OWNER.parse::<Address>().unwrap());
        let registration = create_registration(&key, &owner);
        let genesis = Genesis {
            name: "test".into(),
            parameters: Parameters { confirmation_delay_ms: 200, ..Parameters::default() },
            time_ms: std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64,
            accounts: vec![GenesisAccount {
                address: AccountKey::derive_test_key(0).get_address(),
                balance: Amount(1 << 40),
            }],
            stakes: vec![GenesisStake {
                owner,
                amount: Amount(pawl_testnet::layout::DEFAULT_STAKE),
                registration,
            }],
            ..Genesis::default()
        };
        fixture.write_file("genesis.json", &serde_json::to_string(&genesis).unwrap());
        fixture.write_file("password.txt", "password\n");
        fixture.write_file("node.toml", CONFIG);
        let (keystore, guard) = (fixture.get_path("keystore.json"), fixture.get_path("guard"));
        create_signer_files(&key, "password", KdfCost::Trivial, &keystore, &guard).unwrap();
        fixture
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn write_file(&self, name: &str, text: &str) {
        fs::write(self.get_path(name), text).unwrap();
    }

    pub fn edit_file(&self, name: &str, old: &str, new: &str) {
        let text = self.read_file(name);
        assert!(text.contains(old), "{name} lacks {old}");
        self.write_file(name, &text.replace(old, new));
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_pawl"));
        command.args(arguments.split(' ')).current_dir(&self.0).stdin(Stdio::null());
        command.env("XDG_DATA_HOME", self.get_path("home"));
        command
    }

    /// Runs `pawl` to success, and returns its standard output.
    #[track_caller]
    pub fn run_pawl(&self, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.create_command(arguments).output().unwrap();
        assert!(status.success(), "pawl {arguments}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    pub fn get_status(&self, rpc_url: &str) -> Status {
        serde_json::from_str(&self.run_pawl(&format!("status --json --rpc-url {rpc_url}"))).unwrap()
    }

    #[track_caller]
    pub fn expect_failure(&self, arguments: &str, expected_error: &str) {
        self.expect_exit_code(arguments, 1, expected_error);
    }

    /// Returns the standard error.
    #[track_caller]
    pub fn expect_exit_code(
        &self,
        arguments: &str,
        expected_code: i32,
        expected_error: &str,
    ) -> String {
        let mut process = self.spawn_pawl(arguments);
        let (code, log) = (process.wait_for_exit().code(), process.read_log());
        assert!(
            code == Some(expected_code) && log.contains(expected_error),
            "{arguments}: {code:?} {log}"
        );
        log
    }

    pub fn spawn_pawl(&self, arguments: &str) -> Process {
        self.spawn_command(&mut self.create_command(arguments))
    }

    fn spawn_command(&self, command: &mut Command) -> Process {
        let (log, log_path) = tempfile::NamedTempFile::new_in(&self.0).unwrap().keep().unwrap();
        Process::spawn(command, log, log_path)
    }

    /// Starts `pawl` with `output` as its standard output and standard error.
    pub fn spawn_with_output(&self, arguments: &str, output: &OwnedFd) -> Process {
        let [stdout, stderr] = [(); 2].map(|()| File::from(output.try_clone().unwrap()));
        Process::spawn(self.create_command(arguments).stdout(stdout), stderr, "/dev/null".into())
    }

    pub fn start_node(&self) -> Node<'_> {
        self.try_start_node().unwrap_or_else(|_process| panic!("the node exited"))
    }

    /// Returns the process as an error if it exits instead of starting.
    pub fn try_start_node(&self) -> Result<Node<'_>, Process> {
        self.wait_for_start(self.spawn_pawl("node --config node.toml"))
    }

    /// Starts the node as the last arguments of the shell command `prefix`.
    pub fn start_wrapped_node(&self, prefix: &str) -> Node<'_> {
        let script = format!("{prefix} \"$0\" node --config node.toml");
        let mut command = Command::new("sh");
        command.args(["-c", &script, env!("CARGO_BIN_EXE_pawl")]).current_dir(&self.0);
        let result = self.wait_for_start(self.spawn_command(&mut command));
        result.unwrap_or_else(|_process| panic!("the node exited"))
    }

    fn wait_for_start(&self, mut process: Process) -> Result<Node<'_>, Process> {
        let Some(line) = process.try_wait_for_log("node started") else { return Err(process) };
        let rpc_url = line["rpc_url"].as_str().unwrap().to_owned();
        let peer_address = line["listen_address"].as_str().unwrap().parse().unwrap();
        Ok(Node { fixture: self, process, rpc_url, peer_address })
    }
}

/// A child process, killed when dropped.
pub struct Process {
    child: Child,
    log_path: PathBuf,
}

impl Process {
    fn spawn(command: &mut Command, log: File, log_path: PathBuf) -> Self {
        Self { child: command.stderr(log).spawn().unwrap(), log_path }
    }

    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap()
    }

    /// Returns the first JSON log line with this `message`.
    pub fn wait_for_log(&mut self, message: &str) -> Value {
        self.try_wait_for_log(message).expect("the process is running")
    }

    /// Returns `None` if the process has exited.
    fn try_wait_for_log(&mut self, message: &str) -> Option<Value> {
        wait_until(message, || {
            if self.child.try_wait().unwrap().is_some() {
                return Some(None);
            }
            let log = self.read_log();
            let mut lines = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
            lines.find(|line| line["message"] == message).map(Some)
        })
    }

    pub fn send_signal(&self, name: &str) {
        let script = format!("kill -s {name} {}", self.child.id());
        assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
    }

    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the process to exit", || self.child.try_wait().unwrap())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if thread::panicking() {
            eprintln!("{}", self.read_log());
        }
    }
}

pub struct Node<'a> {
    fixture: &'a Fixture,
    pub process: Process,
    pub rpc_url: String,
    pub peer_address: SocketAddr,
}

impl Node<'_> {
    pub fn get_status(&self) -> Status {
        self.fixture.get_status(&self.rpc_url)
    }

    pub fn wait_for_checkpoint(&self, height: u64) -> Status {
        let is_reached = |status: &Status| status.checkpoint_height >= height;
        wait_until("a checkpoint", || Some(self.get_status()).filter(is_reached))
    }

    pub fn get_metrics(&self) -> String {
        self.send_request("GET /metrics HTTP/1.0\r\n\r\n").unwrap()
    }

    /// Returns the JSON-RPC response, or `None` if the node gives none.
    pub fn call_method(&self, method: &str, parameters: &Value) -> Option<Value> {
        let body =
            json!({"jsonrpc": "2.0", "id": 0, "method": method, "params": parameters}).to_string();
        let headers = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
        serde_json::from_str(
            &self.send_request(&format!("POST / HTTP/1.0\r\n{headers}\r\n\r\n{body}"))?,
        )
        .ok()
    }

    /// Returns the body of the response.
    fn send_request(&self, request: &str) -> Option<String> {
        let mut socket = TcpStream::connect(self.rpc_url.trim_start_matches("http://")).ok()?;
        socket.write_all(request.as_bytes()).ok()?;
        let mut response = String::new();
        socket.read_to_string(&mut response).ok()?;
        Some(response.split_once("\r\n\r\n")?.1.to_owned())
    }
}
