//! Runs the `pawl` executable, a few networks at a time.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Command, Output},
    time::{Duration, Instant},
};

use serde_json::Value;

/// One network runs per this many cores.
const CORES_PER_NETWORK: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// A temporary directory that a failing test keeps, with the logs of its nodes.
pub struct RunDirectory(tempfile::TempDir);

impl RunDirectory {
    pub fn new() -> Self {
        Self(tempfile::TempDir::new().unwrap())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for RunDirectory {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("the files of this run are kept in {}", self.path().display());
        }
    }
}

/// Waits for a turn to run a network, which lasts until the file is dropped. A file lock also
/// holds between the processes of a test runner.
pub fn acquire_network_slot() -> File {
    let slot_count =
        std::thread::available_parallelism().unwrap().get().div_ceil(CORES_PER_NETWORK);
    for index in (0..slot_count).cycle() {
        let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("network-{index}.lock"));
        let file = File::create(path).unwrap();
        if file.try_lock().is_ok() {
            return file;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    unreachable!("there is at least one slot")
}

/// Returns `pawl` with `arguments`, split at spaces, to run in `directory`.
pub fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_pawl"));
    command.current_dir(directory).args(arguments.split_whitespace());
    command
}

pub fn format_output(output: &Output) -> String {
    [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes)).concat()
}

/// Runs `command`, asserts its exit code and returns all that it printed.
#[track_caller]
pub fn run_command(command: &mut Command, expected_code: i32) -> String {
    let output = command.output().unwrap();
    let text = format_output(&output);
    assert_eq!(output.status.code(), Some(expected_code), "{text}");
    text
}

pub fn get_scenario_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

pub fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

#[track_caller]
pub fn wait_until(description: &str, mut is_true: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_true() {
        assert!(start.elapsed() < WAIT_TIMEOUT, "timeout while waiting until {description}");
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Returns the ids of the children that the main thread of a process has started.
pub fn list_children(process_id: u32) -> Vec<u32> {
    let text =
        fs::read_to_string(format!("/proc/{process_id}/task/{process_id}/children")).unwrap();
    text.split_whitespace().map(|id| id.parse().unwrap()).collect()
}

/// A zombie has no command line.
pub fn is_running(process_id: u32) -> bool {
    fs::read(format!("/proc/{process_id}/cmdline")).is_ok_and(|bytes| !bytes.is_empty())
}

pub fn send_signal(process_id: u32, signal: rustix::process::Signal) {
    let process_id = rustix::process::Pid::from_raw(process_id as i32).unwrap();
    rustix::process::kill_process(process_id, signal).unwrap();
}
