//! Reads the balances of a list of accounts as of one checkpoint.

use std::{
    io::{self, BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use pawl_api::{limits::MAX_FILTER_ADDRESSES, methods::GetBalances};
use pawl_certificate::{Address, Amount};
use pawl_client::ClientError;
use tokio::time::sleep;

use super::node_pool::{NodeOptions, NodePool};

const CONCURRENT_CALL_COUNT: usize = 4;

/// Returns the checkpoint height, and the balance of each of `addresses` after it.
async fn fetch_balances(pool: &NodePool, addresses: &[Address]) -> Result<(u64, Vec<Amount>)> {
    let (first_addresses, other_addresses) =
        addresses.split_at(addresses.len().min(MAX_FILTER_ADDRESSES));
    let first_call = GetBalances {
        addresses: first_addresses.into(),
        checkpoint_height: None,
        hold: Some(!other_addresses.is_empty()),
    };
    let first_page = loop {
        let result = pool.call(first_call.clone()).await;
        let Some(delay) = result.as_ref().err().and_then(ClientError::get_retry_delay) else {
            break result?;
        };
        eprintln!("The node holds other checkpoints; retrying in {delay:.0?}.");
        sleep(delay).await;
    };
    let (height, mut balances) = (first_page.checkpoint_height, first_page.balances);
    let fetch_page = |addresses: &[Address]| {
        pool.get_preferred_client().call(GetBalances {
            addresses: addresses.into(),
            checkpoint_height: Some(height),
            hold: None,
        })
    };
    let mut pages = stream::iter(other_addresses.chunks(MAX_FILTER_ADDRESSES))
        .map(fetch_page)
        .buffered(CONCURRENT_CALL_COUNT);
    while let Some(page) = pages.try_next().await? {
        balances.extend(page.balances);
    }
    ensure!(
        balances.len() == addresses.len(),
        "the node sent {} balances for {} addresses",
        balances.len(),
        addresses.len()
    );
    Ok((height, balances))
}

/// Prints nothing unless it has every balance.
pub async fn print_balances(node: &NodeOptions, address_file: &Path) -> Result<()> {
    // The reader logs the titles that it skips.
    pawl_node::initialize_logging(&Default::default());
    let listed = pawl_deposits::read_address_list(address_file)
        .with_context(|| format!("cannot read addresses from {}", address_file.display()))?;
    let addresses = Vec::from_iter(listed.into_iter().map(|(address, _)| address));
    let (checkpoint_height, balances) = fetch_balances(&node.create_pool()?, &addresses).await?;
    let mut output = BufWriter::new(io::stdout().lock());
    if !node.json {
        writeln!(output, "address,balance,checkpoint_height")?;
    }
    for (address, balance) in addresses.iter().zip(balances) {
        match node.json {
            true => writeln!(
                output,
                "{}",
                serde_json::json!({ "address": address, "balance": balance, "checkpoint_height": checkpoint_height })
            )?,
            false => writeln!(output, "{address},{balance},{checkpoint_height}")?,
        }
    }
    Ok(output.flush()?)
}
