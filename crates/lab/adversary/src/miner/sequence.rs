//! Switches between strategies, and pauses between them.

use std::time::Duration;

use super::{Attack, MinerResult, Stage, context::Context, create_attack};

pub(super) struct Sequence {
    stages: Vec<Stage>,
    next_index: usize,
    /// `None` in a pause.
    attack: Option<Box<dyn Attack>>,
    end_time: Duration,
}

impl Sequence {
    pub fn new(stages: Vec<Stage>) -> Self {
        Self { stages, next_index: 0, attack: None, end_time: Duration::ZERO }
    }
}

impl Attack for Sequence {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        self.attack.as_mut().map_or(Ok(()), |attack| attack.mine_block(context))
    }

    fn release_blocks(&mut self, context: &mut Context) -> MinerResult {
        if context.now >= self.end_time && !self.stages.is_empty() {
            self.finish_attack(context)?;
            let stage = &self.stages[self.next_index];
            self.attack = stage.strategy.as_ref().map(create_attack);
            self.end_time = context.now.saturating_add(stage.duration);
            self.next_index = (self.next_index + 1) % self.stages.len();
        }
        self.attack.as_mut().map_or(Ok(()), |attack| attack.release_blocks(context))
    }

    fn finish_attack(&mut self, context: &mut Context) -> MinerResult {
        self.attack.as_mut().map_or(Ok(()), |attack| attack.finish_attack(context))
    }

    fn is_tip_triggered(&self) -> bool {
        self.attack.as_ref().is_some_and(|attack| attack.is_tip_triggered())
    }
}
