//! `pawl key`.

use std::os::unix::fs::PermissionsExt;

use pawl_certificate::{Bls, StakeRegistration};
use serde_json::Value;

use crate::fixture::{Fixture, OWNER};

#[test]
fn new_key_is_private_registers_and_overwrites_nothing() {
    let fixture = Fixture::new();
    let keystore = fixture.read_file("keystore.json");
    let new_key = "key new --password-file password.txt";
    fixture.expect_failure(&format!("{new_key} --guard-directory unused"), "already exists");
    fixture.expect_failure(&format!("{new_key} --keystore-file unused"), "already holds a guard");
    fixture.write_file("empty.txt", "\n");
    fixture.expect_failure("key new --password-file empty.txt", "the password is empty");
    assert_eq!(fixture.read_file("keystore.json"), keystore);
    assert!(!fixture.get_path("unused").exists());

    let paths = "--keystore-file new/keystore.json --guard-directory new/guard";
    let public_key = fixture.run_pawl(&format!("{new_key} {paths}"));
    for name in ["new", "new/keystore.json", "new/guard", "new/guard/guard.sqlite"] {
        let mode = fixture.get_path(name).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{name}");
    }
    let description = fixture.run_pawl(&format!("key show {paths}"));
    assert!(description.contains(&public_key) && description.contains("usable"), "{description}");

    fixture.run_pawl(&format!(
        "key register --owner {OWNER} --keystore-file new/keystore.json --password-file password.txt"
    ));
    let mut file: Value = serde_json::from_str(&fixture.read_file("registration.json")).unwrap();
    let registration: StakeRegistration =
        serde_json::from_value(file["registration"].take()).unwrap();
    assert_eq!(file["owner"], OWNER);
    assert_eq!(registration.public_key.to_string(), public_key.trim());
    registration.verify(&Bls::default(), &OWNER.parse().unwrap()).unwrap();
}

#[test]
fn imported_key_has_no_guard() {
    let fixture = Fixture::new();
    let import = "key import keystore.json --keystore-file copy.json --password-file";
    fixture.write_file("wrong.txt", "wrong");
    fixture.expect_failure(&format!("{import} wrong.txt"), "wrong password");
    let public_key = fixture.run_pawl(&format!("{import} password.txt"));
    fixture.expect_failure(&format!("{import} password.txt"), "exists");
    let description =
        fixture.run_pawl("key show --keystore-file copy.json --guard-directory other");
    assert!(description.contains(&public_key) && description.contains("missing"), "{description}");
}

#[test]
fn moved_signer_signs_only_at_its_new_location() {
    let fixture = Fixture::new();
    let height = fixture.start_node().wait_for_checkpoint(2).checkpoint_height;
    fixture.run_pawl("key export-guard export.json");
    fixture.expect_failure("node --config node.toml", "the guard was exported");

    let import = "key import-guard export.json --guard-directory moved";
    fixture.run_pawl(import);
    fixture.edit_file("node.toml", "'guard'", "'moved'");
    fixture.start_node().wait_for_checkpoint(height + 10);
    fixture.expect_failure(import, "records a vote that the export");
}

#[test]
fn unused_key_without_optional_fields_is_imported_and_starts_a_network() {
    let fixture = Fixture::new();
    let mut keystore: Value = serde_json::from_str(&fixture.read_file("keystore.json")).unwrap();
    let public_key = keystore["pubkey"].take();
    keystore.as_object_mut().unwrap().retain(|name, _| name != "path" && name != "description");
    fixture.write_file("input.json", &keystore.to_string());
    let import = "key import input.json --password-file password.txt";
    fixture.run_pawl(&format!("{import} --keystore-file copy.json"));
    let copy: Value = serde_json::from_str(&fixture.read_file("copy.json")).unwrap();
    assert_eq!(
        (&copy["pubkey"], copy.get("description"), &copy["path"]),
        (&public_key, None, &"".into())
    );

    std::fs::remove_file(fixture.get_path("keystore.json")).unwrap();
    fixture.expect_failure(&format!("{import} --unused"), "already holds a guard");
    std::fs::remove_dir_all(fixture.get_path("guard")).unwrap();
    fixture.run_pawl(&format!("{import} --unused"));
    fixture.start_node().wait_for_checkpoint(1);
}
