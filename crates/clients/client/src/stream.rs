//! Every final deposit, once and in order, from nodes that are not trusted.

use std::{
    collections::{HashMap, VecDeque},
    fmt,
    sync::{Arc, OnceLock},
    time::Duration,
};

use pawl_api::{
    CheckpointEntry, CheckpointPage, Deposit, FinalityState,
    limits::{MAX_PAGE_CHECKPOINTS, MAX_PAGE_RECEIPTS},
    methods::{GetCheckpoints, GetReceipts},
};
use pawl_certificate::{Bls, Certificate, Committee, DepositProof, Hash, Receipt};
use rayon::prelude::*;
use tokio::{
    runtime::Handle,
    task::JoinSet,
    time::{Instant, sleep_until},
};

use crate::{
    ChainOrigin, Client, ClientError, SecretUrl, StreamCursor,
    anchor::Anchor,
    conflict_monitor::{ConflictMonitor, MonitorTasks},
};

/// The number of nodes that are polled at once. The first valid answer is used.
const CONCURRENT_POLL_COUNT: usize = 2;
/// The pages of one checkpoint's receipts that are requested from a node at once.
const CONCURRENT_PAGE_COUNT: usize = 8;
/// How long a node holds a poll while nothing new is final.
const POLL_WAIT: Duration = Duration::from_millis(1000);
/// A poll of this age no longer counts, so that another node is asked as well.
const POLL_OVERDUE_AGE: Duration = Duration::from_millis(1500);
/// The least time between two polls of a node that delivered nothing.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// How long a node is left out after it has sent invalid data.
const INVALID_DATA_PENALTY: Duration = Duration::from_secs(2);

/// A checkpoint that extends the previous one, with all of its receipts.
#[derive(Clone, Debug)]
pub struct VerifiedCheckpoint {
    pub certificate: Certificate,
    /// The committee that signed it.
    pub committee: Arc<Committee>,
    /// Every transfer that it finalizes, to any recipient, in ledger order.
    pub receipts: Vec<Receipt>,
    /// Resumes the stream after this checkpoint.
    pub cursor: StreamCursor,
}

impl VerifiedCheckpoint {
    pub fn iter_deposits(&self) -> impl Iterator<Item = Deposit> + '_ {
        let checkpoint = &self.certificate.checkpoint;
        (0..)
            .zip(&self.receipts)
            .map(|(index, receipt)| Deposit::new(checkpoint, index, receipt.clone()))
    }

    /// Returns the offline proof of the receipt at `index`, if there is one.
    pub fn create_proof(&self, index: u32) -> Option<DepositProof> {
        DepositProof::create(self.certificate.clone(), &self.receipts, index)
    }
}

/// Why a stream cannot start or continue. No failure of a node is one.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StreamError {
    #[error("expected at least one node URL")]
    NoNodes,
    #[error(transparent)]
    InvalidUrl(ClientError),
    /// A committee of the stream's chain signed conflicting checkpoints. Stop crediting, and store
    /// that decision: a new stream knows only what its nodes tell it.
    #[error(
        "the valid certificate {} at height {} contradicts another certified checkpoint",
        .0.checkpoint_hash, .0.checkpoint.height
    )]
    Conflict(Box<Certificate>),
    /// The committee's stake may be released, so its signatures prove nothing.
    #[error(
        "the trusted position after checkpoint {height} is {} s old, and the trusting period is {} s; \
         get a recent committee record with pawl_getCommittee from a source that you trust, or, only \
         if finality has paused since that checkpoint, pin {pin_hash}",
        .age.as_secs(), .trusting_period.as_secs()
    )]
    Expired { height: u64, age: Duration, trusting_period: Duration, pin_hash: Hash },
    #[error("the confirmation delay of term {term} is {actual:?}, below the accepted {minimum:?}")]
    DelayTooShort { term: u64, actual: Duration, minimum: Duration },
}

/// What a stream trusts and requires beside its cursor.
#[derive(Clone, Copy, Debug, Default)]
pub struct TrustPolicy {
    /// A recent trusted position. Up to it the stream accepts only its history, so the cursor may
    /// have any age. It is ignored if it precedes the cursor or has no time.
    pub anchor: Option<StreamCursor>,
    /// Raises the cursor's least confirmation delay, from the term of `anchor` on.
    pub min_confirmation_delay: Duration,
}

impl TrustPolicy {
    /// Anchors a stream at the trusted `committee`, and accepts no delay below that of its term.
    pub fn from_committee(committee: &Committee) -> Self {
        let delay = committee.get_record().parameters.map(|it| it.get_confirmation_delay());
        let anchor = Some(StreamCursor::from_committee(committee));
        Self { anchor, min_confirmation_delay: delay.unwrap_or_default() }
    }
}

/// The outcome of the last poll of one node. Its claims are not verified.
#[derive(Clone, Debug)]
pub struct NodeReport {
    pub url: SecretUrl,
    /// The node's finality state and checkpoint height, or why it failed. `None` before any answer.
    pub outcome: Option<Result<(FinalityState, u64), String>>,
}

/// Tells a stall from a period without deposits, in which empty checkpoints keep arriving.
#[derive(Clone, Debug)]
pub struct StreamHealth {
    /// Time since the stream last verified a checkpoint, or started.
    pub checkpoint_age: Duration,
    pub nodes: Vec<NodeReport>,
}

impl fmt::Display for StreamHealth {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "no checkpoint for {} s", self.checkpoint_age.as_secs())?;
        self.nodes.iter().try_for_each(|NodeReport { url, outcome }| match outcome {
            Some(Ok((state, height))) => {
                write!(formatter, "; {url}: {state:?} at checkpoint {height}")
            }
            Some(Err(reason)) => write!(formatter, "; {url}: {:?}", format!("{reason:.300}")),
            None => write!(formatter, "; {url}: no answer"),
        })
    }
}

enum PollState {
    Idle { next_poll_time: Instant },
    Running { start_time: Instant },
}

struct Node {
    client: Client,
    state: PollState,
    report: NodeReport,
}

/// Delivers each checkpoint after a cursor with its complete receipts, verified and in order.
///
/// A lying, lagging or silent node can delay the stream and never mislead it. Proof of a conflict
/// from any one node ends it.
pub struct DepositStream {
    scheme: Arc<Bls>,
    cursor: StreamCursor,
    /// Set until `cursor` has passed it.
    anchor: Option<Arc<Anchor>>,
    min_confirmation_delay: Duration,
    /// Set before any page is used, if `cursor` is of protocol version 1 and has no least delay.
    origin: Arc<OnceLock<ChainOrigin>>,
    /// The newest record that matched a trusted hash.
    committee: Option<Arc<Committee>>,
    nodes: Vec<Node>,
    /// The node that is considered first for the next poll.
    next_node_index: usize,
    polls: JoinSet<(usize, Result<CheckpointPage, String>)>,
    /// The rest of one page: each entry with the committee that signed it, or why it is invalid.
    entries: VecDeque<Result<(Arc<Committee>, CheckpointEntry), String>>,
    /// The node that sent that page.
    source_index: usize,
    last_progress_time: Instant,
    monitor: Arc<ConflictMonitor>,
    /// Started on first use, which is within a runtime.
    monitor_tasks: Option<MonitorTasks>,
}

impl DepositStream {
    /// Returns a stream of the checkpoints after `cursor`, from the nodes at the HTTP `urls`.
    pub fn new(urls: &[impl AsRef<str>], cursor: StreamCursor) -> Result<Self, StreamError> {
        Self::with_policy(urls, cursor, TrustPolicy::default())
    }

    /// As [`Self::new`], with an anchor or a least delay.
    pub fn with_policy(
        urls: &[impl AsRef<str>],
        cursor: StreamCursor,
        policy: TrustPolicy,
    ) -> Result<Self, StreamError> {
        let now = Instant::now();
        let create_node = |url: &str| {
            let client = Client::new(url).map_err(StreamError::InvalidUrl)?;
            let report = NodeReport { url: SecretUrl::new(url), outcome: None };
            Ok(Node { client, state: PollState::Idle { next_poll_time: now }, report })
        };
        if urls.is_empty() {
            return Err(StreamError::NoNodes);
        }
        let nodes: Vec<Node> =
            urls.iter().map(|url| create_node(url.as_ref())).collect::<Result<_, _>>()?;
        let scheme = Arc::<Bls>::default();
        let clients = nodes.iter().map(|node| node.client.clone()).collect();
        let height = cursor.checkpoint_height;
        let anchor =
            policy.anchor.filter(|it| it.get_time_ms() > 0 && it.checkpoint_height >= height);
        let stream = Self {
            anchor: anchor.map(|anchor| Arc::new(Anchor::new(anchor))),
            min_confirmation_delay: policy.min_confirmation_delay,
            monitor: ConflictMonitor::new(scheme.clone(), clients, cursor, anchor),
            monitor_tasks: None,
            origin: Arc::default(),
            scheme,
            cursor,
            committee: None,
            nodes,
            next_node_index: 0,
            polls: JoinSet::new(),
            entries: VecDeque::new(),
            source_index: 0,
            last_progress_time: now,
        };
        stream.get_trusted_cursor().check_age()?;
        Ok(stream)
    }

    pub fn get_cursor(&self) -> StreamCursor {
        self.cursor
    }

    pub fn get_health(&self) -> StreamHealth {
        StreamHealth {
            checkpoint_age: self.last_progress_time.elapsed(),
            nodes: self.nodes.iter().map(|node| node.report.clone()).collect(),
        }
    }

    /// Waits, without a time limit, for the next checkpoint. Cancel-safe, so a caller may wrap it
    /// in a timeout. Every error ends the stream.
    pub async fn receive_checkpoint(&mut self) -> Result<VerifiedCheckpoint, StreamError> {
        self.check_for_conflict().await?;
        loop {
            if let Some(checkpoint) = self.take_received_checkpoint()? {
                return Ok(checkpoint);
            }
            if self.describe_dispute().is_some() {
                self.monitor.wait_for_change().await;
                continue;
            }
            let wake_time = self.start_polls();
            tokio::select! {
                Some(result) = self.polls.join_next() => {
                    let (node_index, result) = result.expect("a poll does not panic");
                    self.finish_poll(node_index, result);
                }
                () = self.monitor.wait_for_change() => {}
                () = sleep_until(wake_time) => {}
            }
        }
    }

    /// Fails if a node has proven a conflict. Only the first call waits, until each node has
    /// answered or timed out; from then on they are asked every second in the background. Cancel-safe.
    pub async fn check_for_conflict(&mut self) -> Result<(), StreamError> {
        let tasks = self.monitor_tasks.get_or_insert_with(|| self.monitor.start_checks());
        self.monitor.wait_for_initial_checks(tasks).await
    }

    /// Returns why nothing is delivered, while a node's claim of a conflict is neither proven nor refuted. Such a
    /// claim has a valid certificate of the current term, at a height that the stream has not reached.
    pub fn describe_dispute(&self) -> Option<String> {
        self.monitor.describe_dispute()
    }

    /// Returns the next checkpoint if it has already been downloaded, as while catching up.
    pub fn take_received_checkpoint(&mut self) -> Result<Option<VerifiedCheckpoint>, StreamError> {
        self.monitor.require_no_conflict()?;
        if self.describe_dispute().is_some() {
            return Ok(None);
        }
        if let Some(Ok((committee, _))) = self.entries.front() {
            self.check_committee(committee)?;
        }
        if let Some(entry) = self.entries.pop_front() {
            match entry.and_then(|(committee, entry)| self.accept_entry(committee, entry)) {
                Ok(checkpoint) => {
                    self.cursor = checkpoint.cursor;
                    let height = self.cursor.checkpoint_height;
                    self.anchor.take_if(|anchor| anchor.cursor.checkpoint_height < height);
                    self.monitor.record_delivery(&checkpoint.certificate.checkpoint, self.cursor);
                    self.last_progress_time = Instant::now();
                    // The next page arrives while the caller stores this one.
                    if self.entries.is_empty() && Handle::try_current().is_ok() {
                        self.start_polls();
                    }
                    return Ok(Some(checkpoint));
                }
                Err(reason) => self.penalize_node(self.source_index, reason),
            }
        }
        self.monitor.require_no_conflict().map(|()| None)
    }

    fn get_current_committee(&self) -> Option<Arc<Committee>> {
        self.committee.clone().filter(|known| known.get_hash() == self.cursor.committee_hash)
    }

    /// Returns the position whose committee's keys the next checkpoint relies on.
    fn get_trusted_cursor(&self) -> StreamCursor {
        let is_superseded = |anchor: &StreamCursor| {
            anchor.committee_hash == self.cursor.committee_hash
                && anchor.get_time_ms() <= self.cursor.get_time_ms()
        };
        let anchor = self.anchor.as_ref().map(|anchor| anchor.cursor);
        anchor.filter(|anchor| !is_superseded(anchor)).unwrap_or(self.cursor)
    }

    /// Rules F21 and F22, before the delivery of a checkpoint that `committee` has signed.
    fn check_committee(&self, committee: &Committee) -> Result<(), StreamError> {
        let (trusted, record) = (self.get_trusted_cursor(), committee.get_record());
        if trusted.committee_hash == committee.get_hash() {
            trusted.apply_record(record, 0).check_age()?;
        } else {
            trusted.check_age()?;
        }
        let actual = record.parameters.map(|parameters| parameters.get_confirmation_delay());
        match actual.zip(self.compute_min_delay(committee)) {
            Some((actual, minimum)) if actual < minimum => {
                Err(StreamError::DelayTooShort { term: record.term, actual, minimum })
            }
            _ => Ok(()),
        }
    }

    /// Rule F22. Returns the least delay that is accepted from the term of `committee` on.
    fn compute_min_delay(&self, committee: &Committee) -> Option<Duration> {
        let delay = committee.get_record().parameters.map(|it| it.get_confirmation_delay());
        let genesis_delay = self.origin.get().and_then(|origin| origin.version_1_delay);
        let stored_delay = self.cursor.min_confirmation_delay_ms.map(Duration::from_millis);
        let minimum = stored_delay.or(genesis_delay).or(delay)?;
        let precedes_anchor = self.get_trusted_cursor().committee_hash != committee.get_hash();
        Some(if precedes_anchor { minimum } else { minimum.max(self.min_confirmation_delay) })
    }

    /// Rule F16. The certificate has been verified under `committee`.
    fn accept_entry(
        &mut self,
        committee: Arc<Committee>,
        entry: CheckpointEntry,
    ) -> Result<VerifiedCheckpoint, String> {
        let CheckpointEntry { certificate, receipts } = entry;
        let checkpoint = &certificate.checkpoint;
        if committee.get_hash() != self.cursor.committee_hash {
            return Err("the page continues beyond a handoff".into());
        }
        let (height, expected_height) = (checkpoint.height, self.cursor.checkpoint_height + 1);
        if height != expected_height {
            return Err(format!("checkpoint height is {height}, expected {expected_height}"));
        }
        if self.cursor.checkpoint_hash.is_some_and(|hash| hash != checkpoint.parent_hash) {
            self.monitor.record_conflict(certificate);
            return Err(format!("checkpoint {height} does not extend the delivered one"));
        }
        checkpoint.verify_receipts(&receipts).map_err(|error| error.to_string())?;
        // The checkpoints after a pin may repeat an old time, so the time of the pin is kept.
        let trusted = self.get_trusted_cursor();
        let time_ms =
            if trusted.committee_hash == committee.get_hash() { trusted.get_time_ms() } else { 0 };
        let cursor =
            StreamCursor::from_checkpoint(checkpoint).apply_record(committee.get_record(), time_ms);
        let min_delay = self.compute_min_delay(&committee);
        let cursor = min_delay.map_or(cursor, |delay| cursor.apply_min_confirmation_delay(delay));
        Ok(VerifiedCheckpoint { certificate, committee, receipts, cursor })
    }

    fn penalize_node(&mut self, node_index: usize, reason: String) {
        let node = &mut self.nodes[node_index];
        tracing::warn!(url = %node.report.url, reason, "a node sent invalid data");
        node.state = PollState::Idle { next_poll_time: Instant::now() + INVALID_DATA_PENALTY };
        node.report.outcome = Some(Err(format!("invalid data: {reason}")));
        self.entries.clear();
    }

    /// Polls the node that delivered last, and the others in rotation, so that no set of slow nodes
    /// can hold the stream back for long. Returns when to call it again.
    fn start_polls(&mut self) -> Instant {
        let now = Instant::now();
        let is_timely = |node: &&Node| match node.state {
            PollState::Running { start_time } => now < start_time + POLL_OVERDUE_AGE,
            PollState::Idle { .. } => false,
        };
        let mut poll_count = self.nodes.iter().filter(is_timely).count();
        let (first_index, node_count) = (self.next_node_index, self.nodes.len());
        for index in
            [self.source_index].into_iter().chain(first_index..node_count).chain(0..first_index)
        {
            if poll_count < CONCURRENT_POLL_COUNT
                && let PollState::Idle { next_poll_time } = self.nodes[index].state
                && next_poll_time <= now
            {
                self.start_poll(index);
                if index != self.source_index {
                    self.next_node_index = (index + 1) % node_count;
                }
                poll_count += 1;
            }
        }
        let event_times = self.nodes.iter().map(|node| match node.state {
            PollState::Idle { next_poll_time } => next_poll_time,
            PollState::Running { start_time } => start_time + POLL_OVERDUE_AGE,
        });
        event_times.filter(|time| *time > now).min().unwrap_or(now + POLL_OVERDUE_AGE)
    }

    fn start_poll(&mut self, node_index: usize) {
        let (scheme, cursor, committee) =
            (self.scheme.clone(), self.cursor, self.get_current_committee());
        let node = &mut self.nodes[node_index];
        node.state = PollState::Running { start_time: Instant::now() };
        let (client, monitor) = (node.client.clone(), self.monitor.clone());
        let anchor =
            self.anchor.clone().filter(|it| it.cursor.committee_hash != cursor.committee_hash);
        let origin = self.origin.clone();
        let lacks_delay = cursor.trust.is_none() && cursor.min_confirmation_delay_ms.is_none();
        let poll = async move {
            if lacks_delay && origin.get().is_none() {
                let result = ChainOrigin::fetch(&client, cursor.chain_id).await;
                _ = origin.set(result.map_err(|error| error.to_string())?);
            }
            download_page(&client, &monitor, &scheme, cursor, committee, anchor).await
        };
        self.polls.spawn(async move { (node_index, poll.await) });
    }

    fn finish_poll(&mut self, node_index: usize, result: Result<CheckpointPage, String>) {
        let node = &mut self.nodes[node_index];
        let PollState::Running { start_time } = node.state else {
            unreachable!("a node has at most one poll, and is penalized only while it has none");
        };
        node.state = PollState::Idle { next_poll_time: start_time + RETRY_INTERVAL };
        let page = match result {
            Ok(page) => page,
            Err(reason) => return node.report.outcome = Some(Err(reason)),
        };
        node.report.outcome = Some(Ok((page.finality, page.checkpoint_height)));
        // Another node may have delivered the start of the page first.
        let delivered_height = self.cursor.checkpoint_height;
        let is_delivered =
            |entry: &CheckpointEntry| entry.certificate.checkpoint.height <= delivered_height;
        let entries = page.checkpoints.into_iter().take(MAX_PAGE_CHECKPOINTS);
        let entries: Vec<_> = entries.skip_while(is_delivered).collect();
        if entries.is_empty() {
            return;
        }
        node.state = PollState::Idle { next_poll_time: start_time };
        self.source_index = node_index;
        if let Some(Ok(committee)) = page.committee.map(Committee::new)
            && committee.get_hash() == self.cursor.committee_hash
        {
            self.committee = Some(Arc::new(committee));
        }
        let (scheme, committee) = (&self.scheme, self.get_current_committee());
        let verify_entry = |CheckpointEntry { certificate, receipts }| {
            let committee = committee.clone().ok_or("the committee record is missing")?;
            let certificate = verify_certificate(scheme, &committee, certificate)?;
            Ok((committee, CheckpointEntry { certificate, receipts }))
        };
        // A single entry, the usual case, is verified on this thread.
        self.entries = entries.into_par_iter().map(verify_entry).collect::<Vec<_>>().into();
    }
}

fn verify_certificate(
    scheme: &Bls,
    committee: &Committee,
    certificate: Certificate,
) -> Result<Certificate, String> {
    Ok(certificate.verify(scheme, committee).map_err(|error| error.to_string())?.into_inner())
}

/// Downloads the checkpoints after `cursor`, and all receipts of a first one that exceeds a page.
async fn download_page(
    client: &Client,
    monitor: &ConflictMonitor,
    scheme: &Bls,
    cursor: StreamCursor,
    committee: Option<Arc<Committee>>,
    anchor: Option<Arc<Anchor>>,
) -> Result<CheckpointPage, String> {
    let height = cursor.checkpoint_height + 1;
    let parameters = GetCheckpoints {
        height,
        limit: None,
        include_committee: Some(committee.is_none()),
        wait_ms: Some(POLL_WAIT.as_millis() as u64),
    };
    let mut page = client.call(parameters).await.map_err(|error| error.to_string())?;
    if let Some(anchor) = anchor.filter(|_| !page.checkpoints.is_empty()) {
        let result = anchor.authenticate_page(client, scheme, cursor, &mut page.checkpoints).await;
        result.map_err(|error| error.to_string())?;
        let trusted = anchor.fetch_committee(client).await.map_err(|error| error.to_string())?;
        monitor.apply_anchor_record(trusted.get_record());
    }
    let Some(CheckpointEntry { certificate, receipts }) = page.checkpoints.first_mut() else {
        return Ok(page);
    };
    let receipt_count = certificate.checkpoint.receipt_count as usize;
    if receipts.len() < receipt_count || cursor.checkpoint_hash.is_none() {
        // Only a certified `receipt_count` may bound the download, and only a certified
        // `parent_hash` may authenticate earlier terms.
        let committee = committee
            .or_else(|| Committee::new(page.committee.clone()?).ok().map(Arc::new))
            .filter(|committee| committee.get_hash() == cursor.committee_hash)
            .ok_or("the committee record is missing or has another hash")?;
        verify_certificate(scheme, &committee, certificate.clone())?;
        if certificate.checkpoint.height == height {
            monitor.record_first_checkpoint(&certificate.checkpoint);
        }
    }
    download_receipts(client, height, receipts, receipt_count).await?;
    monitor.decide_claims(client).await;
    Ok(page)
}

/// Extends `receipts` to the `receipt_count` of the checkpoint at `height`, several pages at a time.
async fn download_receipts(
    client: &Client,
    height: u64,
    receipts: &mut Vec<Receipt>,
    receipt_count: usize,
) -> Result<(), String> {
    let (mut requests, mut pages) = (JoinSet::new(), HashMap::new());
    let mut next_index = receipts.len();
    while receipts.len() < receipt_count {
        while next_index < receipt_count && requests.len() + pages.len() < CONCURRENT_PAGE_COUNT {
            let (client, index) = (client.clone(), next_index);
            requests.spawn(async move {
                (index, client.call(GetReceipts { height, index: Some(index as u32) }).await)
            });
            next_index += MAX_PAGE_RECEIPTS;
        }
        let (index, page) = requests
            .join_next()
            .await
            .expect("a page is missing")
            .expect("a request does not panic");
        let page = page.map_err(|error| error.to_string())?;
        if page.len() != MAX_PAGE_RECEIPTS.min(receipt_count - index) {
            return Err(format!(
                "checkpoint {height} has {} receipts from index {index}",
                page.len()
            ));
        }
        pages.insert(index, page);
        while let Some(page) = pages.remove(&receipts.len()) {
            receipts.extend(page);
        }
    }
    Ok(())
}
