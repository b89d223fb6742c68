//! A scenario's node: the runtime of `pawl node`, with wrappers around its engine.

mod observer;
mod participant;
mod shaper;
mod wrapper;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use pawl_engine::{Engine, EngineConfig, Protocol};
use pawl_node::{NodeHooks, StartContext, run_node};

use crate::{
    files::read_json,
    layout::{CONFIG_FILE, get_node_directory},
    recorder::Recorder,
    scenario::Plan,
};

/// The file in a network's directory from which its nodes read the plan.
pub const PLAN_FILE: &str = "plan.json";

struct ScenarioHooks {
    network_directory: PathBuf,
    node_index: usize,
}

impl NodeHooks for ScenarioHooks {
    fn adjust_config(&mut self, config: &mut EngineConfig) {
        // Mining starts with the scenario's clock.
        config.hash_rate = 0.0;
    }

    fn wrap_engine(
        &mut self,
        engine: Engine,
        context: StartContext<'_>,
    ) -> Result<Box<dyn Protocol>> {
        let node_index = self.node_index;
        let plan: Plan = read_json(&self.network_directory.join(PLAN_FILE))?;
        ensure!(node_index < plan.nodes.len(), "the plan has no node {node_index}");
        let directory = self.network_directory.join(get_node_directory(node_index));
        let recorder = Recorder::open(&directory, plan.is_distributed())?;
        Ok(Box::new(wrapper::ScenarioNode::new(engine, &context, &plan, node_index, recorder)?))
    }
}

/// Runs one node of the scenario whose network is in `network_directory`, until SIGTERM.
pub fn run_scenario_node(network_directory: &Path, node_index: usize) -> Result<()> {
    let config_path = network_directory.join(get_node_directory(node_index)).join(CONFIG_FILE);
    run_node(
        &config_path,
        ScenarioHooks { network_directory: network_directory.into(), node_index },
    )
}
