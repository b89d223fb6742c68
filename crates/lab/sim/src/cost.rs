//! The CPU time of a node's work, on one core. `journal/simulator-time.md` has the sources.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use pawl_certificate::{Hash, PublicKey, Signature, SignatureScheme};

/// A wakeup of the event loop, with the engine's bookkeeping.
pub(crate) const INPUT: Duration = Duration::from_micros(15);
/// The system call and the TLS record of a frame, at each end.
const FRAME: Duration = Duration::from_micros(10);
/// Encoding or decoding, encrypting and hashing one byte of a frame.
const FRAME_BYTE: Duration = Duration::from_nanos(10);
/// A client's transaction in the RPC server.
pub(crate) const SUBMISSION: Duration = Duration::from_micros(8);
/// The same for one of hundreds in a call.
pub(crate) const BATCHED_SUBMISSION: Duration = Duration::from_nanos(2000);
/// The engine's check of a client's transaction against its limits.
pub(crate) const LOAD_CHECK: Duration = Duration::from_nanos(500);
/// A new transaction's admission, selection and execution. Its `Verification` states its own cost.
pub(crate) const TRANSACTION: Duration = Duration::from_micros(10);
/// One transaction or block that the inclusion rules visit in a step, with its share of the mempool's scan.
pub(crate) const INCLUSION_ITEM: Duration = Duration::from_nanos(400);
pub(crate) const STORE_READ: Duration = Duration::from_micros(2);
pub(crate) const STORE_WRITE: Duration = Duration::from_micros(5);
pub(crate) const STORE_BYTE: Duration = Duration::from_nanos(4);
pub(crate) const BLS_SIGNATURE: Duration = Duration::from_micros(400);
const BLS_VERIFICATION: Duration = Duration::from_micros(1250);

/// Sums the CPU time that one node has used and not yet been charged. Clones share the sum.
#[derive(Clone, Default)]
pub(crate) struct CpuMeter(Arc<AtomicU64>);

impl CpuMeter {
    pub fn add_cost(&self, unit_cost: Duration, count: usize) {
        self.0.fetch_add(unit_cost.as_nanos() as u64 * count as u64, Relaxed);
    }

    pub fn add_frame(&self, messages: &[impl borsh::BorshSerialize]) {
        self.add_cost(FRAME, 1);
        self.add_cost(FRAME_BYTE, borsh::object_length(messages).expect("counting cannot fail"));
    }

    pub fn take_cost(&self) -> Duration {
        Duration::from_nanos(self.0.swap(0, Relaxed))
    }
}

/// Charges each verification as a BLS one, whichever scheme performs it.
pub(crate) struct MeteredScheme {
    pub scheme: Arc<dyn SignatureScheme>,
    pub meter: CpuMeter,
}

impl SignatureScheme for MeteredScheme {
    fn verify_aggregate(&self, keys: &[&PublicKey], message: &[u8], signature: &Signature) -> bool {
        self.meter.add_cost(BLS_VERIFICATION, 1);
        self.scheme.verify_aggregate(keys, message, signature)
    }

    fn aggregate_signatures(&self, signatures: &[Signature]) -> Option<Signature> {
        self.scheme.aggregate_signatures(signatures)
    }

    fn verify_possession(&self, key: &PublicKey, proof: &Signature) -> bool {
        self.meter.add_cost(BLS_VERIFICATION, 1);
        self.scheme.verify_possession(key, proof)
    }

    fn find_invalid_shares(
        &self,
        shares: &[(&PublicKey, Signature)],
        message: &Hash,
    ) -> Vec<usize> {
        let indexes = self.scheme.find_invalid_shares(shares, message);
        // Bisection takes one pairing per split.
        let split_count = indexes.len() * shares.len().next_power_of_two().ilog2() as usize;
        self.meter.add_cost(BLS_VERIFICATION, 1 + split_count.min(shares.len()));
        indexes
    }
}
