//! Malicious signers: intercepts the messages of an honest engine.

mod collector;
mod config;
mod private_branch;
mod proposer;
mod slow_proposer;
mod voter;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

pub use config::{Behavior, SignerConfig};
use pawl_agreement::{Proposal, VoterMessage};
use pawl_certificate::{Hash, PublicKey, hash_value};
use pawl_chain::Genesis;
use pawl_engine::{
    ConnectionId, Engine, EngineError, Input, LinkMessage, MAX_FRAME_MESSAGES, Message, Output,
    Protocol,
};
use pawl_signer::SecretKey;
use slow_proposer::SlowProposerState;

use crate::{Activity, Adversary, Report, Setup};

type SignerResult<T = ()> = Result<T, EngineError>;

/// A checkpoint height and a round.
type Position = (u64, u32);

/// A signing node that rewrites its engine's messages and forges others with the raw key.
pub struct MaliciousSigner {
    engine: Engine,
    chain_id: Hash,
    difficulty: u64,
    config: SignerConfig,
    key: Arc<dyn SecretKey>,
    setup: Setup,
    /// The signer forges nothing for the heights from 1 to this one.
    last_honest_height: u64,
    /// The members that get the forged side of an equivocation. Empty if it is not targeted.
    victim_keys: BTreeSet<PublicKey>,
    now: Duration,
    /// The signing key that each peer claimed in its `Hello`.
    signer_links: BTreeMap<ConnectionId, PublicKey>,
    /// The next height to be certified, as of the last input.
    height: u64,
    /// What replaces the engine's proposal in one round. Each recipient gets one of them.
    forged_proposals: Option<(Position, Vec<Proposal>)>,
    /// Earlier messages, for [`Behavior::ReplayedVotes`].
    message_history: VecDeque<Arc<VoterMessage>>,
    /// The deviations at `height` and later that have been reported.
    reported: BTreeSet<(Position, Behavior)>,
    slow_proposer: SlowProposerState,
    outputs: VecDeque<Output>,
    reports: VecDeque<Report>,
}

impl MaliciousSigner {
    /// Wraps `engine`, whose signer holds `key`. The engine may also mine, honestly.
    pub fn new(
        engine: Engine,
        genesis: &Genesis,
        config: SignerConfig,
        key: Arc<dyn SecretKey>,
        setup: Setup,
    ) -> Self {
        Self {
            engine,
            chain_id: genesis.compute_chain_id(),
            difficulty: genesis.parameters.difficulty,
            config,
            key,
            setup,
            last_honest_height: 0,
            victim_keys: BTreeSet::new(),
            now: Duration::ZERO,
            signer_links: BTreeMap::new(),
            height: 0,
            forged_proposals: None,
            message_history: VecDeque::new(),
            reported: BTreeSet::new(),
            slow_proposer: SlowProposerState::default(),
            outputs: VecDeque::new(),
            reports: VecDeque::new(),
        }
    }

    /// Keeps the signer's proposals and votes honest up to the checkpoint `height`, which this node
    /// or its peers may not have reached yet.
    pub fn set_last_honest_height(&mut self, height: u64) {
        self.last_honest_height = height;
    }

    /// Targets each equivocation: the members with `keys` get the forged proposal or votes, and the others
    /// the original.
    pub fn set_victim_keys(&mut self, keys: BTreeSet<PublicKey>) {
        self.victim_keys = keys;
    }

    /// Returns whether `connection` gets the forged side of an equivocation, if that is targeted.
    fn is_victim(&self, connection: ConnectionId) -> Option<bool> {
        let key = self.signer_links.get(&connection);
        let is_listed = key.is_some_and(|key| self.victim_keys.contains(key));
        (!self.victim_keys.is_empty()).then_some(is_listed)
    }

    fn is_enabled(&self, behavior: Behavior) -> bool {
        let SignerConfig { start, end, behaviors } = &self.config;
        let time = self.now.checked_sub(self.setup.origin);
        time.is_some_and(|time| (*start..end.unwrap_or(Duration::MAX)).contains(&time))
            && behaviors.contains(&behavior)
    }

    /// Returns a pseudorandom hash that depends only on the seed, `purpose` and `position`, so
    /// that a retransmission is treated like the original.
    fn derive_hash(&self, purpose: &str, position: Position) -> Hash {
        hash_value("pawl/adversary", &(self.setup.random_seed, purpose, position))
    }

    /// Returns a pseudorandom index below `count`, or 0 if `count` is 0.
    fn draw_index(&self, purpose: &str, position: Position, count: usize) -> usize {
        let Hash([first, second, third, ..]) = self.derive_hash(purpose, position);
        u32::from_be_bytes([0, first, second, third]) as usize % count.max(1)
    }

    /// Draws one of the enabled `candidates`.
    fn select_behavior(&self, candidates: &[Behavior], position: Position) -> Option<Behavior> {
        if (1..=self.last_honest_height).contains(&position.0) {
            return None;
        }
        let enabled = Vec::from_iter(candidates.iter().filter(|&&each| self.is_enabled(each)));
        enabled.get(self.draw_index("behavior", position, enabled.len())).map(|&&each| each)
    }

    fn report_activity(&mut self, activity: Activity) {
        let time = self.now.saturating_sub(self.setup.origin);
        self.reports.push_back(Report { time, activity });
    }

    /// Reports a deviation once per round.
    fn report_behavior(&mut self, behavior: Behavior, (height, round): Position) {
        if height >= self.height && self.reported.insert(((height, round), behavior)) {
            self.report_activity(Activity::Misbehaved { behavior, height, round });
        }
    }

    fn send_messages(&mut self, connection: ConnectionId, messages: &[Message]) {
        for frame in messages.chunks(MAX_FRAME_MESSAGES) {
            self.outputs.push_back(Output::Send { connection, messages: frame.to_vec() });
        }
    }

    fn observe_input(&mut self, input: &Input) {
        match input {
            Input::Disconnected { connection } => {
                self.signer_links.remove(connection);
            }
            Input::Received { connection, messages } => {
                for message in messages {
                    match message {
                        Message::Link(LinkMessage::Hello(hello)) => {
                            let key = hello.address_record.as_ref().map(|it| it.record.public_key);
                            self.signer_links.extend(key.map(|key| (*connection, key)));
                        }
                        Message::Voter(message) => self.observe_message(*connection, message),
                        _ => {}
                    }
                }
            }
            _ => {}
        }
    }

    fn intercept_outputs(&mut self) -> SignerResult {
        while let Some(output) = self.engine.poll_output() {
            let Output::Send { connection, messages } = output else {
                if let Output::Disconnect { connection, .. } = &output {
                    self.signer_links.remove(connection);
                }
                self.outputs.push_back(output);
                continue;
            };
            let mut rewritten = Vec::new();
            for message in messages {
                match self.hide_quorums(connection, message) {
                    Some(Message::Voter(message)) => {
                        let replay = self.select_replay(&message);
                        let message = self.rewrite_message(connection, message)?;
                        rewritten.extend(message.into_iter().chain(replay).map(Message::Voter));
                    }
                    other => rewritten.extend(other),
                }
            }
            let messages = rewritten.into_iter().filter_map(|it| self.hold_message(connection, it));
            let messages = Vec::from_iter(messages);
            self.send_messages(connection, &messages);
        }
        Ok(())
    }

    fn rewrite_message(
        &mut self,
        connection: ConnectionId,
        message: Arc<VoterMessage>,
    ) -> SignerResult<Option<Arc<VoterMessage>>> {
        match &*message {
            VoterMessage::Proposal(proposal) => {
                let proposal = self.rewrite_proposal(connection, proposal)?;
                Ok(proposal.map(|proposal| Arc::new(VoterMessage::Proposal(Box::new(proposal)))))
            }
            _ => Ok(self.rewrite_vote(message)),
        }
    }
}

impl Protocol for MaliciousSigner {
    type Backend = pawl_engine::DagBackend;
    type Engine = Engine;

    fn handle_input(&mut self, now: Duration, mut input: Input) -> SignerResult {
        self.now = now;
        self.release_messages();
        self.lower_reports(&mut input)?;
        self.observe_input(&input);
        self.engine.handle_input(now, input)?;
        let height = self.engine.get_election().get_context().parent.height + 1;
        if height > self.height {
            self.height = height;
            self.reported.retain(|((reported_height, _), _)| *reported_height >= height);
            self.slow_proposer.enter_height(height, now);
            self.propose_early()?;
        }
        self.intercept_outputs()
    }

    fn poll_output(&mut self) -> Option<Output> {
        // The engine's queue is non-empty only after a client operation, which casts no vote.
        self.outputs.pop_front().or_else(|| self.engine.poll_output())
    }

    fn get_deadline(&self) -> Duration {
        self.engine.get_deadline().min(self.slow_proposer.get_deadline())
    }

    fn get_engine(&mut self) -> &mut Engine {
        &mut self.engine
    }
}

impl Adversary for MaliciousSigner {
    fn poll_report(&mut self) -> Option<Report> {
        self.reports.pop_front()
    }
}
