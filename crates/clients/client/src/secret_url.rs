//! A URL that is safe to format.

use std::{convert::Infallible, fmt, str::FromStr, sync::Arc};

const REDACTED: &str = "***";
/// A shorter component of a URL, such as `v1` or `rpc`, also occurs in text by chance.
const MIN_SECRET_LENGTH: usize = 6;

/// A URL whose user information, path and query may hold a password or a key.
///
/// `Display` and `Debug` show only the scheme, host and port. Parsing accepts any text, because an
/// argument parser quotes a value that it refuses.
#[derive(Clone, PartialEq, Eq)]
pub struct SecretUrl(Arc<str>);

impl SecretUrl {
    pub fn new(url: &str) -> Self {
        Self(url.into())
    }

    /// Returns the complete URL, to connect to. Do not log it.
    pub fn expose_secret(&self) -> &str {
        &self.0
    }

    /// Returns `text`, such as a proxy's error message, without the secret components of this URL.
    pub fn redact_text(&self, text: &str) -> String {
        let UrlParts { user_info, resource, .. } = self.split_parts();
        let secrets = user_info.splitn(2, ':').chain(resource.split(['/', '?', '&', '#']));
        secrets
            .flat_map(|secret| {
                secret.split_once('=').map_or([secret, ""], |(_, value)| [secret, value])
            })
            .filter(|secret| secret.len() >= MIN_SECRET_LENGTH)
            .fold(text.into(), |text: String, secret| text.replace(secret, REDACTED))
    }

    fn split_parts(&self) -> UrlParts<'_> {
        let is_scheme = |text: &str| text.chars().all(|c| c.is_ascii_alphanumeric() || c == '+');
        let scheme_length = self.0.find("://").filter(|&end| is_scheme(&self.0[..end]));
        let (scheme, rest) = self.0.split_at(scheme_length.map_or(0, |end| end + "://".len()));
        let (user_info, rest) = rest.rsplit_once('@').unwrap_or(("", rest));
        let (hosts, resource) = rest.split_at(rest.find(['/', '?', '#']).unwrap_or(rest.len()));
        UrlParts { scheme, user_info, hosts, resource }
    }
}

/// The components of a URL that may be malformed.
struct UrlParts<'a> {
    /// Includes `://`.
    scheme: &'a str,
    /// The text before the last `@`.
    user_info: &'a str,
    /// One `host:port`, or several with commas between them.
    hosts: &'a str,
    /// The path, query and fragment.
    resource: &'a str,
}

fn is_host_and_port(text: &str, is_port_required: bool) -> bool {
    let host = match text.rsplit_once(':') {
        Some((host, port)) if port.parse::<u16>().is_ok() => host,
        _ if is_port_required => return false,
        _ => text,
    };
    let punctuation = if host.starts_with('[') { "[]:." } else { "-._%" };
    host.chars().all(|c| c.is_alphanumeric() || punctuation.contains(c))
}

impl fmt::Display for SecretUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let UrlParts { scheme, user_info, hosts, resource } = self.split_parts();
        // A delimiter before the `@` is part of a password, or else the `@` is part of a key.
        let is_ambiguous = user_info.contains(['/', '?', '#']);
        if is_ambiguous || !hosts.split(',').all(|host| is_host_and_port(host, scheme.is_empty())) {
            write!(formatter, "{scheme}{REDACTED}")
        } else if matches!(resource, "" | "/") {
            write!(formatter, "{scheme}{hosts}")
        } else {
            write!(formatter, "{scheme}{hosts}/{REDACTED}")
        }
    }
}

impl fmt::Debug for SecretUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for SecretUrl {
    type Err = Infallible;

    fn from_str(url: &str) -> Result<Self, Infallible> {
        Ok(Self::new(url))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_scheme_host_and_port_are_formatted() {
        for (url, expected) in [
            ("http://127.0.0.1:7401/", "http://127.0.0.1:7401"),
            ("127.0.0.1:7401", "127.0.0.1:7401"),
            ("https://user:secret@[::1]:1", "https://[::1]:1"),
            ("https://secret@node.example", "https://node.example"),
            ("https://user:se@cret@node.example", "https://node.example"),
            ("https://node.example/v1/secret", "https://node.example/***"),
            ("https://node.example?key=secret", "https://node.example/***"),
            ("https://node.example#secret", "https://node.example/***"),
            ("postgres://user:secret@a:1,b:2/name", "postgres://a:1,b:2/***"),
            ("https://user:12/secret@node.example", "https://***"),
            ("https://node.example?key=a@secret", "https://***"),
            ("https://node.example\\secret", "https://***"),
            ("https://user:secret", "https://***"),
            ("user:secret://@node.example", "***"),
            ("password=secret", "***"),
            ("secret", "***"),
        ] {
            let url = SecretUrl::new(url);
            assert_eq!([format!("{url}"), format!("{url:?}")], [expected; 2]);
        }
    }

    #[test]
    fn secrets_that_a_server_quotes_are_redacted() {
        let url = SecretUrl::new("http://a:password@node.example/v1/path-key?api_key=query-key");
        let text = url.redact_text("v1 of node.example: password, path-key, api_key query-key");
        assert_eq!(text, "v1 of node.example: ***, ***, api_key ***");
    }
}
