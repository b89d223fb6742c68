//! The behavior of a node with MWEB, which decides what proves that a payment has failed.

use bitcoin::{Amount, Transaction, TxOut};
use pawl_bitcoin::{NodeRequest, NodeResponse, RawBlock, RawTransaction, Refusal, convert_hash};
use pawl_certificate::Hash;

use crate::{create_open_script, create_payment, encode_transaction};

const FEE: Amount = Amount::from_sat(20_000);

/// What a wallet has signed. The node under test has seen none of it.
pub struct MwebPayments {
    /// Two mature coinbases to [`create_open_script`], each of which can fund `deposit`.
    pub coinbases: [Transaction; 2],
    /// A peg-in without other outputs.
    pub deposit: RawTransaction,
    /// Inside MWEB. It pays the recipient from an output of `deposit`.
    pub withdrawal: RawTransaction,
}

/// Returns the hash and the bytes of a spend of `coinbase` with `fee`, and with the peg-in and the MWEB part of `deposit`, if there is one.
pub fn create_funding(
    coinbase: &Transaction,
    fee: Amount,
    deposit: Option<&RawTransaction>,
) -> (Hash, RawTransaction) {
    let (body, part) = deposit.and_then(RawTransaction::decode_parts).unzip();
    let mut outputs = Vec::from_iter(body.into_iter().flat_map(|it| it.output));
    let value = coinbase.output[0].value - fee - outputs.iter().map(|it| it.value).sum();
    outputs.push(TxOut { value, script_pubkey: create_open_script() });
    let body = create_payment((convert_hash(coinbase.compute_txid()), 0), outputs);
    let raw = part
        .flatten()
        .map_or_else(|| RawTransaction::encode(&body), |it| encode_transaction(Some(&body), it));
    (convert_hash(body.compute_txid()), raw)
}

/// `mine_block` mines the node's mempool. `is_paid` tells whether the recipient has the withdrawal on the node's
/// active chain.
///
/// # Panics
/// If a response is not the one that the backend or the simulator relies on.
pub fn check_mweb_contract(
    MwebPayments { coinbases, deposit, withdrawal }: &MwebPayments,
    execute: impl Fn(NodeRequest) -> NodeResponse,
    mine_block: impl Fn() -> RawBlock,
    is_paid: impl Fn() -> bool,
) {
    let send =
        |raw: &RawTransaction| match execute(NodeRequest::SendTransactions(vec![raw.clone()])) {
            NodeResponse::Sent(results) => results[0],
            response => panic!("expected a result, got {response:?}"),
        };
    let [(_, first), (second_hash, second)] =
        coinbases.each_ref().map(|it| create_funding(it, FEE, Some(deposit)));
    assert_eq!(send(withdrawal), Err(Refusal::MissingInput));
    send(&create_funding(&coinbases[0], FEE, None).1).unwrap();
    mine_block();
    assert_eq!(send(&first), Err(Refusal::MissingInput), "its conflict is mined");
    assert!(!is_paid());

    let stripped = RawTransaction::encode(&second.decode_parts().unwrap().0);
    assert_eq!(send(&stripped), Err(Refusal::Other), "a peg-in needs its MWEB part");
    assert_eq!(send(&second), Ok(second_hash), "another coin funds the same part");
    let hash = send(withdrawal).expect("the same output exists");
    let packages = execute(NodeRequest::GetLocalTransactions(vec![hash]));
    assert_eq!(packages, NodeResponse::LocalTransactions(vec![second.clone(), withdrawal.clone()]));
    let block = mine_block();
    assert!(is_paid());
    let transactions = block.decode_transactions().unwrap();
    assert_eq!(
        Vec::from_iter(transactions.iter().map(|it| it.is_integration)),
        [false, false, true]
    );
    assert_eq!(RawTransaction::encode(&transactions[1].body), stripped);
    let mut peg_in_kernel = transactions[1].body.output[0].script_pubkey.as_bytes()[2..].to_vec();
    peg_in_kernel.reverse();
    let (mut actual, mut expected) =
        (block.list_kernel_hashes(), [Hash(peg_in_kernel.try_into().unwrap()), hash]);
    actual.sort();
    expected.sort();
    assert_eq!(actual, expected, "the peg-in and the withdrawal's hash name the kernels");
    assert!(send(withdrawal).is_err(), "it is mined");

    execute(NodeRequest::InvalidateBlock(block.compute_hash().unwrap()));
    assert!(!is_paid());
    let restored = execute(NodeRequest::GetTransactions(vec![second_hash]));
    assert_eq!(
        restored,
        NodeResponse::Transactions(vec![Some(second)]),
        "the node's cache restores it"
    );
}
