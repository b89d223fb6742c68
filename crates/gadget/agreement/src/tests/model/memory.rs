//! Saves and restores a running voter for the model check.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use pawl_certificate::Checkpoint;
use pawl_signer::SignRequest;

use crate::tests::fixtures::*;
use crate::{
    instance::{RoundState, VoteCaster},
    requests::Purpose,
    *,
};

/// What a voter knows beyond its guard. The rest feeds timers, queries and incomplete quorums.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Memory {
    rounds: RoundState,
    caster: VoteCaster,
    /// In a fixed order, so that equal states compare equal.
    pending: Vec<(Purpose, Request)>,
}

/// A request without its id.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Request {
    Sign(SignRequest),
    Verify(VerifyRequest),
    Persist(Box<Checkpoint>),
}

impl Request {
    fn from_output(output: &VoterOutput) -> Option<(RequestId, Self)> {
        match output.clone() {
            VoterOutput::Sign { id, request } => Some((id, Self::Sign(request))),
            VoterOutput::Verify { id, request } => Some((id, Self::Verify(request))),
            VoterOutput::Persist { id, checkpoint } => Some((id, Self::Persist(checkpoint))),
            _ => None,
        }
    }

    fn into_output(self, id: RequestId) -> VoterOutput {
        match self {
            Self::Sign(request) => VoterOutput::Sign { id, request },
            Self::Verify(request) => VoterOutput::Verify { id, request },
            Self::Persist(checkpoint) => VoterOutput::Persist { id, checkpoint },
        }
    }
}

impl Memory {
    /// `outputs` has the requests of `node` that are not complete.
    pub fn from_node(node: &mut Node, outputs: &[VoterOutput]) -> Self {
        let Voter { instance, outbox, .. } = &mut node.voter;
        let requests = outputs.iter().filter_map(Request::from_output);
        let add_purpose = |(id, request)| Some((outbox.requests.complete_request(id)?, request));
        let mut pending = Vec::from_iter(requests.filter_map(add_purpose));
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        pending.sort_by_cached_key(|(purpose, _)| hasher.hash_one(purpose));
        Self { rounds: instance.rounds.clone(), caster: instance.caster.clone(), pending }
    }

    pub fn count_requests(&self) -> usize {
        self.pending.len()
    }

    /// Returns signer `index` with this memory and the guard `record`, and its pending requests.
    pub fn into_node(
        self,
        signers: &Signers,
        index: usize,
        record: Option<Vec<u8>>,
    ) -> (Node, Vec<VoterOutput>) {
        let mut node = Node::new_active(signers, index, 2);
        if let Some(round) = self.rounds.round.checked_sub(1) {
            let others = Vec::from_iter((0..signers.keys.len()).filter(|&other| other != index));
            let quorum = Box::new(signers.create_quorum(&others, Statement::for_timeout(1, round)));
            node.deliver_message(signers.get_key(others[0]), VoterMessage::TimeoutQuorum(quorum));
        }
        node.replace_guard_record(signers, record);
        let Voter { instance, outbox, .. } = &mut node.voter;
        (instance.rounds, instance.caster) = (self.rounds, self.caster);
        let requests = Vec::from_iter(self.pending.into_iter().map(|(purpose, request)| {
            request.into_output(outbox.requests.add_request(node.chain.now, purpose).unwrap())
        }));
        (node, requests)
    }
}

/// The requests whose completions the adversary controls in one run. The others complete at once.
#[derive(Clone, Copy, Debug)]
pub enum DelayedRequests {
    None,
    Persist,
    Sign,
    Verify,
    All,
}

impl DelayedRequests {
    pub fn to_predicate(self) -> fn(&VoterOutput) -> bool {
        match self {
            Self::All => {
                |output| is_disk_request(output) || matches!(output, VoterOutput::Verify { .. })
            }
            Self::None => |_| false,
            Self::Persist => |output| matches!(output, VoterOutput::Persist { .. }),
            Self::Sign => {
                |output| matches!(output, VoterOutput::Sign { .. }) && is_disk_request(output)
            }
            Self::Verify => |output| matches!(output, VoterOutput::Verify { .. }),
        }
    }
}
