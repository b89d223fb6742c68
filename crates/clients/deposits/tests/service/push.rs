//! The webhook, against a receiver on loopback, and PostgreSQL's notifications.

use std::{
    collections::HashMap,
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    time::Duration,
};

use base64::{Engine, engine::general_purpose::STANDARD};
use bitcoin::hashes::{Hash, HashEngine, Hmac, HmacEngine, sha256};
use pawl_deposits::{WebhookConfig, WebhookKeys, create_openapi_document};
use postgres::fallible_iterator::FallibleIterator;
use serde_json::{Value, json};

use crate::{descriptors::*, http_api::*, pending::wait_until, *};

test_on_each_database!(
    webhook_retries_pages_in_order_across_a_restart_and_replays,
    stalled_receiver_delays_no_credit_and_another_instance_takes_over,
    two_instances_deliver_each_credit_once,
    credit_of_an_own_address_is_omitted_from_the_start_and_delivered_after_a_correction,
    credits_that_a_restore_has_lost_are_delivered_again,
    label_that_a_restore_has_lost_is_not_replaced_by_that_of_the_descriptor,
);

const KEYS: [[u8; 32]; 2] = [[1; 32], [2; 32]];

pub struct Receiver {
    url: SecretUrl,
    pub deliveries: mpsc::Receiver<Delivery>,
}

/// A request with valid signatures that awaits its response.
pub struct Delivery {
    page: Value,
    byte_count: usize,
    socket: TcpStream,
}

fn read_delivery(socket: TcpStream) -> Delivery {
    let mut reader = BufReader::new(socket);
    let lines = reader.by_ref().lines().map(Result::unwrap).take_while(|it| !it.is_empty());
    let headers = HashMap::<String, String>::from_iter(
        lines.filter_map(|it| it.split_once(": ").map(|(name, value)| (name.into(), value.into()))),
    );
    let mut body = vec![0; headers["content-length"].parse().unwrap()];
    reader.read_exact(&mut body).unwrap();
    let signatures = KEYS.map(|key| {
        let mut engine = HmacEngine::<sha256::Hash>::new(&key);
        engine.input(
            format!("{}.{}.", headers["webhook-id"], headers["webhook-timestamp"]).as_bytes(),
        );
        engine.input(&body);
        format!("v1,{}", STANDARD.encode(Hmac::from_engine(engine).to_byte_array()))
    });
    assert_eq!(headers["webhook-signature"], signatures.join(" "));
    let (page, document) = (serde_json::from_slice(&body).unwrap(), create_openapi_document());
    assert_schema(
        &document["webhooks"]["credits"]["post"]["requestBody"]["content"]["application/json"]["schema"],
        &page,
    );
    Delivery { page, byte_count: body.len(), socket: reader.into_inner() }
}

impl Delivery {
    /// Returns the derivation indexes of the credits.
    fn send_response(mut self, status: u16) -> Vec<u64> {
        let header = "location: /other\r\nconnection: close\r\ncontent-length: 0";
        write!(self.socket, "HTTP/1.1 {status} Status\r\n{header}\r\n\r\n").unwrap();
        Vec::from_iter(
            self.page["credits"]
                .as_array()
                .unwrap()
                .iter()
                .map(|it| it["derivation_index"].as_u64().unwrap()),
        )
    }
}

impl Receiver {
    pub fn start() -> Self {
        let (listener, (sender, deliveries)) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
        let url = SecretUrl::new(&format!("http://{}/credits", listener.local_addr().unwrap()));
        thread::spawn(move || {
            listener.incoming().all(|it| sender.send(read_delivery(it.unwrap())).is_ok())
        });
        Self { url, deliveries }
    }

    pub fn create_config(
        &self,
        setup: &Setup,
        database: &TestDatabase,
        height: u64,
        timeout_s: u64,
    ) -> ServiceConfig {
        let file = NamedTempFile::new().unwrap();
        fs::write(
            &file,
            format!("whsec_{}\n{}", STANDARD.encode(KEYS[0]), STANDARD.encode(KEYS[1])),
        )
        .unwrap();
        let (keys, timeout) =
            (WebhookKeys::read_file(file.path()).unwrap(), Duration::from_secs(timeout_s));
        let webhook = Some(WebhookConfig { url: self.url.clone(), keys, timeout });
        ServiceConfig { webhook, ..create_config(setup, database, height, 300) }
    }

    pub fn receive_delivery(&self) -> Delivery {
        self.deliveries.recv_timeout(Duration::from_secs(120)).unwrap()
    }

    pub fn answer_delivery(&self, status: u16) -> Vec<u64> {
        self.receive_delivery().send_response(status)
    }
}

fn webhook_retries_pages_in_order_across_a_restart_and_replays(database: TestDatabase) {
    let (setup, receiver) = (create_deposits(&[&Vec::from_iter(0..150), &[]]), Receiver::start());
    setup.node.set_final_height(1);
    let service = Service::start(receiver.create_config(&setup, &database, 1, 600));
    assert_eq!(receiver.answer_delivery(204), Vec::from_iter(0..100));
    assert_eq!(receiver.answer_delivery(500), Vec::from_iter(100..150));
    // Retries fail until the service has noticed the failure.
    thread::scope(|scope| {
        let exit = scope.spawn(|| assert_error(service.wait_for_exit(), "has not acknowledged"));
        wait_until(|| {
            receiver.deliveries.try_iter().for_each(|it| drop(it.send_response(500)));
            exit.is_finished() && database.query_rows("SELECT claim FROM pawl_webhooks") == [[""]]
        });
    });

    let service = Service::start(receiver.create_config(&setup, &database, 2, 600));
    assert_eq!(receiver.answer_delivery(307), Vec::from_iter(100..150));
    drop(receiver.receive_delivery());
    // The acknowledgement of a delivery in progress does not undo a replay.
    let (delivery, page) = (receiver.receive_delivery(), service.get_json("/v1/credits?limit=60"));
    assert_eq!(service.post_json("/v1/webhook/replay", json!({"after_id": i64::MAX})).0, 400);
    assert_eq!(
        service.post_json("/v1/webhook/replay", json!({"after_id": page["last_id"]})).0,
        200
    );
    assert_eq!(delivery.send_response(200), Vec::from_iter(100..150));
    assert_eq!(receiver.answer_delivery(200), Vec::from_iter(60..150));
    setup.node.set_final_height(2);
    service.wait_for_exit().unwrap();
    assert!(receiver.deliveries.try_recv().is_err());
}

#[test]
fn memos_make_no_page_that_a_receiver_refuses_for_its_size() {
    let pay_index = |index| create_payment(CUSTOMER, 0, index, "\u{1}".repeat(128));
    let (setup, receiver) =
        (create_setup([Vec::from_iter((0..200).map(pay_index)), Vec::new()]), Receiver::start());
    setup.node.set_final_height(1);
    let database = TestDatabase::create_sqlite();
    let config = receiver.create_config(&setup, &database, 2, 600);
    let service = Service::start(config);
    let first = receiver.receive_delivery();
    assert!(first.byte_count <= 102_400, "{} bytes", first.byte_count);
    let (mut indexes, mut refusal_count) = (first.send_response(200), 0);
    // A receiver with a lower limit than any default.
    while indexes.len() < 200 {
        match receiver.receive_delivery() {
            delivery if delivery.byte_count <= 30_000 => {
                indexes.extend(delivery.send_response(200))
            }
            delivery => {
                refusal_count += 1;
                assert!(refusal_count <= 2, "{} bytes", delivery.byte_count);
                delivery.send_response(413);
            }
        }
    }
    assert_eq!(indexes, Vec::from_iter(0..200));
    setup.node.set_final_height(2);
    service.wait_for_exit().unwrap();
}

fn stalled_receiver_delays_no_credit_and_another_instance_takes_over(database: TestDatabase) {
    let (setup, receiver) = (create_deposits(&[&[0], &[1], &[]]), Receiver::start());
    setup.node.set_final_height(1);
    let metrics_address = select_address();
    let config = receiver.create_config(&setup, &database, 3, 600);
    let first =
        Service::start(ServiceConfig { metrics_address: Some(metrics_address.clone()), ..config });
    let stalled = receiver.receive_delivery();
    setup.node.set_final_height(2);
    first.wait_for_credits(2);
    let has_lag = || {
        let (_, text) = send_text(&metrics_address, "GET /metrics HTTP/1.0\r\n\r\n");
        text.split_once("\npawl_deposits_webhook_lag_seconds ")
            .is_some_and(|it| !it.1.starts_with('0'))
    };
    wait_until(has_lag);
    // To the second instance, the first one's claim is that of a killed process.
    let second = Service::start(receiver.create_config(&setup, &database, 3, 4));
    assert_eq!(receiver.answer_delivery(200), [0, 1]);
    assert_eq!(stalled.send_response(200), [0]);
    wait_until(|| !has_lag());
    setup.node.set_final_height(3);
    [first, second].into_iter().for_each(|it| drop(it.wait_for_exit().unwrap()));
    assert!(receiver.deliveries.try_recv().is_err());
}

fn two_instances_deliver_each_credit_once(database: TestDatabase) {
    let indexes = Vec::from_iter(0..300);
    let (setup, receiver) =
        (create_deposits(&Vec::from_iter(indexes.chunks(20))), Receiver::start());
    setup.node.set_final_height(1);
    let services =
        [(); 2].map(|()| Service::start(receiver.create_config(&setup, &database, 15, 600)));
    for height in 1..=15 {
        setup.node.set_final_height(height);
        assert_eq!(receiver.answer_delivery(200), Vec::from_iter(20 * (height - 1)..20 * height));
    }
    services.into_iter().for_each(|it| drop(it.wait_for_exit().unwrap()));
    assert!(receiver.deliveries.try_recv().is_err());
}

/// The registration of so many own addresses takes longer than the webhook's start.
fn credit_of_an_own_address_is_omitted_from_the_start_and_delivered_after_a_correction(
    database: TestDatabase,
) {
    let (setup, receiver) = (create_deposits(&[&[0, 1, 2], &[]]), Receiver::start());
    setup.node.set_final_height(1);
    run_with(create_config(&setup, &database, 1, 300), |_| {}).unwrap();
    let others = (0..10_000).map(|it| Address(pawl_certificate::hash_value("own", &it).0));
    write_addresses(&setup.own_address_file, others.chain([derive_address(0, 1)]));
    let own_address_file = Some(setup.own_address_file.path().into());
    let service = Service::start(ServiceConfig {
        own_address_file,
        ..receiver.create_config(&setup, &database, 2, 600)
    });
    service.wait_for_credits(2);
    assert_eq!(receiver.answer_delivery(200), [0, 2]);
    wait_until(|| database.query_rows("SELECT claim FROM pawl_webhooks") == [[""]]);
    open_operator(&database).set_role((derive_address(0, 1), None), Role::Deposit).unwrap();
    assert_eq!(receiver.answer_delivery(200), [1, 2]);
    setup.node.set_final_height(2);
    service.wait_for_exit().unwrap();
}

/// The restore leaves `pawl_webhooks` ahead of the credits, which is the harder case.
fn credits_that_a_restore_has_lost_are_delivered_again(database: TestDatabase) {
    let (setup, receiver) = (create_deposits(&[&[0], &[1]]), Receiver::start());
    let run_until = |height| {
        let config = receiver.create_config(&setup, &database, height, 600);
        let service = thread::spawn(|| run_with(config, |_| {}).unwrap());
        (receiver.answer_delivery(200), service.join().unwrap()).0
    };
    assert_eq!(run_until(1), [0]);
    create_backup(&database, 0);
    assert_eq!(run_until(2), [1]);
    restore_backup(&database, 0);
    assert_eq!(run_until(2), [1]);
}

fn label_that_a_restore_has_lost_is_not_replaced_by_that_of_the_descriptor(database: TestDatabase) {
    let (setup, receiver) = (create_deposits(&[&[], &[1]]), Receiver::start());
    let receive_labels = || {
        let config = receiver.create_config(&setup, &database, 2, 600);
        let service = thread::spawn(|| run_with(config, |_| {}).unwrap());
        let delivery = receiver.receive_delivery();
        let credit = delivery.page["credits"][0].clone();
        delivery.send_response(200);
        service.join().unwrap();
        json!([credit["label"], credit["descriptor_label"]])
    };
    run_with(create_config(&setup, &database, 1, 300), |_| {}).unwrap();
    create_backup(&database, 0);
    let address = derive_address(0, 1);
    let (addresses, labels) = (vec![(address, None)], vec![(address, "customer".into())]);
    open_operator(&database)
        .register_labeled_addresses(addresses, labels, Role::Deposit, RegistrationStart::Unused)
        .unwrap();
    let labels = receive_labels();
    restore_backup(&database, 0);
    assert_eq!(receive_labels(), labels);
    restore_backup_without_journal(&database, 0);
    assert_eq!([receive_labels(), labels], [json!([null, "main"]), json!(["customer", "main"])]);
    assert_eq!(
        database.query_rows("SELECT descriptor_label FROM pawl_credits WHERE label IS NULL"),
        [["main"]]
    );
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL"]
fn postgres_notifies_of_each_commit_with_credits() {
    let held = create_payment(derive_address(1, 0), 0, 1, "");
    let setup = create_setup([vec![create_payment(CUSTOMER, 0, 0, "")], vec![held.clone()]]);
    let database = TestDatabase::create_postgres();
    let mut client = postgres::Client::connect(&database.location, postgres::NoTls).unwrap();
    client.batch_execute("LISTEN pawl_credits").unwrap();
    for height in [1, 2] {
        run_with(create_config(&setup, &database, height, 5), |_| {}).unwrap();
    }
    open_operator(&database).resolve_transfer(get_transfer_key(&held), true).unwrap();
    let mut notifications = client.notifications();
    let payloads = notifications
        .timeout_iter(Duration::from_secs(60))
        .take(2)
        .map(|it| Ok(it.payload().to_owned()));
    let expected =
        database.query_rows("SELECT CAST(id AS text) FROM pawl_credits ORDER BY id").concat();
    assert_eq!(payloads.collect::<Vec<_>>().unwrap(), expected);
}
