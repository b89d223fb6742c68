//! Random runs beside Bitcoin-family nodes: a seed draws a network, its adversaries and its faults.

use std::time::Duration;

use pawl_bitcoin::{Network, NodeRole};
use pawl_bitcoin_model::MempoolPolicy;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{
    BitcoinAction, BitcoinConfig, BitcoinSimulation, MachineKind, NodeDisk,
    payments::FULL_MEMPOOL_FEE_RATE,
};
use crate::{
    Conditions, Config, Hardware, Medium, NodeConfig, Outcome, Partition, outcome::catch_panic,
    scenario::draw_host_faults,
};

/// The last seed of this many runs with Litecoin's default parameters.
const SLOW_CHAIN_SEED_PERIOD: u64 = 16;
/// Multiplies the times of such a run, which then has 40 to 100 blocks.
const SLOW_CHAIN_TIME_FACTOR: u32 = 100;

#[derive(Clone, Debug)]
pub struct BitcoinScenario {
    pub config: BitcoinConfig,
    pub actions: Vec<(Duration, BitcoinAction)>,
    /// When the healed phase starts.
    pub duration: Duration,
}

fn draw_item<T: Copy>(rng: &mut ChaCha8Rng, items: &[T]) -> T {
    *items.choose(rng).expect("there is at least one item")
}

fn draw_config(seed: u64, rng: &mut ChaCha8Rng) -> BitcoinConfig {
    let (signer_count, delay_s) = (rng.random_range(4..=7), draw_item(rng, &[3, 6, 12]));
    let mut base = Config::with_equal_signers(signer_count, Duration::from_secs(delay_s));
    (base.seed, base.encodes_frames) = (seed, rng.random_bool(0.2));
    base.sybil_link_count = if seed % 8 == 4 { 8 } else { 0 };
    base.parameters.term_length = rng.random_range(8..40);
    base.parameters.max_epoch_blocks = draw_item(rng, &[8, 2048]);
    base.parameters.stake.lock_time_ms = 60_000;
    base.traffic.deposits_per_second = draw_item(rng, &[0.5, 3.0]);
    base.site_delays = vec![vec![Duration::from_millis(draw_item(rng, &[1, 40, 150]))]];
    let sync_latency = Duration::from_millis(draw_item(rng, &[0, 2, 30]));
    base.hardware = Hardware { sync_latency, job_jitter: sync_latency, ..Hardware::UNLIMITED };
    if rng.random_bool(0.3) {
        let (loss_probability, duplication_probability, jitter) =
            (0.03, 0.03, Duration::from_millis(100));
        base.conditions = Conditions {
            loss_probability,
            duplication_probability,
            jitter,
            reorders: true,
            ..Conditions::default()
        };
    }
    // An exchange's node, a key that is staked later, a peer on the heaviest fork, and a censor.
    base.nodes.extend([NodeConfig::create_observer(), NodeConfig::create_signer(0, 0.0)]);
    base.nodes.extend([NodeConfig::create_observer(), NodeConfig::create_observer()]);
    let mut config = BitcoinConfig::from(base);
    config.anchor_height = draw_item(rng, &[1, 150, 700]);
    config.machines[signer_count].has_final_only_node = true;
    config.machines[rng.random_range(0..=signer_count)].has_border_node = true;
    config.machines[signer_count + 2].kind = MachineKind::Nonenforcing;
    config.machines[signer_count + 3].kind = MachineKind::Censor;
    config.genesis_time = Duration::from_secs(if seed % 5 == 2 { 35 } else { 0 });
    config.has_mweb = matches!(seed % 7, 0 | 5 | 6);
    config.machines[1].bypasses_gateway = seed.is_multiple_of(3);
    config.machines[0].lock_end = rng.random_bool(0.3).then_some(Duration::from_secs(100));
    config
}

impl BitcoinScenario {
    pub fn from_seed(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        // Stream 0 belongs to the simulation.
        rng.set_stream(1);
        let duration = Duration::from_secs(rng.random_range(60..150));
        let mut scenario = Self { config: draw_config(seed, rng), actions: Vec::new(), duration };
        for _ in 0..rng.random_range(2..16) {
            scenario.add_fault(rng);
        }
        scenario.config.payments_per_second = draw_item(rng, &[0.5, 3.0]);
        for _ in 0..rng.random_range(0..6) {
            scenario.add_mempool_fault(rng);
        }
        // Odd seeds leave the links and disks alone, which lets more blocks become final under attack.
        let host_faults = draw_host_faults(&mut scenario.config.base, duration);
        if seed.is_multiple_of(2) {
            let actions = host_faults.into_iter().map(|(time, it)| (time, BitcoinAction::Host(it)));
            scenario.actions.extend(actions);
        }
        scenario.actions.retain(|(time, _)| *time < duration);
        scenario.actions.sort_by_key(|(time, _)| *time);
        // Each checkpoint covers a bounded part of a long fork, and takes up to 2 s.
        let base = &mut scenario.config.base;
        for (_, action) in &scenario.actions {
            if let BitcoinAction::ReleaseFork { lead, .. } | BitcoinAction::FeedFork { lead, .. } =
                action
            {
                base.heal_timeout +=
                    Duration::from_secs(2 * lead / u64::from(base.parameters.max_epoch_blocks));
            }
        }
        if seed % SLOW_CHAIN_SEED_PERIOD == SLOW_CHAIN_SEED_PERIOD - 1 {
            scenario.convert_to_slow_chain();
        }
        scenario
    }

    fn convert_to_slow_chain(&mut self) {
        use BitcoinAction::*;
        let (base, factor) = (&mut self.config.base, SLOW_CHAIN_TIME_FACTOR);
        let old =
            std::mem::replace(&mut base.parameters, Network::Litecoin.create_default_parameters());
        let rate_factor = old.block_interval_ms as f64 / base.parameters.block_interval_ms as f64;
        let lock_margin = Duration::from_millis(base.parameters.stake.lock_time_ms);
        let convert_lock_end = |end: &mut Duration| *end = *end * factor + lock_margin;
        base.nodes.iter_mut().for_each(|node| node.block_rate *= rate_factor);
        base.traffic.deposits_per_second *= rate_factor;
        base.heal_timeout *= factor;
        self.duration *= factor;
        self.config.genesis_time *= factor;
        self.config.payments_per_second *= rate_factor;
        self.config.machines.iter_mut().flat_map(|it| &mut it.lock_end).for_each(convert_lock_end);
        for (time, action) in &mut self.actions {
            *time *= factor;
            match action {
                Pause { duration, .. } | PauseNode { duration, .. } => *duration *= factor,
                SetBlockRate { block_rate, .. } => *block_rate *= rate_factor,
                LockStake { end, .. } => convert_lock_end(end),
                _ => {}
            }
        }
    }

    fn add_mempool_fault(&mut self, rng: &mut ChaCha8Rng) {
        use BitcoinAction::*;
        let machine = rng.random_range(0..self.config.machines.len() - 2);
        let start = rng.random_range(Duration::ZERO..self.duration);
        let end = start + Duration::from_secs(draw_item(rng, &[1, 8, 30]));
        if rng.random_bool(0.3) {
            let (depth, lead) = (draw_item(rng, &[1, 15, 60]), draw_item(rng, &[1, 20]));
            return self.actions.extend([
                (start, Kill { machine, is_power_loss: rng.random() }),
                (start, FeedFork { machine, depth, lead }),
                (end, Start { machine, disk: Medium::Intact }),
            ]);
        }
        let has_replacement = rng.random();
        let machines =
            if rng.random() { machine..machine + 1 } else { 0..self.config.machines.len() };
        for (time, min_fee_rate) in [(start, FULL_MEMPOOL_FEE_RATE), (end, 1)] {
            let policy = MempoolPolicy { min_fee_rate, has_replacement };
            self.actions.extend(
                machines.clone().map(|machine| (time, SetMempoolPolicy { machine, policy })),
            );
        }
    }

    fn add_fault(&mut self, rng: &mut ChaCha8Rng) {
        use BitcoinAction::*;
        let machine_count = self.config.machines.len();
        let (censor, honest_count) = (machine_count - 1, machine_count - 2);
        let (machine, start) =
            (rng.random_range(0..honest_count), rng.random_range(Duration::ZERO..self.duration));
        let duration = Duration::from_millis(draw_item(rng, &[100, 2000, 8000, 30_000]));
        let role = draw_item(
            rng,
            &[NodeRole::Enforcing, NodeRole::Enforcing, NodeRole::Border, NodeRole::FinalOnly],
        );
        // Machine 1 keeps both its disks, so that every final block has a copy.
        let may_lose_data = machine != 1;
        let disk = if may_lose_data {
            draw_item(rng, &[Medium::Intact, Medium::Backup, Medium::Empty])
        } else {
            Medium::Intact
        };
        let node_disks = [NodeDisk::Flushed, NodeDisk::Reindexed, NodeDisk::Empty];
        let node_disk = draw_item(rng, &node_disks[..2 + usize::from(may_lose_data)]);
        let roles = [NodeRole::Enforcing, NodeRole::Border, NodeRole::FinalOnly];
        let stop_machine = |machine| {
            let kills = roles.map(|role| KillNode { machine, role });
            Vec::from_iter([Kill { machine, is_power_loss: true }].into_iter().chain(kills))
        };
        let start_machine = |machine, disk, node_disk| {
            let starts = roles.map(|role| StartNode { machine, role, disk: node_disk });
            Vec::from_iter([Start { machine, disk }].into_iter().chain(starts))
        };
        let (at_start, at_end): (Vec<_>, Vec<_>) = match rng.random_range(0..13) {
            0 | 1 => {
                (vec![Kill { machine, is_power_loss: rng.random() }], vec![Start { machine, disk }])
            }
            2 => (
                vec![KillNode { machine, role }],
                vec![StartNode { machine, role, disk: node_disk }],
            ),
            3 => (stop_machine(machine), start_machine(machine, disk, node_disk)),
            4 => (
                (0..machine_count).flat_map(stop_machine).collect(),
                (0..machine_count)
                    .flat_map(|it| start_machine(it, Medium::Intact, NodeDisk::Flushed))
                    .collect(),
            ),
            5 => (vec![Pause { machine, duration }], vec![TakeBackup { machine }]),
            6 => (vec![PauseNode { machine, role, duration }], vec![TakeBackup { machine }]),
            7 => {
                let sides = (0..machine_count).map(|_| rng.random_range(0..2)).collect();
                let partition =
                    Partition { sides, is_one_way: rng.random_bool(0.3), holds_frames: false };
                (vec![SetPartition(Some(partition))], vec![SetPartition(None)])
            }
            8 | 9 => (
                vec![ReleaseFork {
                    depth: draw_item(rng, &[1, 5, 15, 60]),
                    lead: draw_item(rng, &[1, 30, 700]),
                }],
                vec![],
            ),
            10 => (
                vec![SetBlockRate { machine: censor, block_rate: 4.7 }],
                vec![PushInvalidSibling { machine }],
            ),
            11 => (
                vec![PushInvalidSibling { machine }],
                vec![ReportDoubleSigner { machine, offender: 2 }],
            ),
            _ => {
                let amount = 100 * self.config.base.parameters.minimum_stake.0;
                (
                    vec![LockStake {
                        machine: honest_count - 1,
                        amount,
                        end: start + 4 * self.duration,
                    }],
                    vec![],
                )
            }
        };
        self.actions.extend(at_start.into_iter().map(|action| (start, action)));
        self.actions.extend(at_end.into_iter().map(|action| (start + duration, action)));
    }

    /// Runs the faults and the healed phase. A panic becomes an error of the outcome.
    pub fn run(&self) -> Outcome {
        catch_panic(|| {
            let mut simulation = BitcoinSimulation::new(self.config.clone());
            for (time, action) in &self.actions {
                simulation.schedule_action(*time, action.clone());
            }
            simulation.run_for(self.duration);
            simulation.finish()
        })
    }
}
