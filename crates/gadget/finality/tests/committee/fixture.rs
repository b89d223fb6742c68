//! Keys, stake tables and hand-made checkpoints.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, LazyLock},
};

use pawl_certificate::{
    Amount, Bls, Certificate, Checkpoint, Committee, Hash, MemberIndex, Parameters, PublicKey,
    Signature, SignatureScheme, StakeEntry, StakeTable, hash_value,
};
use pawl_finality::election::create_genesis_committee;
use pawl_signer::{BlsSecretKey, SecretKey};

pub const CHAIN_ID: Hash = Hash([7; 32]);
pub const PARAMETERS: Parameters =
    Parameters { seat_count: 300, cohort_count: 6, term_length: 4, ..Parameters::VERSION_1 };

static KEYS: LazyLock<BTreeMap<PublicKey, BlsSecretKey>> = LazyLock::new(|| {
    let keys = (0..302).map(|index| BlsSecretKey::from_seed(&hash_value("test", &index).0));
    keys.map(|key| (key.get_public_key(), key)).collect()
});

/// Returns the public key at `index` in ascending order.
pub fn get_key(index: usize) -> PublicKey {
    *KEYS.keys().nth(index).unwrap()
}

/// Gives `amounts[i]` to `get_key(i)`.
pub fn create_table(amounts: &[u64]) -> StakeTable {
    let create_entry = |(&public_key, &amount)| StakeEntry { public_key, amount: Amount(amount) };
    StakeTable { entries: KEYS.keys().zip(amounts).map(create_entry).collect() }
}

pub fn create_committee(amounts: &[u64]) -> Arc<Committee> {
    Arc::new(create_genesis_committee(CHAIN_ID, 1, 0, &PARAMETERS, &create_table(amounts)))
}

pub fn count_seats(committee: &Committee, key_index: usize) -> u32 {
    let index = committee.find_member(&get_key(key_index));
    index.map_or(0, |index| committee.get_member(index).unwrap().seats)
}

/// Returns a child of `parent`. Children with different `variant`s conflict.
pub fn create_child(parent: &Checkpoint, variant: u8) -> Checkpoint {
    let vrf_proof = Signature([variant; 96]);
    Checkpoint {
        height: parent.height + 1,
        parent_hash: parent.compute_hash(),
        pivot_hash: hash_value("test", &(parent.pivot_hash, variant)),
        pivot_height: parent.pivot_height + 1,
        committee_hash: parent.next_committee_hash,
        seed: parent.compute_child_seed(&vrf_proof),
        vrf_proof,
        participation: None,
        ..parent.clone()
    }
}

pub fn certify_checkpoint(
    checkpoint: &Checkpoint,
    committee: &Committee,
    signers: Range<MemberIndex>,
) -> Certificate {
    let checkpoint_hash = checkpoint.compute_hash();
    let sign_share = |index| {
        KEYS[&committee.get_member(index).unwrap().public_key].sign_message(&checkpoint_hash.0)
    };
    let shares: Vec<_> = signers.clone().map(sign_share).collect();
    let signature = Bls::default().aggregate_signatures(&shares).unwrap();
    Certificate {
        checkpoint: checkpoint.clone(),
        checkpoint_hash,
        signers: signers.collect(),
        signature,
    }
}
