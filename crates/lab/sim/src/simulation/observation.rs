//! Watches the nodes: events, status answers, adversaries' reports and coverage.

use std::time::Duration;

use pawl_adversary::Activity;
use pawl_api::Status;
use pawl_certificate::Certificate;
use pawl_engine::{Event, Protocol};
use pawl_history::Event as HistoryEvent;

use super::Simulation;

impl Simulation {
    /// `turn_end` is when the turn that emitted `event` ends, and its frames leave.
    pub(super) fn observe_event(&mut self, node: usize, event: Event, turn_end: Duration) {
        let is_honest = self.nodes[node].is_honest;
        for event in self.chain.observers[node].describe_event(&event) {
            // A block exists from the end of the turn that mines it, and its delay starts no earlier.
            let is_block = matches!(event, HistoryEvent::BlockMined { .. });
            let time = if is_block { turn_end } else { self.now };
            self.chain.recorder.record_event(time.max(self.now), event);
        }
        if let Event::BlockMined { hash, .. } | Event::BlockReceived { hash, .. } = event {
            self.nodes[node].disk.lock_state().record_block(hash);
        }
        match event {
            Event::BlockMined { transaction_count, .. } => {
                self.outcome.coverage.add_count("mined_transactions", transaction_count as u64);
            }
            Event::BlockReceived { hash, .. } if !self.config.is_malicious_miner(node) => {
                self.chain.recorder.record_receipt(self.now, &hash)
            }
            Event::Reorg { depth } if is_honest => {
                self.outcome.coverage.increment(if depth < 10 {
                    "reorgs"
                } else {
                    "reorgs_of_10_or_more_blocks"
                });
            }
            Event::SnapshotInstalled { .. } => {
                self.reset_pruning_check(node);
                self.outcome.coverage.increment("snapshots_installed")
            }
            Event::ForkRefused(_) if is_honest => self.outcome.coverage.increment("forks_refused"),
            Event::Finalized { certificate, committee } => {
                if is_honest {
                    self.chain.recorder.record_certificate(self.now, &certificate, &committee);
                }
                self.check_signer_policies(node, &certificate.checkpoint, &committee);
                if certificate.checkpoint.height > self.chain.final_height {
                    self.observe_new_checkpoint(&certificate);
                }
            }
            Event::MemberIgnored { member, reason } => {
                let is_malicious = (0..self.nodes.len()).any(|other| {
                    !self.nodes[other].is_honest && self.get_public_key(other) == Some(member)
                });
                if is_malicious {
                    self.outcome.coverage.increment("malicious_members_ignored");
                } else if is_honest && self.config.max_faulty_seats.is_some() {
                    let description = format!("ignored honest member {member}: {reason}");
                    self.report_error("FalseBlame", node, description);
                }
            }
            Event::Conflict { reason } if is_honest => {
                self.outcome.coverage.increment("conflicts");
                let (description, nodes) = (reason.to_string(), vec![node as u32]);
                self.chain
                    .recorder
                    .record_event(self.now, HistoryEvent::Fault { description, nodes });
            }
            _ => {}
        }
    }

    fn observe_new_checkpoint(&mut self, certificate: &Certificate) {
        let checkpoint = &certificate.checkpoint;
        self.chain.final_height = checkpoint.height;
        self.chain.freshness.record_height(self.now, checkpoint.height);
        if checkpoint.required_block.is_some() {
            self.outcome.defense_start.get_or_insert(self.now);
        }
        let max_block_count = self.config.parameters.max_epoch_blocks;
        let properties = [
            ("checkpoints", true),
            ("checkpoints_after_round_change", checkpoint.round > 0),
            ("checkpoints_with_requirement", checkpoint.required_block.is_some()),
            ("checkpoints_at_block_limit", checkpoint.block_count == max_block_count),
            ("handoffs", checkpoint.committee_hash != checkpoint.next_committee_hash),
        ];
        for (name, is_present) in properties {
            self.outcome.coverage.add_count(name, is_present.into());
        }
    }

    pub(super) fn collect_adversary_reports(&mut self, node: usize) {
        while let Some(report) = self.nodes[node].process.as_mut().and_then(|it| it.poll_report()) {
            self.print_trace(node, &report);
            if let Some(event) = self.chain.observers[node].describe_activity(&report.activity) {
                self.chain.recorder.record_event(self.now, event);
            }
            let name = match report.activity {
                Activity::BlockMined { block, .. } => {
                    // A signer may be honest in a later term, so its own blocks count as public.
                    if self.config.is_malicious_miner(node) {
                        self.chain.recorder.withhold_block(block.hash);
                    }
                    continue;
                }
                Activity::CheckpointSigned { height, .. } => {
                    if self.chain.budget.is_honest_at(node, height) {
                        let message =
                            format!("forged votes at height {height}, outside the budget");
                        self.report_error("FaultBound", node, message);
                    }
                    continue;
                }
                Activity::DoubleSpent(_) => "double_spend_on_fork",
                Activity::Released(ref release) if release.is_live => "live_fork_release",
                Activity::Released(_) => "dead_fork_release",
                Activity::Replayed { .. } => "fork_replay",
                Activity::Misbehaved { .. } => "signer_misbehavior",
                _ => "other_adversary_activity",
            };
            self.outcome.faults.increment(name);
            self.outcome.adversary_reports.push((node, report));
        }
    }

    /// Asks a node for its status, as a client would. `None` if it is stopped or paused.
    pub fn query_status(&mut self, node: usize) -> Option<Status> {
        self.nodes[node].is_responsive().then_some(())?;
        let (status, is_durable) = self.call_process(node, |process, reading| {
            let engine = process.get_engine();
            let status = engine.query(reading)?.map(|queries| queries.status);
            let is_durable = status.is_some();
            Ok((status.map_or_else(|| engine.report_status(reading), Ok)?, is_durable))
        })?;
        self.record_unreported_certificates(node, status.checkpoint_height)?;
        self.nodes[node].final_height = status.checkpoint_height;
        // A crash may have omitted the event.
        self.chain.final_height = self.chain.final_height.max(status.checkpoint_height);
        self.chain.freshness.record_height(self.now, status.checkpoint_height);
        // A client's query waits until the executed checkpoints are durable.
        if is_durable && self.nodes[node].is_honest {
            self.check_freshness(node, &status);
        }
        if self.nodes[node].is_honest {
            let event = self.chain.observers[node].describe_status(&status);
            self.chain.recorder.record_event(self.now, event);
        }
        Some(status)
    }

    /// Reads the certificates up to `final_height` for which `node` emitted no event, because it
    /// crashed between their sync and its completion. `None` if the process does not survive that.
    fn record_unreported_certificates(&mut self, node: usize, final_height: u64) -> Option<()> {
        let is_honest = self.nodes[node].is_honest;
        for height in (self.nodes[node].final_height + 1..=final_height).filter(|_| is_honest) {
            let stored = self.call_process(node, |process, _| {
                let chain = process.get_engine().get_certificates();
                Ok(chain.get_certificate(height)?.zip(chain.get_committee(height)?))
            })?;
            if let Some((certificate, committee)) = stored {
                self.chain.recorder.record_certificate(self.now, &certificate, &committee);
            }
        }
        Some(())
    }
}
