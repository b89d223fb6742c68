//! The exchange of a scenario: it trusts only the genesis committee, and credits verified receipts.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use pawl_certificate::{Address, Bls, Committee, Hash, Receipt};
use pawl_client::{DepositStream, StreamCursor, VerifiedCheckpoint};
use pawl_history::{Event, Id};
use pawl_observer::{describe_certificate, describe_committee, describe_credit, to_id};
use tokio::sync::mpsc;

use super::{
    PROOF_COMMITTEE_FILE, PROOF_FILE, Shared, proof_sampler::sample_proofs,
    work_chain::list_watched_recipients,
};
use crate::{
    background::CreditChecker,
    clock::{get_unix_time, sleep_until},
    files::write_json,
    measurement::{Measurement, counter},
    scenario::Action,
};

/// Upper bound on the nodes that the exchange reads from.
const MAX_NODE_COUNT: usize = 8;

struct Consumer<'a> {
    shared: &'a Shared,
    scheme: Bls,
    /// `None` credits every receipt.
    recipients: Option<HashSet<Address>>,
    /// The checkpoints that are credited, by height, and when. A replay must repeat them exactly.
    checkpoints: HashMap<u64, (Id, Duration)>,
    /// If present, background transfers get no events.
    background_checker: Option<CreditChecker<'a>>,
    /// The newest checkpoint that `background_checker` has seen.
    checked_height: u64,
    /// Every cursor since this process started, with the time at which it was reached.
    cursors: Vec<(Duration, StreamCursor)>,
    committee_hash: Option<Hash>,
    has_written_proof: bool,
    proof_samples: mpsc::Sender<(Receipt, Arc<Committee>)>,
    /// The restart that causes the current replay.
    restart_index: Option<usize>,
}

impl Consumer<'_> {
    /// Checks and counts the background transfers that were credited at the Unix time `time`, and
    /// returns the other receipts.
    fn check_background<'r>(
        &mut self,
        verified: &'r VerifiedCheckpoint,
        time: Duration,
    ) -> Result<Vec<&'r Receipt>> {
        let Shared { plan, journal, .. } = self.shared;
        let height = verified.cursor.checkpoint_height;
        let is_new = height > self.checked_height;
        let Some(checker) = self.background_checker.as_mut().filter(|_| is_new) else {
            return Ok(verified.receipts.iter().collect());
        };
        self.checked_height = height;
        let (mut others, mut waits, mut first_error) = (Vec::new(), Vec::new(), None);
        let delay = plan.get_scenario().chain.confirmation_delay;
        let eligible_time = time.saturating_sub(plan.to_unix_time(Duration::ZERO) + delay);
        for receipt in &verified.receipts {
            match checker.check_receipt(receipt) {
                Ok(Some(transfer)) if !transfer.is_deposit => {
                    waits.push(eligible_time.saturating_sub(Duration::from_millis(transfer.at_ms)));
                }
                Ok(_) => others.push(receipt),
                Err(message) => _ = first_error.get_or_insert(message),
            }
        }
        if !waits.is_empty() {
            journal.count_background_credits(time, height, &waits);
        }
        if let Some(message) = first_error {
            journal.record_measurement(Measurement::Failure { message })?;
        }
        Ok(others)
    }

    fn credit_checkpoint(&mut self, verified: &VerifiedCheckpoint) -> Result<()> {
        let (journal, time) = (&self.shared.journal, get_unix_time());
        self.cursors.push((time, verified.cursor));
        let (height, id) =
            (verified.cursor.checkpoint_height, to_id(&verified.certificate.checkpoint_hash));
        let credited = self.checkpoints.get(&height).copied();
        let receipts = self.check_background(verified, credited.map_or(time, |it| it.1))?;
        if let Some((credited_id, _)) = credited {
            // The checkpoint's hash covers its receipts, which the stream has verified.
            if credited_id != id {
                let message = format!("height {height} was {credited_id}, and {id} in a replay");
                journal.record_measurement(Measurement::Failure { message })?;
            }
            let record_replay =
                |fault| journal.record_effect(fault, counter::REPLAYED_CHECKPOINTS, 1);
            return self.restart_index.map_or(Ok(()), record_replay);
        }
        self.checkpoints.insert(height, (id, time));
        let mut events = Vec::new();
        let committee_hash = Some(verified.committee.get_hash());
        if std::mem::replace(&mut self.committee_hash, committee_hash) != committee_hash {
            events.push(Event::Committee(describe_committee(&verified.committee)));
        }
        let is_watched =
            |it: &&Receipt| self.recipients.as_ref().is_none_or(|set| set.contains(&it.recipient));
        for receipt in receipts.into_iter().filter(is_watched) {
            let transaction = to_id(&receipt.transaction_hash);
            if !journal.get_past().incomplete_credits.contains(&transaction) {
                events.push(describe_credit(0, receipt, height));
            }
        }
        // Last, because it tells a resumed run that the checkpoint's credits are complete.
        let facts = describe_certificate(&self.scheme, &verified.certificate, &verified.committee);
        events.push(Event::Certificate(facts));
        journal.record_events(events.into_iter().map(|event| (time, event)))?;
        if self.shared.plan.get_scenario().consumer.samples_proofs
            && let Some(receipt) = verified.receipts.iter().min_by_key(|it| it.transaction_hash)
        {
            // A checkpoint is not sampled while the previous sample is still queued.
            let _ = self.proof_samples.try_send((receipt.clone(), verified.committee.clone()));
        }
        if !self.has_written_proof
            && let Some(proof) = verified.create_proof(0)
        {
            let directory = &self.shared.output_directory;
            write_json(&directory.join(PROOF_COMMITTEE_FILE), verified.committee.get_record())?;
            write_json(&directory.join(PROOF_FILE), &proof)?;
            self.has_written_proof = true;
        }
        Ok(())
    }

    /// Credits what `stream` delivers until the Unix time `end`.
    async fn read_until(&mut self, stream: &mut DepositStream, end: Duration) -> Result<()> {
        loop {
            tokio::select! {
                biased;
                () = sleep_until(end) => return Ok(()),
                result = stream.receive_checkpoint() => match result {
                    Ok(verified) => self.credit_checkpoint(&verified)?,
                    Err(conflict) => {
                        let message = conflict.to_string();
                        self.shared.journal.record_measurement(Measurement::Failure { message })?;
                        std::future::pending().await
                    }
                },
            }
        }
    }
}

/// Returns the nodes that the exchange reads from.
pub(super) fn list_consumer_urls(shared: &Shared) -> Vec<&str> {
    let scenario = shared.plan.get_scenario();
    let nodes = scenario.get_group_range(&scenario.consumer.group).take(MAX_NODE_COUNT);
    nodes.map(|node_index| shared.get_url(node_index)).collect()
}

/// Credits deposits, and carries out the faults on the consumer, until it is cancelled.
pub(super) async fn consume_deposits(shared: Arc<Shared>) -> Result<()> {
    let urls = list_consumer_urls(&shared);
    let (sender, receiver) = mpsc::channel(1);
    let sampler = sample_proofs(&shared, &urls, receiver);
    tokio::try_join!(credit_deposits(&shared, &urls, sender), sampler).map(drop)
}

async fn credit_deposits(
    shared: &Shared,
    urls: &[&str],
    proof_samples: mpsc::Sender<(Receipt, Arc<Committee>)>,
) -> Result<()> {
    let Shared { plan, network, journal, .. } = shared;
    let genesis_cursor = StreamCursor::from_committee(&network.committee);
    let mut consumer = Consumer {
        shared,
        scheme: Bls::default(),
        recipients: network.manifest.work_chain.as_ref().map(|_| list_watched_recipients(shared)),
        proof_samples,
        checkpoints: journal.get_past().checkpoints.clone(),
        background_checker: (shared.counts_background)
            .then(|| CreditChecker::new(&shared.trace, &network.test_accounts)),
        checked_height: 0,
        cursors: Vec::new(),
        committee_hash: None,
        has_written_proof: false,
        restart_index: None,
    };
    let mut stream = DepositStream::new(urls, genesis_cursor)?;
    for (fault_index, fault) in plan.faults.iter().enumerate() {
        let (action, interval) = (plan.get_action(fault), plan.get_interval(fault));
        if !action.is_on_consumer() {
            continue;
        }
        consumer.read_until(&mut stream, interval.start).await?;
        let mut cursor = stream.get_cursor();
        drop(stream);
        journal.record_effect(fault_index, counter::CONSUMER_STOPS, 1)?;
        if let Action::RestartConsumer { rewind } = *action {
            consumer.cursors.retain(|(time, _)| time.saturating_add(rewind) <= interval.start);
            cursor = consumer.cursors.last().map_or(genesis_cursor, |(_, cursor)| *cursor);
            consumer.restart_index = Some(fault_index);
        }
        sleep_until(interval.end).await;
        stream = DepositStream::new(urls, cursor)?;
    }
    consumer.read_until(&mut stream, Duration::MAX).await
}
