//! Deposit proofs, and what links them to the committee record that their verifier trusts.

use std::ops::Range;

use pawl_api::{limits::MAX_PROOF_LINK_BYTES, methods::*, *};
use pawl_certificate::{DepositProof, HandoffProof, Hash, HistoryProof, Receipt};
use pawl_chain::ledger::FinalReader;
use pawl_finality::{accumulator::load_path, receipt_tables::VerifiedChunk};
use pawl_store::StoreResult;
use serde::Serialize;

use crate::{
    engine_handle::{EngineHandle, LookupKind, QueryResult},
    history::{iter_receipts, load_certificate, load_committee, report_absence, report_corruption},
    lookups::{is_absence, require_final_transaction},
    recovered_history,
    retention::{report_pruned, require_retained},
    view::NodeView,
};

pub(crate) async fn get_deposit_proof(
    handle: EngineHandle,
    GetDepositProof { transaction_hash: hash, output_index, trusted_term }: GetDepositProof,
) -> Result<DepositProof, RpcError> {
    loop {
        let read = move |view: &NodeView| find_proof(view, &hash, output_index, trusted_term);
        if let Some(proof) = handle.read_final_data(read, |proof, _| proof.is_some()).await? {
            return Ok(proof);
        }
        // Succeeds only if the transaction became final after the view was created.
        match handle
            .run_lookup(LookupKind::Point, move |state| require_final_transaction(state, &hash))
            .await
        {
            Err(error) if is_absence(&error) => {
                let read = move |view: &NodeView| {
                    recovered_history::get_deposit_proof(view, &hash, output_index, error)
                };
                return handle.read_view(read).await;
            }
            result => result?,
        }
    }
}

/// Returns `None` if the transaction is not final.
fn find_proof(
    view: &NodeView,
    hash: &Hash,
    output_index: Option<u32>,
    trusted_term: Option<u64>,
) -> QueryResult<Option<DepositProof>> {
    let Some(position) = FinalReader::new(view.snapshot.clone()).get_position(hash)? else {
        return Ok(None);
    };
    let Some(first_index) = position.receipt_index else {
        let message = format!("transaction {hash} is not a transfer");
        return Err(report_absence(&view.status, ErrorCode::NotFound, message));
    };
    let height = position.checkpoint_height;
    let certificate = load_certificate(view, height)?;
    require_retained(view, height)?;
    let index = match output_index {
        Some(_) => select_output(
            view,
            iter_receipts(view, &certificate, first_index)?,
            hash,
            output_index,
        )?,
        None => first_index,
    };
    let (receipt, path) =
        VerifiedChunk::load(&*view.snapshot, &certificate.checkpoint, index)?.into_proof(index);
    if receipt.transaction_hash != *hash {
        return Err(report_corruption(format!("receipt {hash}")));
    }

    let term = view.compute_term(height);
    let trusted_term = trusted_term.unwrap_or(term);
    let handoffs = load_links(trusted_term..term, "handoffs", |term| {
        let certificate = load_certificate(view, (term + 1) * view.status.term_length)?;
        Ok(HandoffProof { certificate, committee: load_committee(view, term + 1)? })
    })?;
    let history = (trusted_term > term)
        .then(|| get_history_proof(view, GetHistoryProof { height, trusted_term }).map(Box::new))
        .transpose()?;
    Ok(Some(DepositProof { receipt, index, path, certificate, handoffs, history, recovery: None }))
}

/// Returns the index of the receipt for `output_index` of the transaction `hash`, with whose first
/// receipt `receipts` starts.
pub(crate) fn select_output(
    view: &NodeView,
    receipts: impl Iterator<Item = StoreResult<(u32, Receipt)>>,
    hash: &Hash,
    output_index: Option<u32>,
) -> QueryResult<u32> {
    find_output(receipts, hash, output_index)?.ok_or_else(|| {
        let message = format!("transaction {hash} has no deposit with this output_index");
        report_absence(&view.status, ErrorCode::NotFound, message)
    })
}

/// The receipts of a transaction are consecutive, and one without an `output_index` counts as output 0.
fn find_output(
    receipts: impl Iterator<Item = StoreResult<(u32, Receipt)>>,
    hash: &Hash,
    output_index: Option<u32>,
) -> QueryResult<Option<u32>> {
    let mut has_receipt = false;
    for entry in receipts {
        let (index, receipt) = entry?;
        if receipt.transaction_hash != *hash {
            break;
        }
        if output_index.is_none_or(|expected| receipt.output_index.unwrap_or(0) == expected) {
            return Ok(Some(index));
        }
        has_receipt = true;
    }
    has_receipt.then_some(None).ok_or_else(|| report_corruption(format!("receipt {hash}")))
}

/// Rule F20.
pub(crate) fn get_history_proof(
    view: &NodeView,
    GetHistoryProof { height, trusted_term }: GetHistoryProof,
) -> QueryResult<HistoryProof> {
    let end_height = require_retained(view, height)?;
    let trusted = load_committee(view, trusted_term)?;
    if !(1..trusted.first_height).contains(&height) {
        let reason = format!(
            "expected at least 1, and less than {}, where term {trusted_term} starts",
            trusted.first_height
        );
        return Err(RpcError::for_parameter("height", reason).into());
    }
    if trusted.accumulator_size > end_height {
        let subject =
            format!("a proof for trusted_term {trusted_term} needs checkpoint {end_height}");
        return Err(report_pruned(&view.status, &subject));
    }
    let mut proof = HistoryProof {
        committee: load_committee(view, view.compute_term(height))?,
        accumulator_path: Vec::new(),
        descendants: Vec::new(),
        certificate: None,
    };
    if height < trusted.accumulator_size {
        proof.accumulator_path = load_path(&*view.snapshot, height, trusted.accumulator_size)?;
    } else {
        proof.certificate = Some(load_certificate(view, trusted.first_height)?);
        proof.descendants =
            load_links(height + 1..trusted.first_height, "checkpoints", |height| {
                Ok(load_certificate(view, height)?.checkpoint)
            })?;
    }
    Ok(proof)
}

/// Loads one link for each of `indexes`. Fails once their mean size so far implies a total above
/// [`MAX_PROOF_LINK_BYTES`].
fn load_links<T: Serialize>(
    indexes: Range<u64>,
    name: &str,
    load_link: impl Fn(u64) -> QueryResult<T>,
) -> QueryResult<Vec<T>> {
    let link_count = indexes.end.saturating_sub(indexes.start);
    let (mut links, mut byte_count) = (Vec::new(), 0);
    for index in indexes {
        let link = load_link(index)?;
        byte_count += serde_json::to_vec(&link).expect("a link has a JSON form").len() as u64;
        links.push(link);
        if byte_count / links.len() as u64 > MAX_PROOF_LINK_BYTES / link_count {
            let reason = format!(
                "the proof needs {link_count} {name}, which exceed {MAX_PROOF_LINK_BYTES} bytes; \
                 use a nearer term, or any later term of protocol version 2"
            );
            return Err(RpcError::for_parameter("trusted_term", reason).into());
        }
    }
    Ok(links)
}

#[cfg(test)]
mod tests {
    use pawl_certificate::{Address, Amount};

    use super::*;

    #[test]
    fn output_index_selects_a_receipt_of_the_same_transaction() {
        let outputs = [(1, None), (2, Some(1)), (2, Some(3)), (3, Some(4))];
        let receipts = outputs.map(|(hash_byte, output_index)| Receipt {
            transaction_hash: Hash([hash_byte; 32]),
            sender: Address([0; 32]),
            recipient: Address([1; 32]),
            amount: Amount(1),
            memo: String::new(),
            output_index,
            block: None,
        });
        let find_index = |first_index: usize, output_index| {
            let entries = (0..).zip(receipts.clone()).skip(first_index).map(Ok);
            find_output(entries, &receipts[first_index].transaction_hash, output_index).unwrap()
        };
        assert_eq!(find_index(0, Some(0)), Some(0));
        let actual = [None, Some(0), Some(1), Some(3), Some(4)].map(|it| find_index(1, it));
        assert_eq!(actual, [Some(1), None, Some(1), Some(2), None]);
    }

    #[test]
    fn oversized_proof_is_refused_after_its_first_link() {
        let link = "x".repeat(1 << 20);
        assert!(load_links(0..14, "links", |_| Ok(&link)).is_ok());
        let load_first_link = |index| {
            assert_eq!(index, 0);
            Ok(&link)
        };
        assert!(load_links(0..15, "links", load_first_link).is_err());
    }
}
