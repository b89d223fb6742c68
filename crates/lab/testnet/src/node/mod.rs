//! A scenario's node: the runtime of `pawl node`, with wrappers around its engine.

mod monitor;
mod observer;
mod participant;
mod shaper;
mod wrapper;

use std::path::Path;

use anyhow::{Result, ensure};
use pawl_node::{run_monitored_node, run_wrapped_node};

use crate::{
    files::read_json,
    layout::{CONFIG_FILE, get_node_directory},
    manifest::Manifest,
    recorder::Recorder,
    scenario::Plan,
};

/// The file in a network's directory from which its nodes read the plan.
pub const PLAN_FILE: &str = "plan.json";

/// Runs one node of the scenario whose network is in `network_directory`, until SIGTERM.
pub fn run_scenario_node(network_directory: &Path, node_index: usize) -> Result<()> {
    let directory = network_directory.join(get_node_directory(node_index));
    let plan: Plan = read_json(&network_directory.join(PLAN_FILE))?;
    ensure!(node_index < plan.nodes.len(), "the plan has no node {node_index}");
    let (config_path, recorder) =
        (directory.join(CONFIG_FILE), Recorder::open(&directory, plan.is_distributed())?);
    if plan.get_scenario().work_chain.is_some() {
        let monitor = monitor::ScenarioMonitor::new(
            &plan,
            &Manifest::load(network_directory)?,
            node_index,
            recorder,
        );
        drop(plan);
        return run_monitored_node(&config_path, Some(Box::new(monitor)));
    }
    run_wrapped_node(
        &config_path,
        Box::new(move |mut engine, context| {
            // Mining starts with the scenario's clock.
            engine.set_hash_rate(context.now, 0.0);
            Ok(Box::new(wrapper::ScenarioNode::new(engine, &context, &plan, node_index, recorder)?))
        }),
    )
}
