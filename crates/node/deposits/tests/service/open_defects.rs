//! What should hold after rows are lost, and does not.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    thread,
    time::Duration,
};

use pawl_deposits::ServiceConfig;
use pawl_fixtures::*;

use crate::{Setup, run_with};

fn create_database_without_last_row() -> (Setup, TestDatabase) {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(2)), TestDatabase::create_sqlite());
    setup.run_until(&database, 2).unwrap();
    database.execute_sql("DELETE FROM pawl_credits WHERE id = 3");
    (setup, database)
}

#[test]
#[ignore = "the id of a missing row is lost with it"]
fn open_defect_a_rewritten_row_keeps_its_id() {
    let (setup, database) = create_database_without_last_row();
    setup.run_rescan(&database, 2).unwrap();
    assert_eq!(database.query_rows("SELECT CAST(max(id) AS text) FROM pawl_credits"), [["3"]]);
}

#[test]
#[ignore = "the service exits before a scrape can read the gauge"]
fn open_defect_the_next_scrape_shows_missing_rows() {
    let (setup, database) = create_database_without_last_row();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let config = ServiceConfig {
        metrics_address: Some(address.to_string()),
        ..setup.create_config(&database, 3)
    };
    thread::spawn(|| run_with(config, |_| {}));
    thread::sleep(Duration::from_secs(5));
    let (mut socket, mut text) = (TcpStream::connect(address).unwrap(), String::new());
    socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    socket.read_to_string(&mut text).unwrap();
    assert!(text.contains("\npawl_deposits_missing_rows 1"), "{text}");
}
