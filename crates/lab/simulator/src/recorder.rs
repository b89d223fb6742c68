//! Translates what nodes report into history records, and feeds those to the checkers.

use std::{
    collections::{HashMap, HashSet},
    io::Write,
    sync::Arc,
    time::Duration,
};

use pawl_agreement::VoteKind;
use pawl_certificate::{Certificate, Committee, Hash, Signature, SignatureScheme};
use pawl_history::{
    CertificateFacts, Checker, CommitteeFacts, Event, Id, Record, RunHeader, write_header,
    write_record,
};

pub(crate) fn to_id(hash: &Hash) -> Id {
    Id::from_bytes(&hash.0)
}

pub(crate) fn convert_vote_kind(kind: VoteKind) -> pawl_history::VoteKind {
    match kind {
        VoteKind::Propose => pawl_history::VoteKind::Propose,
        VoteKind::Prepare => pawl_history::VoteKind::Prepare,
        VoteKind::Commit => pawl_history::VoteKind::Commit,
        VoteKind::Sign => pawl_history::VoteKind::Sign,
    }
}

pub(crate) struct Recorder {
    pub checker: Checker,
    pub fingerprint: u64,
    header: RunHeader,
    scheme: Arc<dyn SignatureScheme>,
    output: Option<Box<dyn Write>>,
    known_certificates: HashSet<Signature>,
    known_committees: HashSet<Hash>,
    adopted_committees: HashMap<usize, Hash>,
    /// Malicious miners' blocks that no other kind of node has received.
    withheld_blocks: HashSet<Hash>,
}

impl Recorder {
    pub fn new(header: RunHeader, scheme: Arc<dyn SignatureScheme>) -> Self {
        Self {
            checker: Checker::new(header.clone()),
            fingerprint: 0,
            header,
            scheme,
            output: None,
            known_certificates: HashSet::new(),
            known_committees: HashSet::new(),
            adopted_committees: HashMap::new(),
            withheld_blocks: HashSet::new(),
        }
    }

    pub fn set_output(&mut self, mut output: Box<dyn Write>) {
        write_header(&mut output, &self.header).expect("cannot write the history");
        self.output = Some(output);
    }

    pub fn update_fingerprint(&mut self, value: u64) {
        self.fingerprint =
            (self.fingerprint.rotate_left(23) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    pub fn record_event(&mut self, time: Duration, event: Event) {
        if let Event::BlockMined { block: id, .. } | Event::Signed { checkpoint: id, .. } = event {
            self.update_fingerprint(id.0);
        }
        let record = Record { time_us: time.as_micros() as u64, event };
        self.checker.observe_record(&record);
        if let Some(output) = &mut self.output {
            write_record(output, &record).expect("cannot write the history");
        }
    }

    /// Delays the start of the block's confirmation delay until an honest node receives it.
    pub fn withhold_block(&mut self, hash: Hash) {
        self.withheld_blocks.insert(hash);
    }

    pub fn record_receipt(&mut self, time: Duration, hash: &Hash) {
        if self.withheld_blocks.remove(hash) {
            self.record_event(time, Event::BlockReleased { block: to_id(hash) });
        }
    }

    pub fn record_finality(
        &mut self,
        time: Duration,
        node: usize,
        certificate: &Certificate,
        committee: &Committee,
    ) {
        self.record_certificate(time, certificate, committee);
        if self.adopted_committees.insert(node, committee.get_hash()) != Some(committee.get_hash())
        {
            let (term, committee) = (committee.get_record().term, to_id(&committee.get_hash()));
            self.record_event(time, Event::CommitteeAdopted { node: node as u32, term, committee });
        }
        let (height, checkpoint) =
            (certificate.checkpoint.height, to_id(&certificate.checkpoint_hash));
        self.record_event(time, Event::Finalized { node: node as u32, height, checkpoint });
    }

    pub fn record_certificate(
        &mut self,
        time: Duration,
        certificate: &Certificate,
        committee: &Committee,
    ) {
        let record = committee.get_record();
        if self.known_committees.insert(committee.get_hash()) {
            let members = record.members.iter();
            let members = members.map(|it| (Id::from_bytes(&it.public_key.0), it.seats)).collect();
            let committee = to_id(&committee.get_hash());
            let facts = CommitteeFacts { committee, term: record.term, members };
            self.record_event(time, Event::Committee(facts));
        }
        if !self.known_certificates.insert(certificate.signature) {
            return;
        }
        let (checkpoint, signers) = (&certificate.checkpoint, &certificate.signers);
        let members = signers.iter().filter_map(|index| record.members.get(usize::from(index)));
        let keys = Vec::from_iter(members.map(|member| &member.public_key));
        let message = checkpoint.compute_hash().0;
        let facts = CertificateFacts {
            height: checkpoint.height,
            checkpoint: to_id(&certificate.checkpoint_hash),
            parent: to_id(&checkpoint.parent_hash),
            pivot: to_id(&checkpoint.pivot_hash),
            committee: to_id(&checkpoint.committee_hash),
            next_committee: to_id(&checkpoint.next_committee_hash),
            required_block: checkpoint.required_block.as_ref().map(to_id),
            signers: signers.iter().collect(),
            is_signature_valid: self.scheme.verify_aggregate(
                &keys,
                &message,
                &certificate.signature,
            ),
        };
        self.record_event(time, Event::Certificate(facts));
    }
}
