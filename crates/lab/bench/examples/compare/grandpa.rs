//! `finality-grandpa` voters, with Ed25519 over the payload that Substrate signs.
//!
//! Votes go directly to all voters, without gossip, and commit messages are not sent. The votes that
//! arrive together are verified as one batch, with keys that are parsed once, and the voter is then
//! polled once. The CPU time excludes this harness. Unlike Pawl's, a voter does not know when a block
//! will become eligible. Every vote is signed. Only the first `SAMPLE_COUNT` voters verify signatures,
//! and the CPU time is theirs: all voters do the same work, and without timers 300 of them would need
//! many seconds of CPU for each virtual second.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    pin::Pin,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use finality_grandpa::{
    Chain, Equivocation, Error, HistoricalVotes, Precommit, Prevote, PrimaryPropose,
    round::State,
    voter::{Environment, RoundData, Voter},
    voter_set::VoterSet,
};
use futures::{
    FutureExt, Sink, SinkExt,
    channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded},
    future::{LocalBoxFuture, Ready, poll_fn, ready},
};
use parity_scale_codec::Encode;

use crate::workload::*;

const SAMPLE_COUNT: usize = 4;
const SET_ID: u64 = 0;

type Hash = [u8; 32];
type Id = [u8; 32];
type Signature = [u8; 64];
type Message = finality_grandpa::Message<Hash, u32>;
type SignedMessage = finality_grandpa::SignedMessage<Hash, u32, Signature, Id>;
type Commit = finality_grandpa::Commit<Hash, u32, Signature, Id>;
type Votes = HistoricalVotes<Hash, u32, Signature, Id>;
type Incoming = Result<SignedMessage, Error>;

/// Times from the start of a round.
#[derive(Clone, Copy)]
pub struct Timers {
    pub prevote: Duration,
    pub precommit: Duration,
}

enum Event {
    /// For all voters but its sender.
    Vote {
        sender: usize,
        round: u64,
        vote: Box<SignedMessage>,
    },
    Timer {
        index: usize,
    },
}

/// One voter's view, and what it has produced since it was last polled.
struct Host {
    id: Id,
    workload: Rc<Workload>,
    timers: Timers,
    now: Rc<Cell<Duration>>,
    round: Cell<u64>,
    inboxes: RefCell<BTreeMap<u64, UnboundedSender<Incoming>>>,
    /// Votes for rounds that the voter has not started.
    early_votes: RefCell<BTreeMap<u64, Vec<SignedMessage>>>,
    outbox: Rc<RefCell<Vec<(u64, Message)>>>,
    deadlines: RefCell<Vec<Duration>>,
    commits: RefCell<Vec<Commit>>,
}

impl Host {
    fn create_timer(&self, delay: Duration) -> LocalBoxFuture<'static, Result<(), Error>> {
        let (now, deadline) = (self.now.clone(), self.now.get() + delay);
        self.deadlines.borrow_mut().push(deadline);
        poll_fn(move |_| if now.get() >= deadline { Poll::Ready(Ok(())) } else { Poll::Pending })
            .boxed_local()
    }

    fn deliver_vote(&self, round: u64, vote: SignedMessage) {
        if round > self.round.get() {
            self.early_votes.borrow_mut().entry(round).or_default().push(vote);
        } else if let Some(inbox) = self.inboxes.borrow().get(&round) {
            // A round that has ended has no receiver.
            let _ = inbox.unbounded_send(Ok(vote));
        }
    }
}

impl Chain<Hash, u32> for Host {
    fn ancestry(&self, base: Hash, block: Hash) -> Result<Vec<Hash>, Error> {
        let (base, block) = (parse_block_height(&base), parse_block_height(&block));
        let ancestors = (base + 1..block).rev().map(compute_block_hash);
        if base < block { Ok(ancestors.collect()) } else { Err(Error::NotDescendent) }
    }
}

impl Environment<Hash, u32> for Host {
    type Timer = LocalBoxFuture<'static, Result<(), Error>>;
    type BestChain = Ready<Result<Option<(Hash, u32)>, Error>>;
    type Id = Id;
    type Signature = Signature;
    type In = UnboundedReceiver<Incoming>;
    type Out = Pin<Box<dyn Sink<Message, Error = Error>>>;
    type Error = Error;

    fn best_chain_containing(&self, _: Hash) -> Self::BestChain {
        let height = self.workload.get_eligible_height(self.now.get());
        ready(Ok(Some((compute_block_hash(height), height as u32))))
    }

    fn round_data(&self, round: u64) -> RoundData<Id, Self::Timer, Self::In, Self::Out> {
        let (inbox, incoming) = unbounded();
        self.round.set(self.round.get().max(round));
        self.inboxes.borrow_mut().insert(round, inbox);
        let early_votes = self.early_votes.borrow_mut().remove(&round);
        early_votes.into_iter().flatten().for_each(|vote| self.deliver_vote(round, vote));
        let outgoing = futures::sink::unfold(self.outbox.clone(), move |outbox, message| {
            outbox.borrow_mut().push((round, message));
            ready(Ok(outbox))
        });
        RoundData {
            voter_id: Some(self.id),
            prevote_timer: self.create_timer(self.timers.prevote),
            precommit_timer: self.create_timer(self.timers.precommit),
            incoming,
            outgoing: Box::pin(outgoing),
        }
    }

    fn round_commit_timer(&self) -> Self::Timer {
        self.create_timer(Duration::ZERO)
    }

    fn proposed(&self, _: u64, _: PrimaryPropose<Hash, u32>) -> Result<(), Error> {
        Ok(())
    }

    fn prevoted(&self, _: u64, _: Prevote<Hash, u32>) -> Result<(), Error> {
        Ok(())
    }

    fn precommitted(&self, _: u64, _: Precommit<Hash, u32>) -> Result<(), Error> {
        Ok(())
    }

    fn completed(
        &self,
        _: u64,
        _: State<Hash, u32>,
        _: (Hash, u32),
        _: &Votes,
    ) -> Result<(), Error> {
        Ok(())
    }

    fn concluded(
        &self,
        round: u64,
        _: State<Hash, u32>,
        _: (Hash, u32),
        _: &Votes,
    ) -> Result<(), Error> {
        self.inboxes.borrow_mut().remove(&round);
        Ok(())
    }

    fn finalize_block(&self, _: Hash, _: u32, _: u64, commit: Commit) -> Result<(), Error> {
        self.commits.borrow_mut().push(commit);
        Ok(())
    }

    fn prevote_equivocation(&self, round: u64, _: Equivocation<Id, Prevote<Hash, u32>, Signature>) {
        panic!("an honest voter cast two prevotes in round {round}");
    }

    fn precommit_equivocation(
        &self,
        round: u64,
        _: Equivocation<Id, Precommit<Hash, u32>, Signature>,
    ) {
        panic!("an honest voter cast two precommits in round {round}");
    }
}

struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

struct Node {
    key: SigningKey,
    host: Arc<Host>,
    voter: LocalBoxFuture<'static, Result<(), Error>>,
    wake_flag: Arc<WakeFlag>,
    final_height: u64,
}

impl Node {
    /// Polls the voter until it is idle, and returns the votes that it has signed.
    fn run_voter(&mut self) -> Result<Vec<(u64, SignedMessage)>> {
        let (waker, mut votes) = (Waker::from(self.wake_flag.clone()), Vec::new());
        while self.wake_flag.0.swap(false, Ordering::Relaxed) {
            if let Poll::Ready(result) = self.voter.poll_unpin(&mut Context::from_waker(&waker)) {
                bail!("a voter stopped with {result:?}");
            }
            for (round, message) in self.host.outbox.take() {
                let signature = self.key.sign(&(&message, round, SET_ID).encode()).into();
                let vote = SignedMessage { message, signature, id: self.host.id };
                self.host.deliver_vote(round, vote.clone());
                votes.push((round, vote));
            }
        }
        Ok(votes)
    }
}

#[expect(clippy::arc_with_non_send_sync, reason = "Voter::new takes an Arc")]
fn create_nodes(workload: &Workload, timers: Timers, now: &Rc<Cell<Duration>>) -> Vec<Node> {
    let create_key = |index| SigningKey::from(compute_block_hash(index));
    let keys: Vec<_> = (0..workload.voter_count as u64).map(create_key).collect();
    let get_id = |key: &SigningKey| key.verifying_key().to_bytes();
    let voters = VoterSet::new(keys.iter().map(|key| (get_id(key), 1))).expect("a voter exists");
    let (workload, genesis) = (Rc::new(workload.clone()), (compute_block_hash(0), 0));
    let create_node = |key| {
        let host = Arc::new(Host {
            id: get_id(&key),
            workload: workload.clone(),
            timers,
            now: now.clone(),
            round: Cell::new(0),
            inboxes: RefCell::default(),
            early_votes: RefCell::default(),
            outbox: Rc::default(),
            deadlines: RefCell::default(),
            commits: RefCell::default(),
        });
        let commit_sink = futures::sink::drain().sink_map_err(|error| match error {});
        let channels = (futures::stream::pending(), commit_sink);
        let voter = Voter::new(host.clone(), voters.clone(), channels, 0, vec![], genesis, genesis);
        let wake_flag = Arc::new(WakeFlag(AtomicBool::new(true)));
        Node { key, host, voter: voter.boxed_local(), wake_flag, final_height: 0 }
    };
    keys.into_iter().map(create_node).collect()
}

pub fn measure_grandpa(workload: &Workload, timers: Timers) -> Result<Measurement> {
    let clock = Rc::new(Cell::new(WARM_UP));
    let mut nodes = create_nodes(workload, timers, &clock);
    let keys: Vec<_> = nodes.iter().map(|node| node.key.verifying_key()).collect();
    let (mut queue, mut measurement) = (EventQueue::default(), Measurement::default());
    let mut cpu_time = Duration::ZERO;
    queue.add_event(WARM_UP, Event::Timer { index: 0 });
    while !measurement.is_complete(workload) {
        let (now, events) = queue.take_events(workload)?;
        clock.set(now);
        for (index, node) in nodes.iter_mut().enumerate() {
            let cpu_start = (index < SAMPLE_COUNT).then(read_thread_cpu_time);
            if cpu_start.is_some() {
                verify_votes(&events, index, &keys)?;
            }
            for event in &events {
                match event {
                    Event::Vote { sender, round, vote } if *sender != index => {
                        node.host.deliver_vote(*round, SignedMessage::clone(vote));
                    }
                    Event::Timer { index: owner } if *owner == index => {
                        node.wake_flag.clone().wake()
                    }
                    _ => {}
                }
            }
            let votes = node.run_voter()?;
            cpu_time += cpu_start.map_or(Duration::ZERO, |start| read_thread_cpu_time() - start);
            for (round, vote) in votes {
                let size = (round, SET_ID, &vote).encoded_size();
                measurement.count_messages(now, workload.voter_count - 1, size);
                let event = Event::Vote { sender: index, round, vote: Box::new(vote) };
                queue.add_event(now + LINK_DELAY, event);
            }
            for deadline in node.host.deadlines.take().into_iter().filter(|time| *time > now) {
                queue.add_event(deadline, Event::Timer { index });
            }
            for commit in node.host.commits.take() {
                let (height, count) = (commit.target_number.into(), commit.precommits.len());
                ensure!(3 * count > 2 * workload.voter_count, "a commit has {count} precommits");
                let block = (commit.target_hash, height);
                measurement.record_finality(workload, now, node.final_height, block)?;
                node.final_height = height;
                measurement.max_certificate_size = compute_minimal_size(commit, workload);
            }
        }
    }
    measurement.round_count = nodes[0].host.round.get() - 1;
    measurement.cpu_time_per_voter = cpu_time / SAMPLE_COUNT.min(workload.voter_count) as u32;
    Ok(measurement)
}

/// Verifies the votes in `events` that voter `index` receives.
fn verify_votes(events: &[Event], index: usize, keys: &[VerifyingKey]) -> Result<()> {
    let (mut payloads, mut signatures, mut sender_keys) = (Vec::new(), Vec::new(), Vec::new());
    for event in events {
        if let Event::Vote { sender, round, vote } = event
            && *sender != index
        {
            payloads.push((&vote.message, round, SET_ID).encode());
            signatures.push(vote.signature.into());
            sender_keys.push(keys[*sender]);
        }
    }
    if !payloads.is_empty() {
        let payloads = Vec::from_iter(payloads.iter().map(Vec::as_slice));
        ed25519_dalek::verify_batch(&payloads, &signatures, &sender_keys)?;
    }
    Ok(())
}

/// Returns the size of `commit` with only a quorum of precommits.
fn compute_minimal_size(mut commit: Commit, workload: &Workload) -> usize {
    commit.precommits.truncate(2 * workload.voter_count / 3 + 1);
    commit.encoded_size()
}
