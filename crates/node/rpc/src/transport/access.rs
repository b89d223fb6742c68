//! Refuses the requests of other sites' web pages, by their `Origin` and, after DNS rebinding, `Host`.

use std::net::IpAddr;

use http::{HeaderMap, Uri, header, uri::Authority};
use serde::{Deserialize, Serialize};

const WILDCARD: &str = "*";

#[derive(Debug, thiserror::Error)]
#[error("{value:?} is neither \"*\" nor {expected}")]
pub struct PatternError {
    value: String,
    expected: &'static str,
}

/// A host name without a port, or `*`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct AllowedHost(String);

impl TryFrom<String> for AllowedHost {
    type Error = PatternError;

    fn try_from(value: String) -> Result<Self, PatternError> {
        if value == WILDCARD || parse_authority(&value).is_some_and(|name| name.host() == value) {
            return Ok(Self(value));
        }
        Err(PatternError {
            value,
            expected: "a host name without a port, such as \"rpc.example.com\"",
        })
    }
}

/// A scheme, host and optional port, or `*`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct AllowedOrigin(String);

impl TryFrom<String> for AllowedOrigin {
    type Error = PatternError;

    fn try_from(value: String) -> Result<Self, PatternError> {
        match parse_origin(&value) {
            Some((scheme, authority)) => Ok(Self(format!("{scheme}://{authority}"))),
            None if value == WILDCARD => Ok(Self(value)),
            None => Err(PatternError {
                value,
                expected: "an origin such as \"https://app.example.com\"",
            }),
        }
    }
}

fn parse_authority(text: &str) -> Option<Authority> {
    text.parse().ok().filter(|_| !text.contains(['@', '*']))
}

fn strip_default_port<'a>(scheme: &str, authority: &'a str) -> &'a str {
    authority.strip_suffix(if scheme == "https" { ":443" } else { ":80" }).unwrap_or(authority)
}

/// Returns the scheme and the authority, without a default port.
fn parse_origin(text: &str) -> Option<(String, String)> {
    let uri = text.parse::<Uri>().ok().filter(|uri| uri.path() == "/" && uri.query().is_none())?;
    let (scheme, authority) = (uri.scheme_str()?, parse_authority(uri.authority()?.as_str())?);
    Some((scheme.into(), strip_default_port(scheme, authority.as_str()).into()))
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub(super) enum AccessError {
    #[error("Host {0:?} is not in this node's rpc.allowed_hosts")]
    Host(String),
    #[error("Origin {0:?} is not in this node's rpc.allowed_origins")]
    Origin(String),
}

pub(super) struct AccessPolicy {
    pub hosts: Vec<AllowedHost>,
    pub origins: Vec<AllowedOrigin>,
}

impl AccessPolicy {
    /// `is_loopback` says whether the connection arrived on a loopback address.
    pub fn check_headers(&self, headers: &HeaderMap, is_loopback: bool) -> Result<(), AccessError> {
        let iter_values = |name| {
            headers.get_all(name).into_iter().map(|value| String::from_utf8_lossy(value.as_bytes()))
        };
        // Browsers send `Origin` with every call. Other clients reach a remote node by any name.
        if (is_loopback || headers.contains_key(header::ORIGIN))
            && let Some(host) = iter_values(header::HOST).find(|host| !self.allows_host(host))
        {
            return Err(AccessError::Host(host.into()));
        }
        let host = iter_values(header::HOST).next().unwrap_or_default();
        match iter_values(header::ORIGIN).find(|origin| !self.allows_origin(origin, &host)) {
            Some(origin) => Err(AccessError::Origin(origin.into())),
            None => Ok(()),
        }
    }

    fn allows_host(&self, host: &str) -> bool {
        parse_authority(host).is_some_and(|authority| {
            let name = authority.host();
            let mut patterns = self.hosts.iter().map(|host| host.0.as_str()).chain(["localhost"]);
            name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
                || patterns.any(|pattern| pattern == WILDCARD || pattern.eq_ignore_ascii_case(name))
        })
    }

    fn allows_origin(&self, origin: &str, host: &str) -> bool {
        let is_listed =
            |text: &str| self.origins.iter().any(|entry| entry.0.eq_ignore_ascii_case(text));
        is_listed(WILDCARD)
            || parse_origin(origin).is_some_and(|(scheme, authority)| {
                authority.eq_ignore_ascii_case(strip_default_port(&scheme, host))
                    || is_listed(&format!("{scheme}://{authority}"))
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unlisted_name_of_a_remote_node_is_refused_only_to_browsers() {
        let policy = AccessPolicy { hosts: Vec::new(), origins: Vec::new() };
        let mut headers = HeaderMap::from_iter([(header::HOST, "node.test:7401".parse().unwrap())]);
        assert_eq!(policy.check_headers(&headers, false), Ok(()));
        headers.insert(header::ORIGIN, "http://node.test:7401".parse().unwrap());
        assert_eq!(
            policy.check_headers(&headers, false),
            Err(AccessError::Host("node.test:7401".into()))
        );
    }

    #[test]
    fn patterns_that_could_never_match_are_refused() {
        for host in ["", "a.test:7401", "https://a.test", "*.a.test", "user@a.test"] {
            assert!(AllowedHost::try_from(host.to_owned()).is_err(), "{host}");
        }
        for origin in ["", "a.test", "null", "https://a.test/page", "https://*.a.test"] {
            assert!(AllowedOrigin::try_from(origin.to_owned()).is_err(), "{origin}");
        }
    }
}
