//! The committee from which a node verifies snapshots. Rules N3 and N8.

use std::{collections::BTreeSet, sync::Arc};

use pawl_certificate::{Certificate, Committee, CommitteeRecord, SignatureScheme};
use pawl_finality::trusted_history::CheckpointId;
use pawl_peers::ConnectionId;
use pawl_store::{Batch, Store, StoreResult, Table};

use crate::CheckpointChain;

/// What a peer must serve next.
pub(super) enum TrustStep {
    /// The record that signed this trusted checkpoint is unknown, or does not commit to it.
    Checkpoint(CheckpointId),
    /// A page that starts at this committee.
    Manifest(Arc<Committee>),
}

/// What a peer's copy of the trusted checkpoint has shown.
pub(super) enum CheckpointOutcome {
    Foreign,
    /// It is older than the trusting period (rule U6), which certificate sync reports.
    Expired,
    /// It has supplied the first committee.
    First,
    Confirmed,
}

pub(super) struct Trust {
    pub checkpoint: Option<CheckpointId>,
    /// The newest committee that is shown to be genuine. `None` until `checkpoint` has arrived.
    committee: Option<Arc<Committee>>,
    /// The links that have shown `checkpoint`, or a later checkpoint of the stored history.
    confirming_links: BTreeSet<ConnectionId>,
}

impl Trust {
    pub fn new(
        checkpoint: Option<CheckpointId>,
        checkpoints: &CheckpointChain,
    ) -> StoreResult<Self> {
        let committee = match checkpoint.filter(|it| it.height > checkpoints.get_executed().height)
        {
            None => Some(checkpoints.get_committee().clone()),
            Some(_) if checkpoints.is_below_trusted_checkpoint() => None,
            Some(trusted) => checkpoints.certificates.get_committee(trusted.height)?,
        };
        Ok(Self { checkpoint, committee, confirming_links: BTreeSet::new() })
    }

    pub fn get_term(&self) -> Option<u64> {
        self.committee.as_ref().map(|it| it.get_record().term)
    }

    fn get_required_checkpoint(&self) -> Option<CheckpointId> {
        let committee = self.committee.as_ref();
        self.checkpoint
            .filter(|trusted| committee.is_none_or(|it| it.covers_height(trusted.height)))
    }

    /// Returns the trusted checkpoint if no manifest can be requested, because no link has shown it.
    pub fn get_unserved_checkpoint(&self) -> Option<CheckpointId> {
        self.get_required_checkpoint().filter(|_| self.confirming_links.is_empty())
    }

    pub fn get_next_step(&self, connection: ConnectionId) -> Option<TrustStep> {
        match self.get_required_checkpoint() {
            Some(trusted) if !self.confirming_links.contains(&connection) => {
                Some(TrustStep::Checkpoint(trusted))
            }
            _ => self.committee.clone().map(TrustStep::Manifest),
        }
    }

    pub fn confirm_link(&mut self, connection: ConnectionId) {
        self.confirming_links.insert(connection);
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.confirming_links.remove(&connection);
    }

    pub fn receive_checkpoint(
        &mut self,
        checkpoints: &CheckpointChain,
        scheme: &dyn SignatureScheme,
        connection: ConnectionId,
        (certificate, record): (Certificate, CommitteeRecord),
    ) -> StoreResult<CheckpointOutcome> {
        let checkpoint = &certificate.checkpoint;
        let is_genuine = |committee: &Committee| {
            Some(CheckpointId::from_checkpoint(checkpoint)) == self.checkpoint
                && checkpoint.chain_id == checkpoints.get_chain_id()
                && certificate.clone().verify(scheme, committee).is_ok()
        };
        let Some(committee) = Committee::new(record).ok().filter(is_genuine) else {
            return Ok(CheckpointOutcome::Foreign);
        };
        self.confirm_link(connection);
        if self.committee.is_some() {
            return Ok(CheckpointOutcome::Confirmed);
        }
        if checkpoints.certificates.is_expired(checkpoint, committee.get_record()) {
            return Ok(CheckpointOutcome::Expired);
        }
        let history = [(certificate, committee.get_record().clone())];
        self.advance_committee(&*checkpoints.store, Arc::new(committee), &history)?;
        Ok(CheckpointOutcome::First)
    }

    /// Adopts `committee` if it is later, and returns whether it is. Stores the verified `history` that
    /// leads to it, which later nodes ask for.
    pub fn advance_committee(
        &mut self,
        store: &dyn Store,
        committee: Arc<Committee>,
        history: &[(Certificate, CommitteeRecord)],
    ) -> StoreResult<bool> {
        if Some(committee.get_record().term) <= self.get_term() {
            return Ok(false);
        }
        self.committee = Some(committee);
        let mut batch = Batch::default();
        for (certificate, record) in history {
            batch.put(
                Table::Certificates,
                &certificate.checkpoint.height.to_be_bytes(),
                certificate,
            );
            batch.put(Table::Committees, &record.term.to_be_bytes(), record);
        }
        store.write(batch).map(|()| true)
    }
}
