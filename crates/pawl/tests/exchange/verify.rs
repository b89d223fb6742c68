//! The exit statuses of `pawl verify`.

use std::{fs, path::Path, process::Command};

use serde_json::Value;

use crate::{PAWL, REPOSITORY};

fn run_verify(committee: &str, file: &str) -> Option<i32> {
    let mut command = Command::new(PAWL);
    command.current_dir(Path::new(REPOSITORY).join("vectors"));
    command
        .args(["verify", "--trusted-at", "2027-01-16T00:00:00Z", "--committee", committee, file])
        .output()
        .unwrap()
        .status
        .code()
}

#[test]
fn every_vector_has_its_exit_status() {
    let index = fs::read(Path::new(REPOSITORY).join("vectors/index.json")).unwrap();
    for case in serde_json::from_slice::<Vec<Value>>(&index).unwrap() {
        let expected = (0..)
            .zip(["valid", "invalid", "unreadable"])
            .find(|(_, name)| case["expected"] == *name);
        let actual =
            run_verify(case["committee"].as_str().unwrap(), case["files"][0].as_str().unwrap());
        assert_eq!(actual, Some(expected.unwrap().0), "{case}");
    }
}

#[test]
fn a_file_that_is_missing_or_of_the_wrong_kind_is_unreadable() {
    for file in ["absent.json", "README.md", "valid"] {
        assert_eq!(run_verify("committees/term-0.json", file), Some(2), "{file}");
        assert_eq!(run_verify(file, "valid/proof.json"), Some(2), "{file}");
    }
    assert_eq!(run_verify("valid/proof.json", "valid/proof.json"), Some(2));
}
