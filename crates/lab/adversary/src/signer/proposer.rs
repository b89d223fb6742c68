//! Withheld, conflicting, early and unverifiable proposals.

use std::sync::Arc;

use pawl_agreement::{Phase, Proposal, ProposerSchedule, Statement, VoterMessage};
use pawl_certificate::{BlockId, Checkpoint, Hash, StateRoot};
use pawl_engine::{ConnectionId, Message};
use pawl_finality::WorkChain;

use super::{Behavior, MaliciousSigner, Position, SignerResult};

const PROPOSER_BEHAVIORS: &[Behavior] = &[
    Behavior::EquivocatingProposer,
    Behavior::SilentProposer,
    Behavior::Silent,
    Behavior::EarlySigner,
    Behavior::UselessRequirement,
    Behavior::UnknownBlock,
    Behavior::WithheldBlock,
    Behavior::PrivateBranch,
];

impl MaliciousSigner {
    /// Returns what `connection` gets instead of the engine's proposal `original`.
    pub(super) fn rewrite_proposal(
        &mut self,
        connection: ConnectionId,
        original: &Proposal,
    ) -> SignerResult<Option<Proposal>> {
        let position = (original.checkpoint.height, original.round);
        let behavior = self.select_behavior(PROPOSER_BEHAVIORS, position);
        let Some(behavior) = behavior.filter(|_| position.0 == self.height) else {
            return Ok(Some(original.clone()));
        };
        let proposals = match self.forged_proposals.take() {
            Some((forged_position, proposals)) if forged_position == position => proposals,
            _ => self.forge_proposals(behavior, original)?,
        };
        if proposals != std::slice::from_ref(original) {
            self.report_behavior(behavior, position);
        }
        // The forged proposal is the first.
        let index = match self.is_victim(connection) {
            Some(is_victim) => usize::from(!is_victim),
            None => self.signer_links.range(..connection).count(),
        };
        let proposal = proposals.get(index % proposals.len().max(1)).cloned();
        self.forged_proposals = Some((position, proposals));
        Ok(proposal)
    }

    /// Proposes the pivot tip at the start of a height, without waiting for an eligible block.
    pub(super) fn propose_early(&mut self) -> SignerResult {
        let position = (self.height, 0);
        if self.select_behavior(PROPOSER_BEHAVIORS, position) != Some(Behavior::EarlySigner) {
            return Ok(());
        }
        let committee = &self.engine.get_election().get_context().committee;
        let proposer = ProposerSchedule::new(committee).get_proposer(self.height, 0);
        let tip = self.engine.get_dag().get_tip();
        if committee.find_member(&self.key.get_public_key()) == Some(proposer)
            && let Some(checkpoint) = self.create_checkpoint(0, tip)?
        {
            let proposal = self.sign_proposal(checkpoint, None);
            let message =
                Message::Voter(Arc::new(VoterMessage::Proposal(Box::new(proposal.clone()))));
            for connection in Vec::from_iter(self.signer_links.keys().copied()) {
                self.send_messages(connection, std::slice::from_ref(&message));
            }
            self.report_behavior(Behavior::EarlySigner, position);
            self.forged_proposals = Some((position, vec![proposal]));
        }
        Ok(())
    }

    /// Every forged value is new, so it also tests the locks of those that prepared an earlier one.
    fn forge_proposals(
        &mut self,
        behavior: Behavior,
        original: &Proposal,
    ) -> SignerResult<Vec<Proposal>> {
        let (round, pivot) = (original.round, original.checkpoint.get_pivot());
        let position = (self.height, round);
        if let Some(StateRoot { height, .. }) = original.checkpoint.state_root
            && original.checkpoint.round == round
            && matches!(
                behavior,
                Behavior::EquivocatingProposer | Behavior::UnknownBlock | Behavior::WithheldBlock
            )
            && self.draw_index("state root", position, 4) > 0
        {
            let state_root =
                Some(StateRoot { height, root: self.derive_hash("state root", position) });
            let checkpoint = Checkpoint { state_root, ..original.checkpoint.clone() };
            return Ok(vec![self.sign_proposal(checkpoint, Some(original))]);
        }
        let dag = self.engine.get_dag();
        let forged_pivot = match behavior {
            Behavior::Silent | Behavior::SilentProposer => return Ok(Vec::new()),
            Behavior::PrivateBranch => {
                let checkpoint = self.move_to_private_branch(&original.checkpoint);
                let checkpoint = Checkpoint { round, ..checkpoint };
                return Ok(vec![self.sign_proposal(checkpoint, Some(original))]);
            }
            Behavior::EarlySigner => dag.get_tip(),
            Behavior::EquivocatingProposer => {
                let has_live_parent = pivot.height > dag.get_checkpoint().height + 1;
                let height = if has_live_parent { pivot.height - 1 } else { pivot.height + 1 };
                dag.get_pivot_hash(height)?.map_or(pivot, |hash| BlockId { height, hash })
            }
            _ => pivot,
        };
        let Some(mut checkpoint) = self.create_checkpoint(round, forged_pivot)? else {
            return Ok(vec![original.clone()]);
        };
        match behavior {
            Behavior::UnknownBlock => checkpoint.pivot_hash = self.derive_hash("pivot", position),
            Behavior::WithheldBlock => {
                checkpoint.required_block = Some(self.derive_hash("required", position));
            }
            Behavior::UselessRequirement => {
                checkpoint.required_block =
                    self.select_useless_block(position)?.or(checkpoint.required_block);
            }
            _ => {}
        }
        let context = self.engine.get_election().get_context();
        (checkpoint.defense, checkpoint.defense_end_ms) =
            context.compute_defense_fields(checkpoint.required_block, checkpoint.time_ms);
        let mut proposals = vec![self.sign_proposal(checkpoint, Some(original))];
        if behavior == Behavior::EquivocatingProposer {
            proposals.push(original.clone());
        }
        Ok(proposals)
    }

    /// Returns no block, the pivot tip, which rules out every side block, or the side block that
    /// displaces the most pivot blocks above the base.
    fn select_useless_block(&mut self, position: Position) -> SignerResult<Option<Hash>> {
        let (dag, variant) = (self.engine.get_dag(), self.draw_index("requirement", position, 5));
        if variant < 3 {
            return Ok((variant > 0).then(|| dag.get_tip().hash));
        }
        let parent = &self.engine.get_election().get_context().parent;
        let mut next = Some(parent.required_block.unwrap_or(parent.pivot_hash));
        while let Some(hash) = next
            && let Some(summary) = dag.get_summary(&hash)?
        {
            next = dag.get_pivot_hash(summary.header.height + 1)?;
            if let Some(child) =
                dag.list_children(&hash, 2)?.iter().find(|it| Some(it.hash) != next)
            {
                return Ok(Some(child.hash));
            }
        }
        Ok(None)
    }

    /// Returns a checkpoint toward `target` that is valid if that block is eligible. It opens no
    /// requirement and credits no participation.
    fn create_checkpoint(
        &mut self,
        round: u32,
        target: BlockId,
    ) -> SignerResult<Option<Checkpoint>> {
        let context = self.engine.get_election().get_context().clone();
        let chain = self.engine.get_backend_mut();
        let Some(pivot) = chain.limit_checkpoint(&target.hash)? else { return Ok(None) };
        let execution = chain.execute(&pivot.hash)?;
        let required_block = match context.parent.required_block {
            Some(required) if !chain.is_covered_by(&required, &pivot.hash)? => Some(required),
            _ => None,
        };
        let vrf_input = Checkpoint::compute_vrf_input(&self.chain_id, self.height);
        let vrf_proof = self.key.sign_message(&vrf_input.0);
        Ok(Some(Checkpoint {
            height: self.height,
            required_block,
            ..context.create_checkpoint(pivot, execution, round, vrf_proof)
        }))
    }

    fn sign_proposal(&self, checkpoint: Checkpoint, original: Option<&Proposal>) -> Proposal {
        let round = checkpoint.round;
        let vote =
            self.sign_statement(Statement::for_checkpoint(Phase::Prepare, round, &checkpoint));
        let timeout_quorum = original.and_then(|original| original.timeout_quorum.clone());
        Proposal {
            round,
            checkpoint,
            signature: Some(vote.signature),
            timeout_quorum,
            prepare_quorum: None,
        }
    }
}
