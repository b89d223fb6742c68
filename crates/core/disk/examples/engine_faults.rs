//! Compares the candidate stores under damage to their files, and during a slow sync.
//!
//! Usage: `engine_faults fjall|log damage|sync`. Delay or fail `fdatasync` from outside for `sync`.

use std::{
    collections::BTreeMap,
    env, fs, panic,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, Instant},
};

use pawl_disk::{DiskStore, FjallStore};
use pawl_store::{Batch, Store, StoreResult, Table};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const KEY_COUNT: u32 = 4000;
const ROUND_COUNT: u64 = 8;
const PAGE_BYTES: usize = 4096;

fn open_store(engine: &str, directory: &Path) -> StoreResult<Box<dyn Store>> {
    Ok(match engine {
        "fjall" => Box::new(FjallStore::open(directory, 256 << 10, 1 << 20)?),
        _ => Box::new(DiskStore::open_with_memtable_bytes(directory, 100_000..=100_000)?),
    })
}

fn write_round(store: &dyn Store, round: u64) -> StoreResult<()> {
    let mut batch = Batch::default();
    (0..KEY_COUNT).for_each(|key| batch.put(Table::Accounts, &key.to_be_bytes(), &round));
    batch.put(Table::Receipts, &round.to_be_bytes(), &[round; 1000]);
    store.write(batch)
}

fn read_files(directory: &Path, files: &mut BTreeMap<PathBuf, Vec<u8>>) {
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        match path.is_dir() {
            true => read_files(&path, files),
            false => drop(files.insert(path.clone(), fs::read(path).unwrap())),
        }
    }
}

fn has_right_rows(engine: &str, directory: &Path) -> StoreResult<bool> {
    let store = open_store(engine, directory)?;
    for key in 0..KEY_COUNT {
        if store.load(Table::Accounts, &key.to_be_bytes())? != Some(ROUND_COUNT) {
            return Ok(false);
        }
    }
    Ok(store.scan(Table::Receipts, &[], 99)?.len() as u64 == ROUND_COUNT)
}

fn run_damage_trials(engine: &str, directory: &Path) {
    let mut images = Vec::new();
    for round in 1..=ROUND_COUNT + 1 {
        let (store, mut files) = (open_store(engine, directory).unwrap(), BTreeMap::new());
        if round <= ROUND_COUNT {
            write_round(&*store, round).and_then(|()| store.sync()).unwrap();
        }
        thread::sleep(Duration::from_millis(300));
        drop(store);
        read_files(directory, &mut files);
        images.push(files);
    }
    let (image, mut rng, mut counts) =
        (images.pop().unwrap(), StdRng::seed_from_u64(0), BTreeMap::<_, u32>::new());
    let files = Vec::from_iter(&image);
    for damage in ["flip", "zero", "stale page", "truncate", "delete"].repeat(100) {
        let mut current = BTreeMap::new();
        read_files(directory, &mut current);
        current.keys().for_each(|path| fs::remove_file(path).unwrap());
        for (path, bytes) in &image {
            fs::create_dir_all(path.parent().unwrap())
                .and_then(|()| fs::write(path, bytes))
                .unwrap();
        }
        let (path, bytes) = *files.choose_weighted(&mut rng, |file| file.1.len().isqrt()).unwrap();
        let (mut bytes, offset) = (bytes.clone(), rng.random_range(0..bytes.len()));
        let page_start = offset - offset % PAGE_BYTES;
        let earlier = Vec::from_iter(images.iter().flatten().filter(|file| {
            file.0.parent() == path.parent() && file.0.extension() == path.extension()
        }));
        let page = bytes.iter_mut().skip(page_start).take(PAGE_BYTES);
        match damage {
            "zero" => page.for_each(|byte| *byte = 0),
            "stale page" => page
                .zip(earlier.choose(&mut rng).unwrap().1.iter().skip(page_start))
                .for_each(|(byte, stale)| *byte = *stale),
            "flip" => bytes[offset] ^= 1 << rng.random_range(0..8),
            _ => bytes.truncate(offset),
        }
        if damage == "delete" { fs::remove_file(path) } else { fs::write(path, bytes) }.unwrap();
        let output = Command::new(env::current_exe().unwrap())
            .args([engine, "check"])
            .arg(directory)
            .output()
            .unwrap();
        *counts.entry((damage, String::from_utf8(output.stdout).unwrap())).or_default() += 1;
    }
    println!("{counts:?}");
}

fn main() {
    let (arguments, directory) = (Vec::from_iter(env::args()), tempfile::tempdir().unwrap());
    let engine = &arguments[1];
    match &*arguments[2] {
        "damage" => run_damage_trials(engine, directory.path()),
        "check" => match panic::catch_unwind(|| has_right_rows(engine, Path::new(&arguments[3]))) {
            Ok(Ok(true)) => print!("right"),
            Ok(Ok(false)) => print!("wrong"),
            Ok(Err(_)) => print!("error"),
            Err(_) => print!("panic"),
        },
        _ => {
            let store = open_store(engine, directory.path()).unwrap();
            write_round(&*store, 0).unwrap();
            thread::scope(|scope| {
                scope.spawn(|| println!("sync: {:?}", store.sync()));
                thread::sleep(Duration::from_millis(50));
                let (start, result) = (Instant::now(), write_round(&*store, 1));
                println!("write: {result:?} after {:?}", start.elapsed());
            });
            println!("second sync: {:?}", store.sync());
        }
    }
}
