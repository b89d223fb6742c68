//! Connects the built-in chain to the host.

use std::time::Duration;

use pawl_adversary::{MaliciousMiner, MaliciousSigner, Participant, Setup};
use pawl_engine::{
    DagMessage, Engine, EngineConfig, EngineError, Event, Input, Message, Resources, Response,
};
use rand::RngExt;

use super::{BuiltinChain, Simulation, Task, changes::START_TIME};
use crate::{Action, Role, host::SimulatedChain, node::compute_address};

impl SimulatedChain for BuiltinChain {
    type Process = Participant;
    type Task = Task;

    const START_TIME: Duration = START_TIME;

    fn open_process(
        simulation: &mut Simulation,
        node: usize,
        mut config: EngineConfig,
        resources: &Resources,
        now: Duration,
    ) -> Result<Participant, EngineError> {
        let (machine, settings) = (&simulation.nodes[node], &simulation.config.nodes[node]);
        let Self { genesis, budget, .. } = &simulation.chain;
        let hash_rate = settings.block_rate * simulation.config.parameters.difficulty as f64;
        if simulation.config.is_malicious_miner(node) {
            // An attacker does not depend on gossip to find its targets.
            config.bootstrap_addresses = (0..simulation.nodes.len()).map(compute_address).collect();
        } else {
            config.hash_rate = hash_rate;
        }
        if let Some(rate) = simulation.config.max_transaction_push_rate {
            config.max_transaction_push_rate = rate;
        }
        config.always_uses_state_jobs = simulation.config.always_uses_state_jobs;
        if let Some(batching) = simulation.config.transaction_batching {
            (config.transaction_batch_delay, config.transaction_push_count) = batching;
        }
        let engine = Engine::open(config, genesis, resources, now)?;
        let setup = Setup { origin: machine.clock.origin, random_seed: simulation.rng.random() };
        Ok(match settings.role.clone() {
            Role::MaliciousMiner(mut attack) => {
                attack.start = attack.start.max(simulation.now);
                let miner = MaliciousMiner::new(engine, genesis, attack, hash_rate, setup);
                Participant::Miner(Box::new(miner))
            }
            Role::MaliciousSigner(attack) if budget.may_misbehave(node) => {
                let key = machine.key.clone().expect("a malicious signer needs has_key");
                let mut signer = MaliciousSigner::new(engine, genesis, attack, key, setup);
                signer.set_last_honest_height(budget.find_last_honest_height(node).unwrap_or(0));
                Participant::Signer(Box::new(signer))
            }
            _ => Participant::Honest(Box::new(engine)),
        })
    }

    fn run_task(simulation: &mut Simulation, task: Task) {
        match task {
            Task::CreateDeposit { generation } => simulation.continue_traffic(generation),
            Task::Submit { request } => simulation.submit_request(request),
            Task::ContinueFlood => simulation.continue_flood(),
        }
    }

    fn apply_action(simulation: &mut Simulation, action: Action) {
        simulation.apply_action(action);
    }

    fn run_probe(simulation: &mut Simulation) {
        simulation.sample_freshness();
        if let Some(node) = simulation.draw_responsive_node() {
            simulation.query_status(node);
        }
        simulation.release_recovered_guards();
        simulation.stop_failing_nodes();
        simulation.check_consumers();
    }

    fn get_message_name(message: &DagMessage) -> &'static str {
        match message {
            DagMessage::Announce(_) => "announce",
            DagMessage::Acknowledge(_) => "acknowledge",
            DagMessage::Transactions(_) => "transactions",
            DagMessage::TransactionIds(_) => "transaction_ids",
            DagMessage::Request { .. } => "request",
            DagMessage::Response { .. } => "response",
        }
    }

    fn create_refusal(message: &DagMessage) -> Option<DagMessage> {
        let DagMessage::Request { id, .. } = *message else { return None };
        Some(DagMessage::Response { id, response: Response::Unavailable })
    }

    fn alter_frame(
        simulation: &mut Simulation,
        sender: usize,
        receiver: usize,
        messages: &mut Vec<Message>,
    ) {
        for message in &*messages {
            if let Message::Chain(message) = message {
                let count: usize = message.get_transaction_lists().iter().map(Vec::len).sum();
                simulation.outcome.messages.add_count("transaction_copies", count as u64);
            }
        }
        simulation.falsify_leases(sender, messages);
        simulation.corrupt_frame(sender, receiver, messages);
    }

    fn deliver_requests(simulation: &mut Simulation, node: usize, requests: &[usize]) {
        simulation.deliver_requests(node, requests);
    }

    fn observe_input(simulation: &mut Simulation, node: usize, input: &Input) {
        let time_ns = simulation.now.as_nanos() as u64;
        simulation.chain.recorder.update_fingerprint(time_ns ^ (node as u64) << 48);
        let Input::Received { messages, .. } = input else { return };
        for message in messages {
            if let Message::Chain(message) = message {
                let lists = message.get_transaction_lists();
                lists.iter().for_each(|it| simulation.charge_transactions(node, it));
            }
        }
    }

    fn observe_process(simulation: &mut Simulation, node: usize) {
        simulation.collect_adversary_reports(node);
    }

    fn observe_event(simulation: &mut Simulation, node: usize, event: Event, turn_end: Duration) {
        simulation.observe_event(node, event, turn_end);
    }

    fn collect_results(simulation: &mut Simulation, node: usize) {
        simulation.collect_submission_results(node);
    }

    fn observe_turn_end(simulation: &mut Simulation, node: usize, has_finalized: bool) {
        simulation.update_budget(node);
        if has_finalized && simulation.nodes[node].is_honest {
            simulation.record_final_locks(node);
            simulation.check_pruning(node);
            simulation.credit_deposits(node);
        }
    }

    fn observe_stop(simulation: &mut Simulation, node: usize, queued_requests: Vec<usize>) {
        simulation.fail_requests(node, queued_requests);
        simulation.record_quorum_change();
    }
}
