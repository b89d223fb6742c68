//! What a node of a simulation or test network runs.

use std::time::Duration;

use pawl_engine::{DagBackend, DynProtocol, Engine, EngineError, Input, Output, Protocol};

use crate::{Adversary, MaliciousMiner, MaliciousSigner, Report};

/// An honest engine, or an adversary that wraps one.
pub enum Participant {
    Honest(Box<Engine>),
    Miner(Box<MaliciousMiner>),
    Signer(Box<MaliciousSigner>),
}

impl Participant {
    fn get_protocol(&self) -> &DynProtocol {
        match self {
            Self::Honest(engine) => &**engine,
            Self::Miner(miner) => &**miner,
            Self::Signer(signer) => &**signer,
        }
    }

    fn get_protocol_mut(&mut self) -> &mut DynProtocol {
        match self {
            Self::Honest(engine) => &mut **engine,
            Self::Miner(miner) => &mut **miner,
            Self::Signer(signer) => &mut **signer,
        }
    }

    pub fn poll_report(&mut self) -> Option<Report> {
        match self {
            Self::Honest(_) => None,
            Self::Miner(miner) => miner.poll_report(),
            Self::Signer(signer) => signer.poll_report(),
        }
    }
}

impl Protocol for Participant {
    type Backend = DagBackend;
    type Engine = Engine;

    fn handle_input(&mut self, now: Duration, input: Input) -> Result<(), EngineError> {
        self.get_protocol_mut().handle_input(now, input)
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.get_protocol_mut().poll_output()
    }

    fn get_deadline(&self) -> Duration {
        self.get_protocol().get_deadline()
    }

    fn get_engine(&mut self) -> &mut Engine {
        self.get_protocol_mut().get_engine()
    }
}
