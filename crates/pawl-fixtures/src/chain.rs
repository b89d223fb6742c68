//! A deterministic chain of certificates with real signatures, draws and headers.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use blst::min_pk::SecretKey;
use pawl_api::CheckpointEntry;
use pawl_certificate::*;
use pawl_finality::sortition::{apportion_seats, draw_cohort, list_seat_keys};

const SEAT_COUNT: Seats = 300;
const COHORT_SIZE: Seats = 50;

/// Stakes whose genesis committee has subsets of exactly 200 and 201 seats.
pub const SKEWED_STAKES: &[u64] = &[100, 99, 50, 49, 1, 1];

/// Returns the receipt with the distinct number `id`. Its recipient is one of four.
pub fn create_receipt(id: u64) -> Receipt {
    let memos = ["", "order 7", "nul \0 quote \" ' newline \n é 🔑"];
    Receipt {
        transaction_hash: hash_value("test/transaction", &id),
        sender: Address(hash_value("test/sender", &id).0),
        recipient: Address([(id % 4) as u8; 32]),
        amount: Amount(if id % 5 == 4 { u64::MAX - id } else { 1000 + id }),
        memo: memos[id as usize % memos.len()].into(),
    }
}

pub fn create_receipts(ids: Range<u64>) -> Vec<Receipt> {
    ids.map(create_receipt).collect()
}

/// Returns members that hold exactly `seats`. Panics if taking the largest first finds none.
pub fn select_signers(committee: &Committee, mut seats: Seats) -> SignerSet {
    let mut members: Vec<_> = (0..).zip(&committee.get_record().members).collect();
    members.sort_by_key(|(_, member)| Reverse(member.seats));
    members
        .retain(|(_, member)| seats.checked_sub(member.seats).map(|rest| seats = rest).is_some());
    assert_eq!(seats, 0, "no subset has the requested weight");
    members.into_iter().map(|(index, _)| index).collect()
}

#[derive(Clone)]
pub struct TestChain {
    keys: BTreeMap<PublicKey, SecretKey>,
    pub stake_table: StakeTable,
    /// By term.
    pub committees: Vec<Committee>,
    /// Index 0 is height 1.
    pub entries: Vec<CheckpointEntry>,
    /// Index 0 is pivot height 1. Each checkpoint adds two.
    pub headers: Vec<Header>,
    newest: Checkpoint,
}

impl TestChain {
    /// Returns a chain at genesis. Chains with the same `stakes` have the same keys.
    pub fn new(name: &str, stakes: &[u64], term_length: u64) -> Self {
        let (mut keys, mut entries) = (BTreeMap::new(), Vec::new());
        for (index, &stake) in (0u64..).zip(stakes) {
            let key = SecretKey::key_gen(&hash_value("test/key", &index).0, &[]).expect("32 bytes");
            let public_key = PublicKey(key.sk_to_pk().compress());
            keys.insert(public_key, key);
            entries.push(StakeEntry { public_key, amount: Amount(stake) });
        }
        entries.sort_by_key(|entry| entry.public_key);
        let (chain_id, stake_table) = (hash_value("test/chain", name), StakeTable { entries });
        let record = CommitteeRecord {
            version: FORMAT_VERSION,
            chain_id,
            term: 0,
            first_height: 1,
            last_height: term_length,
            members: Vec::new(),
            seat_holders: Vec::new(),
            cohort_size: COHORT_SIZE,
            seed: chain_id,
            stake_table_hash: stake_table.compute_hash(),
        };
        let committee =
            assign_seats(record, &apportion_seats(SEAT_COUNT, COHORT_SIZE, &stake_table));
        let newest = Checkpoint::create_genesis(chain_id, committee.get_hash());
        let (entries, headers) = (Vec::new(), Vec::new());
        Self { keys, stake_table, committees: vec![committee], entries, headers, newest }
    }

    /// Returns a chain of `height` checkpoints in terms of 3; the one at height `h` has `h % 4` receipts.
    pub fn create_sample(height: u64) -> Self {
        let mut chain = Self::new("sample", SKEWED_STAKES, 3);
        for height in 1..=height {
            chain.append_checkpoint(create_receipts(10 * height..10 * height + height % 4));
        }
        chain
    }

    pub fn get_certificate(&self, height: u64) -> Certificate {
        self.entries[height as usize - 1].certificate.clone()
    }

    pub fn get_committee(&self, height: u64) -> &Committee {
        let committee = self.committees.iter().find(|committee| committee.covers_height(height));
        committee.expect("the height is in a known term")
    }

    pub fn create_proof(&self, height: u64, index: u32) -> DepositProof {
        let receipts = &self.entries[height as usize - 1].receipts;
        DepositProof::create(self.get_certificate(height), receipts, index).expect("a valid index")
    }

    /// Signs `checkpoint` with those `signers` of `committee` whose keys this chain has.
    pub fn sign_checkpoint(
        &self,
        committee: &Committee,
        signers: SignerSet,
        checkpoint: Checkpoint,
    ) -> Certificate {
        let checkpoint_hash = checkpoint.compute_hash();
        let shares: Vec<_> = (signers.iter())
            .filter_map(|index| self.keys.get(&committee.get_member(index).ok()?.public_key))
            .map(|key| {
                Signature(key.sign(&checkpoint_hash.0, SIGNATURE_CIPHERSUITE, &[]).compress())
            })
            .collect();
        let signature = Bls::default().aggregate_signatures(&shares).expect("at least one signer");
        Certificate { checkpoint, checkpoint_hash, signers, signature }
    }

    /// Signs `checkpoint` with every member of the committee for its height.
    pub fn certify_checkpoint(&self, checkpoint: Checkpoint) -> Certificate {
        let committee = self.get_committee(checkpoint.height);
        self.sign_checkpoint(committee, select_signers(committee, SEAT_COUNT), checkpoint)
    }

    /// Returns a correctly signed certificate for the checkpoint at `height` after `change`.
    pub fn certify_variant(
        &self,
        height: u64,
        change: impl FnOnce(&mut Checkpoint),
    ) -> Certificate {
        let mut checkpoint = self.get_certificate(height).checkpoint;
        change(&mut checkpoint);
        self.certify_checkpoint(checkpoint)
    }

    pub fn append_checkpoint(&mut self, receipts: Vec<Receipt>) {
        let (parent, height) = (self.newest.clone(), self.newest.height + 1);
        let mut pivot = parent.get_pivot();
        for miner_tag in 0..2 {
            let header = Header {
                version: FORMAT_VERSION,
                parent_hash: pivot.hash,
                height: pivot.height + 1,
                references: vec![hash_value("test/tip", &height); miner_tag as usize],
                transactions_root: Hash::ZERO,
                miner_tag,
                timestamp_ms: 1_800_000_000_000 + height,
                nonce: if height == 3 { u64::MAX } else { height },
            };
            pivot = BlockId { height: header.height, hash: header.compute_hash() };
            self.headers.push(header);
        }
        if height == self.get_committee(height).get_record().last_height {
            self.append_committee(parent.seed);
        }
        let describe_participation = |entry: &CheckpointEntry| Participation {
            height: parent.height,
            signers: entry.certificate.signers.clone(),
            signature: entry.certificate.signature,
        };
        let proposer_key = self.keys.values().next().expect("at least one staker");
        let vrf_input = Checkpoint::compute_vrf_input(&parent.chain_id, height);
        let vrf_proof =
            Signature(proposer_key.sign(&vrf_input.0, SIGNATURE_CIPHERSUITE, &[]).compress());
        self.newest = Checkpoint {
            height,
            parent_hash: parent.compute_hash(),
            pivot_hash: pivot.hash,
            pivot_height: pivot.height,
            block_count: 2,
            receipt_count: receipts.len() as u32,
            receipts_root: compute_receipts_root(&receipts),
            committee_hash: parent.next_committee_hash,
            next_committee_hash: self.get_committee(height + 1).get_hash(),
            round: (height % 3) as u32,
            vrf_proof,
            seed: parent.compute_child_seed(&vrf_proof),
            participation: self.entries.last().map(describe_participation),
            required_block: (height % 3 == 0).then(|| hash_value("test/required", &height)),
            ..parent.clone()
        };
        let certificate = self.certify_checkpoint(self.newest.clone());
        self.entries.push(CheckpointEntry { certificate, receipts });
    }

    fn append_committee(&mut self, seed: Hash) {
        let previous = self.committees.last().expect("term 0 exists");
        let mut record = previous.get_record().clone();
        let term_length = record.last_height + 1 - record.first_height;
        record.term += 1;
        record.first_height += term_length;
        record.last_height += term_length;
        record.seed = seed;
        let mut seat_keys = list_seat_keys(previous).split_off(COHORT_SIZE as usize);
        seat_keys.extend(draw_cohort(&seed, record.term, COHORT_SIZE, &self.stake_table));
        self.committees.push(assign_seats(record, &seat_keys));
    }
}

fn assign_seats(mut record: CommitteeRecord, seat_keys: &[PublicKey]) -> Committee {
    let mut seat_counts = BTreeMap::new();
    for key in seat_keys {
        *seat_counts.entry(*key).or_default() += 1;
    }
    let find_index = |key| seat_counts.range(..key).count() as MemberIndex;
    record.seat_holders = seat_keys.iter().copied().map(find_index).collect();
    record.members =
        seat_counts.into_iter().map(|(public_key, seats)| Member { public_key, seats }).collect();
    Committee::new(record).expect("the record is well-formed")
}
