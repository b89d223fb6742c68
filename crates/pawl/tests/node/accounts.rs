//! `pawl wallet`, `pawl stake` and `pawl genesis`.

use std::{fs, os::unix::fs::PermissionsExt};

use pawl_certificate::Address;
use pawl_signer::{BlsSecretKey, create_registration};
use serde_json::{Value, json};

use crate::fixture::{Fixture, OWNER, wait_until};

const NEW_GENESIS: &str = "genesis new --name test --stake registration.json=1000000000000000 \
    --balances-file balances.csv --confirmation-delay 200ms --term-length 4 --evidence-terms 1";

/// Replaces the fixture's genesis with one that funds a new account. Returns address and chain id.
fn create_network(fixture: &Fixture) -> (Address, String) {
    let address = fixture.run_pawl("wallet new").trim().parse().unwrap();
    fixture.run_pawl(&format!("key register --owner {OWNER} --password-file password.txt"));
    fixture.write_file("balances.csv", &format!("address,balance\n{address},5000000\n{OWNER},1\n"));
    fs::remove_file(fixture.get_path("genesis.json")).unwrap();
    (address, fixture.run_pawl(NEW_GENESIS))
}

#[test]
fn composed_and_decomposed_names_yield_one_chain_id() {
    let fixture = Fixture::new();
    create_network(&fixture);
    let [composed, decomposed] = ["caf\u{e9}", "cafe\u{301}"].map(|name| {
        fs::remove_file(fixture.get_path("genesis.json")).unwrap();
        fixture.run_pawl(&NEW_GENESIS.replace("test", name))
    });
    assert_eq!(composed, decomposed);
}

#[test]
fn key_file_is_private_checked_and_never_overwritten() {
    let fixture = Fixture::new();
    fixture.expect_failure("wallet address", "run `pawl wallet new`");
    let address = fixture.run_pawl("wallet new");
    let metadata = fs::metadata(fixture.get_path("account.json")).unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    fixture.expect_failure("wallet new", "cannot create account.json");
    assert_eq!(fixture.run_pawl("wallet address"), address);
    fixture.edit_file("account.json", &address.trim().to_lowercase(), OWNER);
    fixture.expect_failure("wallet address", "secret_key does not belong to address");
}

#[test]
fn chain_id_depends_on_the_content_of_the_inputs_only() {
    let fixture = Fixture::new();
    let (address, chain_id) = create_network(&fixture);
    assert_eq!(fixture.run_pawl("genesis check"), chain_id);
    fixture.expect_failure(NEW_GENESIS, "cannot create genesis.json");

    let command = format!("{NEW_GENESIS} --output other.json");
    fixture.write_file("balances.csv", &format!("address,balance\n{address},5,000\n"));
    fixture.expect_failure(&command, "line 2 has 3 fields");
    fixture.write_file("balances.csv", &format!("address,balance\n{address},5e6\n"));
    fixture.expect_failure(&command, "line 2, balance");
    let text = format!("\u{feff}Balance, Address\r\n1, {OWNER}\r\n,\r\n\"5000000\",{address}");
    fixture.write_file("balances.csv", &text);
    assert_eq!(fixture.run_pawl(&command), chain_id);

    fixture.edit_file(
        "other.json",
        &format!("owner\": \"{OWNER}"),
        &format!("owner\": \"{address}"),
    );
    fixture.expect_failure("genesis check other.json", "stakes[0].registration");
}

#[test]
fn account_pays_locks_stake_and_gets_it_back() {
    let fixture = Fixture::new();
    let (address, chain_id) = create_network(&fixture);
    let node = fixture.start_node();
    assert_eq!(node.wait_for_checkpoint(1).chain_id.to_string(), chain_id.trim());
    let add_url = |arguments: &str| format!("{arguments} --rpc-url {}", node.rpc_url);
    let run_json = |arguments: &str| -> Value {
        serde_json::from_str(&fixture.run_pawl(&(add_url(arguments) + " --json"))).unwrap()
    };
    let get_balance = || run_json("wallet balance")["finalized"]["balance"].clone();

    let send = format!("wallet send --to {OWNER} --amount 25 --memo invoice-7");
    let hash = fixture.run_pawl(&add_url(&send));
    assert_eq!(run_json(&format!("wallet track {}", hash.trim()))["status"], "final");
    fixture.expect_exit_code(
        &add_url(&format!("{send} --nonce 0 --wait")),
        7,
        "an earlier attempt",
    );
    assert_eq!(get_balance(), "4999975");
    fixture.expect_exit_code(
        &add_url(&format!("{send} --test-account 3")),
        4,
        "available balance 0",
    );
    let send_to_zero = format!("wallet send --to 0x{} --amount 25", "00".repeat(32));
    fixture.expect_exit_code(&add_url(&send_to_zero), 3, "small order");

    fixture.expect_exit_code(&add_url("stake lock --amount 1000000"), 3, "but the account is");
    let registration = create_registration(&BlsSecretKey::from_seed(&[2; 32]), &address);
    let file = json!({ "owner": address, "registration": registration });
    fixture.write_file("registration.json", &file.to_string());
    fixture.expect_exit_code(&add_url("stake lock --amount 5"), 4, "below minimum_stake");
    assert_eq!(run_json("stake lock --amount 1000000 --wait")["status"], "final");
    assert_eq!(run_json("stake show")["finalized"][0]["amount"], "1000000");
    assert_eq!(get_balance(), "3999975");
    // One seat's share of the genesis stake is 3,333,333,333,333.
    assert!(fixture.run_pawl(&add_url("stake show")).contains("lock 3333332333333 more"));
    assert!(fixture.run_pawl(&add_url(&format!("stake show {OWNER}"))).contains("Seats       300"));

    let wait_for_release =
        || wait_until("the release of the stake", || (get_balance() == "4999975").then_some(()));
    let hash = fixture.run_pawl(&add_url("stake unlock --wait"));
    wait_for_release();
    fixture.expect_exit_code(&add_url("stake unlock --nonce 2"), 3, "give the --public-key");
    let retry = format!("stake unlock --nonce 2 --public-key {}", registration.public_key);
    assert_eq!(fixture.run_pawl(&add_url(&retry)), hash);

    let registration = create_registration(&BlsSecretKey::from_seed(&[3; 32]), &address);
    let file = json!({ "owner": address, "registration": registration });
    fixture.write_file("registration.json", &file.to_string());
    fixture.run_pawl(&add_url("stake lock --amount 1000000"));
    let hash = fixture.run_pawl(&add_url("stake unlock --wait=accepted"));
    wait_for_release();
    for _ in 0..2 {
        let retry = format!("stake unlock --nonce 4 --public-key {}", registration.public_key);
        assert_eq!(fixture.run_pawl(&add_url(&retry)), hash);
    }
    fixture.expect_exit_code(&add_url("stake unlock"), 3, "has no locked stake");
}

#[test]
fn encrypted_key_signs_offline_and_its_file_pays_once() {
    let fixture = Fixture::new();
    let (address, chain_id) = create_network(&fixture);
    let set_mode = |mode| {
        fs::set_permissions(fixture.get_path("account.json"), fs::Permissions::from_mode(mode))
            .unwrap()
    };
    let sign =
        format!("wallet sign --to {OWNER} --amount 7 --nonce 0 --chain-id {}", chain_id.trim());
    set_mode(0o640);
    fixture.expect_failure(&sign, "others can read it");
    set_mode(0o600);
    let plain: Value = serde_json::from_str(&fixture.read_file("account.json")).unwrap();
    fixture.run_pawl("wallet encrypt --password-file password.txt");
    assert!(
        !fixture.read_file("account.json").contains(&plain["secret_key"].as_str().unwrap()[2..])
    );
    set_mode(0o644);
    assert_eq!(fixture.run_pawl("wallet address").trim(), address.format_with_checksum());
    fixture.expect_failure(&format!("{sign} --password-file balances.csv"), "wrong password");
    for name in ["first.json", "second.json"] {
        fixture
            .write_file(name, &fixture.run_pawl(&format!("{sign} --password-file password.txt")));
    }
    fs::remove_file(fixture.get_path("account.json")).unwrap();

    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let submit = |name| format!("wallet submit {name} --rpc-url {}", node.rpc_url);
    assert_eq!(fixture.run_pawl(&submit("first.json")), fixture.run_pawl(&submit("first.json")));
    fixture.expect_exit_code(&submit("second.json"), 7, "a final one has its nonce");
    fixture.edit_file("first.json", chain_id.trim(), OWNER);
    fixture.expect_exit_code(&submit("first.json"), 3, "is signed for chain");
    let balance = fixture.run_pawl(&format!("wallet balance {OWNER} --rpc-url {}", node.rpc_url));
    assert!(balance.contains("Final    8\n"), "{balance}");
}
