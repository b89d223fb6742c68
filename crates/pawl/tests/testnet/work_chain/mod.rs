//! pawl beside unmodified nodes. These tests need `litecoind` on `PATH`. With `PAWL_BITCOIND=FILE`
//! they run against that Bitcoin Core or Bitcoin Knots node instead.

mod activation;
mod altered_psbts;
mod cluster;
mod contract;
mod ended_locks;
mod enforcement;
mod exchange;
mod fee_bump;
mod final_only;
mod fixture;
mod large_blocks;
mod lossy_proxy;
mod mining;
mod mweb;
mod mweb_conflicts;
mod node_checks;
mod node_faults;
mod operator;
mod outbox;
mod outbox_migration;
mod recovered_payments;
mod recovery;
mod relayed_parents;
mod retention;
mod scenarios;
mod side_blocks;
mod stake_refusals;
mod successor_genesis;
mod unread_blocks;
mod unsent_payments;
mod wallet_payments;
