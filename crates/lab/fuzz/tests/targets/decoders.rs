//! Mutated samples of every decoder.

use std::panic;

use pawl_fuzz::Decoder;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const EXTREME_NUMBERS: [&str; 8] = [
    "0",
    "-1",
    "1e308",
    "65535",
    "4294967295",
    "9223372036854775807",
    "18446744073709551615",
    "nan",
];

/// Changes, removes or repeats some bytes, or replaces a decimal number by an extreme one.
fn mutate_bytes(bytes: &mut Vec<u8>, rng: &mut ChaCha8Rng) {
    let Some(last_index) = bytes.len().checked_sub(1) else { return };
    let start = rng.random_range(0..=last_index);
    let range = start..bytes.len().min(start + rng.random_range(1..=8));
    match rng.random_range(0..8) {
        0 => bytes[start] ^= 1 << rng.random_range(0..8),
        1 => bytes[range].fill(*[0, 0xff, b'9'].choose(rng).unwrap()),
        2 => drop(bytes.drain(range)),
        3 => drop(bytes.splice(start..start, bytes[range].to_vec())),
        _ => {
            let is_number = |pair: &[u8]| b": [\"".contains(&pair[0]) && pair[1].is_ascii_digit();
            let Some(offset) = bytes[start..].windows(2).position(is_number) else { return };
            let start = start + offset + 1;
            let digit_count =
                bytes[start..].iter().take_while(|byte| byte.is_ascii_digit()).count();
            bytes.splice(start..start + digit_count, EXTREME_NUMBERS.choose(rng).unwrap().bytes());
        }
    }
}

#[test]
fn mutated_samples_are_refused_or_survive_a_round_trip() {
    let mut failures = Vec::new();
    for decoder in Decoder::ALL {
        let (samples, mut rng) = (decoder.create_samples(), ChaCha8Rng::seed_from_u64(0));
        assert!(samples.iter().any(|sample| decoder.decode_input(sample)), "{decoder:?}");
        // Only evidence costs pairings.
        let case_count = if decoder == Decoder::Evidence { 500 } else { 3000 };
        let mut refused_count = 0;
        for _ in 0..case_count {
            let mut bytes = samples.choose(&mut rng).unwrap().clone();
            (0..rng.random_range(1..=3)).for_each(|_| mutate_bytes(&mut bytes, &mut rng));
            match panic::catch_unwind(|| decoder.decode_input(&bytes)) {
                Ok(is_accepted) => refused_count += usize::from(!is_accepted),
                Err(_) => failures.push((decoder, bytes.escape_ascii().to_string())),
            }
        }
        assert!(refused_count > 0, "{decoder:?}");
    }
    assert!(failures.is_empty(), "{} inputs panic, first {:?}", failures.len(), failures[0]);
}
