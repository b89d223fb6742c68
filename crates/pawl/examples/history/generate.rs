//! Writes a genesis file and a data directory that holds a long certified history.
//!
//! Work, transaction signatures, execution, elections and certificate signatures are real. The VRF
//! proofs, which only voters check, are placeholders.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use pawl_certificate::*;
use pawl_chain::{
    dag::Dag,
    ledger::{LATEST_STATE_BYTES, Ledger},
    *,
};
use pawl_disk::DiskStore;
use pawl_engine::{DagBackend, compute_state_root, get_due_state_height};
use pawl_finality::certificate_chain::CertificateChain;
use pawl_finality::election::Election;
use pawl_signer::{BlsSecretKey, SecretKey, create_registration};
use pawl_store::{Batch, Store};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use rayon::prelude::*;

use crate::{GENESIS_FILE, SERVER_DIRECTORY, SOURCE_DIRECTORY};

const ACCOUNT_COUNT: usize = 10_000;
const SIGNER_COUNT: u64 = 300;
/// One block in this many is beside the pivot chain.
const SIDE_BLOCK_INTERVAL: u64 = 8;
const CERTIFICATES_PER_BATCH: usize = 1024;

const DAY_S: u64 = 86_400;

#[derive(Clone, Copy, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 173_000)]
    block_count: u64,
    #[arg(long, default_value_t = 960_000)]
    transfer_count: u64,
    /// At most seven eighths of the blocks
    #[arg(long, default_value_t = 130_000)]
    checkpoint_count: u64,
    /// Precede these by days with two blocks and one checkpoint a second, and no transfer
    #[arg(long, default_value_t = 0)]
    idle_day_count: u64,
    /// Let each transfer create an account
    #[arg(long)]
    new_recipients: bool,
}

/// Accepts every signature, so that one thread need not verify what all have signed.
struct TrustingScheme;

impl SignatureScheme for TrustingScheme {
    fn verify_aggregate(&self, _: &[&PublicKey], _: &[u8], _: &Signature) -> bool {
        true
    }

    fn aggregate_signatures(&self, _: &[Signature]) -> Option<Signature> {
        None
    }

    fn verify_possession(&self, _: &PublicKey, _: &Signature) -> bool {
        true
    }
}

/// Returns the part of `total` that falls to step `index` of `step_count`.
fn compute_share(total: u64, index: u64, step_count: u64) -> u64 {
    total * (index + 1) / step_count - total * index / step_count
}

/// Secret keys have 64 bits, so that a sum of them, which signs for all, is an integer addition.
fn create_signing_key(secret: u128) -> BlsSecretKey {
    BlsSecretKey::from_bytes(&[[0; 16], secret.to_be_bytes()].concat()).expect("secret is not 0")
}

struct Generator {
    directory: PathBuf,
    /// The height of the last checkpoint, whose time is the present. Checkpoints are a second apart.
    last_height: u64,
    has_new_recipients: bool,
    rng: StdRng,
    genesis: Genesis,
    chain_id: Hash,
    account_keys: Vec<AccountKey>,
    nonces: Vec<u64>,
    secrets: BTreeMap<PublicKey, u128>,
    store: Arc<DiskStore>,
    dag: Dag,
    ledger: Ledger,
    election: Election,
    /// The root after the newest handoff.
    state_root: Option<StateRoot>,
    certificates: CertificateChain,
    /// Executed checkpoints, with their signers and the sum of those signers' secrets.
    unsigned: Vec<(Checkpoint, SignerSet, u128)>,
}

impl Generator {
    fn new(directory: &Path, last_height: u64, has_new_recipients: bool) -> Result<Self> {
        let mut rng = StdRng::seed_from_u64(1);
        let account_keys =
            Vec::from_iter((0..ACCOUNT_COUNT as u64).map(AccountKey::derive_test_key));
        let (owner, mut secrets) = (account_keys[0].get_address(), BTreeMap::new());
        let create_stake = |_| {
            let secret = u128::from(rng.random::<u64>());
            let key = create_signing_key(secret);
            secrets.insert(key.get_public_key(), secret);
            let registration = create_registration(&key, &owner);
            GenesisStake { owner, amount: Amount(1_000_000), registration }
        };
        let create_account = |key: &AccountKey| GenesisAccount {
            address: key.get_address(),
            balance: Amount(1 << 40),
        };
        let genesis = Genesis {
            name: "history".into(),
            time_ms: (UNIX_EPOCH.elapsed()?.as_secs() - last_height) * 1000,
            parameters: Parameters { difficulty: 4, ..Parameters::default() },
            accounts: account_keys.iter().map(create_account).collect(),
            stakes: (0..SIGNER_COUNT).map(create_stake).collect(),
            ..Genesis::default()
        };
        let store = Arc::new(DiskStore::open(&directory.join(SOURCE_DIRECTORY))?);
        fs::write(directory.join(GENESIS_FILE), serde_json::to_vec(&genesis)?)?;

        let (chain_id, stake) = (genesis.compute_chain_id(), genesis.get_stake_table());
        let committee = Arc::new(genesis.create_committee(chain_id));
        let (scheme, keys) = (Arc::new(TrustingScheme), Vec::from_iter(secrets.keys().copied()));
        Ok(Self {
            dag: Dag::open(store.clone(), chain_id, &genesis.parameters, Duration::ZERO)?,
            ledger: Ledger::open(store.clone(), &genesis, &keys, LATEST_STATE_BYTES)?,
            election: Election::open(store.clone(), genesis.parameters, committee.clone(), &stake)?,
            certificates: CertificateChain::open(store.clone(), scheme, committee)?,
            nonces: vec![0; ACCOUNT_COUNT],
            unsigned: Vec::new(),
            state_root: None,
            directory: directory.into(),
            last_height,
            has_new_recipients,
            rng,
            genesis,
            chain_id,
            account_keys,
            secrets,
            store,
        })
    }

    /// Low indexes are far busier than the rest.
    fn draw_account(&mut self) -> usize {
        (self.rng.random::<f64>().powi(4) * ACCOUNT_COUNT as f64) as usize
    }

    fn create_transfers(&mut self, transfer_count: u64) -> Vec<Transaction> {
        let draw_transfer = |_| {
            let (sender, recipient) = (self.draw_account(), self.draw_account());
            self.nonces[sender] += 1;
            let recipient = match self.has_new_recipients {
                true => Address(self.rng.random()),
                false => self.genesis.accounts[recipient].address,
            };
            (sender, self.nonces[sender] - 1, recipient)
        };
        let transfers = Vec::from_iter((0..transfer_count).map(draw_transfer));
        let (keys, chain_id) = (&self.account_keys, &self.chain_id);
        let sign_transfer = |(sender, nonce, recipient): (usize, _, _)| {
            let action = Action::Transfer { recipient, amount: Amount(1), memo: String::new() };
            keys[sender].sign_transaction(chain_id, nonce, action)
        };
        transfers.into_par_iter().with_min_len(100).map(sign_transfer).collect()
    }

    fn add_block(
        &mut self,
        parent: BlockId,
        references: Vec<Hash>,
        transfer_count: u64,
    ) -> Result<BlockId> {
        let transactions = self.create_transfers(transfer_count);
        let mut header = Header {
            version: FORMAT_VERSION,
            parent_hash: parent.hash,
            height: parent.height + 1,
            references,
            transactions_root: compute_transactions_root(&transactions),
            miner_tag: self.rng.random(),
            timestamp_ms: 0,
            nonce: 0,
        };
        let hash = solve_work(&mut header, self.genesis.parameters.difficulty);
        self.dag.insert_block(&Block { header, transactions })??;
        Ok(BlockId { height: parent.height + 1, hash })
    }

    /// Draws members until they hold `seat_count` seats, and returns them with their summed secret.
    fn draw_signers(&mut self, seat_count: Seats) -> (SignerSet, u128) {
        let mut members =
            Vec::from_iter((0..).zip(&self.election.get_context().committee.get_record().members));
        members.shuffle(&mut self.rng);
        let (mut signers, mut secret, mut seats) = (SignerSet::default(), 0, 0);
        for (index, member) in members {
            if seats < seat_count {
                signers.extend([index]);
                secret += self.secrets[&member.public_key];
                seats += member.seats;
            }
        }
        (signers, secret)
    }

    fn finalize_block(&mut self, pivot: BlockId) -> Result<()> {
        let context = self.election.get_context().clone();
        let (height, record) = (context.parent.height + 1, context.committee.get_record());
        let participation = (height == record.first_height + 1).then(|| {
            let (signers, secret) = self.draw_signers(context.committee.get_total_seats());
            let signature = create_signing_key(secret).sign_message(&context.parent_hash.0);
            Participation { height: height - 1, signers, signature }
        });
        let execution = self.ledger.execute(&self.dag, &pivot.hash)?;
        let time_ms = self.genesis.time_ms + height * 1000;
        let checkpoint = Checkpoint {
            height,
            time_ms,
            parent_hash: context.parent_hash,
            pivot_hash: pivot.hash,
            pivot_height: pivot.height,
            block_count: execution.block_count,
            receipt_count: execution.receipt_count,
            receipts_root: execution.receipts_root,
            committee_hash: context.committee.get_hash(),
            next_committee_hash: context
                .create_next_committee(context.get_version(), time_ms)
                .get_hash(),
            version: context.get_version(),
            seed: context.parent.compute_child_seed(&context.parent.vrf_proof),
            participation,
            state_root: get_due_state_height(&context).and(self.state_root),
            ..context.parent
        };
        let (signers, secret) = self.draw_signers(context.committee.get_quorum());
        let handoff = self.election.get_handoff(&checkpoint);
        let mut batch = Batch::default();
        let stake =
            self.ledger.finalize(&self.dag, height, &pivot.hash, handoff.as_ref(), &mut batch)?;
        self.dag.finalize(height, &pivot.hash, None, &mut batch)?;
        self.election.apply_checkpoint(&checkpoint, stake, &mut batch)?;
        self.store.write(batch)?;
        if height == record.last_height {
            self.state_root = Some(compute_state_root::<DagBackend>(
                self.store.create_snapshot(),
                &self.election,
            )?);
        }
        self.unsigned.push((checkpoint, signers, secret));
        if handoff.is_some() || self.unsigned.len() == CERTIFICATES_PER_BATCH {
            self.sign_certificates()?;
        }
        let term_length = context.parameters.term_length;
        if height + 1 == (self.last_height / term_length).saturating_sub(1) * term_length {
            self.copy_store()?;
        }
        Ok(())
    }

    fn copy_store(&mut self) -> Result<()> {
        self.sign_certificates()?;
        self.store.wait_for_compaction();
        let target = self.directory.join(SERVER_DIRECTORY);
        fs::create_dir(&target)?;
        for entry in fs::read_dir(self.directory.join(SOURCE_DIRECTORY))? {
            let entry = entry?;
            fs::copy(entry.path(), target.join(entry.file_name()))?;
        }
        Ok(())
    }

    fn sign_certificates(&mut self) -> Result<()> {
        if self.unsigned.is_empty() {
            return Ok(());
        }
        let sign_checkpoint = |(checkpoint, signers, secret): (Checkpoint, _, _)| {
            let checkpoint_hash = checkpoint.compute_hash();
            let signature = create_signing_key(secret).sign_message(&checkpoint_hash.0);
            Certificate { checkpoint, checkpoint_hash, signers, signature }
        };
        let certificates: Vec<_> = self.unsigned.par_drain(..).map(sign_checkpoint).collect();
        self.certificates.append_batch(self.certificates.create_batch(&certificates).verify()?)?;
        assert_eq!(
            Some(self.certificates.get_newest()),
            certificates.last().map(|it| &it.checkpoint)
        );
        self.certificates.add_committee(self.election.get_context().committee.clone())?;
        Ok(())
    }
}

pub fn generate_history(directory: &Path, arguments: &Arguments) -> Result<()> {
    let idle_s = arguments.idle_day_count * DAY_S;
    let last_height = idle_s + arguments.checkpoint_count;
    let mut generator = Generator::new(directory, last_height, arguments.new_recipients)?;
    let idle_period = Arguments {
        block_count: 2 * idle_s,
        transfer_count: 0,
        checkpoint_count: idle_s,
        ..*arguments
    };
    generate_period(&mut generator, idle_period)?;
    generate_period(&mut generator, *arguments)?;
    generator.sign_certificates()?;
    Ok(generator.store.sync()?)
}

fn generate_period(generator: &mut Generator, arguments: Arguments) -> Result<()> {
    let Arguments { block_count, transfer_count, checkpoint_count, .. } = arguments;
    let pivot_count = block_count - block_count / SIDE_BLOCK_INTERVAL;
    anyhow::ensure!(checkpoint_count <= pivot_count, "checkpoint_count exceeds {pivot_count}");
    let (mut tip, mut references, mut pivot_index) = (generator.dag.get_tip(), Vec::new(), 0);
    for index in 0..block_count {
        let transfer_count = compute_share(transfer_count, index, block_count);
        if index % SIDE_BLOCK_INTERVAL == SIDE_BLOCK_INTERVAL - 2 && index + 1 < block_count {
            references.push(generator.add_block(tip, Vec::new(), transfer_count)?.hash);
            continue;
        }
        tip = generator.add_block(tip, std::mem::take(&mut references), transfer_count)?;
        if compute_share(checkpoint_count, pivot_index, pivot_count) > 0 {
            generator.finalize_block(tip)?;
        }
        pivot_index += 1;
    }
    Ok(())
}
