//! A certificate that a faulty verifier has delivered violates P2.

use pawl_certificate::{Bls, Certificate, SignerSet};
use pawl_fixtures::TestChain;
use pawl_history::{Checker, Event, Record, RunHeader};
use pawl_observer::describe_certificate;

#[test]
fn doctored_certificates_violate_p2() {
    let chain = TestChain::create_sample(4);
    let is_rejected = |certificate: &Certificate, committee_height| {
        let committee = chain.get_committee(committee_height);
        let facts = describe_certificate(&Bls::default(), certificate, committee);
        let mut checker = Checker::new(RunHeader::default());
        checker.observe_record(&Record { time_us: 0, event: Event::Certificate(facts) });
        let violations = checker.create_report().violations;
        violations.iter().any(|it| it.to_string().starts_with("P2: an outsider cannot verify"))
    };
    assert!(!is_rejected(&chain.get_certificate(1), 1));
    assert!(is_rejected(&chain.get_certificate(1), 4), "the committee is of another term");
    let edits: [&dyn Fn(&mut Certificate); 5] = [
        &|it| it.signature = chain.get_certificate(2).signature,
        &|it| it.checkpoint.pivot_height += 1,
        &|it| it.checkpoint_hash = chain.get_certificate(2).checkpoint_hash,
        &|it| it.signers = SignerSet::default(),
        &|it| {
            let indexes = Vec::from_iter(it.signers.iter().map(u64::from).chain([299]));
            it.signers = SignerSet::from_indexes(&indexes).unwrap();
        },
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut certificate = chain.get_certificate(1);
        edit(&mut certificate);
        assert!(is_rejected(&certificate, 1), "edit {index}");
    }
}
