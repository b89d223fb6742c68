//! Translates the backend's requests into RPC calls.

use std::{ops::Range, sync::Arc, time::Duration};

use pawl_bitcoin::{
    Branch, Network, NodeRequest, NodeResponse, RawBlock, RawHeader, RawTransaction, Refusal,
    SubmitResult, Template,
};
use pawl_certificate::{BlockId, Hash};
use serde::{Deserialize, Serialize, Serializer, de::IgnoredAny};
use serde_json::json;

use crate::{
    CallBudget, CallError, RpcClient,
    invalidation::invalidate_descendants,
    mempool::{
        admit_transactions, classify_refusal, list_mempool, read_local_transactions,
        verify_submissions,
    },
    node_check::check_block_size,
    profile_check::find_template_rules_error,
};

/// `RPC_INVALID_ADDRESS_OR_KEY`, with which a node reports an unknown block.
const NOT_FOUND_CODE: i32 = -5;
/// In coins per 1,000 bytes. Zero means no limit, but Litecoin Core 0.21.2 then allows an MWEB transaction only
/// the fee for its MWEB weight, and so refuses each peg-in and peg-out.
const MWEB_MAX_FEE_RATE: u32 = 10_000;
/// The start of the message for `MAX_FEE_EXCEEDED`, which shares its code with other errors.
const MAX_FEE_MESSAGE: &str = "Fee exceeds maximum";
const TIP_METHOD: &str = "getblockchaininfo";
/// The results of `submitblock`, other than null, after which the node has the block.
const STORED_RESULTS: [&str; 2] = ["duplicate", "inconclusive"];

/// A block or transaction hash as a node writes it, without `0x`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "HexBytes<[u8; 32]>")]
pub struct NodeHash(pub Hash);

#[derive(Deserialize)]
#[serde(bound = "T: const_hex::FromHex<Error: std::fmt::Display>")]
pub(crate) struct HexBytes<T = Vec<u8>>(
    #[serde(deserialize_with = "const_hex::deserialize")] pub T,
);

impl From<HexBytes<[u8; 32]>> for NodeHash {
    fn from(bytes: HexBytes<[u8; 32]>) -> Self {
        Self(Hash(bytes.0))
    }
}

impl Serialize for NodeHash {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&const_hex::encode(self.0.0))
    }
}

impl From<HexBytes> for Arc<[u8]> {
    fn from(bytes: HexBytes) -> Self {
        bytes.0.into()
    }
}

/// Returns the `rules` that `getblocktemplate` requires.
pub fn get_template_rules(network: Network) -> &'static [String] {
    &network.get_profile().node.template_rules
}

/// The part of the result of [`TIP_METHOD`] that names the tip.
#[derive(Deserialize)]
struct TipInfo {
    /// Narrower than a height of the backend, whose sums an untrusted node must not overflow.
    blocks: u32,
    bestblockhash: NodeHash,
}

impl From<TipInfo> for BlockId {
    fn from(info: TipInfo) -> Self {
        Self { height: info.blocks.into(), hash: info.bestblockhash.0 }
    }
}

pub async fn get_tip(client: &RpcClient) -> Result<BlockId, CallError> {
    client.call::<TipInfo>(TIP_METHOD, ()).await.map(Into::into)
}

/// Returns whether `block` is on the node's active chain.
pub async fn has_active_block(client: &RpcClient, block: BlockId) -> Result<bool, CallError> {
    match client.call::<NodeHash>("getblockhash", [block.height]).await {
        Err(CallError::Refused { .. }) => Ok(false),
        result => Ok(result?.0 == block.hash),
    }
}

/// Returns the answer that [`NodeRequest`] specifies. An error ends the session.
/// Submitted blocks must fit one RPC request; [`crate::NodeEndpoint::execute_request`] takes any.
pub async fn execute_request(
    client: &RpcClient,
    network: Network,
    request: NodeRequest,
) -> Result<NodeResponse, CallError> {
    Ok(match request {
        NodeRequest::GetTip => NodeResponse::Tip(get_tip(client).await?),
        NodeRequest::GetHeaders(heights) => {
            NodeResponse::Headers(get_headers(client, &heights).await?)
        }
        NodeRequest::GetBlocks(mut hashes) => {
            let blocks = loop {
                match get_raw_items(client, "getblock", hashes.clone(), RawBlock).await {
                    Err(CallError::ResponseTooLarge { .. }) if hashes.len() > 1 => {
                        hashes.truncate(hashes.len() / 2)
                    }
                    result => break result?,
                }
            };
            for block in blocks.iter().flatten() {
                check_serialization(client, block).await?;
            }
            NodeResponse::Blocks(blocks)
        }
        NodeRequest::SubmitBlocks(blocks) => {
            let calls = blocks.iter().map(create_submission).chain([(TIP_METHOD, json!([]))]);
            let calls = Vec::from_iter(calls);
            let mut replies = client.call_methods(calls).await?;
            let results = blocks.iter().map(|_| replies.take_result().map(convert_submit_result));
            let results = results.collect::<Result<_, _>>()?;
            NodeResponse::Submitted { results, tip: replies.take_result::<TipInfo>()??.into() }
        }
        NodeRequest::ImportBlock(block) => {
            let read = ("getblock", json!([NodeHash(block.compute_hash().unwrap_or_default()), 0]));
            let calls = vec![create_submission(&block), (TIP_METHOD, json!([])), read];
            let mut replies = client.call_methods(calls).await?;
            let result = convert_submit_result(replies.take_result()?);
            let tip = replies.take_result::<TipInfo>()??.into();
            let block = replies.take_result::<HexBytes>()?.ok().map(|it| RawBlock(it.into()));
            if let Some(block) = &block {
                check_serialization(client, block).await?;
            }
            NodeResponse::Imported { result, tip, block }
        }
        NodeRequest::InvalidateBlock(hash) => match invalidate_descendants(client, hash).await {
            Ok(()) | Err(CallError::Refused { .. }) => {
                mark_block(client, "invalidateblock", hash).await?
            }
            Err(error) => return Err(error),
        },
        NodeRequest::ReconsiderBlock(hash) => mark_block(client, "reconsiderblock", hash).await?,
        NodeRequest::ListBranches { min_tip_height, root_heights } => {
            NodeResponse::Branches(list_branches(client, min_tip_height, root_heights).await?)
        }
        NodeRequest::ListTips { min_height } => {
            let tips = client.call::<Vec<ChainTip>>("getchaintips", ()).await?.into_iter();
            let tips = tips.filter(|it| {
                it.branchlen > 0 && it.height >= min_height && it.status != "headers-only"
            });
            NodeResponse::Tips(
                tips.map(|it| BlockId { height: it.height, hash: it.hash.0 }).collect(),
            )
        }
        NodeRequest::GetAncestors { hash, count } => {
            NodeResponse::Hashes(list_ancestors(client, hash, count).await?)
        }
        NodeRequest::ListMempool => NodeResponse::Hashes(list_mempool(client).await?),
        NodeRequest::AdmitTransactions(transactions) => {
            admit_transactions(client, &transactions).await?
        }
        NodeRequest::GetChainWork(hashes) => {
            NodeResponse::ChainWork(get_chain_work(client, hashes).await?)
        }
        NodeRequest::GetTransactions(hashes) => {
            NodeResponse::Transactions(get_mempool_transactions(client, hashes).await?)
        }
        NodeRequest::GetLocalTransactions(hashes) => {
            NodeResponse::LocalTransactions(read_local_transactions(client, hashes).await?)
        }
        NodeRequest::SendTransactions(transactions) => {
            NodeResponse::Sent(send_transactions(client, &transactions).await?)
        }
        NodeRequest::GetTemplate => NodeResponse::Template(get_template(client, network).await?),
        NodeRequest::Flush => {
            // The scan can outlast any timeout. The call is supervised without one.
            let client = client.clone().with_timeout(Duration::MAX).with_budget(CallBudget::Flush);
            client.call::<IgnoredAny>("gettxoutsetinfo", ["none"]).await?;
            confirm_flush(&client).await?;
            NodeResponse::Flushed
        }
    })
}

/// Fails if the node shuts down, which is how it reports a failed flush. It starts to refuse calls within
/// 200 ms. The second call covers a node that was paused until the first.
async fn confirm_flush(client: &RpcClient) -> Result<(), CallError> {
    const SHUTDOWN_DELAY: Duration = Duration::from_secs(1);
    for _ in 0..2 {
        tokio::time::sleep(SHUTDOWN_DELAY).await;
        client.call::<IgnoredAny>("getconnectioncount", ()).await?;
    }
    Ok(())
}

async fn send_transactions(
    client: &RpcClient,
    transactions: &[RawTransaction],
) -> Result<Vec<Result<Hash, Refusal>>, CallError> {
    let send_batch = async |max_fee_rate: u32| {
        // With a limit, the node validates a transaction twice.
        let get_rate = |it: &RawTransaction| if it.has_mweb_part() { max_fee_rate } else { 0 };
        let parameters = transactions.iter().map(|it| (const_hex::encode(&it.0), get_rate(it)));
        client.call_batch::<NodeHash>("sendrawtransaction", Vec::from_iter(parameters)).await
    };
    let mut results = send_batch(MWEB_MAX_FEE_RATE).await?;
    // A transfer inside MWEB has a virtual size of zero, so only a rate of zero can lift its limit.
    if results.iter().any(|it| matches!(it, Err(CallError::Refused { message, .. }) if message.starts_with(MAX_FEE_MESSAGE))) {
        let retry_results = send_batch(0).await?;
        results = results.into_iter().zip(retry_results).map(|(first, retry)| first.or(retry)).collect();
    }
    let mut hashes = Vec::from_iter(
        results.into_iter().map(|it| it.map(|hash| hash.0).map_err(classify_refusal)),
    );
    verify_submissions(client, transactions, &mut hashes).await.map(|()| hashes)
}

async fn get_headers(
    client: &RpcClient,
    heights: &[u64],
) -> Result<Vec<Option<RawHeader>>, CallError> {
    let hashes =
        client.call_batch::<NodeHash>("getblockhash", heights.iter().map(|it| [it])).await?;
    let parameters = hashes.iter().flatten().map(|hash| (hash, false));
    let mut headers = client.call_batch("getblockheader", parameters).await?.into_iter();
    let take_header = |hash: &Result<_, _>| {
        let header = hash.as_ref().ok().and_then(|_| headers.next()).transpose()?;
        header.map(|bytes| decode_header(client, bytes)).transpose()
    };
    hashes.iter().map(take_header).collect()
}

fn decode_header(client: &RpcClient, HexBytes(bytes): HexBytes) -> Result<RawHeader, CallError> {
    bytes[..].try_into().map(RawHeader).map_err(|_| {
        CallError::Misconfigured(format!(
            "{client} has a block header of {} bytes, and pawl follows only chains with 80-byte headers; \
             Bitcoin Knots has left that format after version 29.4",
            bytes.len()
        ))
    })
}

pub(crate) async fn get_header(client: &RpcClient, hash: NodeHash) -> Result<RawHeader, CallError> {
    decode_header(client, client.call("getblockheader", (hash, false)).await?)
}

async fn get_chain_work(
    client: &RpcClient,
    hashes: Vec<Hash>,
) -> Result<Vec<Option<u128>>, CallError> {
    #[derive(Deserialize)]
    struct HeaderInfo {
        chainwork: String,
    }
    let parameters = hashes.into_iter().map(|hash| [NodeHash(hash)]);
    let results = client.call_batch::<HeaderInfo>("getblockheader", parameters).await?;
    Ok(results
        .into_iter()
        .map(|info| u128::from_str_radix(&info.ok()?.chainwork, 16).ok())
        .collect())
}

/// With `-txindex`, `getrawtransaction` also returns mined transactions, even those of an invalidated block.
async fn get_mempool_transactions(
    client: &RpcClient,
    hashes: Vec<Hash>,
) -> Result<Vec<Option<RawTransaction>>, CallError> {
    // Of the calls that fail for a hash outside the mempool, this one has the shortest result.
    let create_calls =
        |hash| ["getrawtransaction", "getmempoolancestors"].map(|it| (it, [NodeHash(hash)]));
    let calls = hashes.iter().copied().flat_map(create_calls).collect();
    let mut replies = client.call_methods(calls).await?;
    let take_transaction = |_| {
        let (bytes, ancestors) =
            (replies.take_result::<HexBytes>()?, replies.take_result::<IgnoredAny>()?);
        Ok(ancestors.and(bytes).ok().map(|it| RawTransaction(it.into())))
    };
    hashes.iter().map(take_transaction).collect()
}

pub(crate) async fn get_raw_items<T>(
    client: &RpcClient,
    method: &str,
    hashes: Vec<Hash>,
    create_item: fn(Arc<[u8]>) -> T,
) -> Result<Vec<Option<T>>, CallError> {
    let parameters = hashes.into_iter().map(|hash| (NodeHash(hash), 0));
    let results = client.call_batch::<HexBytes>(method, parameters).await?;
    Ok(results.into_iter().map(|result| Some(create_item(result.ok()?.into()))).collect())
}

/// Fails if the node has returned `block` without its witnesses or its extension block.
async fn check_serialization(client: &RpcClient, block: &RawBlock) -> Result<(), CallError> {
    match block.compute_hash().filter(|_| block.may_be_stripped()) {
        Some(hash) => check_block_size(client, NodeHash(hash), block.0.len()).await,
        None => Ok(()),
    }
}

pub(crate) async fn get_parent_hash(
    client: &RpcClient,
    hash: NodeHash,
) -> Result<NodeHash, CallError> {
    Ok(NodeHash(get_header(client, hash).await?.get_parent_hash()))
}

fn create_submission(block: &RawBlock) -> (&'static str, serde_json::Value) {
    ("submitblock", json!([const_hex::encode(&block.0)]))
}

fn convert_submit_result(result: Result<Option<String>, CallError>) -> SubmitResult {
    match result {
        Ok(Some(reason)) if !STORED_RESULTS.contains(&&*reason) => SubmitResult::Rejected(reason),
        Ok(_) => SubmitResult::Stored,
        Err(error) => SubmitResult::Rejected(error.to_string()),
    }
}

async fn mark_block(
    client: &RpcClient,
    method: &str,
    hash: Hash,
) -> Result<NodeResponse, CallError> {
    match client.call::<IgnoredAny>(method, [NodeHash(hash)]).await {
        Ok(_) | Err(CallError::Refused { code: NOT_FOUND_CODE, .. }) => {
            get_tip(client).await.map(NodeResponse::Tip)
        }
        Err(error) => Err(error),
    }
}

/// An entry of `getchaintips`.
#[derive(Deserialize)]
struct ChainTip {
    height: u64,
    hash: NodeHash,
    branchlen: u64,
    status: String,
}

async fn list_ancestors(
    client: &RpcClient,
    hash: Hash,
    count: usize,
) -> Result<Vec<Hash>, CallError> {
    let mut hashes = Vec::new();
    while hashes.len() < count {
        match get_parent_hash(client, NodeHash(*hashes.last().unwrap_or(&hash))).await {
            Ok(NodeHash(Hash::ZERO)) | Err(CallError::Refused { .. }) => break,
            result => hashes.push(result?.0),
        }
    }
    Ok(hashes)
}

async fn list_branches(
    client: &RpcClient,
    min_tip_height: u64,
    root_heights: Range<u64>,
) -> Result<Vec<Branch>, CallError> {
    let mut branches = Vec::new();
    for entry in client.call::<Vec<ChainTip>>("getchaintips", ()).await? {
        let root_height = (entry.height + 1).saturating_sub(entry.branchlen);
        if entry.branchlen == 0
            || entry.height < min_tip_height
            || !root_heights.contains(&root_height)
        {
            continue;
        }
        let tip = BlockId { height: entry.height, hash: entry.hash.0 };
        let (mut root, mut hashes) = (tip, vec![tip.hash]);
        while root.height > root_height {
            let NodeHash(hash) = get_parent_hash(client, NodeHash(root.hash)).await?;
            root = BlockId { height: root.height - 1, hash };
            hashes.push(hash);
        }
        branches.push(Branch { root, tip, hashes });
    }
    Ok(branches)
}

async fn get_template(client: &RpcClient, network: Network) -> Result<Option<Template>, CallError> {
    #[derive(Deserialize)]
    struct Entry {
        data: HexBytes,
    }
    #[derive(Deserialize)]
    struct BlockTemplate {
        previousblockhash: NodeHash,
        transactions: Vec<Entry>,
        mweb: Option<IgnoredAny>,
    }
    let request = json!({ "rules": get_template_rules(network) });
    let mut template: BlockTemplate = match client.call("getblocktemplate", [request]).await {
        Err(error @ CallError::Refused { .. }) if matches!(network, Network::Custom(_)) => {
            return find_template_rules_error(client, &error).map_or(Ok(None), Err);
        }
        Err(CallError::Refused { .. }) => return Ok(None),
        result => result?,
    };
    if template.mweb.is_some() {
        // The last transaction integrates the extension block. Like a coinbase, it is in no mempool.
        template.transactions.pop();
    }
    let transactions = template.transactions.into_iter().map(|it| RawTransaction(it.data.into()));
    Ok(Some(Template {
        parent_hash: template.previousblockhash.0,
        transactions: transactions.collect(),
    }))
}
