//! The peers' messages for links, relay and sync.

use pawl_certificate::{Hash, encode, hash_value};
use pawl_chain::{
    Transaction,
    batch::{BatchId, EncodedTransactions, split_into_batches},
};
use pawl_engine::*;
use pawl_signer::SecretKey;

use super::{Choices, KEY_COUNT, Session, get_address, get_key};

impl Session {
    pub(super) fn create_hello(&self, peer: usize, choices: &mut Choices<'_>) -> Message {
        Message::Link(LinkMessage::Hello(Box::new(Hello {
            wire_version: WIRE_VERSION,
            chain_id: self.chain_id,
            advertised_address: get_address(peer),
            dialed_address: (!choices.is_likely()).then(|| get_address(peer)),
            is_relay: choices.is_likely(),
            address_record: (peer > 0).then(|| self.create_address_record(peer, choices)),
            approved_changes: Vec::new(),
            work_proof: Vec::new(),
            instance_id: choices.vary_u64(0),
            status: self.create_status(choices),
        })))
    }

    fn create_address_record(
        &self,
        index: usize,
        choices: &mut Choices<'_>,
    ) -> SignedAddressRecord {
        let record = AddressRecord {
            public_key: get_key(index).get_public_key(),
            node_id: NodeId([choices.vary_u64(index as u64) as u8; 32]),
            address: get_address(usize::from(choices.vary_u64(index as u64) as u8)),
            sequence: choices.vary_u64(0),
        };
        let message = hash_value("pawl/address-record", &(self.chain_id, encode(&record)));
        SignedAddressRecord { signature: self.sign_hash(index, &message, choices), record }
    }

    fn create_status(&self, choices: &mut Choices<'_>) -> PeerStatus {
        let context = self.engine.get_election().get_context();
        PeerStatus {
            checkpoint_height: choices.vary_u64(context.parent.height),
            checkpoint_hash: if choices.is_rare() { Hash::ZERO } else { context.parent_hash },
            tip: self.vary_block(choices),
            address_digest: choices.vary_u64(0),
        }
    }

    pub(super) fn create_relay_message(
        &mut self,
        peer: usize,
        choices: &mut Choices<'_>,
    ) -> Message {
        let create_addresses = |choices: &mut Choices<'_>| {
            choices.choose_list(3, |choices| get_address(choices.choose_index(256)))
        };
        match choices.choose_index(16) {
            0..3 => Message::Link(LinkMessage::Status(self.create_status(choices))),
            3 => Message::Link(LinkMessage::Lease(create_lease_message(choices))),
            4 => self.create_hello(peer, choices),
            5 => Message::Link(LinkMessage::Addresses(create_addresses(choices))),
            6 => Message::Link(LinkMessage::Full(create_addresses(choices))),
            7 => Message::Link(LinkMessage::AddressRecords(choices.choose_list(3, |choices| {
                self.create_address_record(choices.choose_index(KEY_COUNT + 1), choices)
            }))),
            8 => Message::Link(LinkMessage::GetAddressRecords(choices.choose_list(3, |choices| {
                (
                    get_key(choices.choose_index(KEY_COUNT)).get_public_key(),
                    (choices.vary_u64(0), 0),
                )
            }))),
            9 if choices.is_likely() => Message::Link(LinkMessage::Subscription(Subscription {
                relay: choices.is_likely(),
                finality: choices.is_likely(),
            })),
            9 => Message::Link(LinkMessage::Ping),
            10..14 => self.create_request(0, choices),
            _ => choices
                .choose_recent(&self.recent_messages)
                .unwrap_or(Message::Link(LinkMessage::Full(Vec::new()))),
        }
    }

    fn create_request(&self, id: RequestId, choices: &mut Choices<'_>) -> Message {
        let target = self.choose_block(choices).hash;
        let request = match choices.choose_index(4) {
            0 => return Message::GetCertificates { id, height: choices.vary_u64(1) },
            1 => {
                let locator = choices.choose_list(3, |choices| self.vary_block(choices));
                Request::Epochs { target, locator }
            }
            2 => {
                let hashes = choices.choose_list(3, |choices| self.choose_block(choices).hash);
                if choices.is_rare() {
                    Request::Layouts { hashes }
                } else {
                    Request::Bodies { hashes }
                }
            }
            _ => {
                let body = self.get_body(&target);
                Request::Batches {
                    ids: split_into_batches(&body)
                        .map(|it| EncodedTransactions::new(it).compute_batch_id())
                        .collect(),
                }
            }
        };
        Message::Chain(DagMessage::Request { id, request })
    }

    /// Answers the engine's newest requests to `peer`.
    pub(super) fn answer_requests(&mut self, peer: usize, choices: &mut Choices<'_>) {
        for (id, request) in std::mem::take(&mut self.requests[peer]).into_iter().flatten() {
            self.answer_request(peer, id, request, choices);
        }
    }

    /// Answers `request`, or pretends that it asked for something else.
    fn answer_request(
        &mut self,
        peer: usize,
        id: RequestId,
        request: Message,
        choices: &mut Choices<'_>,
    ) {
        let request = if choices.is_rare() { self.create_request(id, choices) } else { request };
        let Message::Chain(DagMessage::Request { request, .. }) = request else {
            let is_empty = self.is_chain_frozen || choices.is_rare();
            let mut page = match request {
                Message::GetCertificates { height, .. } if !is_empty => {
                    self.create_certificate_page(height, choices)
                }
                _ => CertificatePage::default(),
            };
            damage_list(&mut page.certificates, choices);
            return self.send_message(peer, Message::Certificates { id, page });
        };
        let mut response = match request {
            _ if choices.is_rare() => Response::Unavailable,
            _ if choices.is_rare() => Response::NoCommonAncestor,
            Request::Epochs { target, .. } => Response::Headers(self.list_missing_headers(target)),
            Request::Batches { ids } => {
                let bodies =
                    self.blocks.values().flat_map(|block| split_into_batches(&block.transactions));
                let singles = self.recent_transactions.iter().map(std::slice::from_ref);
                let known = Vec::from_iter(bodies.chain(singles).map(EncodedTransactions::new));
                let find_batch =
                    |id: &BatchId| known.iter().find(|it| it.compute_batch_id() == *id).cloned();
                Response::Batches(ids.iter().map(find_batch).collect())
            }
            Request::Bodies { ref hashes } | Request::Layouts { ref hashes } => {
                let bodies = hashes.iter().map(|hash| self.get_body(hash)).collect();
                pawl_engine::create_body_response(&request, bodies)
            }
        };
        match &mut response {
            Response::Headers(headers) => damage_list(headers, choices),
            Response::Bodies(bodies) => damage_list(bodies, choices),
            Response::Batches(batches) => damage_list(batches, choices),
            Response::Layouts(layouts) => damage_list(layouts, choices),
            Response::NoCommonAncestor | Response::Unavailable => {}
        }
        self.send_message(peer, Message::Chain(DagMessage::Response { id, response }));
    }

    fn get_body(&self, hash: &Hash) -> Vec<Transaction> {
        self.blocks.get(hash).map(|block| block.transactions.clone()).unwrap_or_default()
    }

    fn create_certificate_page(
        &mut self,
        height: u64,
        choices: &mut Choices<'_>,
    ) -> CertificatePage {
        let own = self.engine.get_certificates().get_certificate(height).unwrap();
        let mut certificates = Vec::from_iter(own.filter(|_| choices.is_likely()));
        if certificates.is_empty() {
            let mut checkpoint = self.choose_certifiable_checkpoint(choices);
            if self.may_forge {
                checkpoint.height = height;
            }
            certificates.push(self.certify_checkpoint(checkpoint, choices));
        }
        for _ in 0..choices.choose_index(if self.may_forge { 3 } else { 1 }) {
            let parent = certificates.last().expect("the list is not empty");
            let mut checkpoint = parent.checkpoint.clone();
            checkpoint.height = checkpoint.height.wrapping_add(1);
            checkpoint.parent_hash = parent.checkpoint_hash;
            checkpoint.committee_hash = checkpoint.next_committee_hash;
            checkpoint.pivot_hash = self.choose_block(choices).hash;
            certificates.push(self.certify_checkpoint(checkpoint, choices));
        }
        let election = self.engine.get_election();
        let committee =
            election.get_upcoming_committee().unwrap_or(&election.get_context().committee);
        let mut record = committee.get_record().clone();
        record.first_height = choices.vary_u64(record.first_height);
        record.term = choices.vary_u64(record.term);
        CertificatePage { certificates, committees: vec![record] }
    }
}

/// Usually leaves `items` alone; otherwise drops, repeats or reorders some.
fn damage_list<T: Clone>(items: &mut Vec<T>, choices: &mut Choices<'_>) {
    let index = choices.choose_index(items.len().clamp(1, 256));
    match choices.choose_index(16) {
        _ if items.is_empty() => {}
        12 => items.truncate(index),
        13 => drop(items.remove(index)),
        14 => items.push(items[index].clone()),
        15 => items.swap(0, index),
        _ => {}
    }
}

fn create_lease_message(choices: &mut Choices<'_>) -> LeaseMessage {
    let echo = Echo { sent_at_ms: choices.vary_u64(0), attested_height: Some(choices.vary_u64(0)) };
    LeaseMessage {
        sender_clock_ms: choices.vary_u64(0),
        is_poll: choices.is_rare(),
        echo: Some(echo),
    }
}
