//! What the event loop drives: a gadget beside one kind of work chain.

use std::{convert::Infallible, future::pending, time::Duration};

use anyhow::Result;
use borsh::BorshDeserialize;
use pawl_api::Status;
use pawl_engine::{DagBackend, Engine, EngineError, Protocol};
use pawl_gadget::{ChainBackend, Gadget, Input, Output};
use pawl_rpc::ServedEngine;

pub(crate) type ChainMessage<C> = <<C as HostedChain>::Backend as ChainBackend>::Message;

/// After each call, the event loop drains [`Self::poll_output`] and reads [`Self::get_deadline`].
pub(crate) trait HostedChain {
    type Backend: ChainBackend<Message: BorshDeserialize>;
    type Engine: ServedEngine;
    /// What the connections to external work-chain nodes report.
    type DriverEvent;

    fn get_gadget(&mut self) -> &mut Gadget<Self::Backend>;

    fn get_served_engine(&mut self) -> &mut Self::Engine;

    fn handle_input(
        &mut self,
        now: Duration,
        input: Input<ChainMessage<Self>>,
    ) -> Result<(), EngineError>;

    fn poll_output(&mut self) -> Option<Output<ChainMessage<Self>>>;

    fn get_deadline(&self) -> Duration;

    /// Cancel-safe.
    async fn wait_for_driver_event(&mut self) -> Self::DriverEvent;

    /// An error is fatal to the node.
    fn handle_driver_event(&mut self, now: Duration, event: Self::DriverEvent) -> Result<()>;

    fn report_status(&mut self, now: Duration) -> Result<Status, EngineError>;

    fn set_unix_time_origin(&mut self, origin: Duration);

    fn set_hash_rate(&mut self, now: Duration, hash_rate: f64);
}

/// The built-in chain.
impl HostedChain for Box<dyn Protocol> {
    type Backend = DagBackend;
    type Engine = Engine;
    type DriverEvent = Infallible;

    fn get_gadget(&mut self) -> &mut Gadget<DagBackend> {
        self.get_engine()
    }

    fn get_served_engine(&mut self) -> &mut Engine {
        self.get_engine()
    }

    fn handle_input(
        &mut self,
        now: Duration,
        input: pawl_engine::Input,
    ) -> Result<(), EngineError> {
        (**self).handle_input(now, input)
    }

    fn poll_output(&mut self) -> Option<pawl_engine::Output> {
        (**self).poll_output()
    }

    fn get_deadline(&self) -> Duration {
        (**self).get_deadline()
    }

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
