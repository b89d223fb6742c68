//! Reads the history of a node's wallets, and their balance at a past block, over RPC. It needs no key.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    time::Duration,
};

use anyhow::{Result, ensure};
use bitcoin::SignedAmount;
use pawl_bitcoin::{Network, map_script};
use pawl_bitcoin_driver::{CallError, NodeHash, RpcClient};
use pawl_certificate::{Address, BlockId, Hash};
use pawl_deposits::{
    OutputId, RawOutputs, ReconciledBlocks, TemporaryFailure, WalletHistory, WalletOutput,
    WalletTransaction,
};
use serde::{Deserialize, Deserializer, de::IgnoredAny};
use serde_json::value::RawValue;

use super::withheld_coins::sum_withheld_coins;

/// An entry has about 550 bytes, and a response may have 128 MiB. No transaction has this many.
const PAGE_ENTRY_COUNT: usize = 100_000;
pub(super) const BATCH_CALL_COUNT: usize = 100;
/// How often the newest transactions are read before the wallet counts as too busy.
const MAX_ATTEMPTS: usize = 50;
/// A final-only node gets a block slightly after the service.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(10);
/// The error of `getblockhash` for a height above the node's tip.
const OUT_OF_RANGE_CODE: i32 = -8;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// An amount that a node prints in coins. An `f64` lacks the digits for a large one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Coins(pub i128);

impl<'de> Deserialize<'de> for Coins {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = Box::<RawValue>::deserialize(deserializer)?;
        let amount = SignedAmount::from_str_in(text.get(), bitcoin::Denomination::Bitcoin);
        Ok(Self(amount.map_err(serde::de::Error::custom)?.to_sat().into()))
    }
}

/// A line of `listtransactions` and `listsinceblock`.
#[derive(Deserialize)]
struct Entry {
    txid: NodeHash,
    category: String,
    address: Option<String>,
    amount: Coins,
    fee: Option<Coins>,
    vout: Option<u32>,
    mweb_out: Option<NodeHash>,
    confirmations: i64,
    blockheight: Option<u64>,
    #[serde(default)]
    abandoned: bool,
    #[serde(default)]
    generated: bool,
}

#[derive(Deserialize)]
struct NewEntries {
    transactions: Vec<Entry>,
}

/// The result of `gettransaction` with `verbose`.
#[derive(Deserialize)]
pub(super) struct Details {
    pub txid: NodeHash,
    fee: Option<Coins>,
    confirmations: i64,
    blockheight: Option<u64>,
    pub decoded: Decoded,
}

#[derive(Deserialize)]
pub(super) struct Decoded {
    pub vin: Vec<Outpoint>,
    pub vout: Vec<Output>,
}

/// An MWEB input has only `output_id`.
#[derive(Deserialize)]
pub(super) struct Outpoint {
    pub txid: Option<NodeHash>,
    pub vout: Option<usize>,
    pub output_id: Option<NodeHash>,
}

/// An MWEB output has only `output_id`.
#[derive(Deserialize)]
pub(super) struct Output {
    pub value: Option<Coins>,
    #[serde(rename = "scriptPubKey")]
    pub script: Option<super::OutputScript>,
    pub output_id: Option<NodeHash>,
}

#[derive(Deserialize, PartialEq)]
struct Balances {
    mine: BTreeMap<String, Coins>,
    #[serde(default)]
    watchonly: BTreeMap<String, Coins>,
}

#[derive(Deserialize)]
struct WalletInfo {
    txcount: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    Mined,
    Unconfirmed,
    /// Conflicted, abandoned or orphaned, so that it has no effect on the balance.
    Void,
}

impl Status {
    fn from_confirmations(count: i64) -> Self {
        match count {
            1.. => Self::Mined,
            0 => Self::Unconfirmed,
            _ => Self::Void,
        }
    }
}

struct WalletReader {
    client: RpcClient,
    network: Network,
    transactions: HashMap<Hash, (Status, WalletTransaction)>,
    /// Those of `transactions` that no listing has, because all of their outputs are change.
    unlisted_hashes: HashSet<Hash>,
    /// The transactions that a complete search has not found, such as replaced ones. They start no other one.
    unreachable_count: usize,
}

/// Returns those of `hashes` that the wallet has.
pub(super) async fn fetch_details(client: &RpcClient, hashes: &[Hash]) -> Result<Vec<Details>> {
    let mut details = Vec::new();
    for chunk in hashes.chunks(BATCH_CALL_COUNT) {
        let parameters = chunk.iter().map(|hash| (NodeHash(*hash), true, true));
        details
            .extend(client.call_batch("gettransaction", parameters).await?.into_iter().flatten());
    }
    Ok(details)
}

/// Returns the wallet's mature unspent outputs, also the locked ones.
pub(super) async fn fetch_unspent(client: &RpcClient) -> Result<Vec<Outpoint>> {
    let mut outpoints: Vec<Outpoint> = client.call("listunspent", [0]).await?;
    outpoints.extend(client.call::<Vec<Outpoint>>("listlockunspent", ()).await?);
    Ok(outpoints)
}

/// Returns the entries after the block `hash`, in the order of a hash table, but those of each transaction together.
async fn fetch_new_entries(client: &RpcClient, hash: Hash) -> Result<Vec<Entry>> {
    let parameters = (NodeHash(hash), 1, true, false);
    Ok(client.call::<NewEntries>("listsinceblock", parameters).await?.transactions)
}

impl WalletReader {
    fn new(client: RpcClient, network: Network) -> Self {
        let (transactions, unlisted_hashes) = Default::default();
        Self { client, network, transactions, unlisted_hashes, unreachable_count: 0 }
    }

    /// `entries` are all those of one transaction.
    fn convert_entries(&self, entries: &[Entry]) -> (Status, WalletTransaction) {
        let mut transaction = WalletTransaction {
            block_height: entries[0].blockheight.unwrap_or(u64::MAX),
            is_coinbase: entries[0].generated,
            fee: entries.iter().find_map(|entry| Some(-entry.fee?.0)),
            ..WalletTransaction::default()
        };
        for entry in entries {
            let script = entry.address.as_ref().and_then(|it| self.network.parse_address(it).ok());
            let id = match (entry.vout, &entry.mweb_out) {
                (Some(index), _) => OutputId::Index(index),
                (None, Some(id)) if script.is_none() && id.0 != Hash::ZERO => OutputId::Mweb(id.0),
                (None, _) => OutputId::PegOut,
            };
            let recipient = script.map(|script| map_script(&script));
            let output = WalletOutput {
                id,
                address: entry.address.clone(),
                recipient,
                amount: entry.amount.0.abs(),
            };
            match entry.category.as_str() {
                "send" => transaction.sent.push(output),
                // The wallet lists it again, and counts it, as an output of the block's last transaction.
                _ if id == OutputId::PegOut => {}
                _ => transaction.received.push(output),
            }
        }
        let is_void = entries.iter().any(|entry| entry.abandoned || entry.category == "orphan");
        (
            if is_void {
                Status::Void
            } else {
                Status::from_confirmations(entries[0].confirmations)
            },
            transaction,
        )
    }

    fn add_entries(&mut self, entries: &[Entry]) {
        for group in entries.chunk_by(|a, b| a.txid.0 == b.txid.0) {
            self.transactions.insert(group[0].txid.0, self.convert_entries(group));
        }
    }

    /// Pages count from the newest entry, so a new transaction makes them overlap, and hides none.
    async fn read_all_entries(&mut self) -> Result<()> {
        let mut skipped_count = 0;
        loop {
            let parameters = ("*", PAGE_ENTRY_COUNT, skipped_count, true);
            let mut page: Vec<Entry> = self.client.call("listtransactions", parameters).await?;
            let is_last = page.len() < PAGE_ENTRY_COUNT;
            // The oldest transaction of a page may continue on the next one.
            let partial_hash = page.first().filter(|_| !is_last).map(|entry| entry.txid.0);
            page.retain(|entry| Some(entry.txid.0) != partial_hash);
            ensure!(
                is_last || !page.is_empty(),
                "a transaction has over {PAGE_ENTRY_COUNT} entries"
            );
            skipped_count += page.len();
            page.retain(|entry| !self.transactions.contains_key(&entry.txid.0));
            self.add_entries(&page);
            if is_last {
                return Ok(());
            }
        }
    }

    /// A transaction whose outputs are all change is in no listing, but pays a fee. It is the parent of an
    /// unspent output or of another payment.
    async fn find_unlisted(&mut self, wallet_count: usize) -> Result<()> {
        let transaction_count = wallet_count.saturating_sub(self.unreachable_count);
        if self.transactions.len() >= transaction_count {
            return Ok(());
        }
        let funded = self.transactions.iter().filter(|(_, (_, it))| it.fee.is_some());
        let mut queue = Vec::from_iter(funded.map(|(hash, (_, it))| (it.block_height, *hash)));
        queue.sort_unstable();
        let mut queue = Vec::from_iter(queue.into_iter().map(|(_, hash)| hash));
        let mut outpoints = fetch_unspent(&self.client).await?;
        loop {
            let parents = outpoints.drain(..).filter_map(|it| Some(it.txid?.0));
            queue.extend(
                parents.filter(|it| !self.transactions.contains_key(it)).collect::<HashSet<_>>(),
            );
            if queue.is_empty() || self.transactions.len() >= transaction_count {
                self.unreachable_count += transaction_count.saturating_sub(self.transactions.len());
                return Ok(());
            }
            let hashes = queue.split_off(queue.len().saturating_sub(BATCH_CALL_COUNT));
            for details in fetch_details(&self.client, &hashes).await? {
                self.transactions.entry(details.txid.0).or_insert_with(|| {
                    self.unlisted_hashes.insert(details.txid.0);
                    let (block_height, fee) =
                        (details.blockheight.unwrap_or(u64::MAX), details.fee.map(|it| -it.0));
                    let transaction =
                        WalletTransaction { block_height, fee, ..WalletTransaction::default() };
                    (Status::from_confirmations(details.confirmations), transaction)
                });
                outpoints.extend(details.decoded.vin);
            }
        }
    }

    /// Returns by how much the unconfirmed transactions change the balance that the wallet reports, and
    /// those that the node has.
    async fn sum_unconfirmed(&self) -> Result<(i128, HashSet<Hash>)> {
        let unconfirmed =
            self.transactions.iter().filter(|(_, (status, _))| *status == Status::Unconfirmed);
        let hashes = Vec::from_iter(unconfirmed.map(|(hash, _)| *hash));
        let mut counted_hashes = HashSet::new();
        for chunk in hashes.chunks(BATCH_CALL_COUNT) {
            let parameters = chunk.iter().map(|hash| [NodeHash(*hash)]);
            let results =
                self.client.call_batch::<IgnoredAny>("getmempoolentry", parameters).await?;
            counted_hashes
                .extend(chunk.iter().zip(results).filter_map(|(hash, it)| it.ok().map(|_| *hash)));
        }
        // One that has left the mempool may have been mined since the listing.
        let details = fetch_details(&self.client, &hashes).await?;
        counted_hashes.extend(details.iter().filter(|it| it.confirmations > 0).map(|it| it.txid.0));
        let mut sum =
            counted_hashes.iter().map(|hash| self.transactions[hash].1.compute_net_amount()).sum();
        // One that is in no mempool adds no output, but the wallet counts its inputs as spent.
        let list_inputs = |is_counted: bool| {
            let spenders = details.iter().filter(|it| {
                it.fee.is_some()
                    && it.confirmations >= 0
                    && counted_hashes.contains(&it.txid.0) == is_counted
            });
            let inputs = spenders.flat_map(|it| &it.decoded.vin);
            HashSet::<_>::from_iter(inputs.filter_map(|it| Some((it.txid.as_ref()?.0, it.vout?))))
        };
        for (hash, index) in list_inputs(false).difference(&list_inputs(true)) {
            let parent = fetch_details(&self.client, &[*hash]).await?.pop();
            let parent = parent.filter(|it| it.confirmations > 0 || counted_hashes.contains(hash));
            sum -=
                parent.and_then(|it| it.decoded.vout.get(*index)?.value).map_or(0, |value| value.0);
        }
        Ok((sum, counted_hashes))
    }

    /// Returns the sum of the transactions up to `height` if unsent ones explain exactly why `balance` is lower,
    /// and otherwise `balance`. That search reads every payment, and the wallet may change meanwhile.
    async fn add_withheld_coins(
        &self,
        balance: i128,
        height: u64,
        counted_hashes: &HashSet<Hash>,
        immature_amount: i128,
    ) -> Result<i128> {
        let (mut sent, mut unsent_hashes, mut expected) = (HashMap::new(), Vec::new(), 0);
        for (hash, (status, transaction)) in &self.transactions {
            if *status == Status::Mined && transaction.block_height <= height {
                expected += transaction.compute_net_amount();
            }
            if *status == Status::Mined || counted_hashes.contains(hash) {
                sent.insert(*hash, transaction);
            } else if *status == Status::Unconfirmed {
                unsent_hashes.push(*hash);
            }
        }
        let is_explained = balance < expected
            && (self.unreachable_count > 0 || !unsent_hashes.is_empty())
            && sum_withheld_coins(&self.client, &sent, &unsent_hashes).await? - immature_amount
                == expected - balance;
        Ok(if is_explained { expected } else { balance })
    }

    async fn fetch_summary(&self) -> Result<(usize, Balances)> {
        let info: WalletInfo = self.client.call("getwalletinfo", ()).await?;
        Ok((info.txcount, self.client.call("getbalances", ()).await?))
    }

    /// Returns the balance after `block`: the present one without the later transactions. Those are read
    /// again until the wallet has not changed meanwhile.
    async fn read_balance(&mut self, block: BlockId) -> Result<i128> {
        for _ in 0..MAX_ATTEMPTS {
            let summary = self.fetch_summary().await?;
            let entries = fetch_new_entries(&self.client, block.hash).await?;
            let listed_hashes = HashSet::<_>::from_iter(entries.iter().map(|it| it.txid.0));
            self.transactions.retain(|hash, (status, transaction)| {
                let is_settled = transaction.block_height <= block.height;
                // `listsinceblock` omits a transaction whose conflict precedes `block`.
                if !is_settled && !listed_hashes.contains(hash) {
                    *status = Status::Void;
                }
                is_settled || !self.unlisted_hashes.remove(hash)
            });
            self.add_entries(&entries);
            self.find_unlisted(summary.0).await?;
            let (unconfirmed_amount, counted_hashes) = self.sum_unconfirmed().await?;
            if self.fetch_summary().await? == summary {
                let Balances { mine, watchonly } = summary.1;
                let balance: i128 = mine.values().chain(watchonly.values()).map(|it| it.0).sum();
                let later = self.transactions.values().filter(|(status, transaction)| {
                    *status == Status::Mined && transaction.block_height > block.height
                });
                let later_amount: i128 = later.map(|it| it.1.compute_net_amount()).sum();
                let immature_amount =
                    [mine, watchonly].iter().filter_map(|it| Some(it.get("immature")?.0)).sum();
                let balance = balance - unconfirmed_amount - later_amount;
                return self
                    .add_withheld_coins(balance, block.height, &counted_hashes, immature_amount)
                    .await;
            }
        }
        let message =
            format!("the wallet has changed during each of {MAX_ATTEMPTS} readings of its balance");
        Err(TemporaryFailure(message).into())
    }
}

/// Waits briefly until the node has `certified` on its active chain. Returns its block at `height`.
pub(super) async fn find_block(
    client: &RpcClient,
    certified: BlockId,
    height: u64,
) -> Result<BlockId> {
    let deadline = tokio::time::Instant::now() + BLOCK_TIMEOUT;
    let actual = loop {
        match client.call::<NodeHash>("getblockhash", [certified.height]).await {
            Err(CallError::Refused { .. }) if tokio::time::Instant::now() < deadline => {
                tokio::time::sleep(POLL_INTERVAL).await
            }
            Err(error @ CallError::Refused { code: OUT_OF_RANGE_CODE, .. }) => {
                let message =
                    format!("the wallet's node lacks block {}: {error}", certified.height);
                return Err(TemporaryFailure(message).into());
            }
            result => break result?.0,
        }
    };
    ensure!(
        actual == certified.hash,
        "the wallet's node has block {actual} at height {}, but {} is certified",
        certified.height,
        certified.hash
    );
    Ok(BlockId { height, hash: client.call::<NodeHash>("getblockhash", [height]).await?.0 })
}

/// Returns the joint history of `wallets` up to the last of `blocks`.
pub async fn read_history(
    wallets: Vec<RpcClient>,
    network: Network,
    blocks: &ReconciledBlocks,
) -> Result<WalletHistory> {
    let mut history = WalletHistory::default();
    for client in wallets {
        let block = find_block(&client, blocks.certified_block, *blocks.heights.end()).await?;
        let mut reader = WalletReader::new(client, network);
        reader.read_all_entries().await?;
        history.balance += reader.read_balance(block).await?;
        for (hash, (status, transaction)) in reader.transactions {
            if status != Status::Mined {
                continue;
            }
            if transaction.block_height > block.height {
                history.later_hashes.insert(hash);
                continue;
            }
            let Some(joint) = history.transactions.get_mut(&hash) else {
                history.transactions.insert(hash, transaction);
                continue;
            };
            let ids = HashSet::<_>::from_iter(joint.received.iter().map(|output| output.id));
            ensure!(
                !transaction.received.iter().any(|output| ids.contains(&output.id)),
                "two of the wallets have the same output of transaction {hash}; name only one of them"
            );
            ensure!(
                joint.fee.is_none() || transaction.fee.is_none(),
                "two of the wallets have paid transaction {hash}; name only one of them, and reconcile the other by itself"
            );
            joint.fee = joint.fee.or(transaction.fee);
            joint.received.extend(transaction.received);
            joint.sent.extend(transaction.sent);
        }
    }
    Ok(history)
}

/// A mined payment out of MWEB.
#[derive(Clone, Copy, Debug)]
pub(super) struct PegOut {
    pub block_height: u64,
    pub recipient: Address,
    pub amount: i128,
}

/// Returns those that the wallet has paid above the block at `base_height`, or all.
pub(super) async fn read_peg_outs(
    client: &RpcClient,
    network: Network,
    base_height: Option<u64>,
) -> Result<Vec<PegOut>> {
    let mut reader = WalletReader::new(client.clone(), network);
    if let Some(height) = base_height {
        let hash = client.call::<NodeHash>("getblockhash", [height]).await?.0;
        reader.add_entries(&fetch_new_entries(client, hash).await?);
    } else {
        reader.read_all_entries().await?;
    }
    let mut peg_outs = Vec::new();
    for (status, WalletTransaction { block_height, sent, .. }) in reader.transactions.into_values()
    {
        let outputs = sent.iter().filter(|it| status == Status::Mined && it.id == OutputId::PegOut);
        peg_outs.extend(outputs.filter_map(|it| {
            Some(PegOut { block_height, recipient: it.recipient?, amount: it.amount })
        }));
    }
    Ok(peg_outs)
}

/// Returns the outputs of those of `hashes` that one of `wallets` has.
pub async fn read_outputs(wallets: &[RpcClient], hashes: &[Hash]) -> Result<RawOutputs> {
    let mut outputs = RawOutputs::new();
    for (client, chunk) in
        wallets.iter().flat_map(|it| hashes.chunks(BATCH_CALL_COUNT).map(move |chunk| (it, chunk)))
    {
        for Details { txid, decoded, .. } in fetch_details(client, chunk).await? {
            for (index, Output { value, script, .. }) in (0..).zip(decoded.vout) {
                if let Some((value, script)) = value.zip(script) {
                    let recipient = map_script(&bitcoin::ScriptBuf::from_hex(&script.hex)?);
                    outputs.insert((txid.0, index), (recipient, value.0));
                }
            }
        }
    }
    Ok(outputs)
}
