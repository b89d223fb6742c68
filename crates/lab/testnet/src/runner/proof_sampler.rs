//! Asks the exchange's nodes for proofs and pages of credited deposits, and verifies them.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use pawl_api::{Cursor, methods::GetDeposits};
use pawl_certificate::{Bls, Certificate, Committee, Receipt};
use pawl_client::Client;
use tokio::sync::mpsc::Receiver;

use super::Shared;
use crate::measurement::Measurement;

/// A node may trail the one that delivered the checkpoint, so the request is repeated this long.
const PROOF_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the latency of the first call that delivers a proof, and of the page that starts at it.
async fn check_proof(
    clients: &[Client],
    scheme: &Bls,
    receipt: &Receipt,
    committee: &Committee,
) -> Result<[Duration; 2]> {
    let deadline = Instant::now() + PROOF_TIMEOUT;
    for client in clients.iter().cycle() {
        let start = Instant::now();
        match client.get_deposit_proof(receipt.transaction_hash).await {
            Ok(proof) => {
                let latency = start.elapsed();
                proof.verify(scheme, committee)?;
                ensure!(proof.receipt == *receipt, "its receipt differs from the credited one");
                let Certificate { checkpoint, checkpoint_hash, .. } = &proof.certificate;
                let cursor = Cursor::new(
                    &checkpoint.chain_id,
                    checkpoint.height,
                    checkpoint_hash,
                    proof.index,
                );
                let start = Instant::now();
                let parameters = GetDeposits {
                    cursor: Some(cursor),
                    addresses: None,
                    limit: None,
                    wait_ms: None,
                };
                // A fault can stop the node between the two calls.
                let Ok(page) = client.call(parameters).await else {
                    ensure!(start <= deadline, "no node has served its page");
                    continue;
                };
                let first_receipt = page.deposits.first().map(|deposit| &deposit.receipt);
                ensure!(first_receipt == Some(receipt), "its page starts with another receipt");
                return Ok([latency, start.elapsed()]);
            }
            Err(error) if start > deadline => return Err(error.into()),
            Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    }
    bail!("consumer.group has no node")
}

/// Records a latency or a failure for each receipt of `samples`.
pub(super) async fn sample_proofs(
    shared: &Shared,
    urls: &[&str],
    mut samples: Receiver<(Receipt, Arc<Committee>)>,
) -> Result<()> {
    let clients = urls.iter().map(|url| Client::with_timeout(url, PROOF_TIMEOUT));
    let (clients, scheme) = (clients.collect::<Result<Vec<_>, _>>()?, Bls::default());
    while let Some((receipt, committee)) = samples.recv().await {
        let measurement = match check_proof(&clients, &scheme, &receipt, &committee).await {
            Ok(latencies) => {
                let [latency_us, page_latency_us] = latencies.map(|it| it.as_micros() as u64);
                Measurement::ProofVerified { latency_us, page_latency_us }
            }
            Err(error) => {
                let message = format!("proof of deposit {}: {error}", receipt.transaction_hash);
                Measurement::Failure { message }
            }
        };
        shared.journal.record_measurement(measurement)?;
    }
    Ok(())
}
