//! Resolves a scenario's groups and targets into node indexes, identically on every host.

use std::{collections::HashMap, ops::Range, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use pawl_certificate::hash_value;
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::{Action, Fault, Group, Role, Scenario, Target, derive_attacker_key};
use crate::{
    hosts::Hosts,
    layout::{Layout, Network, NodeLayout, create_funded_account},
    work_chain::{ChainHistory, WorkChainLayout},
};

pub const RUN_VERSION: u32 = 1;
/// Upper bound on the difference between the clocks of two hosts.
pub const HOST_CLOCK_ERROR: Duration = Duration::from_millis(250);
/// Random orders in which nodes are tried, to find some with exactly the requested seats.
const SEAT_SELECTION_ATTEMPT_COUNT: usize = 1000;
/// Upper bound on the nodes of a `bootstrap_group` that a node dials.
const MAX_EXTRA_BOOTSTRAP_COUNT: usize = 4;

/// The inputs that determine a run. Each host writes them to `run.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunSettings {
    pub version: u32,
    pub scenario: Scenario,
    pub seed: u64,
    pub hosts: Hosts,
    pub base_port: u16,
    /// When mining, traffic and the scenario's clock start.
    pub start_unix_ms: u64,
    /// The blocks up to the anchor, for a scenario with a `work_chain`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<ChainHistory>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PlannedNode {
    /// In the alphabetical order of the groups' names.
    pub group_index: u32,
    pub site_index: u8,
    /// Its seats in the genesis committee.
    pub seats: u32,
}

/// One occurrence of a fault.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlannedFault {
    pub name: String,
    pub start: Duration,
    /// `None` if it lasts to the end of the run.
    pub end: Option<Duration>,
    /// Sorted indexes of the target's nodes.
    pub nodes: Vec<usize>,
    /// Sorted indexes of the nodes of [`Action::get_other_side`].
    pub other_nodes: Vec<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub settings: RunSettings,
    pub nodes: Vec<PlannedNode>,
    /// Sorted by `start`. Records name an occurrence by its index in this list.
    pub faults: Vec<PlannedFault>,
}

/// Splits `count * stake` by Zipf's law with the exponent `stake_skew`.
fn distribute_stake(group: &Group) -> Vec<u64> {
    let weights = (1..=group.count).map(|rank| (rank as f64).powf(-group.stake_skew));
    let mean_weight = weights.clone().sum::<f64>() / group.count as f64;
    // Rounding to 7 digits hides differences between the machines' implementations of `powf`.
    let scale =
        |weight: f64| u128::from(group.stake) * (weight / mean_weight * 1e6).round() as u128;
    weights.map(|weight| (scale(weight) / 1_000_000).try_into().unwrap_or(u64::MAX)).collect()
}

impl Scenario {
    pub fn count_nodes(&self) -> usize {
        self.groups.values().map(|group| group.count).sum()
    }

    /// Returns the indexes of a group's nodes. The group exists.
    pub fn get_group_range(&self, name: &str) -> Range<usize> {
        let earlier_groups = self.groups.iter().take_while(|(other, _)| other.as_str() != name);
        let first_index: usize = earlier_groups.map(|(_, group)| group.count).sum();
        first_index..first_index + self.groups[name].count
    }

    fn create_node_layouts(&self, group: &Group) -> impl Iterator<Item = NodeLayout> {
        let bootstrap_range = group.bootstrap_group.as_ref().map(|name| self.get_group_range(name));
        distribute_stake(group).into_iter().map(move |stake| NodeLayout {
            stake: (group.role == Role::Signer).then_some(stake),
            blocks_per_s: self.chain.blocks_per_s * group.hash_share / group.count as f64,
            extra_bootstrap_indexes: (bootstrap_range.clone().into_iter().flatten())
                .take(MAX_EXTRA_BOOTSTRAP_COUNT)
                .collect(),
            outbound_peer_count: group.outbound_peer_count,
            retention: group.retention,
        })
    }

    fn get_site_index(&self, group: &Group, index_in_group: usize) -> u8 {
        let names = &self.sites.names;
        let candidates = if group.sites.is_empty() { names } else { &group.sites };
        let site = candidates.get(index_in_group % candidates.len().max(1));
        names.iter().position(|name| Some(name) == site).unwrap_or(0) as u8
    }

    /// Returns every occurrence, sorted by start, without its nodes.
    fn list_occurrences(&self) -> Vec<PlannedFault> {
        let mut occurrences = Vec::new();
        for (name, fault) in &self.faults {
            let (count, interval) =
                fault.repeat.as_ref().map_or((1, Duration::ZERO), |it| (it.count, it.interval));
            let duration =
                fault.duration.or(fault.action.is_instantaneous().then_some(Duration::ZERO));
            occurrences.extend((0..count).map(|index| {
                let start = fault.start + interval * index;
                let end = duration.map(|duration| start + duration);
                PlannedFault { name: name.clone(), start, end, nodes: vec![], other_nodes: vec![] }
            }));
        }
        occurrences.sort_by_key(|occurrence| occurrence.start);
        occurrences
    }
}

impl RunSettings {
    pub fn create_layout(&self) -> Result<Layout> {
        let RunSettings { ref scenario, seed, .. } = *self;
        let faults = scenario.list_occurrences();
        let mut extra_accounts = Vec::new();
        for (fault_index, fault) in faults.iter().enumerate() {
            if let Action::Mine { double_spend_count, .. } = scenario.faults[&fault.name].action {
                let keys = (0..double_spend_count).map(|it| derive_attacker_key(fault_index, it));
                extra_accounts.extend(keys.map(|key| create_funded_account(&key)));
            }
        }
        let groups = scenario.groups.values();
        Ok(Layout {
            seed,
            unix_time: match self.start_unix_ms {
                0 => std::time::UNIX_EPOCH.elapsed()?,
                start_unix_ms => Duration::from_millis(start_unix_ms),
            },
            parameters: scenario.create_parameters(),
            account_count: scenario.chain.account_count,
            extra_accounts,
            nodes: groups.clone().flat_map(|group| scenario.create_node_layouts(group)).collect(),
            hosts: self.hosts.clone(),
            base_port: self.base_port,
            checkpoint_interval: scenario.chain.checkpoint_interval,
            work_chain: self.history.clone().map(WorkChainLayout::from),
        })
    }
}

impl Plan {
    /// Derives the network and the plan.
    pub fn derive(settings: RunSettings) -> Result<(Self, Network)> {
        let layout = settings.create_layout()?;
        Self::derive_from_layout(settings, layout)
    }

    /// `layout` is that of `settings`, with what a work chain's nodes need to start.
    pub fn derive_from_layout(settings: RunSettings, layout: Layout) -> Result<(Self, Network)> {
        let (scenario, network) = (&settings.scenario, Network::derive(layout)?);
        let (faults, groups) = (scenario.list_occurrences(), scenario.groups.values());
        let members = network.committee.get_record().members.iter();
        let seats: HashMap<_, _> = members.map(|it| (Some(it.public_key), it.seats)).collect();
        let positions = (0..).zip(groups).flat_map(|(group_index, group)| {
            (0..group.count).map(move |index| (group_index, scenario.get_site_index(group, index)))
        });
        let create_node = |((group_index, site_index), key)| PlannedNode {
            group_index,
            site_index,
            seats: seats.get(&key).copied().unwrap_or(0),
        };
        let keys = network.manifest.nodes.iter().map(|node| node.public_key);
        let nodes = positions.zip(keys).map(create_node).collect();
        let mut plan = Self { settings, nodes, faults };
        for fault_index in 0..plan.faults.len() {
            let name = plan.faults[fault_index].name.clone();
            plan.resolve_targets(fault_index).with_context(|| format!("faults.{name}"))?;
        }
        Ok((plan, network))
    }

    pub fn get_scenario(&self) -> &Scenario {
        &self.settings.scenario
    }

    /// Returns whether the run spans several hosts, any of which may lose power.
    pub fn is_distributed(&self) -> bool {
        self.settings.hosts.get_count() > 1
    }

    pub fn get_definition(&self, fault: &PlannedFault) -> &Fault {
        &self.get_scenario().faults[&fault.name]
    }

    pub fn get_action(&self, fault: &PlannedFault) -> &Action {
        &self.get_definition(fault).action
    }

    pub fn get_group(&self, node_index: usize) -> &Group {
        let group_index = self.nodes[node_index].group_index as usize;
        self.get_scenario().groups.values().nth(group_index).expect("the plan numbered the groups")
    }

    /// Converts a time of the scenario to Unix time.
    pub fn to_unix_time(&self, time: Duration) -> Duration {
        Duration::from_millis(self.settings.start_unix_ms).saturating_add(time)
    }

    /// Returns the Unix times of an occurrence.
    pub fn get_interval(&self, fault: &PlannedFault) -> Range<Duration> {
        self.to_unix_time(fault.start)..self.to_unix_time(fault.end.unwrap_or(Duration::MAX))
    }

    /// Yields each occurrence whose target includes the node, with its index.
    pub fn iter_node_faults(
        &self,
        node_index: usize,
    ) -> impl Iterator<Item = (usize, &PlannedFault)> {
        let faults = self.faults.iter().enumerate();
        faults.filter(move |(_, fault)| fault.nodes.binary_search(&node_index).is_ok())
    }

    /// Returns whether the node is an adversary at any time.
    pub fn is_malicious(&self, node_index: usize) -> bool {
        self.iter_node_faults(node_index).any(|(_, fault)| self.get_action(fault).is_adversary())
    }

    fn resolve_targets(&mut self, fault_index: usize) -> Result<()> {
        let fault = &self.faults[fault_index];
        let Fault { target, action, .. } = self.get_definition(fault);
        if !action.has_target() {
            return Ok(());
        }
        let nodes = self.select_nodes(&fault.name, target, &[]).context("target")?;
        let other_nodes = match action.get_other_side() {
            Some((field, side)) => {
                self.select_nodes(&fault.name, side, &nodes).context(format!("action.{field}"))?
            }
            None => Vec::new(),
        };
        for earlier in &self.faults[..fault_index] {
            let overlaps = earlier.end.is_none_or(|end| end > fault.start);
            let is_conflict = match (self.get_action(earlier), action) {
                (Action::Mine { .. }, Action::Mine { .. }) => overlaps || earlier.nodes != nodes,
                (left, right) if left.is_adversary() && right.is_adversary() => true,
                (left, right) => overlaps && left.stops_processes() && right.stops_processes(),
            };
            if is_conflict
                && let Some(node) = earlier.nodes.iter().find(|it| nodes.binary_search(it).is_ok())
            {
                bail!("node {node} cannot also be the target of {}", earlier.name);
            }
        }
        (self.faults[fault_index].nodes, self.faults[fault_index].other_nodes) =
            (nodes, other_nodes);
        Ok(())
    }

    /// Returns the sorted nodes of `target`, none of which is in the sorted list `excluded`.
    fn select_nodes(&self, name: &str, target: &Target, excluded: &[usize]) -> Result<Vec<usize>> {
        let scenario = self.get_scenario();
        let ranges: Vec<_> = target.groups.iter().map(|it| scenario.get_group_range(it)).collect();
        let is_candidate = |index: &usize| {
            let site = scenario.sites.names.get(usize::from(self.nodes[*index].site_index));
            (ranges.is_empty() || ranges.iter().any(|range| range.contains(index)))
                && (target.sites.is_empty() || site.is_some_and(|it| target.sites.contains(it)))
                && excluded.binary_search(index).is_err()
        };
        let mut nodes: Vec<_> = (0..self.nodes.len()).filter(is_candidate).collect();
        let seed = hash_value("pawl/test-target", &(self.settings.seed, name));
        let mut random = ChaCha8Rng::from_seed(seed.0);
        if let Some(count) = target.node_count {
            ensure!(count <= nodes.len(), "node_count is {count}, but {} nodes match", nodes.len());
            nodes.shuffle(&mut random);
            nodes.truncate(count);
        }
        if let Some(seats) = target.seats {
            let select = |_| self.select_seats(&mut nodes, seats, &mut random);
            let selection = (0..SEAT_SELECTION_ATTEMPT_COUNT).find_map(select);
            nodes =
                selection.with_context(|| format!("found no nodes with exactly {seats} seats"))?;
        }
        ensure!(!nodes.is_empty(), "it selects no node");
        nodes.sort_unstable();
        Ok(nodes)
    }

    /// Takes, in a random order, each candidate whose seats still fit.
    fn select_seats(
        &self,
        candidates: &mut [usize],
        mut remaining_seats: u32,
        random: &mut ChaCha8Rng,
    ) -> Option<Vec<usize>> {
        candidates.shuffle(random);
        let take_seats = |&index: &usize| {
            let seats = self.nodes[index].seats;
            let fits = (1..=remaining_seats).contains(&seats);
            remaining_seats -= if fits { seats } else { 0 };
            fits
        };
        let selection = candidates.iter().copied().filter(take_seats).collect();
        (remaining_seats == 0).then_some(selection)
    }
}
