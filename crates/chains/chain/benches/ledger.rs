//! Times the ledger and the mempool on the real DAG and store, with Zipf traffic among a million accounts.
//!
//! `cargo bench -p pawl-chain --bench ledger -- steady RATE SECONDS COPIES | sync SECONDS |
//! pause SECONDS | memory RATE SECONDS`. `COPIES` is the number of blocks that have each transfer.
//! `SECONDS` is chain time, at two blocks and one checkpoint a second.

use std::{
    collections::BTreeMap,
    fs,
    sync::Arc,
    time::{Duration, Instant},
};

use pawl_certificate::*;
use pawl_chain::inclusion::InclusionView;
use pawl_chain::{dag::Dag, ledger::*, mempool::*, verifier::*, *};
use pawl_disk::DiskStore;
use pawl_finality::inclusion::{
    DefenseContext, InclusionChain, InclusionMonitor, InclusionSource, SignerCondition,
};
use pawl_store::{Batch, Store, StoreResult};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const ACCOUNT_COUNT: usize = 1_000_000;
const DELAY_BLOCKS: u64 = 360;
const REORG_BLOCKS: u64 = 200;
const QUERY_COUNT: u64 = 10_000;
/// Transfers per second of the standard load.
const STANDARD_RATE: u64 = 11;

struct Bench {
    store: Arc<DiskStore>,
    genesis: Genesis,
    chain_id: Hash,
    dag: Dag,
    ledger: Ledger,
    mempool: Mempool,
    verifier: Verifier,
    monitor: InclusionMonitor,
    copy_count: u64,
    keys: Vec<AccountKey>,
    nonces: Vec<u64>,
    rng: ChaCha8Rng,
    checkpoint_height: u64,
    durations: BTreeMap<&'static str, (Duration, Duration)>,
}

fn open(store: &Arc<DiskStore>, genesis: &Genesis, chain_id: Hash) -> (Dag, Ledger, Mempool) {
    let dag = Dag::open(store.clone(), chain_id, &genesis.parameters, Duration::ZERO).unwrap();
    let ledger = Ledger::open(store.clone(), genesis, &[], LATEST_STATE_BYTES).unwrap();
    (dag, ledger, Mempool::open(store.clone(), MEMPOOL_BYTES).unwrap())
}

/// Returns the line of `/proc/self/FILE` that starts with `name`, where there is such a file.
fn read_process_counter(file: &str, name: &str) -> String {
    let text = fs::read_to_string(format!("/proc/self/{file}")).unwrap_or_default();
    let line = text.lines().find(|line| line.starts_with(name)).unwrap_or_default();
    line.split_whitespace().collect::<Vec<_>>().join(" ")
}

impl InclusionSource for Bench {
    fn count_stored_blocks(&self) -> u64 {
        self.dag.get_next_arrival_index()
    }

    fn open_inclusion_chain(&mut self) -> StoreResult<Option<Box<dyn InclusionChain + '_>>> {
        InclusionView::open(&self.dag, &mut self.ledger, &mut self.mempool)
    }
}

impl Bench {
    fn new(directory: &std::path::Path, copy_count: u64) -> Self {
        let keys: Vec<_> = (0..ACCOUNT_COUNT as u64).map(AccountKey::derive_test_key).collect();
        let fund = |key: &AccountKey| GenesisAccount {
            address: key.get_address(),
            balance: Amount(1 << 40),
        };
        let genesis = Genesis {
            name: "benchmark".into(),
            parameters: Parameters::default(),
            accounts: keys.iter().map(fund).collect(),
            stakes: Vec::new(),
            ..Genesis::default()
        };
        let (store, chain_id) =
            (Arc::new(DiskStore::open(directory).unwrap()), genesis.compute_chain_id());
        let (dag, ledger, mempool) = open(&store, &genesis, chain_id);
        let (nonces, rng) = (vec![0; ACCOUNT_COUNT], ChaCha8Rng::seed_from_u64(1));
        let (checkpoint_height, durations) = Default::default();
        Self {
            store,
            genesis,
            chain_id,
            dag,
            ledger,
            mempool,
            verifier: Verifier::new(Arc::new(Bls::default()), chain_id),
            monitor: InclusionMonitor::default(),
            copy_count,
            keys,
            nonces,
            rng,
            checkpoint_height,
            durations,
        }
    }

    fn measure<T>(&mut self, phase: &'static str, operation: impl FnOnce(&mut Self) -> T) -> T {
        let start = Instant::now();
        let result = operation(self);
        let (total, maximum) = self.durations.entry(phase).or_default();
        (*total, *maximum) = (*total + start.elapsed(), start.elapsed().max(*maximum));
        result
    }

    /// Returns the transfers of the next block. Unsigned ones are for runs that skip verification.
    fn create_transfers(&mut self, rate: u64, is_signed: bool) -> Vec<Transaction> {
        let count = (rate + self.dag.get_tip().height % 2) / 2;
        let create_transfer = |_| {
            let [sender, recipient] =
                [(); 2].map(|()| (ACCOUNT_COUNT as f64).powf(self.rng.random()) as usize - 1);
            let recipient = self.genesis.accounts[recipient].address;
            let action = Action::Transfer { recipient, amount: Amount(1), memo: String::new() };
            let nonce = self.nonces[sender];
            self.nonces[sender] += 1;
            if is_signed {
                return self.keys[sender].sign_transaction(&self.chain_id, nonce, action);
            }
            let sender = self.genesis.accounts[sender].address;
            Transaction::new(
                TransactionBody { version: FORMAT_VERSION, sender, nonce, action },
                [0; 64],
            )
        };
        (0..count).map(create_transfer).collect()
    }

    fn insert_block(&mut self, transactions: Vec<Transaction>) {
        self.insert_child(self.dag.get_tip(), Vec::new(), transactions);
    }

    fn insert_child(
        &mut self,
        parent: BlockId,
        references: Vec<Hash>,
        transactions: Vec<Transaction>,
    ) -> BlockId {
        let header = Header {
            version: FORMAT_VERSION,
            parent_hash: parent.hash,
            height: parent.height + 1,
            references,
            transactions_root: Hash::ZERO,
            miner_tag: self.rng.random(),
            timestamp_ms: 0,
            nonce: 0,
        };
        let block = Block { header, transactions };
        self.measure("dag", |bench| bench.dag.insert_block(&block).unwrap().unwrap());
        BlockId { height: block.header.height, hash: block.header.compute_hash() }
    }

    fn mine_block(&mut self, expected_count: usize) {
        let template = self.measure("dag", |bench| bench.dag.create_template().unwrap());
        let body = self.measure("select", |Self { dag, ledger, mempool, .. }| {
            let miner = pawl_chain::mempool::MinerIdentity { miner_tag: 0, seed: 0 };
            let plan = BlockPlan::new(dag, &template, miner, usize::MAX).unwrap();
            mempool.select_transactions(dag, ledger, &plan).unwrap()
        });
        assert_eq!(body.len(), expected_count);
        for _ in 0..self.copy_count {
            let verified =
                self.measure("verify_body", |Self { dag, ledger, mempool, verifier, .. }| {
                    verifier
                        .verify_body(
                            mempool
                                .get_index()
                                .prepare_body(dag, Some(ledger), body.clone())
                                .unwrap(),
                        )
                        .unwrap()
                });
            self.insert_child(template.parent, template.references.clone(), body.clone());
            self.measure("observe_body", |it| {
                it.mempool.observe_body(&it.ledger, &verified).unwrap()
            });
            self.update_latest();
        }
    }

    fn submit_transfers(&mut self, transfers: &[Transaction]) {
        let submission = self.measure("prepare", |Self { ledger, mempool, .. }| {
            mempool.prepare_submission(ledger, transfers, Origin::Peer, None)
        });
        let verified = self.measure("signatures", |it| submission.unwrap().verify(&it.verifier));
        self.measure("complete", |it| {
            it.mempool.complete_submission(&it.ledger, verified).unwrap()
        });
    }

    /// Adds transfers to the mempool without verification.
    fn observe_transfers(&mut self, transfers: &[Transaction]) {
        let body = VerifiedBody::from_trusted(transfers.to_vec());
        self.mempool.observe_body(&self.ledger, &body).unwrap();
    }

    fn update_latest(&mut self) {
        self.measure("update_latest", |it| it.mempool.update(&it.dag, &mut it.ledger).unwrap());
    }

    fn finalize(&mut self, pivot_height: u64) {
        let pivot = self.dag.get_pivot_hash(pivot_height).unwrap().unwrap();
        self.checkpoint_height += 1;
        let (height, mut batch) = (self.checkpoint_height, Batch::default());
        self.measure("execute", |bench| bench.ledger.execute(&bench.dag, &pivot).unwrap());
        self.measure("finalize", |bench| {
            bench.ledger.finalize(&bench.dag, height, &pivot, None, &mut batch).unwrap();
            bench.store.write(std::mem::take(&mut batch)).unwrap();
        });
        self.measure("dag", |bench| {
            bench.dag.finalize(height, &pivot, None, &mut batch).unwrap();
            bench.store.write(batch).unwrap();
        });
    }

    fn track_transfers(&mut self, height: u64) {
        let (parameters, base_hash) = (self.genesis.parameters, self.dag.get_checkpoint().hash);
        let context = DefenseContext {
            parameters,
            tolerates_first_reorg: false,
            is_defending: false,
            base_hash,
        };
        let mut monitor = std::mem::take(&mut self.monitor);
        monitor
            .advance_time(self, context, Duration::from_millis(500 * height), || {
                SignerCondition::Ready
            })
            .unwrap();
        self.monitor = monitor;
    }

    fn run_steady(&mut self, rate: u64, seconds: u64) {
        for height in 1..=2 * seconds + DELAY_BLOCKS {
            let transfers = self.create_transfers(rate, true);
            transfers.chunks(256).for_each(|chunk| self.submit_transfers(chunk));
            self.mine_block(transfers.len());
            self.measure("track (signers only)", |it| it.track_transfers(height));
            if height % 2 == 0 && height > DELAY_BLOCKS {
                self.finalize(height - DELAY_BLOCKS);
                self.update_latest();
            }
            if height == DELAY_BLOCKS {
                self.report("filling the delay", rate * DELAY_BLOCKS / 2);
            }
        }
        self.report("steady state", rate * seconds);
        self.restart();
        let height = self.dag.get_tip().height - REORG_BLOCKS;
        let fork = BlockId { height, hash: self.dag.get_pivot_hash(height).unwrap().unwrap() };
        (0..=REORG_BLOCKS)
            .fold(fork, |parent, _| self.insert_child(parent, Vec::new(), Vec::new()));
        self.update_latest();
        self.report("reorg", self.mempool.count_pending_transactions() as u64);
    }

    fn run_sync(&mut self, seconds: u64) {
        for height in 1..=2 * seconds {
            let transfers = self.create_transfers(STANDARD_RATE, false);
            self.insert_block(transfers);
            if height % 2 == 0 {
                self.finalize(height);
            }
        }
        self.report("sync without signatures", STANDARD_RATE * seconds);
        self.restart();
        for _ in 0..QUERY_COUNT {
            let height = self.rng.random_range(1..=seconds);
            self.measure("query", |bench| {
                let receipts = bench.ledger.scan_receipts(height, 1).unwrap().remove(0).1;
                bench
                    .mempool
                    .get_transaction_state(&bench.ledger, &receipts[0].transaction_hash)
                    .unwrap()
                    .unwrap()
            });
        }
        self.report("queries", QUERY_COUNT);
    }

    fn run_pause(&mut self, seconds: u64) {
        for height in 1..=2 * seconds {
            let transfers = self.create_transfers(STANDARD_RATE, false);
            self.observe_transfers(&transfers);
            self.mine_block(transfers.len());
            if height % (seconds / 2) == 0 {
                self.report("a quarter of the pause", STANDARD_RATE * seconds / 4);
            }
        }
        self.restart();
        while self.dag.get_checkpoint() != self.dag.get_tip() {
            let pivot = self.dag.limit_checkpoint(&self.dag.get_tip().hash).unwrap().unwrap();
            self.finalize(pivot.height);
            self.update_latest();
        }
        self.report("catch-up", STANDARD_RATE * seconds);
    }

    /// Reports the heap that transfers take, first while no block has them and then while no
    /// checkpoint does. That includes the DAG and the store.
    fn run_memory(&mut self, rate: u64, seconds: u64) {
        let mut report = |title: &str, run: &mut dyn FnMut(&mut Self)| {
            let heap = allocation_counter::measure(|| run(self));
            let (held_bytes, peak_bytes) = (heap.bytes_current, heap.bytes_max);
            let transfer_bytes = held_bytes / (rate * seconds) as i64;
            println!(
                "{title}: {transfer_bytes} bytes per transfer, {} KiB at the peak, {} allocations held",
                peak_bytes / 1024,
                heap.count_current
            );
        };
        report("unfinalized", &mut |bench| {
            for _ in 0..2 * seconds {
                let transfers = bench.create_transfers(rate, false);
                bench.observe_transfers(&transfers);
                bench.mine_block(transfers.len());
            }
        });
        report("pending", &mut |bench| {
            for _ in 0..2 * seconds {
                let transfers = bench.create_transfers(rate, false);
                bench.observe_transfers(&transfers);
                bench.insert_block(Vec::new());
                bench.update_latest();
            }
        });
    }

    /// Also checks the nonce of the busiest account.
    fn restart(&mut self) {
        let start = Instant::now();
        let (dag, mut ledger, mut mempool) = open(&self.store, &self.genesis, self.chain_id);
        mempool.update(&dag, &mut ledger).unwrap();
        let duration = start.elapsed();
        let freed_bytes = -allocation_counter::measure(|| self.ledger = ledger).bytes_current;
        (self.dag, self.mempool) = (dag, mempool);
        println!("restart: {duration:.1?}; the old ledger held {} KiB", freed_bytes / 1024);
        let account = self.ledger.get_account(&self.keys[0].get_address(), StateView::Latest);
        assert_eq!(account.unwrap().nonce, self.nonces[0]);
    }

    fn report(&mut self, title: &str, transfer_count: u64) {
        let total: Duration = self.durations.values().map(|(total, _)| *total).sum();
        let rate = transfer_count as f64 / total.as_secs_f64();
        let (memory, output) =
            (read_process_counter("status", "VmHWM"), read_process_counter("io", "wchar"));
        println!(
            "{title}: {transfer_count} transfers in {total:.2?}, {rate:.0}/s; {memory}; {output}"
        );
        for (phase, (total, maximum)) in std::mem::take(&mut self.durations) {
            let microseconds = total.as_secs_f64() * 1e6 / transfer_count as f64;
            println!(
                "  {phase:<14}{microseconds:>7.2} µs per transfer, longest call {maximum:.1?}"
            );
        }
    }
}

fn main() {
    let arguments: Vec<_> =
        std::env::args().skip(1).filter(|argument| argument != "--bench").collect();
    let get_number = |index: usize, default| {
        arguments.get(index).map_or(default, |text: &String| text.parse().unwrap())
    };
    let directory = tempfile::tempdir().unwrap();
    let mut bench = Bench::new(directory.path(), get_number(3, 1));
    match arguments.first().map_or("steady", String::as_str) {
        "steady" => bench.run_steady(get_number(1, 111), get_number(2, 300)),
        "sync" => bench.run_sync(get_number(1, 86_400)),
        "pause" => bench.run_pause(get_number(1, 3 * 86_400)),
        "memory" => bench.run_memory(get_number(1, 111), get_number(2, 180)),
        name => panic!("unknown benchmark {name}; expected steady, sync, pause or memory"),
    }
}
