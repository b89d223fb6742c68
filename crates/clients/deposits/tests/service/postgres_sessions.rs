//! Connection pools, changes of `search_path` and silent hosts.

use std::{env, net::TcpListener};

use pawl_deposits::{DatabaseConfig, Operator};
use pawl_fixtures::*;

use crate::{Setup, assert_error, create_database_config, run_with};

#[test]
#[ignore = "needs PAWL_TEST_PGBOUNCER_URL"]
fn settings_apply_to_each_transaction_behind_pgbouncer() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(30)), TestDatabase::create_postgres());
    let (_, name) = database.location.rsplit_once("dbname=").unwrap();
    let url = format!("{}&dbname={name}", env::var("PAWL_TEST_PGBOUNCER_URL").unwrap());
    let pooled = TestDatabase::open_postgres(url);
    database.execute_sql(&format!(
        "ALTER DATABASE \"{name}\" SET synchronous_commit = off; CREATE SCHEMA exchange"
    ));
    let run_until = |height| {
        let mut config = setup.create_config(&pooled, height);
        config.database.schema = Some("exchange".into());
        run_with(config, |_| {}).unwrap()
    };
    run_until(1);
    database.execute_sql(
        "CREATE FUNCTION check_settings() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             ASSERT current_setting('synchronous_commit') = 'on';
             ASSERT current_setting('idle_in_transaction_session_timeout') = '30s';
             RETURN NULL;
         END $$;
         CREATE CONSTRAINT TRIGGER check_settings AFTER UPDATE ON exchange.pawl_cursor
             INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_settings()",
    );
    std::thread::scope(|scope| (0..3).for_each(|_| drop(scope.spawn(|| run_until(30)))));
    assert_eq!(database.read_transfers("exchange.pawl_credits"), setup.list_receipts(30));
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL"]
fn a_changed_search_path_creates_no_second_tables() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(9)), TestDatabase::create_postgres());
    let (_, name) = database.location.rsplit_once("dbname=").unwrap();
    setup.run_until(&database, 3).unwrap();
    database.execute_sql(&format!(
        "CREATE SCHEMA \"Other one\"; ALTER DATABASE \"{name}\" SET search_path = \"Other one\", public"
    ));
    assert_eq!(setup.run_until(&database, 5).unwrap(), [create_receipt(50)]);
    database.execute_sql(&format!("ALTER DATABASE \"{name}\" SET search_path = \"Other one\""));
    assert_error(setup.run_until(&database, 9), "public.pawl_cursor is outside search_path");
    let run_in_schema = |schema: &str| {
        let mut config = setup.create_config(&database, 6);
        config.database.schema = Some(schema.into());
        run_with(config, |_| {})
    };
    assert_error(run_in_schema("absent"), "does not exist");
    assert_eq!(run_in_schema("public").unwrap(), create_receipts(60..62));
    // A command must not fall back to the tables of another schema in `search_path`.
    database.execute_sql(&format!("ALTER DATABASE \"{name}\" SET search_path = public"));
    let config =
        DatabaseConfig { schema: Some("Other one".into()), ..create_database_config(&database) };
    assert_error(Operator::open(&config).map(drop), "has no table pawl_cursor");
    assert_eq!(run_in_schema("Other one").unwrap(), setup.list_receipts(6));
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_TCP_URL"]
fn a_first_host_that_accepts_and_stays_silent_is_skipped() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(3)), TestDatabase::create_postgres());
    let (_, name) = database.location.rsplit_once("dbname=").unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = env::var("PAWL_TEST_POSTGRES_TCP_URL").unwrap();
    let url = url.replace('@', &format!("@{},", listener.local_addr().unwrap()));
    setup.run_until(&TestDatabase::open_postgres(format!("{url}?dbname={name}")), 3).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(3));
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL"]
fn a_role_that_cannot_create_tables_uses_existing_ones() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(7)), TestDatabase::create_postgres());
    let (_, role) = database.location.rsplit_once("dbname=").unwrap();
    database.execute_sql(&format!(
        "CREATE ROLE \"{role}\" LOGIN; REVOKE CREATE ON SCHEMA public FROM PUBLIC"
    ));
    let restricted = TestDatabase::open_postgres(format!(
        "{}&user={role}&target_session_attrs=primary",
        database.location
    ));
    assert_error(setup.run_until(&restricted, 2), "start once as a role that may create tables");
    setup.run_until(&database, 2).unwrap();
    database.execute_sql(&format!(
        "GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public TO \"{role}\""
    ));
    setup.watch_recipients(&[0, 1, 2, 3, 4]);
    setup.run_rescan(&restricted, 7).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(7));
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL"]
fn instance_that_is_suspended_within_a_statement_loses_the_lock() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(3)), TestDatabase::create_postgres());
    setup.run_until(&database, 1).unwrap();
    let mut client = postgres::Client::connect(&database.location, postgres::NoTls).unwrap();
    client.batch_execute("BEGIN; SELECT pg_advisory_xact_lock(1885435756)").unwrap();
    let _writer = client.copy_in("COPY pawl_credits FROM STDIN").unwrap();
    std::thread::sleep(std::time::Duration::from_secs(31));
    setup.run_until(&database, 3).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(3));
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL"]
fn wait_for_the_lock_needs_no_catalog_privilege() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(3)), TestDatabase::create_postgres());
    let (_, role) = database.location.rsplit_once("dbname=").unwrap();
    database.execute_sql(&format!(
        "CREATE ROLE \"{role}\" LOGIN; GRANT CREATE ON SCHEMA public TO PUBLIC; REVOKE SELECT ON pg_stat_activity FROM PUBLIC"
    ));
    let restricted = TestDatabase::open_postgres(format!("{}&user={role}", database.location));
    let mut client = postgres::Client::connect(&database.location, postgres::NoTls).unwrap();
    client.batch_execute("SELECT pg_advisory_lock(1885435756)").unwrap();
    let config = setup.create_config(&restricted, 3);
    let service = std::thread::spawn(|| run_with(config, |_| {}));
    let query = "SELECT pid FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY(pg_blocking_pids(pid))";
    while !service.is_finished() && client.query(query, &[]).unwrap().is_empty() {
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    drop(client);
    assert_eq!(service.join().unwrap().unwrap(), setup.list_receipts(3));
}
