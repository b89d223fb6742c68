//! What a host drives. The node's event loop and the simulator use this interface on every chain.

use std::{borrow::BorrowMut, time::Duration};

use crate::{ChainBackend, EngineError, Gadget, Input, Output};

/// The chain's part of the messages that `P` exchanges with its peers.
pub type ChainMessage<P> = <<P as Protocol>::Backend as ChainBackend>::Message;

/// A [`Gadget`], or a wrapper around one that observes or changes its inputs and outputs.
///
/// After each input and each use of [`Self::get_engine`], the host drains [`Self::poll_output`]
/// and reads [`Self::get_deadline`] again. `now` is monotonic and starts anywhere.
pub trait Protocol {
    type Backend: ChainBackend;
    /// The gadget, with the operations of its chain's clients.
    type Engine: BorrowMut<Gadget<Self::Backend>>;

    fn handle_input(
        &mut self,
        now: Duration,
        input: Input<ChainMessage<Self>>,
    ) -> Result<(), EngineError>;

    fn poll_output(&mut self) -> Option<Output<ChainMessage<Self>>>;

    /// Returns when the host should deliver `Input::Timer`.
    fn get_deadline(&self) -> Duration;

    fn get_engine(&mut self) -> &mut Self::Engine;

    fn get_gadget(&mut self) -> &mut Gadget<Self::Backend> {
        self.get_engine().borrow_mut()
    }
}

impl<B: ChainBackend> Protocol for Gadget<B> {
    type Backend = B;
    type Engine = Self;

    fn handle_input(&mut self, now: Duration, input: Input<B::Message>) -> Result<(), EngineError> {
        Gadget::handle_input(self, now, input)
    }

    fn poll_output(&mut self) -> Option<Output<B::Message>> {
        Gadget::poll_output(self)
    }

    fn get_deadline(&self) -> Duration {
        Gadget::get_deadline(self)
    }

    fn get_engine(&mut self) -> &mut Self {
        self
    }
}

impl<P: Protocol + ?Sized> Protocol for Box<P> {
    type Backend = P::Backend;
    type Engine = P::Engine;

    fn handle_input(
        &mut self,
        now: Duration,
        input: Input<ChainMessage<P>>,
    ) -> Result<(), EngineError> {
        (**self).handle_input(now, input)
    }

    fn poll_output(&mut self) -> Option<Output<ChainMessage<P>>> {
        (**self).poll_output()
    }

    fn get_deadline(&self) -> Duration {
        (**self).get_deadline()
    }

    fn get_engine(&mut self) -> &mut P::Engine {
        (**self).get_engine()
    }
}
