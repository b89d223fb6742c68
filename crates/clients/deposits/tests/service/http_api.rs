//! The HTTP API. Every response is checked against the OpenAPI document.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    sync::atomic::{AtomicU8, Ordering},
    thread::JoinHandle,
    time::Duration,
};

use pawl_deposits::{ApiConfig, ApiTokens, create_openapi_document};
use serde_json::{Value, json};

use crate::{descriptors::*, pending::wait_until, *};

test_on_each_database!(
    addresses_credits_and_held_transfers_are_served,
    refused_request_changes_nothing,
    registration_is_answered_after_its_commit_and_slow_clients_delay_nothing,
);

const TOKEN: &str = "0123456789abcdef0123456789abcdef";
const DOCUMENT_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/deposits-openapi.json");

/// No other test uses the loopback host, so the port stays free.
pub fn select_address() -> String {
    static NEXT_HOST: AtomicU8 = AtomicU8::new(1);
    let host = format!("127.0.41.{}", NEXT_HOST.fetch_add(1, Ordering::Relaxed));
    TcpListener::bind((host, 0)).unwrap().local_addr().unwrap().to_string()
}

pub fn send_text(address: &str, request: &str) -> (u16, String) {
    let (mut socket, mut text) = (TcpStream::connect(address).unwrap(), String::new());
    socket.write_all(request.as_bytes()).unwrap();
    socket.read_to_string(&mut text).unwrap();
    (text[9..12].parse().unwrap(), text.split_once("\r\n\r\n").unwrap().1.into())
}

pub fn assert_schema(schema: &Value, value: &Value) {
    let mut schema = schema.clone();
    schema["components"] = create_openapi_document()["components"].take();
    jsonschema::validate(&schema, value).unwrap_or_else(|error| panic!("{value}: {error}"));
}

pub struct Service {
    pub address: String,
    thread: JoinHandle<Result<Vec<Receipt>>>,
}

impl Service {
    pub fn start(config: ServiceConfig) -> Self {
        let (address, token_file) = (select_address(), NamedTempFile::new().unwrap());
        fs::write(&token_file, format!("{}\r\n{TOKEN}\r\n", "x".repeat(32))).unwrap();
        let api = Some(ApiConfig {
            address: address.clone(),
            tokens: ApiTokens::read_file(token_file.path()).unwrap(),
        });
        let thread = thread::spawn(move || run_with(ServiceConfig { api, ..config }, |_| {}));
        wait_until(|| TcpStream::connect(&address).is_ok());
        Self { address, thread }
    }

    fn format_header(method: &str, target: &str, length: usize) -> String {
        format!(
            "{method} {target} HTTP/1.1\r\nhost: test\r\nconnection: close\r\nauthorization: Bearer {TOKEN}\r\ncontent-length: {length}\r\n\r\n"
        )
    }

    pub fn send_request(&self, method: &str, target: &str, body: &str) -> (u16, Value) {
        let (status, text) =
            send_text(&self.address, &(Self::format_header(method, target, body.len()) + body));
        let (document, value) = (create_openapi_document(), serde_json::from_str(&text).unwrap());
        let operation =
            &document["paths"][target.split('?').next().unwrap()][method.to_lowercase()];
        let get_schema = |it: &Value| it["content"]["application/json"]["schema"].clone();
        if status == 200 && method == "POST" {
            assert_schema(
                &get_schema(&operation["requestBody"]),
                &serde_json::from_str(body).unwrap(),
            );
        }
        let response = if status == 200 {
            &operation["responses"]["200"]
        } else {
            &document["components"]["responses"]["Error"]
        };
        assert_schema(&get_schema(response), &value);
        (status, value)
    }

    #[track_caller]
    pub fn get_json(&self, target: &str) -> Value {
        let (status, value) = self.send_request("GET", target, "");
        assert_eq!(status, 200, "{value}");
        value
    }

    pub fn post_json(&self, path: &str, body: Value) -> (u16, Value) {
        self.send_request("POST", path, &body.to_string())
    }

    pub fn wait_for_credits(&self, count: usize) {
        wait_until(|| match self.send_request("GET", "/v1/credits?limit=1000", "") {
            (503, _) => false,
            (_, page) => page["credits"].as_array().unwrap().len() == count,
        });
    }

    pub fn wait_for_exit(self) -> Result<Vec<Receipt>> {
        self.thread.join().unwrap()
    }
}

pub fn create_registration(byte: u8, label: &str) -> Value {
    json!({"role": "deposit", "is_unused": true, "addresses": [{"address": Address([byte; 32]), "label": label}]})
}

/// A credit starts a backfill for the reserve of its descriptor.
fn wait_for_backfill(database: &TestDatabase) {
    let keys = [(pawl_certificate::Hash::ZERO, 0)];
    open_operator(database).wait_for_backfill(|it| it.compare_keys(&keys, Some(0))).unwrap();
}

fn addresses_credits_and_held_transfers_are_served(database: TestDatabase) {
    let first = vec![
        create_payment(CUSTOMER, 0, 2, "nul \0 é"),
        create_payment(CUSTOMER, 0, 3, ""),
        create_payment(derive_address(1, 0), 0, 4, ""),
        create_payment(derive_address(1, 0), 0, 1, ""),
    ];
    let second =
        vec![Receipt { recipient: Address([7; 32]), ..create_payment(CUSTOMER, 0, 77, "") }];
    let setup = create_setup([first.clone(), second, Vec::new()]);
    setup.node.set_final_height(1);
    let service = Service::start(create_config(&setup, &database, 3, 5));
    service.wait_for_credits(2);
    let page = service.get_json("/v1/credits?limit=1");
    let credit = &page["credits"][0];
    let actual = ["key", "amount", "descriptor_label", "derivation_index", "memo"]
        .map(|name| credit[name].clone());
    assert_eq!(
        json!(actual),
        json!([format!("{}:0", first[0].transaction_hash), "2", "main", 2, "nul \0 é"])
    );
    assert_eq!((&page["has_more"], &page["last_id"]), (&true.into(), &credit["id"]));
    let page = service.get_json(&format!("/v1/credits?after_id={}", page["last_id"]));
    assert_eq!((&page["has_more"], &page["credits"][0]["amount"]), (&false.into(), &"3".into()));
    let address = credit["address"].as_str().unwrap();
    assert_eq!(
        service.get_json(&format!("/v1/credits?address={address}"))["credits"],
        json!([credit])
    );
    assert_eq!(
        service.get_json(&format!("/v1/addresses?address={address}"))["derivation_index"],
        2
    );
    wait_for_backfill(&database);
    let descriptor = &service.get_json("/v1/descriptors")["descriptors"][0];
    // The lookahead of 5 requires 10 addresses, and the reserve is half as many again.
    assert_eq!([&descriptor["used_count"], &descriptor["registered_count"]], [5, 15]);

    let held = service.get_json("/v1/held-transfers")["held_transfers"].take();
    let resolve = |index: usize, decision| {
        service.post_json(
            "/v1/held-transfers/resolve",
            json!({"key": held[index]["key"], "decision": decision}),
        )
    };
    let (status, resolution) = resolve(0, "credit");
    assert_eq!(
        ((status, resolution.clone()), resolve(0, "internal").0),
        (resolve(0, "credit"), 409)
    );
    assert_eq!(resolve(1, "internal"), (200, json!({"credit_id": null})));
    assert_eq!(service.get_json("/v1/held-transfers")["held_transfers"], json!([]));

    let registration = service.post_json("/v1/addresses", create_registration(7, "customer 7"));
    assert!(registration.1["from"].as_str().unwrap().ends_with(":2"), "{registration:?}");
    setup.node.set_final_height(2);
    service.wait_for_credits(4);
    assert_eq!(
        service.post_json("/v1/addresses", create_registration(7, "customer 7")),
        registration
    );
    let credits =
        service.get_json(&format!("/v1/credits?after_id={}", page["last_id"]))["credits"].take();
    assert_eq!(
        (&credits[0]["id"], &credits[1]["label"]),
        (&resolution["credit_id"], &"customer 7".into())
    );
    let late_label = json!({"role": "deposit", "from": "900", "addresses": [{"address": address, "label": "late"}]});
    assert_eq!(service.post_json("/v1/addresses", late_label).0, 200);
    assert_eq!(service.get_json("/v1/credits")["credits"][0]["label"], "late");
    let future =
        json!({"role": "deposit", "from": "900", "addresses": [{"address": Address([8; 32])}]});
    let from = service.post_json("/v1/addresses", future).1["from"].take();
    assert!(from.as_str().unwrap().ends_with(":900"), "{from}");
    assert_eq!(
        service.get_json(&format!("/v1/addresses?address={}", Address([8; 32])))["from"],
        from
    );
    set_role(&database, 7, Role::Own);
    let page = service.get_json(&format!("/v1/credits?after_id={}", credits[0]["id"]));
    assert_eq!(page, json!({"credits": [], "last_id": credits[1]["id"], "has_more": false}));
    setup.node.set_final_height(3);
    service.wait_for_exit().unwrap();
}

fn refused_request_changes_nothing(database: TestDatabase) {
    let setup = create_deposits(&[&[0], &[]]);
    setup.node.set_final_height(1);
    let service = Service::start(create_config(&setup, &database, 2, 5));
    service.wait_for_credits(1);
    assert_eq!(service.post_json("/v1/addresses", create_registration(7, "first")).0, 200);
    wait_for_backfill(&database);
    wait_until(|| {
        let log = &read_state(&database)["command_log"];
        log["journals"][0]["copied_position"] == log["position"]
    });
    let (state, new) = (read_state(&database), json!({"address": Address([1; 32])}));
    let add_address = |address: Value| json!({"role": "deposit", "addresses": [new, address]});
    for (body, expected_status, expected_text) in [
        (
            add_address(json!({"address": Address([7; 32]), "label": "second"})),
            409,
            "already has the label",
        ),
        (add_address(json!({"address": derive_address(1, 0)})), 409, "has the role own"),
        (
            add_address(json!({"address": "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4"})),
            400,
            "litecoin-regtest",
        ),
        (add_address(json!({"address": "0x12"})), 400, "addresses[1].address"),
        (
            add_address(json!({"address": Address([2; 32]), "label": "a\tb"})),
            400,
            "control characters",
        ),
        (json!({"role": "deposit", "addresses": vec![&new; 4001]}), 400, "expected 1 to 4000"),
        (json!({"role": "hot", "addresses": [new]}), 400, "role"),
        (json!({"role": "deposit", "addresses": [new], "unused": true}), 400, "unknown field"),
        (
            json!({"role": "deposit", "addresses": [new], "is_unused": true, "from": "1"}),
            400,
            "exclude",
        ),
        (
            json!({"role": "deposit", "addresses": [new], "from": format!("{}:1", Address([1; 32]))}),
            400,
            "no chain",
        ),
    ] {
        let (status, value) = service.post_json("/v1/addresses", body);
        assert!(
            status == expected_status && value.to_string().contains(expected_text),
            "{status} {value}"
        );
    }
    let unknown_key =
        json!({"key": format!("{}:0", Address([1; 32])), "decision": "credit"}).to_string();
    for (method, target, body, expected) in [
        ("GET", "/v1/credits?limit=1001", "", 400),
        ("GET", "/v1/credits?after_id=1%20OR%201", "", 400),
        ("GET", "/v1/credits?after=1", "", 400),
        ("GET", &format!("/v1/addresses?address={}", Address([1; 32])), "", 404),
        ("GET", "/v1/pending-deposits", "", 409),
        ("GET", "/v1/unknown", "", 404),
        ("DELETE", "/v1/credits", "", 405),
        ("POST", "/v1/addresses", "{", 400),
        ("POST", "/v1/held-transfers/resolve", &unknown_key, 404),
        ("POST", "/v1/webhook/replay", r#"{"after_id": 0}"#, 409),
    ] {
        assert_eq!(service.send_request(method, target, body).0, expected, "{target}");
    }
    assert_eq!(
        send_text(&service.address, &Service::format_header("POST", "/v1/addresses", 2 << 20)).0,
        413
    );
    for (path, operations) in create_openapi_document()["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys().map(|it| it.to_uppercase()) {
            let header = Service::format_header(&method, path, 0);
            assert!(
                matches!(send_text(&service.address, &header).0, 200 | 400 | 409),
                "{method} {path}"
            );
            for request in
                [header.replace(TOKEN, &TOKEN[1..]), header.replace("authorization", "other")]
            {
                assert_eq!(send_text(&service.address, &request).0, 401);
            }
        }
    }
    let (_, document) = send_text(&service.address, "GET /openapi.json HTTP/1.0\r\n\r\n");
    assert_eq!(serde_json::from_str::<Value>(&document).unwrap(), create_openapi_document());
    assert_eq!(read_state(&database), state);
    setup.node.set_final_height(2);
    service.wait_for_exit().unwrap();
}

fn registration_is_answered_after_its_commit_and_slow_clients_delay_nothing(
    database: TestDatabase,
) {
    let setup = create_deposits(&[&[0], &[1]]);
    setup.node.set_final_height(1);
    let service = Service::start(create_config(&setup, &database, 2, 5));
    service.wait_for_credits(1);
    let lock = database.lock_cursor();
    thread::scope(|scope| {
        let request =
            scope.spawn(|| service.post_json("/v1/addresses", create_registration(7, "a")));
        thread::sleep(Duration::from_millis(500));
        assert!(!request.is_finished());
        drop(lock);
        assert_eq!(request.join().unwrap().0, 200);
    });
    assert_eq!(
        database.query_rows("SELECT role FROM pawl_address_changes WHERE label = 'a'"),
        [["deposit"]]
    );
    let sockets = Vec::from_iter((0..100).map(|_| {
        let mut socket = TcpStream::connect(&service.address).unwrap();
        socket
            .write_all((Service::format_header("POST", "/v1/addresses", 100) + "{").as_bytes())
            .unwrap();
        socket
    }));
    assert_eq!(service.post_json("/v1/addresses", create_registration(8, "b")).0, 200);
    setup.node.set_final_height(2);
    assert_eq!(service.wait_for_exit().unwrap().len(), 2);
    // A client whose timeout had to pass first would have received status 408.
    for mut socket in sockets {
        assert!(!socket.read(&mut [0]).is_ok_and(|length| length > 0));
    }
}

#[test]
fn pending_deposits_are_served_in_pages() {
    let (setup, database) = (create_deposits(&[&[]]), TestDatabase::create_sqlite());
    let receipts = [0, 1, 2].map(|index| create_payment(CUSTOMER, 0, index, ""));
    setup.node.lock_pool().mempool =
        receipts.iter().map(|it| (it.transaction_hash, it.clone())).collect();
    setup.node.set_final_height(0);
    let service = Service::start(ServiceConfig {
        should_track_pending: true,
        ..create_config(&setup, &database, 1, 5)
    });
    let get_page = |query: &str| service.get_json(&format!("/v1/pending-deposits?{query}"));
    wait_until(|| !get_page("")["pending_deposits"][2].is_null());
    let (all, first) = (get_page("")["pending_deposits"].take(), get_page("limit=2"));
    assert_eq!(first["pending_deposits"], json!([all[0], all[1]]));
    let second = get_page(&format!("limit=1&after_key={}", first["next_key"].as_str().unwrap()));
    assert_eq!(second, json!({"pending_deposits": [all[2]], "next_key": null}));
    let page = get_page(&format!("address={}", receipts[1].recipient));
    assert_eq!(page["pending_deposits"][0]["unconfirmed_amount"], "1");
    setup.node.set_final_height(1);
    service.wait_for_exit().unwrap();
}

#[test]
fn short_token_is_refused() {
    let file = NamedTempFile::new().unwrap();
    assert_error(ApiTokens::read_file(file.path()), "it is empty");
    std::fs::write(&file, format!("{}\n #{}\n", "#".repeat(40), "a".repeat(40))).unwrap();
    assert_error(ApiTokens::read_file(file.path()), "has only comments");
    fs::write(&file, format!("{TOKEN}\npassword\n")).unwrap();
    assert_error(ApiTokens::read_file(file.path()), "at least 32");
}

#[test]
fn openapi_document_in_the_docs_equals_the_routes() {
    let expected = serde_json::to_string_pretty(&create_openapi_document()).unwrap() + "\n";
    if std::env::var_os("PAWL_UPDATE_DOCUMENT").is_some() {
        fs::write(DOCUMENT_PATH, &expected).unwrap();
    }
    assert!(
        fs::read_to_string(DOCUMENT_PATH).unwrap() == expected,
        "run this test with PAWL_UPDATE_DOCUMENT=1"
    );
}
