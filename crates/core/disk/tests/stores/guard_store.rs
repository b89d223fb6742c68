//! A damaged guard is an error: never a missing guard, and never an older record.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use pawl_disk::SqliteGuardStore;
use pawl_signer::{GuardRecord, GuardStore};
use pawl_store::StoreResult;
use tempfile::{TempDir, tempdir};

use crate::copy_directory;

const NEWEST_RECORD: &[u8] = b"newest record";

fn load_record(directory: &Path) -> StoreResult<Option<Vec<u8>>> {
    SqliteGuardStore::open(directory)?.load_record()
}

/// Returns the directory of a guard that was closed, and that of one whose process was killed.
fn create_guards() -> (TempDir, TempDir) {
    let directory = tempdir().unwrap();
    let mut store = SqliteGuardStore::open(directory.path()).unwrap();
    for record in [b"first", &[2; 5000][..], NEWEST_RECORD] {
        store.save_record(record).unwrap();
    }
    let killed = copy_directory(directory.path());
    (directory, killed)
}

#[test]
fn guard_is_missing_until_the_first_save_and_private() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("guard");
    assert_eq!(load_record(&path), Ok(None));
    assert_eq!(load_record(&path), Ok(None));
    let mut store = SqliteGuardStore::open(&path).unwrap();
    store.save_record(b"first").unwrap();
    store.save_record(b"second").unwrap();
    store.probe_disk().unwrap();
    assert_eq!(store.load_record().unwrap().unwrap(), b"second");
    let files = fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path());
    for file in files.chain([path]) {
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o077, 0, "{file:?}");
    }
}

#[test]
fn newest_record_survives_a_close_and_a_kill() {
    let (closed, killed) = create_guards();
    assert_eq!(load_record(closed.path()).unwrap().unwrap(), NEWEST_RECORD);
    assert_eq!(load_record(killed.path()).unwrap().unwrap(), NEWEST_RECORD);
}

#[test]
fn second_store_on_one_guard_is_refused() {
    let directory = tempdir().unwrap();
    let _first = SqliteGuardStore::open(directory.path()).unwrap();
    assert!(
        load_record(directory.path())
            .unwrap_err()
            .to_string()
            .contains("locked by another process")
    );
}

#[test]
fn damage_yields_an_error_or_the_newest_record() {
    let (closed, killed) = create_guards();
    for (source, name) in [(closed, "guard.sqlite"), (killed, "guard.sqlite-wal")] {
        let bytes = fs::read(source.path().join(name)).unwrap();
        let record_offset = bytes.windows(13).rposition(|window| window == NEWEST_RECORD).unwrap();
        let load_damaged = |damaged: &[u8]| {
            let copy = copy_directory(source.path());
            fs::write(copy.path().join(name), damaged).unwrap();
            load_record(copy.path())
        };
        let flip_bit = |offset: usize| {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1;
            damaged
        };
        assert!(load_damaged(&[]).is_err(), "empty {name}");
        assert!(load_damaged(&flip_bit(record_offset)).is_err(), "changed record in {name}");
        for offset in (0..bytes.len()).step_by(bytes.len() / 40) {
            for result in [load_damaged(&flip_bit(offset)), load_damaged(&bytes[..offset])] {
                let is_newest = |record: Option<_>| record == Some(NEWEST_RECORD.to_vec());
                assert!(result.map_or(true, is_newest), "{name} at offset {offset}");
            }
        }
    }
}

#[test]
fn guard_recreated_after_deletion_ignores_the_old_log() {
    let (_, killed) = create_guards();
    fs::remove_file(killed.path().join("guard.sqlite")).unwrap();
    assert_eq!(load_record(killed.path()), Ok(None));
    SqliteGuardStore::open(killed.path()).unwrap().save_record(b"recovered").unwrap();
    assert_eq!(load_record(killed.path()).unwrap().unwrap(), b"recovered");
}

#[test]
fn reopened_guard_does_not_depend_on_the_log_of_the_killed_process() {
    let (_, killed) = create_guards();
    let _reopened = SqliteGuardStore::open(killed.path()).unwrap();
    let without_log = copy_directory(killed.path());
    fs::remove_file(without_log.path().join("guard.sqlite-wal")).unwrap();
    assert_eq!(load_record(without_log.path()).unwrap().unwrap(), NEWEST_RECORD);
}

/// After a failed sync, the disk holds a prefix of the log that the next process reads. If that
/// process kept the log, a power loss would replay the prefix over the newest record.
#[test]
fn power_loss_after_a_failed_sync_and_a_restart_keeps_the_loaded_record() {
    let directory = tempdir().unwrap();
    let get_wal_length = |path: &Path| path.join("guard.sqlite-wal").metadata().unwrap().len();
    let mut store = SqliteGuardStore::open(directory.path()).unwrap();
    store.save_record(b"first").unwrap();
    store.save_record(b"second").unwrap();
    let synced = copy_directory(directory.path());
    store.save_record(NEWEST_RECORD).unwrap();
    let killed = copy_directory(directory.path());
    fs::copy(synced.path().join("guard.lock"), killed.path().join("guard.lock")).unwrap();

    let mut reopened = SqliteGuardStore::open(killed.path()).unwrap();
    assert_eq!(reopened.load_record().unwrap().unwrap(), NEWEST_RECORD);
    let durable = copy_directory(killed.path());
    let wal = fs::File::options().write(true).open(durable.path().join("guard.sqlite-wal"));
    wal.unwrap().set_len(get_wal_length(killed.path()).min(get_wal_length(synced.path()))).unwrap();
    assert_eq!(load_record(durable.path()).unwrap().unwrap(), NEWEST_RECORD);
}

#[track_caller]
fn assert_inaccessible(directory: &Path) {
    let message = load_record(directory).unwrap_err().to_string();
    assert!(message.contains("Keep its files") && !message.contains("corrupt"), "{message}");
}

#[test]
fn database_that_another_program_locks_is_not_corrupt() {
    let (closed, _) = create_guards();
    let connection = rusqlite::Connection::open(closed.path().join("guard.sqlite")).unwrap();
    connection.execute_batch("BEGIN EXCLUSIVE").unwrap();
    assert_inaccessible(closed.path());
    drop(connection);
    assert_eq!(load_record(closed.path()).unwrap().unwrap(), NEWEST_RECORD);
}

#[test]
fn file_that_cannot_be_opened_is_not_corrupt() {
    for name in ["guard.sqlite", "guard.sqlite-wal", "guard.lock"] {
        let (_, killed) = create_guards();
        let (path, moved_path) = (killed.path().join(name), killed.path().join("moved"));
        fs::rename(&path, &moved_path).unwrap();
        fs::create_dir(&path).unwrap();
        assert_inaccessible(killed.path());
        fs::remove_dir(&path).unwrap();
        fs::rename(&moved_path, &path).unwrap();
        assert_eq!(load_record(killed.path()).unwrap().unwrap(), NEWEST_RECORD);
    }
}

/// The fixture is the guard of a killed signer, so its newest record is in the write-ahead log.
#[test]
fn guard_written_by_626f18d_opens() {
    const PUBLIC_KEY: &str = "0x9732be2240c707e329db0e4c6a7aa2235b83186eee9a4f9fcafc6ac16b6fca3b35e5159b6634015f2024d8a5fbf5709b";
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/guard-626f18d");
    let bytes = load_record(copy_directory(&fixture).path()).unwrap().unwrap();
    let record = GuardRecord::from_bytes(&bytes, &PUBLIC_KEY.parse().unwrap()).unwrap();
    assert_eq!(record.get_last_signed_height(), 2);
}

#[test]
fn failed_probe_names_the_directory_and_does_not_affect_the_record() {
    let (directory, _) = create_guards();
    let mut store = SqliteGuardStore::open(directory.path()).unwrap();
    let probe_path = directory.path().join("guard.probe");
    fs::create_dir(&probe_path).unwrap();
    let error = store.probe_disk().unwrap_err().to_string();
    assert!(error.contains("guard_directory"), "{error}");
    store.save_record(b"after the probe").unwrap();
    fs::remove_dir(&probe_path).unwrap();
    store.probe_disk().unwrap();
    drop(store);
    assert_eq!(load_record(directory.path()).unwrap().unwrap(), b"after the probe");
}
