//! What the event loop needs besides [`Protocol`]: the work chain's driver and settings.

use std::{convert::Infallible, future::pending, time::Duration};

use anyhow::Result;
use pawl_api::Status;
use pawl_engine::{DynProtocol, EngineError, Protocol};
use pawl_rpc::ServedEngine;

pub(crate) trait HostedChain: Protocol<Engine: ServedEngine> {
    /// What the connections to external work-chain nodes report.
    type DriverEvent;

    /// Cancel-safe.
    async fn wait_for_driver_event(&mut self) -> Self::DriverEvent;

    /// An error is fatal to the node.
    fn handle_driver_event(&mut self, now: Duration, event: Self::DriverEvent) -> Result<()>;

    fn report_status(&mut self, now: Duration) -> Result<Status, EngineError>;

    fn set_unix_time_origin(&mut self, origin: Duration);

    fn set_hash_rate(&mut self, now: Duration, hash_rate: f64);
}

/// The built-in chain.
impl HostedChain for Box<DynProtocol> {
    type DriverEvent = Infallible;

    async fn wait_for_driver_event(&mut self) -> Infallible {
        pending().await
    }

    fn handle_driver_event(&mut self, _: Duration, event: Infallible) -> Result<()> {
        match event {}
    }

    fn report_status(&mut self, now: Duration) -> Result<Status, EngineError> {
        self.get_engine().report_status(now)
    }

    fn set_unix_time_origin(&mut self, origin: Duration) {
        self.get_engine().set_unix_time_origin(origin);
    }

    fn set_hash_rate(&mut self, now: Duration, hash_rate: f64) {
        self.get_engine().set_hash_rate(now, hash_rate);
    }
}
