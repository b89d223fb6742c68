//! The addresses that a node dials first.

use std::{future::pending, net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::{net::lookup_host, task::JoinSet, time::timeout};
use tracing::warn;

const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(10);
/// A start waits this long for the first lookup, which then continues in the background.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_RESOLUTION_INTERVAL: Duration = Duration::from_secs(10);

/// An IP address or host name, and a port.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct BootstrapAddress(String);

pub(crate) fn is_dialable(address: &SocketAddr) -> bool {
    address.port() != 0 && !address.ip().is_unspecified()
}

/// Refuses a name without a letter, such as `10.0.1`, which the resolver would read as `10.0.0.1`.
fn is_host_name(host: &str) -> bool {
    host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
        && host.bytes().any(|byte| byte.is_ascii_alphabetic())
}

impl TryFrom<String> for BootstrapAddress {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let is_valid = match text.parse() {
            Ok(address) => is_dialable(&address),
            Err(_) => text.split_once(':').is_some_and(|(host, port)| {
                is_host_name(host) && port.parse::<u16>().is_ok_and(|port| port != 0)
            }),
        };
        if !is_valid {
            return Err(format!("{text:?} is not HOST:PORT with a specific host and port"));
        }
        Ok(Self(text))
    }
}

impl AsRef<str> for BootstrapAddress {
    fn as_ref(&self) -> &str {
        &self.0
    }
}

impl From<SocketAddr> for BootstrapAddress {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

/// Resolves `addresses` concurrently. Logs each failure.
async fn resolve_addresses(addresses: Vec<BootstrapAddress>) -> Vec<SocketAddr> {
    let lookups = JoinSet::from_iter(addresses.into_iter().map(|address| async move {
        let lookup =
            async { anyhow::Ok(timeout(RESOLUTION_TIMEOUT, lookup_host(&address.0)).await??) };
        lookup.await.map(Vec::from_iter).unwrap_or_else(|error| {
            warn!(address = address.0, %error, "cannot resolve a bootstrap address");
            Vec::new()
        })
    }));
    lookups.join_all().await.into_iter().flatten().filter(is_dialable).collect()
}

/// Resolves the bootstrap addresses at the start, and again while the node has no lease.
pub(crate) struct BootstrapResolver {
    /// Empty unless at least one is a host name.
    addresses: Vec<BootstrapAddress>,
    resolve_at: Duration,
    lookup: JoinSet<Vec<SocketAddr>>,
}

impl BootstrapResolver {
    /// Also returns the addresses to dial first. A failed or slow lookup does not prevent the start,
    /// because the node may reach the members whose addresses it has stored.
    pub async fn start(addresses: &[BootstrapAddress]) -> (Self, Vec<SocketAddr>) {
        let literals =
            Vec::from_iter(addresses.iter().filter_map(|address| address.0.parse().ok()));
        let mut resolver = Self {
            addresses: if literals.len() < addresses.len() {
                addresses.to_vec()
            } else {
                Vec::new()
            },
            resolve_at: Duration::ZERO,
            lookup: JoinSet::new(),
        };
        resolver.request_lookup(Duration::ZERO);
        match timeout(STARTUP_TIMEOUT, resolver.lookup.join_next()).await {
            Ok(Some(Ok(resolved))) => (resolver, resolved),
            _ => (resolver, literals),
        }
    }

    /// Starts a lookup, unless the last one is recent. `now` is the time since start-up.
    pub fn request_lookup(&mut self, now: Duration) {
        if now >= self.resolve_at && !self.addresses.is_empty() {
            self.resolve_at = now + MIN_RESOLUTION_INTERVAL;
            self.lookup.spawn(resolve_addresses(self.addresses.clone()));
        }
    }

    /// Returns the result of the next lookup that finds an address. Cancel-safe.
    pub async fn wait_for_addresses(&mut self) -> Vec<SocketAddr> {
        while let Some(result) = self.lookup.join_next().await {
            if let Ok(addresses) = result
                && !addresses.is_empty()
            {
                return addresses;
            }
        }
        pending().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn resolve_texts(texts: &[&str]) -> Vec<SocketAddr> {
        let addresses = texts.iter().map(|text| text.to_string().try_into().unwrap());
        BootstrapResolver::start(&Vec::from_iter(addresses)).await.1
    }

    #[tokio::test]
    async fn host_name_resolves() {
        let resolved = resolve_texts(&["localhost:7400", "[::1]:7402"]).await;
        for expected in ["127.0.0.1:7400", "[::1]:7402"] {
            assert!(resolved.contains(&expected.parse().unwrap()), "{resolved:?}");
        }
    }

    #[tokio::test]
    async fn addresses_are_resolved_again_at_a_bounded_rate() {
        let addresses =
            ["localhost:7400", "127.0.0.1:7402"].map(|text| BootstrapAddress(text.into()));
        let (mut resolver, _) = BootstrapResolver::start(&addresses).await;
        for (seconds, lookup_count) in [(9, 0), (10, 1), (19, 1), (20, 2)] {
            resolver.request_lookup(Duration::from_secs(seconds));
            assert_eq!(resolver.lookup.len(), lookup_count, "after {seconds} s");
        }
        let resolved = resolver.wait_for_addresses().await;
        assert!(resolved.iter().any(|address| address.port() == 7400));
        assert!(resolved.iter().any(|address| address.port() == 7402));
        let (mut resolver, _) = BootstrapResolver::start(&addresses[1..]).await;
        resolver.request_lookup(Duration::from_secs(60));
        assert!(resolver.lookup.is_empty());
    }

    /// The resolver refuses an empty label without sending a query.
    #[tokio::test]
    async fn failed_lookup_leaves_the_other_addresses() {
        let resolved = resolve_texts(&["a..invalid:7400", "127.0.0.1:7402"]).await;
        assert_eq!(resolved, ["127.0.0.1:7402".parse().unwrap()]);
        assert_eq!(resolve_texts(&["a..invalid:7400"]).await, []);
    }
}
