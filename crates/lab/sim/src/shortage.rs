//! A temporary shortage of CPU time or bandwidth among 100 or more signers. After it, the backlog of deposits
//! must shrink in every `PROGRESS_TIMEOUT` until it is gone.

use std::time::Duration;

use pawl_gadget::count_bytes;
use rand::{RngExt, SeedableRng, seq::index};
use rand_chacha::ChaCha8Rng;

use crate::{
    Action, Config, FrameFilter, Hardware, NodeConfig, Outcome, Simulation, outcome::catch_panic,
};

const RELAY_COUNT: usize = 10;
const CONFIRMATION_DELAY: Duration = Duration::from_secs(10);
const START_TIME: Duration = Duration::from_secs(20);
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// Upper bound on the time from the end of the shortage until the backlog is gone.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);
/// The share of a core that a node has before the shortage, and after it until the backlog is gone.
const NORMAL_CPU_SHARE: f64 = 0.03;

/// What is left to an affected node.
#[derive(Clone, Copy, Debug)]
pub enum ScarceResource {
    Cpu { share: f64 },
    Downlink { bytes_per_second: f64 },
}

#[derive(Clone, Debug)]
pub struct Shortage {
    pub seed: u64,
    /// They are followed by `RELAY_COUNT` nodes without a key, which take the deposits. All nodes mine.
    pub signer_count: usize,
    /// The deposits end with the shortage.
    pub deposits_per_second: f64,
    pub resource: ScarceResource,
    pub affected_nodes: Vec<usize>,
    pub duration: Duration,
}

impl Shortage {
    pub fn from_seed(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        // Stream 0 belongs to the simulation.
        rng.set_stream(1);
        let signer_count = rng.random_range(100..=120);
        let node_count = signer_count + RELAY_COUNT;
        let affected_count =
            if rng.random() { node_count } else { rng.random_range(1..node_count) };
        let resource = match rng.random() {
            true => ScarceResource::Cpu { share: NORMAL_CPU_SHARE / rng.random_range(3.0..20.0) },
            false => ScarceResource::Downlink { bytes_per_second: rng.random_range(10e3..60e3) },
        };
        Self {
            seed,
            signer_count,
            deposits_per_second: rng.random_range(50.0..150.0),
            resource,
            affected_nodes: index::sample(&mut rng, node_count, affected_count).into_vec(),
            duration: Duration::from_secs(rng.random_range(30..=120)),
        }
    }

    fn create_config(&self) -> Config {
        let mut config = Config::with_equal_signers(self.signer_count, CONFIRMATION_DELAY);
        let node_count = self.signer_count + RELAY_COUNT;
        config.seed = self.seed;
        config.nodes.resize(node_count, NodeConfig::create_observer());
        config.nodes.iter_mut().for_each(|node| node.block_rate = 2.0 / node_count as f64);
        config.hardware.cpu_share = NORMAL_CPU_SHARE;
        config.voter.checkpoint_interval = Duration::from_secs(3);
        config.traffic.account_count = 500;
        config.traffic.deposits_per_second = self.deposits_per_second;
        config.traffic.consumer_nodes = vec![self.signer_count];
        config
    }

    /// Returns a filter that limits the downlinks.
    fn create_filter(&self) -> FrameFilter {
        let (resource, interval) = (self.resource, START_TIME..START_TIME + self.duration);
        let mut idle_times = vec![None; self.signer_count + RELAY_COUNT];
        self.affected_nodes.iter().for_each(|node| idle_times[*node] = Some(Duration::ZERO));
        Box::new(move |now, _, receiver, message| {
            let (ScarceResource::Downlink { bytes_per_second }, Some(idle_at), true) =
                (resource, &mut idle_times[receiver], interval.contains(&now))
            else {
                return Some(Duration::ZERO);
            };
            let transfer_time = count_bytes(message) as f64 / bytes_per_second;
            *idle_at = interval.end.min(now.max(*idle_at) + Duration::from_secs_f64(transfer_time));
            Some(*idle_at - now)
        })
    }

    /// The outcome's `heal_duration` is the time from the end of the shortage until the backlog was gone.
    pub fn run(&self) -> Outcome {
        catch_panic(|| {
            let mut simulation = Simulation::new(self.create_config());
            simulation.set_frame_filter(Some(self.create_filter()));
            simulation.set_entry_nodes(&Vec::from_iter((self.signer_count..).take(RELAY_COUNT)));
            simulation.run_until(START_TIME);
            if let ScarceResource::Cpu { share } = self.resource {
                let hardware = Hardware { cpu_share: share, ..Hardware::UNLIMITED };
                for &node in &self.affected_nodes {
                    simulation.apply_action(Action::SetHardware { node, hardware });
                }
            }
            simulation.run_for(self.duration);
            simulation.apply_action(Action::Heal);
            simulation.apply_action(Action::SetDepositRate { deposits_per_second: 0.0 });
            let result = wait_for_backlog(&mut simulation);
            let heal_duration = simulation.get_time() - START_TIME - self.duration;
            // A bootstrap node may now have a relay link to every node, which `NORMAL_CPU_SHARE` cannot serve.
            simulation.config.hardware.cpu_share = 1.0;
            let mut outcome =
                if result.is_ok() { simulation.finish() } else { simulation.create_outcome() };
            outcome.errors.extend(result.err());
            let is_downlink = matches!(self.resource, ScarceResource::Downlink { .. });
            outcome.faults.add_count("slow_downlink", is_downlink.into());
            Outcome { heal_duration, ..outcome }
        })
    }
}

/// Runs until every deposit is credited.
fn wait_for_backlog(simulation: &mut Simulation) -> Result<(), String> {
    let deadline = simulation.get_time() + RECOVERY_TIMEOUT;
    while let count @ 1.. = simulation.count_uncredited_deposits() {
        let has_shrunk =
            simulation.wait_until(PROGRESS_TIMEOUT, |it| it.count_uncredited_deposits() < count);
        let now = simulation.get_time();
        if !has_shrunk {
            return Err(format!(
                "Backlog: at {now:.1?}, none of {count} deposits was credited for {PROGRESS_TIMEOUT:?}"
            ));
        } else if now > deadline {
            return Err(format!("Backlog: {count} deposits remain after {RECOVERY_TIMEOUT:?}"));
        }
    }
    Ok(())
}
