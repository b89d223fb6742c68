//! Asks the kernel to run a signer's threads soon after they wake up.
//!
//! A vote takes several wakeups, and a quorum waits for its slowest vote. From Linux 6.12, a thread
//! with a shorter time slice preempts one with a longer slice. Its share of the CPU stays the same.

use std::{io, time::Duration};

use tracing::debug;

/// About the duration of a pairing or a signature, so that neither is preempted itself.
const TIME_SLICE: Duration = Duration::from_micros(700);

/// Sets the time slice of this thread, and of those that it starts later. An older kernel ignores
/// the value. A policy that the operator has chosen is left as it is.
pub(crate) fn shorten_time_slice() {
    if let Err(error) = set_time_slice(TIME_SLICE) {
        debug!(%error, "sched_setattr failed, so the time slice stays the default");
    }
}

#[allow(unsafe_code)]
fn set_time_slice(duration: Duration) -> io::Result<()> {
    let mut attributes = read_attributes()?;
    if attributes.sched_policy != libc::SCHED_OTHER as u32 {
        return Ok(());
    }
    attributes.sched_runtime = duration.as_nanos() as u64;
    // SAFETY: the kernel reads `attributes.size` bytes, which it has set to at most the struct's size.
    let result = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[allow(unsafe_code)]
fn read_attributes() -> io::Result<libc::sched_attr> {
    // SAFETY: all fields are integers.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    let size = size_of_val(&attributes);
    // SAFETY: the kernel writes at most `size` bytes.
    let result = unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) };
    if result == 0 { Ok(attributes) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn later_threads_inherit_the_slice_and_keep_the_niceness() {
        let niceness = rustix::process::nice(1).unwrap();
        // An older kernel reports no slice.
        let has_slices = read_attributes().unwrap().sched_runtime != 0;
        shorten_time_slice();
        let attributes = thread::spawn(read_attributes).join().unwrap().unwrap();
        assert_eq!(attributes.sched_nice, niceness);
        assert_eq!(
            u128::from(attributes.sched_runtime),
            TIME_SLICE.as_nanos() * u128::from(has_slices)
        );
    }
}
