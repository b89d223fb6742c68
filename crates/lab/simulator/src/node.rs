//! One simulated machine: its clock, disk and process.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use pawl_adversary::Participant;
use pawl_engine::{Engine, Input, NodeId};
use pawl_observer::NodeObserver;
use pawl_signer::{GuardRecord, SecretKey};

use crate::disk::Disk;

/// Addresses are in 10.0.0.0/8. No socket is ever opened.
const FIRST_ADDRESS: u32 = 10 << 24;

pub(crate) fn compute_address(node: usize) -> SocketAddr {
    SocketAddr::from((Ipv4Addr::from(FIRST_ADDRESS + node as u32), 9000))
}

/// Returns the inverse of `compute_address`, which may exceed the node count.
pub(crate) fn resolve_address(address: SocketAddr) -> Option<usize> {
    let IpAddr::V4(host) = address.ip() else { return None };
    u32::from(host).checked_sub(FIRST_ADDRESS).map(|index| index as usize)
}

/// A monotonic clock, whose origin changes with each process.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    /// The reading at simulated time zero.
    pub origin: Duration,
    pub drift_ppm: i64,
}

impl Clock {
    fn get_rate_ppm(self) -> u128 {
        (1_000_000 + self.drift_ppm) as u128
    }

    pub fn read_time(self, time: Duration) -> Duration {
        if self.drift_ppm == 0 {
            return self.origin + time;
        }
        self.origin
            + Duration::from_nanos((time.as_nanos() * self.get_rate_ppm() / 1_000_000) as u64)
    }

    /// Returns the first simulated time at which the clock shows `reading`.
    pub fn find_time(self, reading: Duration) -> Duration {
        let elapsed = reading.saturating_sub(self.origin);
        if self.drift_ppm == 0 {
            return elapsed;
        }
        Duration::from_nanos((elapsed.as_nanos() * 1_000_000).div_ceil(self.get_rate_ppm()) as u64)
    }
}

pub(crate) struct Node {
    pub is_honest: bool,
    pub node_id: NodeId,
    pub key: Option<Arc<dyn SecretKey>>,
    pub observer: NodeObserver,
    pub disk: Disk,
    pub clock: Clock,
    pub process: Option<Participant>,
    /// Counts starts, so that a process gets no event that was meant for an earlier one.
    pub incarnation: u32,
    /// Whether the machine answers a connection to a stopped process with a reset.
    pub has_power: bool,
    /// While paused: when it resumes, and the inputs so far.
    pub pause: Option<(Duration, Vec<Input>)>,
    /// The time of the one timer event that is not obsolete.
    pub timer_at: Option<Duration>,
    /// The time of the newest timer input, and the number of them at that time.
    pub timer_streak: (Duration, u32),
    /// `sync_count` of the disk when the process last became idle.
    pub settled_sync_count: u64,
    /// The newest height that the node has reported final on its current disk.
    pub final_height: u64,
}

impl Node {
    pub fn get_engine(&mut self) -> Option<&mut Engine> {
        self.process.as_mut().map(|process| process.get_protocol_mut().get_engine())
    }

    /// Returns the durable guard record.
    pub fn read_guard(&self) -> Option<GuardRecord> {
        let bytes = self.disk.lock_state().guard.clone()?;
        GuardRecord::from_bytes(&bytes, &self.key.as_ref()?.get_public_key()).ok()
    }

    pub fn is_responsive(&self) -> bool {
        self.process.is_some() && self.pause.is_none()
    }
}
