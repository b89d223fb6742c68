//! Prints the size and verification time of a certificate of 300 members with one seat each.

use std::time::{Duration, Instant};

use pawl_certificate::{Bls, Certificate, encode};
use pawl_fixtures::{TestChain, create_receipts, select_signers};

fn report_time(name: &str, mut run: impl FnMut()) {
    let measure = |_| {
        let start = Instant::now();
        run();
        start.elapsed()
    };
    let mut times: Vec<Duration> = (0..200).map(measure).collect();
    times.sort();
    println!("{name}: p50 {:.2?}, p99 {:.2?}", times[100], times[197]);
}

fn main() {
    let mut chain = TestChain::new("benchmark", &[1; 300], 3);
    (0..3).for_each(|_| chain.append_checkpoint(create_receipts(0..6000)));
    let (scheme, committee) = (Bls::default(), &chain.committees[0]);
    for seats in [201, 300] {
        // Checkpoint 3 has participation evidence and a required block, so it is the largest kind.
        let checkpoint = chain.get_certificate(3).checkpoint;
        let certificate =
            chain.sign_checkpoint(committee, select_signers(committee, seats), checkpoint);
        println!("{seats} signers: {} bytes", encode(&certificate).len());
        let verify = |scheme: &Bls| drop(certificate.clone().verify(scheme, committee).unwrap());
        report_time("  keys cached", || verify(&scheme));
        report_time("  keys parsed", || verify(&Bls::default()));
        let batch = vec![certificate.clone(); 32];
        report_time("  32 singly", || (0..32).for_each(|_| verify(&scheme)));
        report_time("  32 in a batch", || {
            Certificate::verify_batch(&batch, &scheme, committee).unwrap()
        });
    }
    report_time("proof among 6,000 receipts, created", || drop(chain.create_proof(3, 17)));
}
