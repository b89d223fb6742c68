//! Reports the changes that are certified or approved, and why an approved one does not apply. Rule U3.

use borsh::BorshSerialize;
use pawl_certificate::{Announcement, Hash, PublicKey};
use pawl_finality::election::HeightContext;
use pawl_status::{ChangeState, ChangeStatus};

use crate::{Context, signing::Signing};

/// Lists the certified change, if one is pending, and those that `signing` approves.
pub(crate) fn list_changes<M: BorshSerialize + Clone>(
    context: &Context<M>,
    signing: Option<&Signing>,
) -> Vec<ChangeStatus> {
    let approved_changes = signing.map_or(&[][..], |it| &it.voter.get_policy().approved_changes);
    let height_context = context.checkpoints.get_election().get_context();
    let unapproved =
        height_context.pending_announcement.filter(|it| !approved_changes.contains(it));
    let describe_change = |change: &Announcement| {
        let hash = change.compute_hash(&context.checkpoints.get_chain_id());
        let (state, reason) = classify_change(height_context, change);
        let is_approving =
            |key: &PublicKey| signing.is_some_and(|it| has_approval(context, it, key, &hash));
        let approving_seats = (state == ChangeState::Approved).then(|| {
            let members = height_context.committee.get_record().members.iter();
            members
                .filter(|member| is_approving(&member.public_key))
                .map(|member| member.seats)
                .sum()
        });
        let (version, revision) = (change.version, change.parameters.revision);
        ChangeStatus { hash, version, revision, state, reason, approving_seats }
    };
    unapproved.iter().chain(approved_changes).map(describe_change).collect()
}

/// Returns whether the node that has the guard of `key` is known to approve the change.
fn has_approval<M: BorshSerialize + Clone>(
    context: &Context<M>,
    signing: &Signing,
    key: &PublicKey,
    hash: &Hash,
) -> bool {
    let Signing { voter, heartbeats, .. } = signing;
    if *key == voter.get_public_key() {
        return !voter.is_standby() || signing.active_node_approvals.contains(hash);
    }
    let link = heartbeats.find_active_link(&context.peers, context.lease_time, key);
    link.and_then(|link| context.peers.get(link))
        .is_some_and(|peer| peer.approved_changes.contains(hash))
}

pub(crate) fn classify_change(
    context: &HeightContext,
    change: &Announcement,
) -> (ChangeState, String) {
    let (record, version) = (context.committee.get_record(), context.get_version());
    if (change.version, change.get_effective_parameters()) == (version, context.parameters) {
        return (ChangeState::InForce, "it governs the current term".into());
    }
    if context.pending_announcement == Some(*change) {
        let reason = format!("it applies from checkpoint {}", record.last_height + 1);
        return (ChangeState::Certified, reason);
    }
    match change.check_succession(version, &context.parameters) {
        Ok(()) => {
            let quorum = context.committee.get_quorum();
            (ChangeState::Approved, format!("a term announces it once {quorum} seats approve it"))
        }
        Err(error) => {
            let reason = format!(
                "it cannot follow version {version}, revision {}: {error}; if it has not applied, \
                 create it again from the current committee record",
                context.parameters.revision
            );
            (ChangeState::Inapplicable, reason)
        }
    }
}
