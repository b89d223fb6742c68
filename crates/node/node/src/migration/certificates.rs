//! Verifies the certificates, committee records and stake tables of format version 1.

use borsh::BorshDeserialize;
use pawl_certificate::{
    Bls, Certificate, Checkpoint, Committee, CommitteeRecord, Hash, SignerSet, StakeTable,
};
use pawl_chain::Genesis;
use pawl_store::{StoreError, StoreReader, StoreResult, Table};

use super::{check_row, load_row};

const NEWEST_HEIGHT_KEY: &[u8] = b"certificate_chain/v1/newest_height";
const PROGRESS_KEY: &[u8] = b"election/v1/progress";
const COMMITTEES_KEY: &[u8] = b"election/v1/committees";
const CERTIFICATES_PER_BATCH: u64 = 256;

#[derive(BorshDeserialize)]
struct ElectionProgress {
    checkpoint: Option<Checkpoint>,
    _credited_members: SignerSet,
}

pub(super) fn load_certificate(store: &dyn StoreReader, height: u64) -> StoreResult<Certificate> {
    load_row(store, Table::Certificates, &height.to_be_bytes())
}

/// Returns the newest executed checkpoint.
pub(super) fn verify_certificates(
    store: &dyn StoreReader,
    genesis: &Genesis,
    chain_id: Hash,
) -> StoreResult<Checkpoint> {
    let mut committee = genesis.create_committee(chain_id);
    let genesis_checkpoint = Checkpoint::create_genesis(chain_id, committee.get_hash());
    let newest_height: u64 = store.load(Table::Metadata, NEWEST_HEIGHT_KEY)?.unwrap_or(0);
    let mut parent = genesis_checkpoint.clone();
    while parent.height < newest_height {
        let (record, first_height) = (committee.get_record(), parent.height + 1);
        let next_term_key = (record.term + 1).to_be_bytes();
        check_row(
            committee.covers_height(first_height),
            Table::Committees,
            &next_term_key,
            "it is missing",
        )?;
        verify_stake_table(store, record)?;
        let last_height =
            newest_height.min(record.last_height).min(parent.height + CERTIFICATES_PER_BATCH);
        let certificates: Vec<_> = (first_height..=last_height)
            .map(|height| load_certificate(store, height))
            .collect::<StoreResult<_>>()?;
        let subject = format!("a certificate at heights {first_height} to {last_height}");
        let convert_error = |error| StoreError::corrupt(&subject, error);
        Certificate::verify_batch(&certificates, &Bls::default(), &committee)
            .map_err(convert_error)?;
        for Certificate { checkpoint, .. } in certificates {
            checkpoint.verify_parent(&parent).map_err(convert_error)?;
            parent = checkpoint;
        }
        if parent.height == record.last_height
            && let Some(record) = store.load(Table::Committees, &next_term_key)?
        {
            committee = restore_committee(record, &parent)?;
            verify_stake_table(store, committee.get_record())?;
        }
    }
    let is_newest =
        store.scan(Table::Certificates, &(newest_height + 1).to_be_bytes(), 1)?.is_empty();
    check_row(is_newest, Table::Metadata, NEWEST_HEIGHT_KEY, "a higher certificate exists")?;
    verify_election(store, genesis_checkpoint)
}

/// Checks that `record` is the one that `checkpoint` names as next.
fn restore_committee(record: CommitteeRecord, checkpoint: &Checkpoint) -> StoreResult<Committee> {
    let is_certified =
        |committee: &Committee| committee.get_hash() == checkpoint.next_committee_hash;
    Committee::new(record).ok().filter(is_certified).ok_or_else(|| {
        let subject = format!("the committee record after height {}", checkpoint.height);
        StoreError::corrupt(subject, "it does not match next_committee_hash")
    })
}

/// The table is missing if the certificates are more than a term ahead of execution.
fn verify_stake_table(store: &dyn StoreReader, record: &CommitteeRecord) -> StoreResult<()> {
    let key = record.term.to_be_bytes();
    let table: Option<StakeTable> = store.load(Table::StakeTables, &key)?;
    let is_valid = table.is_none_or(|table| table.compute_hash() == record.stake_table_hash);
    check_row(is_valid, Table::StakeTables, &key, "it does not match stake_table_hash")
}

fn verify_election(
    store: &dyn StoreReader,
    genesis_checkpoint: Checkpoint,
) -> StoreResult<Checkpoint> {
    let progress: Option<ElectionProgress> = store.load(Table::Metadata, PROGRESS_KEY)?;
    let Some(checkpoint) = progress.and_then(|progress| progress.checkpoint) else {
        return Ok(genesis_checkpoint);
    };
    let is_certified = load_certificate(store, checkpoint.height)?.checkpoint == checkpoint;
    check_row(is_certified, Table::Metadata, PROGRESS_KEY, "its checkpoint is not certified")?;
    let records: Option<(CommitteeRecord, Option<CommitteeRecord>)> =
        store.load(Table::Metadata, COMMITTEES_KEY)?;
    if let Some((current, upcoming)) = records {
        restore_committee(current, &checkpoint)?;
        upcoming.iter().try_for_each(|record| verify_stake_table(store, record))?;
    }
    Ok(checkpoint)
}
