//! Reads certificates, committees and stake tables from a store or a snapshot, on any thread.

use std::sync::Arc;

use pawl_certificate::{Certificate, Committee, StakeTable};
use pawl_store::{Snapshot, StoreResult, Table, decode_value};

use crate::election::restore_committee;

pub struct HistoryReader {
    pub(crate) snapshot: Snapshot,
    pub(crate) genesis_committee: Arc<Committee>,
}

impl HistoryReader {
    pub fn get_certificate(&self, height: u64) -> StoreResult<Option<Certificate>> {
        self.snapshot.load(Table::Certificates, &height.to_be_bytes())
    }

    /// Returns up to `limit` consecutive certificates from `height`, which is at least 1.
    pub fn scan_certificates(&self, height: u64, limit: usize) -> StoreResult<Vec<Certificate>> {
        let entries = self.snapshot.scan(Table::Certificates, &height.to_be_bytes(), limit)?;
        entries.iter().map(|(key, bytes)| decode_value(Table::Certificates, key, bytes)).collect()
    }

    pub fn get_committee(&self, term: u64) -> StoreResult<Option<Arc<Committee>>> {
        if term == 0 {
            return Ok(Some(self.genesis_committee.clone()));
        }
        self.snapshot
            .load(Table::Committees, &term.to_be_bytes())?
            .map(restore_committee)
            .transpose()
    }

    /// Returns the stake that the draw for `term` read.
    pub fn get_stake_table(&self, term: u64) -> StoreResult<Option<StakeTable>> {
        self.snapshot.load(Table::StakeTables, &term.to_be_bytes())
    }
}
