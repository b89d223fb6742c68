//! Child processes that cannot outlive their launcher.

use std::{
    fs::{self, File},
    io,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use rustix::{
    process::{self, Pid, Signal, WaitId, WaitIdOptions},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use tokio::signal::unix::{SignalKind, signal};

/// How long a process may take to stop on SIGTERM before it is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// A child process. It is killed when dropped, and by the kernel when the thread that started it ends.
pub struct Process(Child);

impl Process {
    /// Starts `command`, appending its output to `log_path`. Call it from a thread that outlives the child.
    #[allow(unsafe_code)]
    pub fn spawn(mut command: Command, log_path: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        // Its own process group keeps Ctrl-C from reaching the child before the launcher.
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let parent = process::getpid();
        let bind_to_parent = move || {
            process::set_parent_process_death_signal(Some(Signal::KILL))?;
            let is_parent_alive = process::getppid() == Some(parent);
            if is_parent_alive { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
        };
        // SAFETY: the closure makes two system calls, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(bind_to_parent) };
        let child = command.spawn();
        Ok(Self(child.with_context(|| format!("cannot start {:?}", command.get_program()))?))
    }

    pub fn get_id(&self) -> u32 {
        self.0.id()
    }

    pub fn get_exit_status(&mut self) -> Result<Option<ExitStatus>> {
        Ok(self.0.try_wait()?)
    }

    /// Fails if the process has ended.
    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        if let Some(status) = self.get_exit_status()? {
            bail!("process {} has already ended: {status}", self.get_id());
        }
        Ok(process::kill_process(Pid::from_child(&self.0), signal)?)
    }

    /// Sends SIGSTOP and returns once the process has stopped.
    pub fn pause(&mut self) -> Result<()> {
        self.send_signal(Signal::STOP)?;
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        let status = process::waitid(WaitId::Pid(Pid::from_child(&self.0)), options)?;
        ensure!(status.is_some_and(|status| status.stopped()), "the process ended before SIGSTOP");
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Both fail only if the process has already been reaped.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Confines the process that `command` starts to the last `core_count` cores that this one may use.
#[allow(unsafe_code)]
pub fn set_core_count(command: &mut Command, core_count: usize) -> Result<()> {
    let (allowed, mut selected) = (sched_getaffinity(None)?, CpuSet::new());
    let allowed_count = allowed.count() as usize;
    ensure!(core_count <= allowed_count, "{core_count} cores exceed the {allowed_count} available");
    let cores = (0..CpuSet::MAX_CPU).rev().filter(|&core| allowed.is_set(core));
    cores.take(core_count).for_each(|core| selected.set(core));
    // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(move || Ok(sched_setaffinity(None, &selected)?)) };
    Ok(())
}

/// Sends SIGTERM to all, and kills those that have not ended after [`STOP_TIMEOUT`].
pub fn stop_processes(mut processes: Vec<Process>) {
    processes.retain_mut(|process| {
        process.send_signal(Signal::TERM).and_then(|()| process.send_signal(Signal::CONT)).is_ok()
    });
    let deadline = Instant::now() + STOP_TIMEOUT;
    while !processes.is_empty() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(20));
        processes.retain_mut(|process| matches!(process.get_exit_status(), Ok(None)));
    }
}

/// Installs handlers for SIGINT and SIGTERM, and returns a future that ends at the first signal.
pub fn listen_for_stop_signal() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Runs `future` on the calling thread, with the soft limit on open files raised to the hard limit.
pub fn run_to_completion<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let limit = process::getrlimit(process::Resource::Nofile);
    let raised = process::Rlimit { current: limit.maximum, ..limit };
    process::setrlimit(process::Resource::Nofile, raised).context("cannot raise the file limit")?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
    runtime?.block_on(future)
}

/// Returns the last error of a log, or else its last line, to explain why its process ended.
pub fn read_last_error(log_path: &Path) -> String {
    let bytes = fs::read(log_path).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let is_error = |line: &&str| line.starts_with("error: ") || line.contains(" ERROR ");
    let line = text.lines().rfind(is_error).or(text.lines().next_back());
    line.unwrap_or("no output").to_owned()
}
