//! Times the first 200 saves of a guard after it is opened, and the 800 that follow.

use std::{error::Error, time::Instant};

use pawl_disk::SqliteGuardStore;
use pawl_signer::GuardStore;

/// A record with a parent certificate, a prepared value, a lock and a signed checkpoint.
const RECORD_BYTES: usize = 2800;

fn main() -> Result<(), Box<dyn Error>> {
    let directory = tempfile::tempdir()?;
    let mut store = SqliteGuardStore::open(directory.path())?;
    store.save_record(&[])?;
    for save_count in [200, 800] {
        let mut durations = Vec::new();
        for index in 0..save_count {
            let start = Instant::now();
            store.save_record(&[index as u8; RECORD_BYTES])?;
            durations.push(start.elapsed());
        }
        durations.sort();
        let (p50, p99) = (durations[save_count / 2], durations[save_count * 99 / 100]);
        println!("{save_count} saves: p50 {p50:.2?}, p99 {p99:.2?}");
    }
    Ok(())
}
