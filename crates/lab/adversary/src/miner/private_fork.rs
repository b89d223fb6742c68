//! The double-spend attack: a fork that is mined in private and released at once.

use std::time::Duration;

use super::{
    Attack, ForkPoint, MinerResult, PrivateForkConfig, ReleaseTrigger,
    context::{Context, Fork},
    payload::Payload,
    release::Replay,
};

pub(super) struct PrivateFork {
    config: PrivateForkConfig,
    attempt: Option<Attempt>,
    release_count: u32,
}

/// One fork, from its start to its release.
struct Attempt {
    fork: Fork,
    payload: Payload,
    start_time: Duration,
    base_timestamp: Duration,
}

impl PrivateFork {
    pub fn new(config: PrivateForkConfig) -> Self {
        Self { config, attempt: None, release_count: 0 }
    }

    fn start_attempt(&self, context: &mut Context) -> MinerResult<Attempt> {
        let dag = context.get_dag();
        let tip = dag.get_tip();
        let height = match self.config.fork_point {
            ForkPoint::Tip => tip.height,
            ForkPoint::BelowTip(depth) => tip.height.saturating_sub(depth),
            ForkPoint::BelowCheckpoint(depth) => dag.get_checkpoint().height.saturating_sub(depth),
            ForkPoint::Height(height) => height,
        };
        let mut fork = Fork::new(context.get_pivot_block(height)?.unwrap_or(tip));
        let summary = dag.get_summary(&fork.base.hash)?;
        let base_timestamp = Duration::from_millis(summary.map_or(0, |s| s.header.timestamp_ms));
        let timestamp = base_timestamp.saturating_sub(self.config.backdate);
        for _ in 0..self.config.premined_block_count {
            fork.blocks.push(context.mine_block(fork.get_tip(), Vec::new(), Vec::new(), timestamp));
        }
        let payload = Payload::new(&self.config);
        Ok(Attempt { fork, payload, start_time: context.mining_time, base_timestamp })
    }

    fn is_release_due(&self, attempt: &Attempt, context: &Context) -> MinerResult<bool> {
        let base = attempt.fork.base;
        let is_triggered = match self.config.release {
            ReleaseTrigger::AtEnd => false,
            ReleaseTrigger::Depth(depth) => {
                context.get_dag().get_tip().height.saturating_sub(base.height) >= depth
            }
            ReleaseTrigger::After(duration) => context.now >= attempt.start_time + duration,
            ReleaseTrigger::CompetitorEligible => {
                !context.is_extendable(base)?
                    || context
                        .get_competing_block(base)?
                        .is_some_and(|competitor| competitor.remaining_delay.is_zero())
            }
            ReleaseTrigger::CompetitorCertified => !context.is_extendable(base)?,
        };
        if !is_triggered {
            return Ok(false);
        }
        // One block of margin outweighs an honest block that is still in transit.
        let public_weight = context.measure_public_weight(context.find_fork_point(base)?.0)?;
        Ok(attempt.fork.blocks.len() as u64 > public_weight + 1)
    }
}

impl Attack for PrivateFork {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let Some(Attempt { fork, payload, start_time, base_timestamp }) = &mut self.attempt else {
            return Ok(());
        };
        let body = payload.create_body(context, fork.base)?;
        let timestamp = *base_timestamp + context.mining_time.saturating_sub(*start_time);
        let timestamp = timestamp.saturating_sub(self.config.backdate);
        fork.blocks.push(context.mine_block(fork.get_tip(), Vec::new(), body, timestamp));
        Ok(())
    }

    fn release_blocks(&mut self, context: &mut Context) -> MinerResult {
        if let Some(attempt) = &self.attempt
            && self.is_release_due(attempt, context)?
        {
            self.finish_attack(context)?;
        }
        if self.attempt.is_none() && !self.is_complete() {
            self.attempt = Some(self.start_attempt(context)?);
        }
        Ok(())
    }

    fn finish_attack(&mut self, context: &mut Context) -> MinerResult {
        let Some(Attempt { mut fork, .. }) = self.attempt.take() else { return Ok(()) };
        self.release_count += 1;
        if let Some(&tip) = fork.blocks.last() {
            let (interval, remaining_count) =
                (self.config.replay_interval, self.config.replay_count);
            context.sends_dead_headers = self.config.sends_dead_headers;
            context.announced_peer_count = self.config.announced_peer_count;
            context.eclipse.fork_tip = self.config.hides_certificates.then_some(tip);
            let next_time = context.now + interval;
            context.replays.push(Replay { tip, next_time, interval, remaining_count });
        }
        context.release_fork(&mut fork)
    }

    fn is_complete(&self) -> bool {
        self.release_count > 0 && !self.config.repeats
    }
}
