//! The network that the chain id commits to. Only this proof selects a default credit limit, and it replaces
//! the name that the nodes have reported.

use anyhow::Result;
use pawl_bitcoin_types::Network;
use pawl_certificate::{Hash, encode};
use pawl_client::fetch_preimage_prefix;
use tokio::{runtime::Handle, sync::watch};

use crate::{
    credit_limit::CreditLimit, network_check::BUILT_IN_NETWORK_NAME, nodes::Nodes, state::State,
};

#[derive(Clone, Copy)]
enum ProvenNetwork {
    BuiltIn,
    BitcoinFamily(Network),
}

impl ProvenNetwork {
    /// Returns `None` for a kind of chain that this release does not know.
    fn parse(preimage: &[u8]) -> Option<Self> {
        let has_domain = |domain: &&str| preimage.starts_with(&encode(domain));
        match ["pawl/genesis", "pawl/recovery"].iter().any(has_domain) {
            true => Some(Self::BuiltIn),
            false => Network::from_chain_id_preimage(preimage).map(Self::BitcoinFamily),
        }
    }

    /// Returns `None` for a network whose profile this process lacks.
    fn find_name(self) -> Option<String> {
        let Self::BitcoinFamily(network) = self else { return Some(BUILT_IN_NETWORK_NAME.into()) };
        let name = network.to_string();
        Network::find_reported(&name, network.compute_profile_hash()).is_ok().then_some(name)
    }

    fn update_state(self, state: &mut State) -> Result<()> {
        state.credit_limit.select_default(match self {
            Self::BuiltIn => None,
            Self::BitcoinFamily(network) => Some(network),
        })?;
        if let Some(name) = self.find_name() {
            state.record_network(name);
            state.is_network_proven = true;
        }
        Ok(())
    }
}

/// Downloads the proof in the background, once a state lacks what it shows.
#[derive(Default)]
pub(crate) struct NetworkProof(Option<watch::Receiver<Option<ProvenNetwork>>>);

fn request_proof(
    nodes: &Nodes,
    chain_id: Hash,
    runtime: &Handle,
) -> watch::Receiver<Option<ProvenNetwork>> {
    let ((sender, receiver), clients) = (watch::channel(None), nodes.clients.clone());
    runtime.spawn(async move {
        sender.send_replace(ProvenNetwork::parse(&fetch_preimage_prefix(&clients, chain_id).await))
    });
    receiver
}

impl NetworkProof {
    /// Returns the change that `state` lacks, if the proof has arrived. Fails if the operator must choose a limit.
    pub fn find_update(
        &mut self,
        state: &State,
        nodes: &Nodes,
        runtime: &Handle,
    ) -> Result<Option<impl FnOnce(&mut State) -> Result<()> + use<>>> {
        if state.is_network_proven && state.credit_limit != CreditLimit::Undecided {
            return Ok(None);
        }
        let request = || request_proof(nodes, state.cursor.chain_id, runtime);
        let Some(network) = *self.0.get_or_insert_with(request).borrow() else { return Ok(None) };
        let mut updated = state.clone();
        network.update_state(&mut updated)?;
        Ok((updated != *state).then_some(move |state: &mut State| network.update_state(state)))
    }
}

impl State {
    pub fn record_network(&mut self, name: String) {
        self.needs_own_addresses |= name != BUILT_IN_NETWORK_NAME && !self.has_wildcard();
        self.network_name = Some(name);
    }
}
