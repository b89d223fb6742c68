//! Links a release build with `function_order.ld`, which makes the functions that a node runs contiguous.
//!
//! Otherwise they share pages with the code of all other commands, and a node needs 12 MiB more.

use std::{env, fs, path::PathBuf, process::Command};

const SCRIPT_NAME: &str = "function_order.ld";

fn get_variable(name: &str) -> String {
    env::var(name).unwrap_or_else(|error| panic!("cannot read Cargo's variable {name}: {error}"))
}

/// Links an empty program with `argument`. Linkers such as gold and mold refuse the script.
fn is_accepted_by_linker(argument: &str) -> bool {
    let directory = PathBuf::from(get_variable("OUT_DIR"));
    fs::write(directory.join("probe.rs"), "fn main() {}").expect("OUT_DIR is writable");
    Command::new(get_variable("RUSTC"))
        .args(["probe.rs", "--target", &get_variable("TARGET"), &format!("-Clink-arg={argument}")])
        .args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")))
        .args(get_variable("CARGO_ENCODED_RUSTFLAGS").split_terminator('\x1f'))
        .current_dir(directory)
        .output()
        .is_ok_and(|output| output.status.success())
}

fn main() {
    println!("cargo::rerun-if-changed={SCRIPT_NAME}");
    if get_variable("PROFILE") != "release" || get_variable("CARGO_CFG_TARGET_OS") != "linux" {
        return;
    }
    let argument = format!("-T{}/{SCRIPT_NAME}", get_variable("CARGO_MANIFEST_DIR"));
    if is_accepted_by_linker(&argument) {
        println!("cargo::rustc-link-arg-bins={argument}");
    } else {
        println!("cargo::warning=the linker refuses {SCRIPT_NAME}, so a node needs more memory");
    }
}
