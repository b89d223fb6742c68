//! Feeds history records to the checkers.

use std::{collections::HashSet, io::Write, sync::Arc, time::Duration};

use pawl_certificate::{Certificate, Committee, Hash, SignatureScheme};
use pawl_history::{Checker, Event, Record, RunHeader, write_header, write_record};
use pawl_observer::{describe_certificate, describe_committee, to_id};

pub(crate) struct Recorder {
    pub checker: Checker,
    pub fingerprint: u64,
    header: RunHeader,
    scheme: Arc<dyn SignatureScheme>,
    output: Option<Box<dyn Write>>,
    known_certificates: HashSet<Certificate>,
    known_committees: HashSet<Hash>,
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

    pub fn record_certificate(
        &mut self,
        time: Duration,
        certificate: &Certificate,
        committee: &Committee,
    ) {
        if self.known_committees.insert(committee.get_hash()) {
            self.record_event(time, Event::Committee(describe_committee(committee)));
        }
        if self.known_certificates.insert(certificate.clone()) {
            let facts = describe_certificate(&*self.scheme, certificate, committee);
            self.record_event(time, Event::Certificate(facts));
        }
    }
}
