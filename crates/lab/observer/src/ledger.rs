//! The genesis, transfers and receipts.

use pawl_certificate::{PublicKey, Receipt};
use pawl_chain::{Action, Genesis, Transaction};
use pawl_dag_sync::create_gadget_genesis;
use pawl_gadget::GadgetGenesis;
use pawl_history::{Event, Id, NodeIndex, RunHeader, Submission};

use crate::to_id;

/// [`describe_run`] for the built-in chain.
pub fn create_run_header(
    genesis: &Genesis,
    malicious_nodes: &[(usize, Option<PublicKey>)],
    clock_error_ms: u64,
) -> RunHeader {
    describe_run(&create_gadget_genesis(genesis), malicious_nodes, clock_error_ms)
}

/// `malicious_nodes` has the index and the signing key of each adversary.
pub fn describe_run(
    genesis: &GadgetGenesis,
    malicious_nodes: &[(usize, Option<PublicKey>)],
    clock_error_ms: u64,
) -> RunHeader {
    let parameters = &genesis.parameters;
    let genesis_keys = genesis.stake_table.entries.iter().map(|entry| entry.public_key);
    let malicious_keys = malicious_nodes.iter().filter_map(|(_, key)| *key);
    RunHeader {
        genesis_block: to_id(&genesis.anchor.map_or(genesis.chain_id, |anchor| anchor.hash)),
        confirmation_delay_ms: parameters.confirmation_delay_ms,
        seat_count: parameters.seat_count,
        term_length: parameters.term_length,
        genesis_keys: genesis_keys.map(|key| Id::from_bytes(&key.0)).collect(),
        malicious_nodes: malicious_nodes.iter().map(|&(index, _)| index as NodeIndex).collect(),
        malicious_keys: malicious_keys.map(|key| Id::from_bytes(&key.0)).collect(),
        clock_error_ms,
    }
}

/// Describes a transfer that `node` has accepted as no deposit; `None` for any other transaction.
pub fn describe_transfer(node: usize, transaction: &Transaction) -> Option<Submission> {
    let body = transaction.get_body();
    let Action::Transfer { recipient, amount, .. } = body.action else { return None };
    Some(Submission {
        node: node as NodeIndex,
        transaction: to_id(&transaction.get_hash()),
        sender: Id::from_bytes(&body.sender.0),
        nonce: body.nonce,
        recipient: Id::from_bytes(&recipient.0),
        amount: amount.0,
        is_deposit: false,
        is_accepted: true,
        is_double_spent: false,
    })
}

pub fn describe_credit(consumer: u32, receipt: &Receipt, checkpoint_height: u64) -> Event {
    Event::Credited {
        consumer,
        transaction: to_id(&receipt.transaction_hash),
        recipient: Id::from_bytes(&receipt.recipient.0),
        amount: receipt.amount.0,
        checkpoint_height,
    }
}
