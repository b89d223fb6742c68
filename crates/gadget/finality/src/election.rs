//! Terms, participation and handoff, as a function of the executed checkpoints.

use std::{sync::Arc, task::Poll};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Announcement, BlockId, Checkpoint, Committee, CommitteeRecord, Hash, Member, MemberIndex,
    PROTOCOL_VERSION, Parameters, ProtocolVersion, PublicKey, Seats, SignerSet, StakeTable,
    StateRoot,
};
use pawl_store::{Batch, Store, StoreError, StoreResult, Table};

use crate::accumulator::Accumulator;
use crate::draw_seed::DrawSeed;
pub use crate::height_context::HeightContext;
use crate::inclusion::{compute_window, load_window, save_window};
use crate::legacy::{apportion_seats, draw_cohort};
use crate::sortition::{draw_seats, list_seat_keys, remove_small_new_keys};

/// Key of [`Progress`], which every checkpoint rewrites.
const PROGRESS_KEY: &[u8] = b"election/v1/progress";
/// Key of the current committee record and the optional upcoming one.
const COMMITTEES_KEY: &[u8] = b"election/v1/committees";
/// Key of the announcement that has not taken effect yet.
const ANNOUNCEMENT_KEY: &[u8] = b"election/v2/announcement";

/// Returns the committee of term 0. Rule C2.
///
/// # Panics
/// If `parameters` or `stake_table` would not pass genesis validation.
pub fn create_genesis_committee(
    chain_id: Hash,
    version: u16,
    time_ms: u64,
    parameters: &Parameters,
    stake_table: &StakeTable,
) -> Committee {
    let Parameters { seat_count, cohort_count, .. } = *parameters;
    let cohort_size =
        if ProtocolVersion(version).has_genesis_draw() { 0 } else { seat_count / cohort_count };
    let seat_keys = match cohort_size {
        0 => draw_seats(version, &chain_id, 0, seat_count, stake_table),
        _ => apportion_seats(seat_count, cohort_size, stake_table),
    };
    let parameters = parameters.to_version(version);
    let record = create_record(chain_id, &parameters, 0, chain_id, stake_table, &seat_keys);
    create_committee(version, CommitteeRecord { time_ms, cohort_size, ..record })
}

/// Returns the successor of `committee`, for a term that has the version and parameters of `rules`.
/// From version 2 the result is a draft, which the handoff completes.
pub fn elect_next_committee(
    committee: &Committee,
    rules: &Announcement,
    seed: Hash,
    stake_table: &StakeTable,
) -> Committee {
    let record = committee.get_record();
    // Rule U5 stops a node before it uses the draft of a version that it does not know.
    let (version, term) = (rules.version.min(PROTOCOL_VERSION), record.term + 1);
    let parameters = &rules.parameters.to_version(version);
    let mut seat_keys = list_seat_keys(committee);
    let (drawn_keys, cohort_size) = if !ProtocolVersion(record.version).has_full_draw() {
        // Rule C6.
        seat_keys.rotate_left(record.cohort_size as usize);
        (draw_cohort(&seed, term, record.cohort_size, stake_table), record.cohort_size)
    } else {
        (draw_seats(version, &seed, term, parameters.seat_count, stake_table), 0)
    };
    if !drawn_keys.is_empty() {
        seat_keys.truncate(if cohort_size == 0 { 0 } else { seat_keys.len() - drawn_keys.len() });
        seat_keys.extend(drawn_keys);
    }
    let next = create_record(record.chain_id, parameters, term, seed, stake_table, &seat_keys);
    let next = CommitteeRecord { cohort_size, ..next };
    create_committee(version, next)
}

pub(crate) fn create_committee(version: u16, record: CommitteeRecord) -> Committee {
    let record = if ProtocolVersion(version).has_announcements() {
        CommitteeRecord { version, ..record }
    } else {
        record.into_version_1()
    };
    Committee::new(record).expect("a valid genesis has stake and 1 to MAX_SEATS seats")
}

fn create_record(
    chain_id: Hash,
    parameters: &Parameters,
    term: u64,
    seed: Hash,
    stake_table: &StakeTable,
    seat_keys: &[PublicKey],
) -> CommitteeRecord {
    let mut sorted_keys = seat_keys.to_vec();
    sorted_keys.sort_unstable();
    let members: Vec<Member> = sorted_keys
        .chunk_by(PartialEq::eq)
        .map(|keys| Member { public_key: keys[0], seats: keys.len() as Seats })
        .collect();
    let find_member =
        |key: &PublicKey| members.partition_point(|member| member.public_key < *key) as MemberIndex;
    CommitteeRecord {
        chain_id,
        term,
        first_height: term * parameters.term_length + 1,
        last_height: (term + 1).saturating_mul(parameters.term_length),
        seat_holders: seat_keys.iter().map(find_member).collect(),
        members,
        seed,
        stake_table_hash: stake_table.compute_hash(),
        parameters: Some(*parameters),
        ..CommitteeRecord::default()
    }
}

/// Checks a committee record that was read from the store.
pub(crate) fn restore_committee(record: CommitteeRecord) -> StoreResult<Arc<Committee>> {
    let committee = Committee::new(record)
        .map_err(|error| StoreError::corrupt("a stored committee record", error))?;
    Ok(Arc::new(committee))
}

/// What the last checkpoint of a term tells the ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Handoff {
    /// The members of the term that starts.
    pub seated_keys: Vec<PublicKey>,
    /// The members of the term that ends for which no checkpoint showed participation.
    pub absent_keys: Vec<PublicKey>,
    /// The members of the term that ends for which a checkpoint showed participation.
    pub credited_keys: Vec<PublicKey>,
    /// The version, the parameters and the certified time of the term that starts.
    pub version: u16,
    pub parameters: Parameters,
    pub time_ms: u64,
    /// The stake table from which the members of the term that starts were drawn.
    pub drawn_table: StakeTable,
    /// The members of term 0.
    pub genesis_keys: Vec<PublicKey>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Progress {
    /// `None` at genesis.
    parent: Option<Checkpoint>,
    credited_members: SignerSet,
}

/// What the election holds directly after a handoff.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct TermStartState {
    /// The record of the term that starts.
    pub committee: CommitteeRecord,
    /// The stake that the next term's draw reads.
    pub stake_table: StakeTable,
    pub pending_announcement: Option<Announcement>,
    /// Those of the tree whose root `committee` states.
    pub accumulator_peaks: Vec<Hash>,
}

impl TermStartState {
    /// Adds the rows from which [`Election::open`] resumes after `handoff`.
    pub fn write_rows(&self, handoff: &Checkpoint, batch: &mut Batch) {
        let Self { committee, stake_table, pending_announcement, accumulator_peaks } = self;
        let progress = Progress { parent: Some(handoff.clone()), ..Progress::default() };
        batch.put(Table::Metadata, PROGRESS_KEY, &progress);
        batch.put(Table::Metadata, COMMITTEES_KEY, &(committee, None::<CommitteeRecord>));
        batch.put(Table::StakeTables, &(committee.term + 1).to_be_bytes(), stake_table);
        match pending_announcement {
            Some(announcement) => batch.put(Table::Metadata, ANNOUNCEMENT_KEY, announcement),
            None => batch.delete(Table::Metadata, ANNOUNCEMENT_KEY),
        }
        save_window(None, batch);
        DrawSeed::delete_state(batch);
        Accumulator::restore_peaks(handoff.height, accumulator_peaks.clone(), batch)
            .append_checkpoint(&handoff.compute_hash(), batch);
    }
}

/// Derives each term's committee from the executed checkpoints and the final stake.
pub struct Election {
    store: Arc<dyn Store>,
    context: HeightContext,
    genesis_committee: Arc<Committee>,
    /// Ends with `context.parent`.
    accumulator: Accumulator,
    upcoming_committee: Option<Arc<Committee>>,
    /// The final stake at the start of the current term, which the next term's draw reads.
    pending_stake: Option<StakeTable>,
}

impl Election {
    /// Resumes from `store`, or starts at genesis. `parameters` are those of the genesis.
    pub fn open(
        store: Arc<dyn Store>,
        parameters: Parameters,
        genesis_committee: Arc<Committee>,
        genesis_stake: &StakeTable,
    ) -> StoreResult<Self> {
        let Progress { parent, credited_members } =
            store.load(Table::Metadata, PROGRESS_KEY)?.unwrap_or_default();
        let parent = match parent {
            Some(parent) => parent,
            None => {
                let mut batch = Batch::default();
                batch.put(Table::StakeTables, &0u64.to_be_bytes(), genesis_stake);
                batch.put(Table::StakeTables, &1u64.to_be_bytes(), genesis_stake);
                store.write(batch)?;
                let chain_id = genesis_committee.get_record().chain_id;
                Checkpoint::create_genesis(chain_id, genesis_committee.get_hash())
            }
        };
        let records: Option<(CommitteeRecord, Option<CommitteeRecord>)> =
            store.load(Table::Metadata, COMMITTEES_KEY)?;
        let (committee, upcoming_committee) = match records {
            Some((current, upcoming)) => {
                (restore_committee(current)?, upcoming.map(restore_committee).transpose()?)
            }
            None => (genesis_committee.clone(), None),
        };
        let next_term = committee.get_record().term + 1;
        let context = HeightContext {
            parent_hash: parent.compute_hash(),
            defense: load_window(&*store, &parent)?,
            parent,
            parameters: committee.get_record().parameters.unwrap_or(parameters),
            pending_announcement: store.load(Table::Metadata, ANNOUNCEMENT_KEY)?,
            anchor: None,
            successor: None,
            draw_seed: DrawSeed::open(&*store)?,
            state_root: Poll::Ready(None),
            committee,
            credited_members,
        };
        let accumulator = Accumulator::open(&*store, context.parent.height, &context.parent_hash)?;
        let mut election = Self {
            store,
            context,
            genesis_committee,
            accumulator,
            upcoming_committee,
            pending_stake: None,
        };
        election.pending_stake = election.get_stake_table(next_term)?;
        // A release that did not know the announced version has stored a draft of its own version.
        if let Some(rules) = &election.context.pending_announcement
            && let Some(draft) = &mut election.upcoming_committee
            && let Some(stake) = &election.pending_stake
        {
            let (committee, seed) = (&election.context.committee, draft.get_record().seed);
            *draft = Arc::new(elect_next_committee(committee, rules, seed, stake));
        }
        election.update_successor();
        Ok(election)
    }

    /// Sets [`HeightContext::anchor`].
    pub fn with_anchor(mut self, anchor: Option<BlockId>) -> Self {
        self.context.anchor = anchor;
        self
    }

    pub fn get_context(&self) -> &HeightContext {
        &self.context
    }

    /// Returns the next term's committee, from the middle of the current term. Only its members
    /// and heights are final; the handoff completes the record.
    pub fn get_upcoming_committee(&self) -> Option<&Arc<Committee>> {
        self.upcoming_committee.as_ref()
    }

    /// Returns the handoff that the child `checkpoint` causes, if it is the last of its term.
    pub fn get_handoff(&self, checkpoint: &Checkpoint) -> Option<Handoff> {
        let committee = &self.context.committee;
        if checkpoint.height != committee.get_record().last_height {
            return None;
        }
        let next = self.context.find_next_committee(checkpoint)?;
        let next = next.get_record();
        let seated_keys = next.members.iter().map(|member| member.public_key).collect();

        // Rule C9. A quorum signed every checkpoint, so evidence of less is incomplete.
        let credited_members = self.credit_participation(checkpoint);
        let is_complete = committee
            .count_seats(&credited_members)
            .is_ok_and(|seats| seats >= committee.get_quorum());
        let list_keys = |is_credited: bool| {
            let members = (0..).zip(&committee.get_record().members);
            members
                .filter(|&(index, _)| credited_members.contains(index) == is_credited)
                .map(|(_, member)| member.public_key)
                .collect()
        };
        let parameters = next.parameters.unwrap_or(self.context.parameters);
        let genesis_record = self.genesis_committee.get_record();
        Some(Handoff {
            seated_keys,
            absent_keys: if is_complete { list_keys(false) } else { Vec::new() },
            credited_keys: list_keys(true),
            version: next.version,
            parameters,
            time_ms: next.time_ms,
            drawn_table: self.pending_stake.clone().unwrap_or_default(),
            genesis_keys: genesis_record.members.iter().map(|member| member.public_key).collect(),
        })
    }

    /// Advances to the child `checkpoint`. `stake_table` is the final stake after a handoff.
    ///
    /// Fails, and changes nothing, if `checkpoint` contradicts the committees derived so far.
    pub fn apply_checkpoint(
        &mut self,
        checkpoint: &Checkpoint,
        stake_table: Option<StakeTable>,
        batch: &mut Batch,
    ) -> StoreResult<()> {
        let next_committee = self.check_child(checkpoint)?;
        let (height, defense_parameters) = (checkpoint.height, self.context.parameters.defense);
        let record = self.context.committee.get_record();
        let (term, last_height) = (record.term, record.last_height);
        let report_missing = |name| {
            StoreError::corrupt(
                "the election state",
                format!("no {name} at checkpoint height {height}"),
            )
        };

        let mut credited_members = self.credit_participation(checkpoint);
        if let Some(announcement) = &checkpoint.announcement {
            batch.put(Table::Metadata, ANNOUNCEMENT_KEY, announcement);
            self.context.pending_announcement = Some(**announcement);
        }
        let draw_seed = DrawSeed::compute_next(&self.context, checkpoint, batch);
        if height == self.context.get_seed_height() {
            // Rules C4 and C20.
            let stake = self.pending_stake.as_ref().ok_or_else(|| report_missing("stake table"))?;
            let context = &self.context;
            let current =
                Announcement { version: context.get_version(), parameters: context.parameters };
            let rules = context.pending_announcement.unwrap_or(current);
            let seed = DrawSeed::compute_seed(context, checkpoint);
            let upcoming = elect_next_committee(&context.committee, &rules, seed, stake);
            self.upcoming_committee = Some(Arc::new(upcoming));
            self.save_committees(batch);
        } else if height == last_height {
            // Rule C3.
            let mut stake = stake_table.ok_or_else(|| report_missing("stake table"))?;
            // A table of an earlier version lacks the wholly suspended keys, which are not new.
            if ProtocolVersion(self.context.get_version()).has_new_key_minimum() {
                let previous = self.pending_stake.as_ref();
                let previous = previous.ok_or_else(|| report_missing("previous stake table"))?;
                remove_small_new_keys(&mut stake, previous, self.context.parameters.seat_count);
            }
            if self.context.get_due_announcement().is_some() {
                batch.delete(Table::Metadata, ANNOUNCEMENT_KEY);
                self.context.pending_announcement = None;
            }
            self.context.parameters =
                next_committee.get_record().parameters.unwrap_or(self.context.parameters);
            (self.context.committee, self.upcoming_committee) = (next_committee, None);
            batch.put(Table::StakeTables, &(term + 2).to_be_bytes(), &stake);
            self.pending_stake = Some(stake);
            credited_members = SignerSet::default();
            self.save_committees(batch);
        }
        let HeightContext { defense, parent, .. } = &mut self.context;
        let window = (!ProtocolVersion(checkpoint.version).has_timed_defense()).then(|| {
            compute_window(*defense, parent, checkpoint.required_block, &defense_parameters)
        });
        let window = window.unwrap_or(*defense);
        if (window, checkpoint.defense_end_ms) != (*defense, parent.defense_end_ms) {
            let end_ms = checkpoint.defense_end_ms;
            tracing::warn!(
                ?window,
                end_ms,
                "the committee has started defense against a censoring miner"
            );
            save_window(window, batch);
            *defense = window;
        }
        let progress = Progress { parent: Some(checkpoint.clone()), credited_members };
        batch.put(Table::Metadata, PROGRESS_KEY, &progress);
        self.context.credited_members = progress.credited_members;
        self.context.draw_seed = draw_seed;
        self.context.parent = checkpoint.clone();
        self.context.parent_hash = checkpoint.compute_hash();
        self.accumulator.append_checkpoint(&self.context.parent_hash, batch);
        self.update_successor();
        Ok(())
    }

    /// Sets [`HeightContext::state_root`].
    pub fn set_state_root(&mut self, state_root: Poll<Option<StateRoot>>) {
        self.context.state_root = state_root;
    }

    /// Returns the stake that the next term's draw reads.
    pub fn get_pending_stake(&self) -> Option<&StakeTable> {
        self.pending_stake.as_ref()
    }

    /// Returns the stake table that the draw for `term` reads.
    pub fn get_stake_table(&self, term: u64) -> StoreResult<Option<StakeTable>> {
        self.store.load(Table::StakeTables, &term.to_be_bytes())
    }

    /// Returns the committee for the height after `checkpoint`.
    fn check_child(&self, checkpoint: &Checkpoint) -> StoreResult<Arc<Committee>> {
        // Rule C7.
        let context = &self.context;
        let next_committee = context.find_next_committee(checkpoint).unwrap_or_else(|| {
            context.create_next_committee(context.get_version(), checkpoint.time_ms)
        });
        let hashes = [
            ("parent_hash", checkpoint.parent_hash, context.parent_hash),
            ("committee_hash", checkpoint.committee_hash, context.committee.get_hash()),
            ("next_committee_hash", checkpoint.next_committee_hash, next_committee.get_hash()),
        ];
        match hashes.iter().find(|(_, actual, expected)| actual != expected) {
            None => Ok(next_committee),
            Some((field, actual, expected)) => Err(StoreError::mismatch(
                format!("{field} of checkpoint {}", checkpoint.height),
                actual,
                format!("{expected} from the executed chain"),
            )),
        }
    }

    /// Returns the members that are credited once the child `checkpoint` is applied.
    fn credit_participation(&self, checkpoint: &Checkpoint) -> SignerSet {
        // Rule C8. Signer indexes of another term name other members.
        let mut credited_members = self.context.credited_members.clone();
        if let Some(participation) = &checkpoint.participation
            && self.context.committee.covers_height(participation.height)
        {
            credited_members.extend(participation.signers.iter());
        }
        credited_members
    }

    /// Completes the draft of the next record, if the next checkpoint is the handoff.
    fn update_successor(&mut self) {
        let context = &mut self.context;
        let upcoming = self.upcoming_committee.as_ref();
        let upcoming = upcoming.filter(|next| next.covers_height(context.parent.height + 2));
        context.successor = upcoming.map(|draft| {
            let mut record = draft.get_record().clone();
            record.parameters.get_or_insert(context.parameters);
            // Rule F19.
            record.accumulator_root = self.accumulator.compute_root();
            record.accumulator_size = self.accumulator.get_size();
            assert_eq!(record.accumulator_size + 1, record.first_height);
            Arc::new(record)
        });
    }

    fn save_committees(&self, batch: &mut Batch) {
        let upcoming = self.upcoming_committee.as_deref().map(Committee::get_record);
        let records = (self.context.committee.get_record(), upcoming);
        batch.put(Table::Metadata, COMMITTEES_KEY, &records);
    }
}
