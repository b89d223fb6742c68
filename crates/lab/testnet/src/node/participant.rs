//! The honest or malicious state machine of a node, and the changes that the plan makes to it.

use std::{ops::Range, time::Duration};

use anyhow::{Context, Result};
use pawl_adversary::{
    ForkPoint, MaliciousMiner, MaliciousSigner, MinerConfig, Participant, Setup, SignerConfig,
    Strategy,
};
use pawl_certificate::hash_value;
use pawl_chain::Transaction;
use pawl_engine::Engine;
use pawl_engine::Protocol;
use pawl_node::{StartContext, signer_files::unlock_keystore};
use pawl_signer::SecretKey;

use crate::{
    layout::derive_signing_key,
    scenario::{Action, Plan, PlannedFault},
};

/// The start of an attack that never starts.
const NEVER: Duration = Duration::from_secs(1 << 32);

pub enum Change {
    SetHashRate(f64),
    SetClockOffset {
        offset_ms: i64,
    },
    SetAttack(MinerConfig),
    AddPrivateTransaction(Transaction),
    /// Only marks the start of a fault.
    StartMisbehaving,
}

pub struct TimedChange {
    pub unix_time: Duration,
    /// The fault that starts with this change.
    pub fault_index: Option<usize>,
    pub change: Change,
}

/// Builds one node's participant and changes.
pub struct Builder<'a> {
    pub context: &'a StartContext<'a>,
    pub plan: &'a Plan,
    pub node_index: usize,
}

impl Change {
    /// `unix_origin` is the true Unix time at monotonic time zero.
    pub fn apply_to(self, participant: &mut Participant, now: Duration, unix_origin: Duration) {
        match (self, participant) {
            (Change::SetAttack(config), Participant::Miner(miner)) => miner.set_attack(config),
            (Change::AddPrivateTransaction(transaction), Participant::Miner(miner)) => {
                miner.add_private_transactions(vec![transaction]);
            }
            (Change::SetHashRate(hash_rate), participant) => {
                participant.get_engine().set_hash_rate(now, hash_rate);
            }
            (Change::SetClockOffset { offset_ms }, participant) => {
                let offset = Duration::from_millis(offset_ms.unsigned_abs());
                let origin = if offset_ms < 0 {
                    unix_origin.saturating_sub(offset)
                } else {
                    unix_origin + offset
                };
                participant.get_engine().set_unix_time_origin(origin);
            }
            _ => {}
        }
    }
}

impl Builder<'_> {
    /// Returns the participant, and its changes in the order of their times.
    pub fn build_participant(&self, engine: Engine) -> Result<(Participant, Vec<TimedChange>)> {
        let mut faults = self.plan.iter_node_faults(self.node_index);
        let attack = faults.find(|(_, fault)| self.plan.get_action(fault).is_adversary());
        let mut changes = self.list_clock_changes();
        let participant = match attack.map(|(index, it)| (index, it, self.plan.get_action(it))) {
            Some((_, fault, Action::Mine { .. })) => {
                self.create_pool_node(engine, fault, &mut changes)
            }
            Some((fault_index, fault, Action::Misbehave { behaviors, .. })) => {
                changes.extend(self.list_hash_rate_changes());
                changes.push(self.create_start(fault_index, Change::StartMisbehaving));
                let Range { start, end } = self.get_monotonic_interval(fault);
                let config = SignerConfig { start, end: Some(end), behaviors: behaviors.clone() };
                let files = self
                    .context
                    .node_config
                    .signer
                    .as_ref()
                    .context("a misbehaving node needs a key")?;
                let keystore_file =
                    files.keystore_file.as_ref().context("a misbehaving node needs a local key")?;
                let (_, key) = unlock_keystore(keystore_file, files.password_file.as_deref())?;
                let setup = self.create_setup(self.node_index);
                let genesis = self.context.genesis;
                let mut signer =
                    MaliciousSigner::new(engine, genesis, config, std::sync::Arc::new(key), setup);
                let derive_key = |&index| derive_signing_key(self.plan.settings.seed, index);
                let victim_keys = fault.other_nodes.iter().map(derive_key);
                signer.set_victim_keys(victim_keys.map(|key| key.get_public_key()).collect());
                Participant::Signer(Box::new(signer))
            }
            _ => {
                changes.extend(self.list_hash_rate_changes());
                Participant::Honest(Box::new(engine))
            }
        };
        changes.sort_by_key(|change| change.unix_time);
        Ok((participant, changes))
    }

    fn get_monotonic_interval(&self, fault: &PlannedFault) -> Range<Duration> {
        let origin = self.context.engine_config.unix_time_origin;
        let Range { start, end } = self.plan.get_interval(fault);
        start.saturating_sub(origin)..end.saturating_sub(origin).min(NEVER)
    }

    fn create_setup(&self, node_index: usize) -> Setup {
        let seed = hash_value("pawl/test-adversary", &(self.plan.settings.seed, node_index as u64));
        Setup { origin: Duration::ZERO, random_seed: seed.0 }
    }

    fn create_start(&self, fault_index: usize, change: Change) -> TimedChange {
        let unix_time = self.plan.to_unix_time(self.plan.faults[fault_index].start);
        TimedChange { unix_time, fault_index: Some(fault_index), change }
    }

    /// Returns a change at the start of the run and at each start and end of the faults for which
    /// `get_value` has a value. `create_change` combines the values of those in force.
    fn list_level_changes<T: Copy>(
        &self,
        get_value: fn(&Action) -> Option<T>,
        create_change: impl Fn(Vec<T>) -> Change,
    ) -> Vec<TimedChange> {
        let select = |(index, fault)| {
            Some((index, self.plan.get_interval(fault), get_value(self.plan.get_action(fault))?))
        };
        let faults: Vec<_> =
            self.plan.iter_node_faults(self.node_index).filter_map(select).collect();
        let edges =
            faults.iter().flat_map(|(i, time, _)| [(time.start, Some(*i)), (time.end, None)]);
        let create_timed_change = |(unix_time, fault_index)| {
            let active = faults.iter().filter(|(_, interval, _)| interval.contains(&unix_time));
            let change = create_change(active.map(|(.., value)| *value).collect());
            TimedChange { unix_time, fault_index, change }
        };
        let run_start = (self.plan.to_unix_time(Duration::ZERO), None);
        [run_start].into_iter().chain(edges).map(create_timed_change).collect()
    }

    fn list_clock_changes(&self) -> Vec<TimedChange> {
        self.list_level_changes(
            |action| {
                if let Action::ClockSkew { offset_ms } = *action { Some(offset_ms) } else { None }
            },
            |offsets| Change::SetClockOffset {
                offset_ms: offsets.into_iter().fold(0, i64::saturating_add),
            },
        )
    }

    fn list_hash_rate_changes(&self) -> Vec<TimedChange> {
        let hash_rate = self.context.node_config.get_hash_rate();
        self.list_level_changes(
            |action| {
                if let Action::ScaleHashRate { factor } = *action { Some(factor) } else { None }
            },
            |factors| Change::SetHashRate(hash_rate * factors.iter().product::<f64>()),
        )
    }

    /// Returns whether several processes derive the same fork for `fault`: it reads nothing from the
    /// public chain but a fixed fork point, and gets no transaction while it is being mined.
    fn is_reproducible(&self, fault: &PlannedFault) -> bool {
        let Action::Mine { strategy: Strategy::PrivateFork(fork), .. } =
            self.plan.get_action(fault)
        else {
            return false;
        };
        let definitions = self.plan.get_scenario().faults.values();
        let mut stake_changes = definitions.filter_map(|other| other.action.get_stake_change());
        matches!(fork.fork_point, ForkPoint::Height(_))
            && !fork.copies_transactions
            && fork.double_spend_accounts.is_empty()
            && stake_changes.all(|change| change.branch.get_fork_name() != Some(&fault.name))
    }

    /// The pool's first node has its whole hash rate. The others mine the same fork if it is
    /// reproducible, and so release it to their own peers; if not, they only relay.
    fn create_pool_node(
        &self,
        engine: Engine,
        first_attack: &PlannedFault,
        changes: &mut Vec<TimedChange>,
    ) -> Participant {
        let Self { plan, node_index, context } = *self;
        let is_attack = |(_, fault): &(_, &PlannedFault)| plan.get_action(fault).is_adversary();
        let attacks: Vec<_> = plan.iter_node_faults(node_index).filter(is_attack).collect();
        let pool = &first_attack.nodes;
        let is_first = pool[0] == node_index;
        if !is_first && !attacks.iter().all(|(_, fault)| self.is_reproducible(fault)) {
            return Participant::Honest(Box::new(engine));
        }
        let idle = MinerConfig { start: NEVER, ..MinerConfig::new(Strategy::Censor) };
        let honest = MinerConfig { mines_honestly_when_idle: is_first, ..idle.clone() };
        let unix_time = plan.to_unix_time(Duration::ZERO);
        changes.push(TimedChange {
            unix_time,
            fault_index: None,
            change: Change::SetAttack(honest),
        });
        for item in plan.create_fault_transactions(&context.genesis.compute_chain_id()) {
            if let Some((name, transaction)) = item.private
                && attacks.iter().any(|(_, fault)| fault.name == name)
            {
                let change = Change::AddPrivateTransaction(transaction);
                changes.push(TimedChange {
                    fault_index: None,
                    ..self.create_start(item.fault_index, change)
                });
            }
        }
        let chain = &plan.get_scenario().chain;
        let total_hash_rate = chain.blocks_per_s * chain.difficulty as f64;
        for &(fault_index, fault) in &attacks {
            let Range { start, end } = self.get_monotonic_interval(fault);
            if let Action::Mine { strategy, rented_hash_share, .. } = plan.get_action(fault) {
                let config = MinerConfig {
                    start,
                    end: Some(end),
                    mines_honestly_when_idle: is_first,
                    rented_hash_rate: rented_hash_share * total_hash_rate,
                    strategy: strategy.clone(),
                };
                changes.push(self.create_start(fault_index, Change::SetAttack(config)));
            }
        }
        let groups = pool.iter().map(|&index| plan.get_group(index));
        let hash_share: f64 = groups.map(|group| group.hash_share / group.count as f64).sum();
        let miner = MaliciousMiner::new(
            engine,
            context.genesis,
            idle,
            hash_share * total_hash_rate,
            self.create_setup(pool[0]),
        );
        Participant::Miner(Box::new(miner))
    }
}
