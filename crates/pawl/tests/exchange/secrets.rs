//! No command prints the password or key of a URL.

use std::{net::TcpListener, process::Command};

use crate::{PAWL, REPOSITORY};

#[test]
fn no_output_contains_the_secret_of_a_url() {
    let directory = tempfile::tempdir().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || listener.incoming().for_each(drop));
    let deposits =
        format!("deposits --all-addresses --committee {REPOSITORY}/vectors/committees/term-0.json");
    for template in [
        "user:SECRET@HOST",
        "SECRET@HOST",
        "HOST/v1/SECRET",
        "HOST/?password=SECRET",
        "HOST/?sslmode=disable;password=SECRET",
        "user:SECRET/SECRET@HOST",
        "user:SECRET,SECRET@HOST",
    ] {
        let location = template.replace("HOST", &address.to_string());
        for arguments in [
            "status".into(),
            "status --help".into(),
            "wallet balance --test-account 0".into(),
            "wallet balance --help".into(),
            "stake --help".into(),
            "deposits --help".into(),
            format!("http://{location}"),
            format!("status http://{location}"),
            format!("status --json=http://{location}"),
            format!("status --rpc-url ftp://{location}"),
            format!("node --config http://{location}"),
            format!("{deposits} --rpc-url ftp://{location}"),
            format!("{deposits} --rpc-url http://{address} --database postgres://{location}"),
            format!("{deposits} --rpc-url http://{address} --database mysql://{location}"),
        ] {
            let output = Command::new(PAWL)
                .args(arguments.split(' '))
                .env("PAWL_RPC_URL", format!("http://{location}"))
                .env("PAWL_DATABASE", format!("postgres://{location}"))
                .current_dir(&directory)
                .output()
                .unwrap();
            let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            assert!(!text.is_empty() && !text.contains("SECRET"), "{arguments}: {text}");
        }
    }
}
