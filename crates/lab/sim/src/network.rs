//! The model of the links: who reaches whom, and how late.

use std::time::Duration;

use pawl_engine::DagMessage;
use pawl_gadget::Message;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{Config, VoteLoss};

/// What happens to each frame on every link.
#[derive(Clone, Debug, Default)]
pub struct Conditions {
    pub loss_probability: f64,
    pub duplication_probability: f64,
    /// Upper bound on a uniformly random further delay.
    pub jitter: Duration,
    /// Whether a frame may overtake an earlier one of its connection.
    pub reorders: bool,
    pub vote_loss: Option<VoteLoss>,
    /// Probability that a malicious node changes some bytes of a frame to an honest node.
    pub corruption_probability: f64,
}

#[derive(Clone, Debug)]
pub struct Partition {
    /// The side of each node.
    pub sides: Vec<u8>,
    /// Whether only the frames from a lower to a higher side are blocked.
    pub is_one_way: bool,
    /// Whether blocked frames arrive when the partition ends, as TCP would retransmit them.
    pub holds_frames: bool,
}

/// Gives a script control of the network. From the time, the sender, the receiver and one message,
/// it returns a further delay for that message, or `None` to drop it.
pub type FrameFilter<M = DagMessage> =
    Box<dyn FnMut(Duration, usize, usize, &Message<M>) -> Option<Duration>>;

/// Gives a script control of the malicious nodes. It may modify each message that one of them sends.
pub type MessageRewriter<M = DagMessage> = Box<dyn FnMut(&mut Message<M>)>;

pub(crate) struct Network<M> {
    pub conditions: Conditions,
    pub partition: Option<Partition>,
    pub node_lags: Vec<Duration>,
    pub filter: Option<FrameFilter<M>>,
    pub rewriter: Option<MessageRewriter<M>>,
    pub next_header_corruption_at: Duration,
    pub rng: ChaCha8Rng,
    sites: Vec<usize>,
    site_delays: Vec<Vec<Duration>>,
}

impl Partition {
    /// Returns a two-way partition that drops frames, between `group` and the other nodes.
    pub fn isolate_group(node_count: usize, group: &[usize]) -> Self {
        let sides = (0..node_count).map(|node| u8::from(group.contains(&node))).collect();
        Self { sides, is_one_way: false, holds_frames: false }
    }
}

impl<M> Network<M> {
    pub fn new(config: &Config, rng: ChaCha8Rng) -> Self {
        Self {
            conditions: config.conditions.clone(),
            partition: None,
            node_lags: vec![Duration::ZERO; config.nodes.len()],
            filter: None,
            rewriter: None,
            next_header_corruption_at: Duration::ZERO,
            rng,
            sites: config.nodes.iter().map(|node| node.site).collect(),
            site_delays: config.site_delays.clone(),
        }
    }

    pub fn is_blocked(&self, sender: usize, receiver: usize) -> bool {
        self.partition.as_ref().is_some_and(|partition| {
            let (from, to) = (partition.sides[sender], partition.sides[receiver]);
            from < to || (from > to && !partition.is_one_way)
        })
    }

    pub fn draw_delay(&mut self, sender: usize, receiver: usize) -> Duration {
        let jitter_ns = self.rng.random_range(0..=self.conditions.jitter.as_nanos() as u64);
        self.site_delays[self.sites[sender]][self.sites[receiver]]
            + self.node_lags[sender].max(self.node_lags[receiver])
            + Duration::from_nanos(jitter_ns)
    }

    /// Returns how many copies of a frame arrive.
    pub fn draw_copy_count(&mut self) -> usize {
        let Conditions { loss_probability, duplication_probability, .. } = self.conditions;
        let mut draw = |probability| probability > 0.0 && self.rng.random_bool(probability);
        if draw(loss_probability) { 0 } else { 1 + usize::from(draw(duplication_probability)) }
    }
}
