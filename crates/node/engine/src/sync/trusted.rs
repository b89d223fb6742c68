//! Fetches the ancestors of the trusted checkpoint, newest first (rule C13).

use pawl_certificate::Certificate;
use pawl_store::StoreResult;

use super::{
    Context,
    fetch::{Progress, Step},
};
use crate::Request;

/// Requests the last `count` of the missing heights `first..=last`.
pub(super) fn request_ancestors((first, last): (u64, u64), count: usize) -> (Step, Request) {
    let height = first.max(last.saturating_sub(count as u64 - 1));
    (Step::Ancestors { last_height: last }, Request::Certificates { height })
}

/// Takes a nonempty response that should reach `last_height`.
pub(super) fn receive_ancestors(
    context: &mut Context<'_>,
    last_height: u64,
    certificates: &[Certificate],
) -> StoreResult<Progress> {
    let Some(history) = context.state.certificates.get_trusted_history_mut() else {
        return Ok(Progress::Complete);
    };
    let first_height = certificates[0].checkpoint.height;
    let offsets = certificates.iter().map(|it| it.checkpoint.height.checked_sub(first_height));
    if !offsets.eq((0..certificates.len() as u64).map(Some)) {
        return Ok(Progress::Invalid("the certificates of a response are not consecutive".into()));
    }
    if let Err(error) = history.add_ancestors(certificates)? {
        return Ok(Progress::Invalid(error.to_string()));
    }
    Ok(match history.get_missing_heights() {
        // Committee records have filled the response before it reached `last_height`.
        Some(heights) if heights.1 == last_height => {
            let (step, request) = request_ancestors(heights, certificates.len());
            Progress::Continue(step, request)
        }
        _ => Progress::Complete,
    })
}
