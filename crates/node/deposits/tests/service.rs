//! The crediting service on each database, against a mock node.

use std::{fs, time::Duration};

use anyhow::Result;
use pawl_api::Deposit;
use pawl_certificate::{Address, Receipt};
use pawl_client::StreamCursor;
use pawl_deposits::{ServiceConfig, WatchList, open_database, run_service};
use pawl_fixtures::*;
use tempfile::NamedTempFile;
use tokio::runtime::Runtime;

test_on_each_database!(
    credits_are_exact_and_resume_from_the_cursor,
    a_failed_write_leaves_neither_credit_nor_cursor,
    addresses_can_be_added_while_running_and_rescanned,
    a_database_restored_while_running_gets_every_credit_again,
    concurrent_instances_report_each_credit_once,
    another_chain_or_fork_is_refused,
);

struct Setup {
    chain: TestChain,
    node: MockNode,
    address_file: NamedTempFile,
    _runtime: Runtime,
}

impl Setup {
    fn new(chain: TestChain) -> Self {
        let runtime = Runtime::new().unwrap();
        let node = runtime.block_on(MockNode::start_honest(&chain));
        let setup =
            Self { chain, node, address_file: NamedTempFile::new().unwrap(), _runtime: runtime };
        setup.watch_recipients(&[0, 1, 2, 3]);
        setup
    }

    fn watch_recipients(&self, bytes: &[u8]) {
        let lines: String =
            bytes.iter().map(|&byte| format!("{}\n", Address([byte; 32]))).collect();
        fs::write(&self.address_file, lines).unwrap();
    }

    fn list_receipts(&self, until_height: usize) -> Vec<Receipt> {
        self.chain.entries[..until_height].iter().flat_map(|entry| entry.receipts.clone()).collect()
    }

    /// Returns the reported credits, and calls `after_commit` with the number of commits so far.
    fn run_with(
        &self,
        database: &TestDatabase,
        until_height: u64,
        should_rescan: bool,
        after_commit: impl Fn(usize),
    ) -> Result<Vec<Receipt>> {
        let config = ServiceConfig {
            rpc_urls: vec![self.node.url.clone()],
            initial_cursor: StreamCursor::from_committee(&self.chain.committees[0]),
            should_rescan,
            until_height: Some(until_height),
            stall_timeout: Duration::from_secs(30),
        };
        let (watch_list, mut groups) = (WatchList::open(self.address_file.path())?, Vec::new());
        run_service(&config, open_database(&database.location)?, Some(watch_list), |credits| {
            groups.push(credits.to_vec());
            after_commit(groups.len());
            Ok(())
        })?;
        Ok(groups.concat().into_iter().map(|deposit: Deposit| deposit.receipt).collect())
    }

    fn run_until(&self, database: &TestDatabase, until_height: u64) -> Result<Vec<Receipt>> {
        self.run_with(database, until_height, false, |_| {})
    }
}

fn credits_are_exact_and_resume_from_the_cursor(database: TestDatabase) {
    let mut chain = TestChain::create_sample(7);
    // These include amounts above 2^63, and memos with NUL, quotes and newlines.
    chain.append_checkpoint(create_receipts(100..130));
    let setup = Setup::new(chain);
    let reported = [2, 2, 5, 8].map(|height| {
        let credits = setup.run_until(&database, height).unwrap();
        assert_eq!(database.read_credits(), setup.list_receipts(height as usize));
        credits
    });
    assert_eq!(reported.concat(), setup.list_receipts(8));
}

fn a_failed_write_leaves_neither_credit_nor_cursor(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(3));
    setup.run_until(&database, 1).unwrap();
    for table in ["pawl_cursor", "pawl_credits"] {
        let (add_failure, remove_failure) = if database.is_postgres() {
            (
                format!("ALTER TABLE {table} ADD CONSTRAINT failure CHECK (checkpoint_height < 3)"),
                format!("ALTER TABLE {table} DROP CONSTRAINT failure"),
            )
        } else {
            let action = "WHEN NEW.checkpoint_height = 3 BEGIN SELECT RAISE(FAIL, 'failure'); END";
            (
                format!("CREATE TRIGGER failure BEFORE INSERT ON {table} {action}"),
                "DROP TRIGGER failure".into(),
            )
        };
        database.execute_sql(&add_failure);
        let error = format!("{:#}", setup.run_until(&database, 3).unwrap_err());
        assert!(error.contains("failure"), "{error}");
        assert_eq!(database.read_credits(), setup.list_receipts(1));
        database.execute_sql(&remove_failure);
    }
    setup.run_until(&database, 3).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(3));
}

fn addresses_can_be_added_while_running_and_rescanned(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(7));
    setup.watch_recipients(&[2]);
    // The first commit covers term 0. Recipient 2 stays watched although the new file lacks it.
    setup.run_with(&database, 7, false, |_| setup.watch_recipients(&[0, 1, 3])).unwrap();
    let (all, early) = (setup.list_receipts(7), setup.list_receipts(3));
    let (missed, credited): (Vec<_>, Vec<_>) =
        all.into_iter().partition(|receipt| early.contains(receipt) && receipt.recipient.0[0] != 2);
    assert_eq!(database.read_credits(), credited);
    assert_eq!(setup.run_with(&database, 7, true, |_| {}).unwrap(), missed);
    assert_eq!(database.read_credits(), [credited, missed].concat());
}

fn a_database_restored_while_running_gets_every_credit_again(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(7));
    setup.run_until(&database, 1).unwrap();
    database.execute_sql("CREATE TABLE backup AS SELECT * FROM pawl_cursor");
    let restore = "DELETE FROM pawl_credits WHERE checkpoint_height > 1; DELETE FROM pawl_cursor;
                   INSERT INTO pawl_cursor SELECT * FROM backup";
    let restore_once = |commit_count| {
        if commit_count == 1 {
            database.execute_sql(restore);
        }
    };
    setup.run_with(&database, 7, false, restore_once).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(7));
}

fn concurrent_instances_report_each_credit_once(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(30));
    let reported = std::thread::scope(|scope| {
        [(); 4]
            .map(|()| scope.spawn(|| setup.run_until(&database, 30).unwrap()))
            .map(|thread| thread.join().unwrap())
    });
    assert_eq!(database.read_credits(), setup.list_receipts(30));
    assert_eq!(reported.concat().len(), setup.list_receipts(30).len());
}

fn another_chain_or_fork_is_refused(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(2));
    setup.run_until(&database, 2).unwrap();
    let mut fork = TestChain::create_sample(1);
    (0..2).for_each(|index| fork.append_checkpoint(vec![create_receipt(900 + index)]));
    let (fork, other) = (Setup::new(fork), Setup::new(TestChain::new("other", SKEWED_STAKES, 3)));
    for (result, expected) in [
        (other.run_until(&database, 3), "the database is for chain"),
        (fork.run_until(&database, 3), "contradicts"),
        (fork.run_with(&database, 3, true, |_| {}), "credited another checkpoint at height 2"),
    ] {
        let error = result.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    assert_eq!(database.read_credits(), setup.list_receipts(2));
}

#[test]
fn postgres_settings_do_not_name_a_sqlite_file() {
    for location in ["host=/absent dbname=exchange", "postgres:/absent/exchange"] {
        let error = open_database(location).err().unwrap();
        assert!(error.to_string().contains("postgres://"), "{error}");
    }
}

#[test]
fn a_reload_reads_appended_extended_and_rewritten_lines() {
    let (file, [a, b, c, d]) =
        (NamedTempFile::new().unwrap(), [1, 2, 3, 4].map(|byte| Address([byte; 32])));
    fs::write(&file, format!("{a}\n{b}")).unwrap();
    let mut list = WatchList::open(file.path()).unwrap();
    let mut reload_list = |text: String| {
        fs::write(&file, text).unwrap();
        list.reload_addresses()
            .map(|()| list.count_addresses())
            .map_err(|error| format!("{error:#}"))
    };
    assert!(reload_list(format!("{a}\n{b}{c}\n")).unwrap_err().contains("line 2"));
    assert_eq!(reload_list(format!("{a}\n{b}\n{c}\n")), Ok(3));
    assert!(reload_list(format!("{a}\n{b}\n{c}\nx\n")).unwrap_err().contains("line 4"));
    assert_eq!(reload_list(format!("{d}\n{b}\n{c}\n\n")), Ok(4));
}

#[test]
fn an_address_list_is_read_as_editors_save_it() {
    let (file, [first, second]) =
        (NamedTempFile::new().unwrap(), [0xab, 2].map(|byte| Address([byte; 32])));
    let read_list = |text: String| {
        fs::write(&file, text).unwrap();
        WatchList::open(file.path()).map_err(|error| format!("{error:#}"))
    };
    let upper_case = first.to_string().to_uppercase();
    let list = read_list(format!(
        "\u{feff}Address\r\n# note\r\n\r\n {upper_case}\t# a\r\n\"{second}\"\r\n{second}"
    ))
    .unwrap();
    assert!(list.count_addresses() == 2 && list.contains(&first) && list.contains(&second));
    for (text, expected) in [
        (format!("{first}\n{second:.60}\n"), "line 2"),
        (format!("{first},memo\n"), "line 1"),
        (format!("# note\r{first}\r{second}\n{second}\n"), "carriage return"),
        ("# note\n".into(), "no address"),
    ] {
        assert!(read_list(text).is_err_and(|error| error.contains(expected)), "{expected}");
    }
}
