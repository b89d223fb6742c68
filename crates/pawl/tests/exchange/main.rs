//! What an exchange and an auditor do, with the real binary.

mod crediting;
mod database_lock;
mod deposit_commands;
mod failover;
mod guides;
mod secrets;
mod trust;
mod upgrade;
mod verify;

const PAWL: &str = env!("CARGO_BIN_EXE_pawl");
const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
