//! One simulated machine: its clock, CPU, disk and process.

use std::{
    collections::HashSet,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use pawl_adversary::FakeSecretKey;
use pawl_certificate::hash_value;
use pawl_gadget::{Gadget, JobRunner, Protocol};
use pawl_peers::NodeId;
use pawl_signer::{BlsSecretKey, GuardRecord, SecretKey, Signer};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{
    Config, Hardware, Signatures,
    cost::{self, CpuMeter},
    cpu::Cpu,
    disk::Disk,
    host::SimulatedChain,
    input_queue::InputQueue,
};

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

pub(crate) struct Node<C: SimulatedChain> {
    pub is_honest: bool,
    pub node_id: NodeId,
    pub key: Option<Arc<dyn SecretKey>>,
    pub disk: Disk,
    pub clock: Clock,
    pub process: Option<C::Process>,
    /// Holds the guard of the newest process.
    pub job_runner: Option<JobRunner>,
    /// When the newest request to the guard completes.
    pub guard_idle_at: Duration,
    /// Counts starts, so that a process gets no event that was meant for an earlier one.
    pub incarnation: u32,
    /// Whether the machine answers a connection to a stopped process with a reset.
    pub has_power: bool,
    pub hardware: Hardware,
    pub meter: CpuMeter,
    pub cpu: Cpu,
    pub paused_until: Option<Duration>,
    pub inputs: InputQueue<C>,
    /// The work of the inclusion rules that has been charged to the running process.
    pub charged_inclusion_work_count: u64,
    /// The time of the one turn event that is not obsolete.
    pub turn_at: Option<Duration>,
    /// The time of the one timer event that is not obsolete.
    pub timer_at: Option<Duration>,
    /// Consecutive timer inputs after which the deadline was in the past.
    pub overdue_timer_count: u32,
    /// The newest height that the node has reported final on its current disk.
    pub final_height: u64,
    /// An upper bound on the Unix times at which its monotonic clock has read zero.
    pub max_time_origin: Duration,
    /// The checkpoint hash and the round of each Prepare that this node has requested.
    pub prepare_votes: HashSet<(pawl_certificate::Hash, u32)>,
    /// A lower bound on all readings of its wall clock.
    pub min_time_origin: Duration,
}

impl<C: SimulatedChain> Node<C> {
    pub fn new(config: &Config, index: usize, rng: &mut ChaCha8Rng) -> Self {
        let seed =
            hash_value("pawl/simulated-key", &(config.seed, config.get_key_owner(index) as u64)).0;
        let key = config.nodes[index].has_key.then(|| -> Arc<dyn SecretKey> {
            match config.signatures {
                Signatures::Fake => Arc::new(FakeSecretKey::from_seed(&seed)),
                Signatures::Bls => Arc::new(BlsSecretKey::from_seed(&seed)),
            }
        });
        let guard = key.as_ref().map(|key| Signer::create_guard_record(&key.get_public_key()));
        let meter = CpuMeter::default();
        Self {
            is_honest: config.is_honest(index),
            node_id: NodeId(key.as_ref().map_or(seed, |key| key.derive_transport_seed())),
            key,
            disk: Disk::new(guard, meter.clone(), ChaCha8Rng::from_rng(rng)),
            clock: Clock { origin: Duration::ZERO, drift_ppm: config.nodes[index].clock_drift_ppm },
            process: None,
            job_runner: None,
            guard_idle_at: Duration::ZERO,
            incarnation: 0,
            has_power: true,
            hardware: config.get_hardware(index),
            meter,
            cpu: Default::default(),
            paused_until: None,
            inputs: Default::default(),
            charged_inclusion_work_count: 0,
            turn_at: None,
            timer_at: None,
            overdue_timer_count: 0,
            min_time_origin: C::START_TIME,
            max_time_origin: C::START_TIME,
            prepare_votes: Default::default(),
            final_height: 0,
        }
    }

    pub fn get_engine(&mut self) -> Option<&mut <C::Process as Protocol>::Engine> {
        self.process.as_mut().map(Protocol::get_engine)
    }

    pub fn get_gadget(&mut self) -> Option<&mut Gadget<<C::Process as Protocol>::Backend>> {
        self.process.as_mut().map(Protocol::get_gadget)
    }

    /// Returns the durable guard record.
    pub fn read_guard(&self) -> Option<GuardRecord> {
        let bytes = self.disk.lock_state().guard.clone()?;
        GuardRecord::from_bytes(&bytes, &self.key.as_ref()?.get_public_key()).ok()
    }

    pub fn is_responsive(&self) -> bool {
        self.process.is_some() && self.paused_until.is_none()
    }

    /// Returns when the next turn can start.
    pub fn get_ready_time(&self) -> Duration {
        self.cpu.busy_until.max(self.paused_until.unwrap_or_default())
    }

    /// Returns the clock's reading for a call at `now`. An observer's query does not queue, and so
    /// reads the end of the turn in progress.
    pub fn read_clock(&self, now: Duration) -> Duration {
        self.clock.read_time(now.max(self.cpu.busy_until))
    }

    /// Charges the work that the inclusion rules have done since the last call.
    pub fn charge_inclusion_work(&mut self) {
        let timing = self.get_gadget().and_then(|gadget| gadget.get_voter_timing());
        let work_count = timing.map_or(0, |timing| timing.inclusion_work_count);
        let previous = std::mem::replace(&mut self.charged_inclusion_work_count, work_count);
        self.meter.add_cost(cost::INCLUSION_ITEM, work_count.saturating_sub(previous) as usize);
    }

    /// Extends the current turn by the uncharged CPU time and syncs, and returns its end.
    pub fn finish_turn(&mut self, now: Duration) -> Duration {
        let sync_count = std::mem::take(&mut self.disk.lock_state().uncharged_sync_count);
        self.cpu.run_foreground(now, self.meter.take_cost(), self.hardware.cpu_share);
        self.cpu.busy_until += self.hardware.sync_latency * sync_count;
        self.cpu.busy_until
    }
}
