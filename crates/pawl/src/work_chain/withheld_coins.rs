//! Finds the coins that a wallet omits from its balance because a transaction that is in no mempool spends them.
//!
//! It covers the two cases in which that transaction does not show their amounts. If all of its outputs are change,
//! no listing has it, but the node has its inputs as unspent. The amount of an MWEB input follows from earlier
//! transactions.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use pawl_bitcoin_driver::{NodeHash, RpcClient};
use pawl_certificate::Hash;
use pawl_deposits::{OutputId, WalletTransaction};
use serde::de::IgnoredAny;

use super::wallet_history::{BATCH_CALL_COUNT, Decoded, Outpoint, fetch_details, fetch_unspent};

/// The start of the script, in hexadecimal, of an output that moves its amount into MWEB.
const PEG_IN_PREFIX: &str = "5920";

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Coin {
    Transparent(Hash, u32),
    Mweb(Hash),
}

impl Coin {
    fn from_output(hash: Hash, id: OutputId) -> Option<Self> {
        match id {
            OutputId::Index(index) => Some(Self::Transparent(hash, index)),
            OutputId::Mweb(id) => Some(Self::Mweb(id)),
            OutputId::PegOut => None,
        }
    }

    fn from_outpoint(outpoint: &Outpoint) -> Option<Self> {
        match &outpoint.output_id {
            Some(id) => Some(Self::Mweb(id.0)),
            None => Some(Self::Transparent(outpoint.txid.as_ref()?.0, outpoint.vout? as u32)),
        }
    }
}

/// Adds the change of the wallet's payment `hash` to `amounts`. Returns false while an input's amount is needed.
fn add_change(
    amounts: &mut HashMap<Coin, i128>,
    hash: Hash,
    transaction: &WalletTransaction,
    decoded: &Decoded,
) -> bool {
    let sent_ids = HashSet::<_>::from_iter(transaction.sent.iter().map(|it| it.id));
    let mut spent_amount =
        transaction.sent.iter().map(|it| it.amount).sum::<i128>() + transaction.fee.unwrap_or(0);
    let mut mweb_ids = Vec::new();
    for (index, output) in (0..).zip(&decoded.vout) {
        if let Some(id) = &output.output_id {
            mweb_ids.extend(Some(id.0).filter(|it| !sent_ids.contains(&OutputId::Mweb(*it))));
        } else if let Some((value, script)) = output.value.zip(output.script.as_ref())
            && !sent_ids.contains(&OutputId::Index(index))
            && !script.hex.starts_with(PEG_IN_PREFIX)
        {
            amounts.insert(Coin::Transparent(hash, index), value.0);
            spent_amount += value.0;
        }
    }
    let [id] = mweb_ids[..] else { return true };
    let inputs = decoded.vin.iter().map(|it| amounts.get(&Coin::from_outpoint(it)?));
    let Some(input_amount) = inputs.sum::<Option<i128>>() else { return false };
    amounts.insert(Coin::Mweb(id), input_amount - spent_amount);
    true
}

/// Returns the sum of those coins and of the immature transparent ones, which `listunspent` omits too.
/// `sent` are the wallet's transactions that are mined or in the mempool, and `unsent_hashes` the other listed
/// ones that it has not given up.
pub(super) async fn sum_withheld_coins(
    client: &RpcClient,
    sent: &HashMap<Hash, &WalletTransaction>,
    unsent_hashes: &[Hash],
) -> Result<i128> {
    let mut amounts = HashMap::new();
    for (hash, transaction) in sent {
        let outputs = transaction.received.iter();
        amounts
            .extend(outputs.filter_map(|it| Some((Coin::from_output(*hash, it.id)?, it.amount))));
    }
    let mut hashes = Vec::from_iter(sent.keys().copied().filter(|it| sent[it].fee.is_some()));
    hashes.sort_unstable_by_key(|it| sent[it].block_height);
    let mut payments = fetch_details(client, &hashes).await?;
    let inputs = payments.iter().flat_map(|it| &it.decoded.vin);
    let spent_coins = Vec::from_iter(inputs.filter_map(Coin::from_outpoint));
    // Within a block, a payment may precede its parent.
    let mut remaining_count = usize::MAX;
    while payments.len() < remaining_count {
        remaining_count = payments.len();
        payments.retain(|it| !add_change(&mut amounts, it.txid.0, sent[&it.txid.0], &it.decoded));
    }
    let unspent = fetch_unspent(client).await?;
    for coin in spent_coins.into_iter().chain(unspent.iter().filter_map(Coin::from_outpoint)) {
        amounts.remove(&coin);
    }

    let (unsent, mut sum) = (fetch_details(client, unsent_hashes).await?, 0);
    for coin in unsent.iter().flat_map(|it| &it.decoded.vin).filter_map(Coin::from_outpoint) {
        // The balance already has a transparent input of a listed transaction.
        sum += amounts.remove(&coin).filter(|_| matches!(coin, Coin::Mweb(_))).unwrap_or(0);
    }
    let candidates = Vec::from_iter(amounts.into_iter().filter_map(|(coin, amount)| match coin {
        Coin::Transparent(hash, index) => Some((hash, index, amount)),
        Coin::Mweb(_) => None,
    }));
    for chunk in candidates.chunks(BATCH_CALL_COUNT) {
        let parameters = chunk.iter().map(|(hash, index, _)| (NodeHash(*hash), index));
        let results = client.call_batch::<Option<IgnoredAny>>("gettxout", parameters).await?;
        for ((.., amount), result) in chunk.iter().zip(results) {
            sum += result?.map_or(0, |_| *amount);
        }
    }
    Ok(sum)
}
