//! The methods that read certificates, committees and receipts from a snapshot.

use pawl_api::{limits::*, methods::*, *};
use pawl_certificate::{Certificate, CommitteeRecord, Receipt, StakeTable};
use pawl_finality::{receipt_tables::iter_verified_receipts, retention::is_certificate_kept};
use pawl_store::{StoreError, StoreResult};

use crate::{
    engine_handle::{EngineHandle, QueryError, QueryResult},
    freshness::{create_state_error, require_current},
    retention::{report_pruned, require_retained},
    view::NodeView,
};

/// Returns the error `code` for missing data, unless the node cannot tell that it is missing.
pub(crate) fn report_absence(status: &Status, code: ErrorCode, message: String) -> QueryError {
    create_state_error(status, code, message).into()
}

/// Returns the error for final data that the store must hold and does not.
pub(crate) fn report_corruption(subject: String) -> QueryError {
    StoreError::corrupt("the store", format!("{subject} is final but missing")).into()
}

pub(crate) fn resolve_limit(limit: Option<usize>, maximum: usize) -> Result<usize, RpcError> {
    match limit {
        Some(0) => Err(RpcError::for_parameter("limit", "expected at least 1")),
        _ => Ok(limit.unwrap_or(maximum).min(maximum)),
    }
}

pub(crate) fn require_final_height(status: &Status, height: u64) -> QueryResult<()> {
    let newest = status.checkpoint_height;
    if height == 0 {
        let reason = "expected at least 1; checkpoint 0 is genesis and has no certificate";
        return Err(RpcError::for_parameter("height", reason).into());
    }
    if height > newest {
        let message = format!("checkpoint height {height} is not final; the newest is {newest}");
        return Err(report_absence(status, ErrorCode::NotFinal, message));
    }
    Ok(())
}

pub(crate) fn load_certificate(view: &NodeView, height: u64) -> QueryResult<Certificate> {
    require_final_height(&view.status, height)?;
    let certificate = view.history.get_certificate(height)?;
    if certificate.is_none()
        || !is_certificate_kept(height, view.status.term_length, view.trusted_height)
    {
        require_retained(view, height)?;
    }
    certificate.ok_or_else(|| report_corruption(format!("certificate {height}")))
}

/// Returns up to `limit` consecutive final certificates, and at least one.
pub(crate) fn load_certificates(
    view: &NodeView,
    height: u64,
    limit: usize,
) -> QueryResult<Vec<Certificate>> {
    require_final_height(&view.status, height)?;
    let last_height = view.status.checkpoint_height.min(require_retained(view, height)? - 1);
    let count = limit.min((last_height - height + 1) as usize);
    let certificates = view.history.scan_certificates(height, count)?;
    let (heights, end_height) =
        (certificates.iter().map(|entry| entry.checkpoint.height), height + count as u64);
    if heights.ne(height..end_height) {
        return Err(report_corruption(format!("a certificate in {height}..{end_height}")));
    }
    Ok(certificates)
}

/// Returns the receipts of `certificate` from `first_index`, each with its index.
pub(crate) fn iter_receipts<'a>(
    view: &'a NodeView,
    certificate: &'a Certificate,
    first_index: u32,
) -> QueryResult<impl Iterator<Item = StoreResult<(u32, Receipt)>> + 'a> {
    require_retained(view, certificate.checkpoint.height)?;
    Ok(iter_verified_receipts(&*view.snapshot, &certificate.checkpoint, first_index))
}

pub(crate) fn load_receipt_page(
    view: &NodeView,
    certificate: &Certificate,
    first_index: u32,
) -> QueryResult<Vec<Receipt>> {
    let entries = iter_receipts(view, certificate, first_index)?.take(MAX_PAGE_RECEIPTS);
    entries.map(|entry| Ok(entry?.1)).collect()
}

pub(crate) fn get_certificate(
    view: &NodeView,
    parameters: GetCertificate,
) -> QueryResult<Certificate> {
    let status = &view.status;
    let height = match parameters.height {
        Some(height) => height,
        None => require_current(status).map(|_| status.checkpoint_height.max(1))?,
    };
    load_certificate(view, height)
}

pub(crate) fn get_certificates(
    view: &NodeView,
    parameters: GetCertificates,
) -> QueryResult<Vec<Certificate>> {
    let limit = resolve_limit(parameters.limit, MAX_PAGE_SIZE)?;
    let certificates = load_certificates(view, parameters.height, limit)?;
    // A short page means that no final certificate follows, so it must not end at a gap.
    if certificates.len() < limit {
        require_retained(view, parameters.height + certificates.len() as u64)?;
    }
    Ok(certificates)
}

pub(crate) async fn get_receipts(
    handle: EngineHandle,
    GetReceipts { height, index }: GetReceipts,
) -> Result<Vec<Receipt>, RpcError> {
    let read_page = move |view: &NodeView| {
        load_receipt_page(view, &load_certificate(view, height)?, index.unwrap_or(0))
    };
    handle.read_final_data(read_page, |_, _| true).await
}

pub(crate) fn get_committee(
    view: &NodeView,
    parameters: GetCommittee,
) -> QueryResult<CommitteeRecord> {
    let status = &view.status;
    let height = match parameters.height {
        Some(height) => height,
        None => require_current(status).map(|_| status.checkpoint_height + 1)?,
    };
    load_committee(view, view.compute_term(height))
}

pub(crate) fn load_committee(view: &NodeView, term: u64) -> QueryResult<CommitteeRecord> {
    let current = view.committee.get_record();
    if term == current.term {
        return Ok(current.clone());
    }
    if term > current.term {
        let message = format!("no final checkpoint names the committee of term {term} yet");
        return Err(report_absence(&view.status, ErrorCode::NotFinal, message));
    }
    match view.history.get_committee(term)? {
        Some(committee) => Ok(committee.get_record().clone()),
        None => {
            require_retained(view, term * view.status.term_length + 1)?;
            Err(report_corruption(format!("the committee of term {term}")))
        }
    }
}

pub(crate) fn get_stake_table(
    view: &NodeView,
    GetStakeTable { term }: GetStakeTable,
) -> QueryResult<StakeTable> {
    view.history.get_stake_table(term)?.ok_or_else(|| {
        if term <= view.status.term && view.status.first_retained_height > 0 {
            return report_pruned(
                &view.status,
                &format!("the stake table for term {term} is pruned"),
            );
        }
        let message = format!("the stake table for term {term} is not final");
        report_absence(&view.status, ErrorCode::NotFinal, message)
    })
}

pub(crate) async fn get_conflict(
    handle: EngineHandle,
    _: GetConflict,
) -> Result<Option<ConflictEvidence>, RpcError> {
    Ok(handle.get_view().await?.conflict.clone().map(|conflict| ConflictEvidence {
        own: conflict.own,
        other: conflict.other,
        committee: conflict.committee,
    }))
}
