//! Connection pools, changes of `search_path` and silent hosts.

use std::{
    env,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
    time::Duration,
};

use pawl_deposits::{DatabaseConfig, Operator, RegistrationStart, Role, ServiceConfig};
use pawl_fixtures::*;

use crate::{
    Setup, assert_error, create_database_config,
    descriptors::create_deposits,
    http_api::{Service, create_registration, select_address, send_text},
    pending::wait_until,
    push::Receiver,
    register, run_with,
};

/// Forwards connections to the test server.
#[derive(Default)]
struct Proxy {
    connection_count: AtomicUsize,
    /// The connections from the second up to this number stay open, and discard all data.
    hung_count: AtomicUsize,
}

impl Proxy {
    /// Returns the proxy, and `database` behind it.
    fn start(database: &TestDatabase) -> (Arc<Self>, TestDatabase) {
        let (_, name) = database.location.rsplit_once("dbname=").unwrap();
        let url = env::var("PAWL_TEST_POSTGRES_TCP_URL").unwrap();
        let target = url.split(['@', '/']).nth(3).unwrap().to_owned();
        let (listener, proxy) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Self>::default());
        let url = url.replace(&target, &listener.local_addr().unwrap().to_string());
        let shared = proxy.clone();
        thread::spawn(move || {
            for client in listener.incoming() {
                let sockets = [client.unwrap(), TcpStream::connect(&target).unwrap()];
                let index = shared.connection_count.fetch_add(1, Ordering::SeqCst);
                for order in [[0, 1], [1, 0]] {
                    let (shared, sockets) =
                        (shared.clone(), order.map(|it| sockets[it].try_clone().unwrap()));
                    thread::spawn(move || shared.forward_data(index, sockets));
                }
            }
        });
        (proxy, TestDatabase::open_postgres(format!("{url}?dbname={name}")))
    }

    fn forward_data(&self, index: usize, [mut source, mut target]: [TcpStream; 2]) {
        let mut buffer = [0; 8192];
        target.set_nodelay(true).unwrap();
        while let Ok(length @ 1..) = source.read(&mut buffer) {
            if !(1..self.hung_count.load(Ordering::SeqCst)).contains(&index) {
                target.write_all(&buffer[..length]).ok();
            }
        }
    }
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_TCP_URL"]
fn hung_sessions_of_the_webhook_and_the_api_fail_readiness_and_are_replaced() {
    let (setup, database) = (create_deposits(&[&[0], &[1], &[]]), TestDatabase::create_postgres());
    let ((proxy, proxied), receiver) = (Proxy::start(&database), Receiver::start());
    let address = select_address();
    setup.node.set_final_height(1);
    let service = Service::start(ServiceConfig {
        metrics_address: Some(address.clone()),
        stall_timeout: Duration::from_secs(2),
        ..receiver.create_config(&setup, &proxied, 3, 30)
    });
    let is_stalled =
        || send_text(&address, "GET /ready HTTP/1.0\r\n\r\n").1.contains("has not worked");
    let register_address =
        |byte| service.post_json("/v1/addresses", create_registration(byte, "label")).0;
    assert_eq!((receiver.answer_delivery(200), register_address(7)), (vec![0], 200));
    wait_until(|| database.query_rows("SELECT claim FROM pawl_webhooks") == [[""]]);
    proxy.hung_count.store(proxy.connection_count.load(Ordering::SeqCst), Ordering::SeqCst);
    setup.node.set_final_height(2);
    wait_until(is_stalled);
    assert_eq!(receiver.answer_delivery(200), [1]);
    wait_until(|| register_address(8) == 200 && !is_stalled());
    setup.node.set_final_height(3);
    service.wait_for_exit().unwrap();
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL"]
fn connection_that_is_lost_between_blocks_delays_no_backfill() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(3)), TestDatabase::create_postgres());
    setup.node.set_final_height(2);
    setup.watch_recipients(&[9]);
    setup.run_until(&database, 2).unwrap();
    let config = setup.create_config(&database, 3);
    let service = thread::spawn(|| run_with(config, |_| {}));
    let sessions = "pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()
        AND backend_type = 'client backend' AND state = 'idle' AND backend_start < now() - interval '5s'";
    wait_until(|| {
        !database
            .query_rows(&format!(
                "SELECT CAST(pg_terminate_backend(pid, 60000) AS text) FROM {sessions}"
            ))
            .is_empty()
    });
    for byte in 0..4 {
        register(&database, byte, Role::Deposit, RegistrationStart::Earliest).unwrap();
    }
    wait_until(|| database.read_credits().len() == setup.list_receipts(2).len());
    setup.node.set_final_height(3);
    service.join().unwrap().unwrap();
}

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
    thread::scope(|scope| (0..3).for_each(|_| drop(scope.spawn(|| run_until(30)))));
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
    thread::sleep(Duration::from_secs(31));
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
    let service = thread::spawn(|| run_with(config, |_| {}));
    let query = "SELECT pid FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY(pg_blocking_pids(pid))";
    while !service.is_finished() && client.query(query, &[]).unwrap().is_empty() {
        thread::sleep(Duration::from_millis(50));
    }
    drop(client);
    assert_eq!(service.join().unwrap().unwrap(), setup.list_receipts(3));
}

/// Ends Pgpool-II and its child processes on drop.
struct Pgpool(Child);

impl Drop for Pgpool {
    fn drop(&mut self) {
        Command::new("sh").args(["-c", &format!("kill -INT {}", self.0.id())]).status().unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL and /usr/sbin/pgpool"]
fn deposits_are_credited_behind_pgpool() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(9)), TestDatabase::create_postgres());
    let server: postgres::Config = database.location.parse().unwrap();
    let postgres::config::Host::Unix(host) = &server.get_hosts()[0] else {
        panic!("expected a Unix socket")
    };
    let (directory, host, port) =
        (database.get_directory().display(), host.display(), server.get_ports()[0]);
    let settings = format!(
        "backend_clustering_mode = 'streaming_replication'; listen_addresses = ''; port = 5432; pcp_listen_addresses = '';
         socket_dir = '{directory}'; unix_socket_directories = '{directory}'; pcp_socket_dir = '{directory}';
         logdir = '{directory}'; pid_file_name = '{directory}/pid'; num_init_children = 4; sr_check_period = 0; pool_passwd = '';
         backend_hostname0 = '{host}'; backend_port0 = {port}; backend_flag0 = 'ALWAYS_PRIMARY|DISALLOW_TO_FAILOVER';"
    );
    let path = database.get_directory().join("pgpool.conf");
    std::fs::write(&path, settings.replace(';', "\n")).unwrap();
    let mut command = Command::new("/usr/sbin/pgpool");
    let _pgpool = Pgpool(
        command
            .args(["-n", "-F", "/dev/null", "-f"])
            .arg(path)
            .stderr(Stdio::null())
            .spawn()
            .unwrap(),
    );
    let url = format!("postgres:///{}?user=pawl&host={directory}", server.get_dbname().unwrap());
    wait_until(|| postgres::Client::connect(&url, postgres::NoTls).is_ok());
    let pooled = TestDatabase::open_postgres(url);
    setup.run_until(&pooled, 5).unwrap();
    // The unique index refuses the rows that the older cursor lacks.
    database.execute_sql("CREATE TABLE backup AS SELECT * FROM pawl_cursor");
    setup.run_until(&pooled, 7).unwrap();
    database.execute_sql("DELETE FROM pawl_cursor; INSERT INTO pawl_cursor SELECT * FROM backup");
    setup.run_until(&pooled, 9).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(9));
}
