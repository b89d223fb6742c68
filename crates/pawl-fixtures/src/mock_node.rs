//! A loopback server that answers the deposit stream's calls from a [`TestChain`], truthfully or not.

use std::{sync::Arc, time::Duration};

use jsonrpsee::{
    RpcModule,
    core::RpcResult,
    server::{Server, ServerHandle},
};
use pawl_api::{limits::MAX_PAGE_RECEIPTS, methods::*, *};
use tokio::sync::watch;

use crate::TestChain;

/// Serves until it is dropped.
pub struct MockNode {
    pub url: String,
    final_height: watch::Sender<u64>,
    _server: ServerHandle,
}

impl MockNode {
    /// Serves the whole `chain`, and passes every page through `change_page`.
    pub async fn start(
        chain: &TestChain,
        change_page: impl Fn(&mut CheckpointPage) + Send + Sync + 'static,
    ) -> Self {
        let (final_height, receiver) = watch::channel(chain.entries.len() as u64);
        let (mut module, change_page) = (RpcModule::new(chain.clone()), Arc::new(change_page));
        let registration =
            module.register_async_method(GetCheckpoints::NAME, move |parameters, chain, _| {
                let (mut receiver, change_page) = (receiver.clone(), change_page.clone());
                async move {
                    let parameters: GetCheckpoints = parameters.parse()?;
                    let wait = Duration::from_millis(parameters.wait_ms.unwrap_or(0));
                    let is_final = receiver.wait_for(|height| *height >= parameters.height);
                    drop(tokio::time::timeout(wait, is_final).await);
                    let mut page = create_page(&chain, *receiver.borrow(), &parameters);
                    change_page(&mut page);
                    RpcResult::Ok(page)
                }
            });
        registration.expect("the name is new");
        let registration = module.register_method(GetReceipts::NAME, |parameters, chain, _| {
            let GetReceipts { height, index } = parameters.parse()?;
            let receipts = chain.entries[height as usize - 1].receipts.iter();
            let receipts = receipts.skip(index.unwrap_or(0) as usize).take(MAX_PAGE_RECEIPTS);
            RpcResult::Ok(receipts.cloned().collect::<Vec<_>>())
        });
        registration.expect("the name is new");
        let server =
            Server::builder().build("127.0.0.1:0").await.expect("loopback has a free port");
        let url = format!("http://{}", server.local_addr().expect("the server is bound"));
        Self { url, final_height, _server: server.start(module) }
    }

    pub async fn start_honest(chain: &TestChain) -> Self {
        Self::start(chain, |_| {}).await
    }

    /// Hides the checkpoints above `height`.
    pub fn set_final_height(&self, height: u64) {
        self.final_height.send_replace(height);
    }
}

fn create_page(
    chain: &TestChain,
    final_height: u64,
    parameters: &GetCheckpoints,
) -> CheckpointPage {
    let finality = FinalityState::Advancing;
    let mut page = CheckpointPage {
        checkpoints: Vec::new(),
        committee: None,
        checkpoint_height: final_height,
        finality,
    };
    if parameters.height <= final_height {
        let record = chain.get_committee(parameters.height).get_record();
        let range = parameters.height as usize - 1..final_height.min(record.last_height) as usize;
        page.checkpoints = chain.entries[range].to_vec();
        page.checkpoints.iter_mut().for_each(|entry| entry.receipts.truncate(MAX_PAGE_RECEIPTS));
        page.committee = (parameters.include_committee == Some(true)).then(|| record.clone());
    }
    page
}
