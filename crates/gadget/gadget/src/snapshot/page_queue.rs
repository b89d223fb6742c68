//! Verifies one page of handoffs or manifest at a time. Rule N4.
//!
//! Copies of a page and the pages of closed links then cost no pairing.

use std::{collections::VecDeque, sync::Arc};

use pawl_certificate::{Committee, SignatureScheme};
use pawl_peers::ConnectionId;

use super::{ManifestPage, manifest::ManifestError};
use crate::{Context, PAIRING_COST, Priority, Verification, gadget_verdict::GadgetVerdict};

/// The result of verifying the page that a connection sent.
pub(crate) struct PageVerdict {
    pub(super) connection: ConnectionId,
    pub(super) page: ManifestPage,
    pub(super) result: Result<Arc<Committee>, ManifestError>,
}

#[derive(Default)]
pub(super) struct PageQueue {
    /// The link whose page is being verified. It may have closed.
    verifying_link: Option<ConnectionId>,
    /// At most one for each open link, with the committee at which it starts.
    waiting_pages: VecDeque<(ConnectionId, Arc<Committee>, ManifestPage)>,
}

impl PageQueue {
    pub fn is_verifying(&self) -> bool {
        self.verifying_link.is_some()
    }

    pub fn has_page(&self, connection: ConnectionId) -> bool {
        self.verifying_link == Some(connection)
            || self.waiting_pages.iter().any(|(sender, ..)| *sender == connection)
    }

    pub fn push_page(
        &mut self,
        connection: ConnectionId,
        trusted: Arc<Committee>,
        page: ManifestPage,
    ) {
        self.waiting_pages.push_back((connection, trusted, page));
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.waiting_pages.retain(|(sender, ..)| *sender != connection);
    }

    /// The verdict may be for a job of an earlier sync.
    pub fn complete_verification(&mut self, verdict: &PageVerdict) {
        self.verifying_link.take_if(|connection| *connection == verdict.connection);
    }

    /// Verifies the first waiting page that `is_new`. Returns the senders of the pages that it drops.
    pub fn start_verification<M>(
        &mut self,
        context: &mut Context<M>,
        scheme: &Arc<dyn SignatureScheme>,
        is_new: impl Fn(&ManifestPage) -> bool,
    ) -> Vec<ConnectionId> {
        let mut dropped_links = Vec::new();
        while !self.is_verifying()
            && let Some((connection, trusted, page)) = self.waiting_pages.pop_front()
        {
            if !is_new(&page) {
                dropped_links.push(connection);
                continue;
            }
            let (scheme, cost) = (scheme.clone(), PAIRING_COST * (page.handoffs.len() as u32 + 1));
            self.verifying_link = Some(connection);
            context.start_verification(Verification::for_gadget(
                Priority::Chain,
                cost,
                move || {
                    let result = page.verify(&*scheme, trusted);
                    GadgetVerdict::ManifestPage(Box::new(PageVerdict { connection, page, result }))
                },
            ));
        }
        dropped_links
    }
}
