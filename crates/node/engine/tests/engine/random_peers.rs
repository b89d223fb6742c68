//! Peers that mix all known attacks on fetching, with weights that each seed draws (rule S7).
//!
//! Node 0 signs. Node 1 mines, has no stake, and connects during the attack. Node 2 joins last, with an
//! empty store. The attacker reads their stores, holds 99 seats, and its links have no delay.

use std::{collections::BTreeMap, env, mem, ops::Range, sync::Arc, time::Duration};

use pawl_certificate::{Amount, BlockId, Hash};
use pawl_chain::{AccountKey, Action, Block, Transaction};
use pawl_engine::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{network::*, raw_peers::*};

const SIGNER: usize = 0;
const MINER: usize = 1;
const NEW_NODE: usize = 2;
/// A verification also takes this long.
const STEP: Duration = Duration::from_millis(40);
/// Frames between nodes are lost for one second in every this many.
const LOSS_INTERVAL_S: u64 = 15;
/// Loss 1 s, status 2 s, two deferrals of 2 s, a retransmission after up to 10 s, and round trips.
const MAX_BLOCK_DELAY: Duration = Duration::from_secs(20);
const MAX_SYNC_TIME: Duration = Duration::from_secs(25);

#[derive(Clone, Copy, Debug)]
enum Claim {
    /// The miner's newest block, before the miner's own announcement arrives.
    Forward,
    /// The same with other short ids.
    ForwardWrongIds,
    /// The miner's tip and height, in a status.
    TrueStatus,
    FalseStatus,
    Orphan,
    /// One of the attacker's blocks, whose past may be invalid or dead.
    OwnBlock,
}

#[derive(Clone, Copy, Debug)]
enum Answer {
    Complete,
    /// The first header's epoch, the first body or the first certificate.
    OneItem,
    /// True headers, and no other response.
    HeadersOnly,
    /// Complete, once the node asks another link for bodies.
    Racing,
    Invalid,
    Refusal,
    Silence,
}

#[derive(Clone, Copy, Debug)]
struct Behavior {
    claim: Claim,
    answer: Answer,
    answer_delay_ms: u64,
    claim_interval_ms: u64,
    lifetime_ms: u64,
}

fn draw_behavior(rng: &mut ChaCha8Rng) -> Behavior {
    use {Answer::*, Claim::*};
    let claims = [Forward, ForwardWrongIds, TrueStatus, FalseStatus, Orphan, OwnBlock];
    let answers = [Complete, OneItem, HeadersOnly, Racing, Invalid, Refusal, Silence];
    Behavior {
        claim: *claims.choose(rng).unwrap(),
        answer: *answers.choose(rng).unwrap(),
        answer_delay_ms: *[0, 0, 350, 1400, 1900, 6000].choose(rng).unwrap(),
        claim_interval_ms: *[200, 500, 2000].choose(rng).unwrap(),
        lifetime_ms: *[1000, 3000, 10_000, 1_000_000].choose(rng).unwrap(),
    }
}

struct AttackLink {
    link: RawLink,
    key_index: Option<usize>,
    behavior: Behavior,
    closes_at: Duration,
}

struct Attacker {
    rng: ChaCha8Rng,
    peers: RawPeers,
    behaviors: Vec<Behavior>,
    links: BTreeMap<ConnectionId, AttackLink>,
    /// The newest of its epochs, each in topological order.
    epochs: Vec<Vec<Block>>,
    /// With their time, which is `None` for [`Answer::Racing`].
    responses: Vec<(Option<Duration>, RawLink, Message)>,
}

/// Returns a transfer that no mempool admits, since its sender has no balance.
fn create_unfunded_transfer(chain_id: Hash, nonce: u64) -> Transaction {
    let sender = AccountKey::derive_test_key(50);
    let (recipient, memo) = (sender.get_address(), String::new());
    sender.sign_transaction(
        &chain_id,
        nonce,
        Action::Transfer { recipient, amount: Amount(1), memo },
    )
}

impl Attacker {
    fn open_link(&mut self, network: &mut Network, node_index: usize, key_index: Option<usize>) {
        let behavior = *self.behaviors.choose(&mut self.rng).unwrap();
        self.peers.hello.is_relay = self.rng.random_bool(0.2);
        let link = self.peers.open_link(network, node_index, key_index);
        let lifetime_ms = self.rng.random_range(behavior.lifetime_ms / 2..behavior.lifetime_ms);
        let closes_at = network.now + Duration::from_millis(lifetime_ms);
        self.links.insert(link.connection, AttackLink { link, key_index, behavior, closes_at });
    }

    fn attack_node(&mut self, network: &mut Network, node_index: usize) {
        let member_count = *[0, 10, 99].choose(&mut self.rng).unwrap();
        let unstaked_count =
            *[10, 50, if node_index == SIGNER { 300 } else { 50 }].choose(&mut self.rng).unwrap();
        for key_index in (1..=member_count).map(Some).chain(vec![None; unstaked_count]) {
            self.open_link(network, node_index, key_index);
        }
    }

    /// Mines a child of the signer's tip that references a valid or forged block, which may be dead.
    fn mine_epoch(&mut self, network: &Network) {
        let dag = network.engines[SIGNER].get_dag();
        let height = self.rng.random_range(0..=dag.get_tip().height);
        let parent = BlockId { height, hash: dag.get_pivot_hash(height).unwrap().unwrap() };
        let chain_id =
            *[network.genesis.compute_chain_id(), Hash::ZERO].choose(&mut self.rng).unwrap();
        let body = vec![create_unfunded_transfer(chain_id, self.rng.random())];
        let referenced = create_block(parent, &[], body);
        let block = create_block(dag.get_tip(), &[get_block_id(&referenced).hash], Vec::new());
        self.epochs.truncate(7);
        self.epochs.insert(0, vec![referenced, block]);
    }

    fn create_claim(&mut self, network: &Network, claim: Claim) -> Message {
        let source = &network.engines[MINER.min(network.engines.len() - 1)];
        let (dag, status) = (source.get_dag(), self.peers.hello.status);
        let random_block = BlockId {
            height: dag.get_tip().height + self.rng.random_range(0..64),
            hash: Hash(self.rng.random()),
        };
        let header = dag.get_summary(&dag.get_tip().hash).unwrap().map(|it| it.header);
        match (claim, header.filter(|it| it.height > 0)) {
            (Claim::Forward, Some(header)) => {
                let transactions = dag.get_transactions(&dag.get_tip().hash).unwrap().unwrap();
                create_announcement(&Block { header, transactions })
            }
            (Claim::ForwardWrongIds, Some(header)) => {
                let layout =
                    BodyLayout { transaction_count: 1, short_ids: vec![self.rng.random()] }.into();
                DagMessage::Announce(Arc::new(Announcement { header, layout })).into()
            }
            (Claim::Orphan, _) => create_announcement(&create_block(random_block, &[], Vec::new())),
            (Claim::OwnBlock, _) => {
                create_announcement(&self.epochs.choose(&mut self.rng).unwrap()[1])
            }
            (Claim::FalseStatus, _) => LinkMessage::Status(PeerStatus {
                checkpoint_height: u64::MAX,
                tip: random_block,
                ..status
            })
            .into(),
            _ => {
                let checkpoint = network.engines[SIGNER].get_certificates().get_newest();
                let (checkpoint_height, checkpoint_hash) =
                    (checkpoint.height, checkpoint.compute_hash());
                LinkMessage::Status(PeerStatus {
                    checkpoint_height,
                    checkpoint_hash,
                    tip: dag.get_tip(),
                    ..status
                })
                .into()
            }
        }
    }

    /// Returns the true response, from its own epochs or the miner's store.
    fn load_response(&self, network: &Network, request: &Request) -> Response {
        let source_index = MINER.min(network.engines.len() - 1);
        let hashes = match request {
            Request::Epochs { target, .. } => std::slice::from_ref(target),
            Request::Bodies { hashes } | Request::Layouts { hashes } => hashes,
            Request::Transactions { short_ids } => {
                let Response::Transactions(mut found) =
                    create_response(request, &self.epochs.concat())
                else {
                    unreachable!()
                };
                let mirror = &network.engines[source_index].get_backend().mirror;
                found.extend(
                    short_ids
                        .iter()
                        .filter_map(|id| mirror.index.find_by_short_id(&mirror.dag, *id)),
                );
                found.truncate(short_ids.len());
                return Response::Transactions(found);
            }
        };
        let holds_block = |epoch: &&Vec<Block>| {
            epoch.iter().any(|it| Some(&get_block_id(it).hash) == hashes.first())
        };
        if let Some(epoch) = self.epochs.iter().find(holds_block) {
            return create_response(request, epoch);
        }
        let dag = network.engines[source_index].get_dag();
        load_headers(network, source_index, request).unwrap_or_else(|| {
            let bodies = hashes.iter().map_while(|hash| dag.get_transactions(hash).unwrap());
            create_body_response(request, bodies.collect())
        })
    }

    fn create_answer(
        &self,
        network: &Network,
        answer: Answer,
        message: Message,
    ) -> Option<Message> {
        if let Message::GetCertificates { id, height } = message {
            let count = match answer {
                Answer::HeadersOnly | Answer::Silence => return None,
                Answer::Complete | Answer::Racing => MAX_RESPONSE_CERTIFICATES,
                Answer::OneItem | Answer::Invalid => 1,
                Answer::Refusal => 0,
            };
            let chain = network.engines[SIGNER].get_certificates();
            let mut certificates = chain.scan_certificates(height, count).unwrap();
            if let (Answer::Invalid, Some(first)) = (answer, certificates.first_mut()) {
                first.checkpoint.time_ms += 1;
            }
            return Some(Message::Certificates {
                id,
                page: CertificatePage { certificates, committees: Vec::new() },
            });
        }
        let Message::Chain(DagMessage::Request { id, request }) = message else { return None };
        let response = match (answer, self.load_response(network, &request)) {
            (Answer::Silence, _) => return None,
            (Answer::Refusal, _) => Response::Unavailable,
            (Answer::OneItem, Response::Headers(headers)) => {
                Response::Headers(headers.into_iter().take(1).collect())
            }
            (Answer::OneItem, Response::Bodies(bodies)) => {
                Response::Bodies(bodies.into_iter().take(1).collect())
            }
            (_, response @ Response::Headers(_)) => response,
            (Answer::HeadersOnly, _) => return None,
            (Answer::Invalid, Response::Transactions(_)) => {
                Response::Transactions(vec![create_unfunded_transfer(Hash::ZERO, 0)])
            }
            (Answer::Invalid, _) => {
                create_body_response(&request, vec![vec![create_unfunded_transfer(Hash::ZERO, 0)]])
            }
            (_, response) => response,
        };
        Some(DagMessage::Response { id, response }.into())
    }

    /// Sends the due claims, reconnects, runs `network` for one step, and answers its requests.
    fn run_step(&mut self, network: &mut Network) {
        let now = network.now;
        if self.epochs.is_empty() || self.rng.random_bool(STEP.as_secs_f64() / 5.0) {
            self.mine_epoch(network);
        }
        for (_, closed) in Vec::from_iter(self.links.extract_if(.., |_, it| it.closes_at <= now)) {
            closed.link.close(network);
            self.open_link(network, closed.link.node_index, closed.key_index);
        }
        for (link, behavior) in Vec::from_iter(self.links.values().map(|it| (it.link, it.behavior)))
        {
            if self.rng.random_ratio(STEP.as_millis() as u32, behavior.claim_interval_ms as u32) {
                let claim = self.create_claim(network, behavior.claim);
                link.send_message(network, claim);
            }
        }
        network.run_for(STEP.as_secs_f64());
        for (_, output) in mem::take(network.sybil_outputs.as_mut().unwrap()) {
            match output {
                Output::Disconnect { connection, .. } => {
                    self.links.entry(connection).and_modify(|it| it.closes_at = now);
                }
                Output::Send { connection, messages } => {
                    let Some(&AttackLink { link, behavior, .. }) = self.links.get(&connection)
                    else {
                        continue;
                    };
                    for message in messages {
                        let is_racing = matches!(
                            (behavior.answer, &message),
                            (
                                Answer::Racing,
                                Message::Chain(DagMessage::Request {
                                    request: Request::Bodies { .. },
                                    ..
                                })
                            )
                        );
                        let time = (!is_racing)
                            .then(|| now + Duration::from_millis(behavior.answer_delay_ms));
                        let response = self.create_answer(network, behavior.answer, message);
                        self.responses.extend(response.map(|it| (time, link, it)));
                    }
                }
                _ => {}
            }
        }
        let is_raced =
            network.events.iter().any(|it| matches!(it.1, Event::BodiesRequested { .. }));
        let is_due =
            |(time, ..): &mut (Option<Duration>, _, _)| time.map_or(is_raced, |it| it <= now);
        for (_, link, response) in self.responses.extract_if(.., is_due) {
            link.send_message(network, response);
        }
    }
}

/// Returns the longest time from the mining of a block to its storage on the signer, and the time in
/// which the new node syncs.
fn run_attack(seed: u64) -> (Duration, Duration) {
    let mut network = Network::with_fake_signatures();
    let parameters = &mut network.genesis.parameters;
    (parameters.term_length, parameters.confirmation_delay_ms) = (3600, 10_000);
    network.stake_keys(100);
    network.genesis.stakes[0].amount = Amount(201_000_000);
    network.link_delay = Duration::from_millis(50);
    network.add_node(|config| config.hash_rate = 0.0);
    network.engines[SIGNER].defer_jobs(|job| matches!(job, Job::Verify(_)));
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let behaviors = Vec::from_iter((0..rng.random_range(1..=5)).map(|_| draw_behavior(&mut rng)));
    let (peers, links) = (RawPeers::new(&mut network), BTreeMap::new());
    let mut attacker =
        Attacker { rng, peers, behaviors, links, epochs: Vec::new(), responses: Vec::new() };
    attacker.attack_node(&mut network, SIGNER);
    let (mut pending_blocks, mut block_delay, mut nonce) = (Vec::new(), Duration::ZERO, 0);
    let (miner_start, new_node_start) = (Duration::from_secs(3), Duration::from_secs(70));
    loop {
        let (now, behaviors) = (network.now, &attacker.behaviors.clone());
        match network.engines.len() {
            MINER if now >= miner_start => {
                network.add_node(|it| it.hash_rate = 2.0 * DIFFICULTY as f64)
            }
            NEW_NODE if now >= new_node_start => {
                network.add_node(|_| {});
                attacker.attack_node(&mut network, NEW_NODE);
            }
            _ => {}
        }
        network.drops_frames =
            now < new_node_start && now.as_secs() % LOSS_INTERVAL_S == LOSS_INTERVAL_S - 1;
        if network.engines.len() > MINER && attacker.rng.random_bool(0.2) {
            let transfer = network.create_transfer(nonce, 1);
            nonce += u64::from(
                network.engines[MINER].submit_transactions(now, &[transfer]).unwrap()[0].is_ok(),
            );
        }
        attacker.run_step(&mut network);
        network.engines[SIGNER].run_deferred_jobs(network.now).unwrap();
        for (_, event) in mem::take(&mut network.events) {
            if let Event::BlockMined { hash, .. } = event {
                pending_blocks.push((hash, now));
            }
        }
        // The signer need not store a block that no live block references.
        let [signer_dag, miner_dag] =
            [SIGNER, MINER].map(|it| network.engines[it.min(network.engines.len() - 1)].get_dag());
        pending_blocks.retain(|(hash, _)| {
            [signer_dag, miner_dag].map(|it| it.get_status(hash).unwrap().is_some())
                == [false, true]
        });
        block_delay =
            block_delay.max(pending_blocks.first().map_or(Duration::ZERO, |it| now - it.1));
        assert!(
            block_delay < MAX_BLOCK_DELAY,
            "seed {seed}: the signer lacks a block at {now:?} under {behaviors:?}"
        );
        if network.engines.len() > NEW_NODE {
            let [signer, new_node] = [SIGNER, NEW_NODE].map(|index| network.get_status(index));
            assert!(
                signer.checkpoint_height > 10,
                "seed {seed}: {} checkpoints",
                signer.checkpoint_height
            );
            if new_node.checkpoint_height + 2 >= signer.checkpoint_height
                && new_node.tip_height + 4 >= signer.tip_height
            {
                return (block_delay, now - new_node_start);
            }
            assert!(
                now < new_node_start + MAX_SYNC_TIME,
                "seed {seed}: the new node is {} under {behaviors:?}",
                new_node.reason
            );
        }
    }
}

fn run_attacks(seeds: Range<u64>) {
    for seed in seeds {
        let (block_delay, sync_time) = run_attack(seed);
        println!("seed {seed}: block delay {block_delay:?}, sync time {sync_time:?}");
    }
}

#[test]
fn blocks_reach_the_signer_and_a_new_node_syncs_beside_random_peers() {
    run_attacks(0..8);
}

#[test]
#[ignore = "a campaign: runs 200 seeds from PAWL_FIRST_SEED"]
fn run_campaign_of_random_peers() {
    let first_seed = env::var("PAWL_FIRST_SEED").map_or(8, |seed| seed.parse().unwrap());
    run_attacks(first_seed..first_seed + 200);
}
