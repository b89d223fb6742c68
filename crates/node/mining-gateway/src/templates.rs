//! `getblocktemplate`: holds a call until the backend grants the node's template (rule B21).
//!
//! A long poll waits here, because at the node it would occupy a thread that no client can free.

use std::{collections::BTreeMap, time::Duration};

use pawl_bitcoin::{Network, TemplateGrant, TemplateRefusal};
use pawl_bitcoin_driver::{CallBudget, NodeHash, RpcClient, get_template_rules};
use pawl_certificate::Hash;
use serde::de::DeserializeOwned;
use serde_json::{Value, json, value::RawValue};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout, timeout_at},
};
use tracing::warn;

use crate::{
    backend_handle::{BackendHandle, Grant},
    json_rpc::{RpcError, RpcResult, code, encode_result},
};

/// A call fails once no template has been granted for this long. That exceeds a reorg or a probe, so a
/// pool fails over only for an outage.
const HOLD_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// As at a node, new transactions end a long poll only after this time, and are then checked periodically.
const TRANSACTION_REFRESH_DELAY: Duration = Duration::from_secs(60);
const TRANSACTION_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The published grant while pawl imports the node's new tip, for which a template waits up to the timeout.
const IMPORTING: Grant = Err(TemplateRefusal::NodeNotSynchronized);
const IMPORT_TIMEOUT: Duration = Duration::from_millis(500);
/// A readiness check waits this long for a template, so that the switch to a new tip does not fail it.
const READINESS_TIMEOUT: Duration = Duration::from_secs(2);

/// The node's result. Fields that the gateway does not read pass unchanged.
struct Template {
    grant: TemplateGrant,
    fields: BTreeMap<String, Box<RawValue>>,
}

impl Template {
    fn parse_field<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        serde_json::from_str(self.fields.get(name)?.get()).ok()
    }

    /// Pool software copies `coinbaseaux.flags` into its coinbase script (BIP 22).
    fn add_coinbase_flags(&mut self, script: &[u8]) {
        let mut data: BTreeMap<String, String> =
            self.parse_field("coinbaseaux").unwrap_or_default();
        *data.entry("flags".into()).or_default() += &const_hex::encode(script);
        self.fields.insert("coinbaseaux".into(), encode_result(&data));
    }
}

pub(crate) struct TemplateSource {
    backend: BackendHandle,
    node_client: RpcClient,
    network: Network,
    /// Whether the newest granted template was current. Each such template counts as a change.
    is_template_current: watch::Sender<bool>,
}

impl TemplateSource {
    pub fn new(backend: BackendHandle, node_client: RpcClient, network: Network) -> Self {
        let node_client = node_client.with_budget(CallBudget::Templates);
        Self { backend, node_client, network, is_template_current: watch::Sender::new(false) }
    }

    /// `request` is the template request of BIP 22.
    pub async fn get_template(&self, mut request: Value) -> RpcResult {
        let long_poll_id = request.as_object_mut().and_then(|it| it.remove("longpollid"));
        let template = match long_poll_id.filter(|id| !id.is_null()) {
            Some(id) => self.wait_for_new_work(&request, &id).await?,
            None => self.wait_for_template(&request).await?,
        };
        Ok(encode_result(&template.fields))
    }

    /// Succeeds as soon as the gateway has a new template, which with `requires_lease` must be current.
    pub async fn check_readiness(&self, requires_lease: bool) -> Result<(), RpcError> {
        let request = json!({ "rules": get_template_rules(self.network) });
        let mut error = RpcError::unavailable("pawl does not answer");
        let mut is_current = self.is_template_current.subscribe();
        let retry_reads = async {
            let mut is_first_read = true;
            loop {
                error = match self.backend.decide_grant().await {
                    Ok(grant) if requires_lease && !grant.is_current() => {
                        RpcError::unavailable("pawl is not current, and may lack a certificate")
                    }
                    Ok(_) => {
                        if std::mem::take(&mut is_first_read) {
                            error = RpcError::unavailable("the enforcing node does not answer");
                        }
                        match self.read_template(&request).await {
                            Ok(_) => RpcError::unavailable(TemplateRefusal::NotCurrent),
                            Err(refusal) => refusal,
                        }
                    }
                    Err(refusal) => refusal,
                };
                sleep(RETRY_INTERVAL).await;
            }
        };
        // A pool's template counts too, so a check does not fail in the queue behind many of those.
        let wait_for_template = async {
            while is_current.changed().await.is_ok() && requires_lease && !*is_current.borrow() {}
        };
        let result = timeout(READINESS_TIMEOUT, async {
            tokio::select! {
                () = wait_for_template => {}
                () = retry_reads => {}
            }
        });
        result.await.map_err(|_| error)
    }

    /// A node's `long_poll_id` is the hash of the template's parent, followed by a counter of its mempool.
    async fn wait_for_new_work(
        &self,
        request: &Value,
        long_poll_id: &Value,
    ) -> Result<Template, RpcError> {
        let digits = long_poll_id.as_str().and_then(|id| id.get(..64));
        let Some(parent_hash) = digits.and_then(|it| const_hex::decode_to_array(it).ok()).map(Hash)
        else {
            let reason = "longpollid must be that of an earlier template";
            return Err(RpcError::new(code::INVALID_PARAMETER, reason));
        };
        let mut refresh_time = Instant::now() + TRANSACTION_REFRESH_DELAY;
        loop {
            let wait_for_change = self
                .backend
                .wait_for_grant(|grant| !grant.is_ok_and(|it| it.parent.hash == parent_hash));
            let is_refresh_due = timeout_at(refresh_time, wait_for_change).await.is_err();
            let template = self.wait_for_template(request).await?;
            if template.grant.parent.hash != parent_hash
                || is_refresh_due
                    && template.parse_field("longpollid").as_ref() != Some(long_poll_id)
            {
                return Ok(template);
            }
            if is_refresh_due {
                refresh_time = Instant::now() + TRANSACTION_CHECK_INTERVAL;
            }
        }
    }

    async fn wait_for_template(&self, request: &Value) -> Result<Template, RpcError> {
        let mut error = RpcError::unavailable("pawl or the enforcing node does not answer");
        let retry_reads = async {
            // The first attempt has the node build its template while pawl imports the new tip.
            let mut is_first_attempt = true;
            loop {
                let last_grant = self.backend.get_last_grant();
                let result = match (last_grant, std::mem::take(&mut is_first_attempt)) {
                    (Ok(_), _) | (IMPORTING, true) => self.read_template(request).await,
                    (Err(refusal), _) => Err(RpcError::unavailable(refusal)),
                };
                match result {
                    Err(refusal) if refusal.is_temporary() => error = refusal,
                    result => return result,
                }
                let wait_for_change = self.backend.wait_for_grant(|grant| *grant != last_grant);
                _ = timeout(RETRY_INTERVAL, wait_for_change).await;
            }
        };
        timeout(HOLD_TIMEOUT, retry_reads).await.unwrap_or_else(|_| {
            warn!(reason = error.message, "a miner gets no template");
            Err(RpcError::unavailable(error.message))
        })
    }

    async fn read_template(&self, request: &Value) -> Result<Template, RpcError> {
        let fields = self.node_client.call("getblocktemplate", [request]).await?;
        _ = timeout(IMPORT_TIMEOUT, self.backend.wait_for_grant(|it| *it != IMPORTING)).await;
        let grant = self.backend.decide_grant().await?;
        let mut template = Template { grant, fields };
        if template.parse_field("previousblockhash") != Some(NodeHash(grant.parent.hash)) {
            return Err(RpcError::unavailable(
                "the enforcing node's template is not on pawl's tip",
            ));
        }
        if let Some(signal) = grant.signal {
            template.add_coinbase_flags(&signal.to_script());
        }
        self.is_template_current.send_replace(grant.is_current());
        Ok(template)
    }
}
