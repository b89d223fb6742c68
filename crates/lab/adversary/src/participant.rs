//! What a node of a simulation or test network runs.

use pawl_engine::{Engine, Protocol};

use crate::{Adversary, MaliciousMiner, MaliciousSigner, Report};

/// An honest engine, or an adversary that wraps one.
pub enum Participant {
    Honest(Box<Engine>),
    Miner(Box<MaliciousMiner>),
    Signer(Box<MaliciousSigner>),
}

impl Participant {
    pub fn get_protocol(&self) -> &dyn Protocol {
        match self {
            Self::Honest(engine) => &**engine,
            Self::Miner(miner) => &**miner,
            Self::Signer(signer) => &**signer,
        }
    }

    pub fn get_protocol_mut(&mut self) -> &mut dyn Protocol {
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
