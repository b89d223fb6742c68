//! Seeded sessions of peers and members with one engine.

use pawl_fuzz::{Coverage, Session, run_session};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn create_input(seed: u64, byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; byte_count];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

#[test]
fn no_session_panics_fails_or_spins() {
    let sessions = (0..300).map(|seed| run_session(&create_input(seed, 4000)).coverage);
    let sessions = Vec::from_iter(sessions);
    let sum = |select: fn(&Coverage) -> u64| sessions.iter().map(select).sum::<u64>();
    assert!(sum(|coverage| coverage.block_count) > 3000);
    assert!(sum(|coverage| coverage.signature_count) > 1000);
    assert!(sum(|coverage| coverage.finalized_count) > 1000);
    assert!(sum(|coverage| coverage.conflict_count) > 10);
}

#[test]
fn messages_alone_do_not_grow_the_heap() {
    for setup in 0..2 {
        let mut session = Session::new(setup);
        session.is_chain_frozen = true;
        session.run_steps(&create_input(0, 300_000));
        let (input, frame_count) = (create_input(1, 1_000_000), session.coverage.frame_count);
        let growth = allocation_counter::measure(|| session.run_steps(&input)).bytes_current;
        let frame_count = session.coverage.frame_count - frame_count;
        println!("{growth} bytes for {frame_count} frames");
        assert!(
            frame_count > 50_000 && growth < 32 << 10,
            "{growth} bytes for {frame_count} frames"
        );
    }
}
