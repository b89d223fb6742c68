//! Connects to a PostgreSQL URL, with verified TLS unless the server is on this machine.

use std::{net::IpAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;
use postgres::{
    Client, Config, NoTls,
    config::{Host, SslMode, TargetSessionAttrs},
};
use rustls::{
    ClientConfig, RootCertStore,
    crypto::ring,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio_postgres_rustls::MakeRustlsConnect;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A primary that loses power sends no reset. TCP's defaults notice that after 15 minutes to 2 hours.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) fn connect_client(url: &str) -> Result<Client> {
    let (config, root_file) = parse_url(url)?;
    if config.get_ssl_mode() == SslMode::Disable {
        return Ok(config.connect(NoTls)?);
    }
    #[allow(deprecated, reason = "post-quantum key exchange would need a second crypto library")]
    let mut tls = ClientConfig::builder_with_provider(Arc::new(ring::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(load_roots(root_file.as_deref())?)
        .with_no_client_auth();
    tls.alpn_protocols = vec![b"postgresql".to_vec()];
    (config.connect(MakeRustlsConnect::new(tls)))
        .context("with sslmode=verify-full, which checks the certificate against sslrootcert")
}

/// Returns the settings and `sslrootcert`. The `postgres` crate parses neither that parameter nor
/// the verifying values of `sslmode`.
fn parse_url(url: &str) -> Result<(Config, Option<String>)> {
    // A password may contain a question mark.
    let (credentials, location) = url.split_at(url.find('@').unwrap_or(0));
    let (location, query) = location.split_once('?').unwrap_or((location, ""));
    let (mut mode, mut root_file, mut other_parameters) = (None, None, Vec::new());
    for parameter in query.split('&') {
        match parameter.split_once('=') {
            Some(("sslmode", value)) => mode = Some(value),
            Some(("sslrootcert", value)) => {
                root_file = Some(percent_decode_str(value).decode_utf8()?.into_owned());
            }
            _ => other_parameters.push(parameter),
        }
    }
    let mut config: Config =
        format!("{credentials}{location}?{}", other_parameters.join("&")).parse()?;
    config.ssl_mode(match mode {
        None if root_file.is_none() && is_local(&config) => SslMode::Disable,
        None | Some("require" | "verify-ca" | "verify-full") => SslMode::Require,
        Some("disable") => SslMode::Disable,
        Some(other) => bail!("sslmode is {other:?}, expected verify-full or disable"),
    });
    if config.get_connect_timeout().is_none() {
        config.connect_timeout(CONNECT_TIMEOUT);
    }
    if config.get_tcp_user_timeout().is_none() {
        config.tcp_user_timeout(SILENCE_TIMEOUT);
    }
    if config.get_keepalives_idle() == Config::new().get_keepalives_idle() {
        config.keepalives_idle(KEEPALIVE_INTERVAL);
    }
    if config.get_keepalives_interval().is_none() {
        config.keepalives_interval(KEEPALIVE_INTERVAL);
    }
    // Of several hosts, only the primary is of any use.
    config.target_session_attrs(TargetSessionAttrs::ReadWrite);
    Ok((config, root_file))
}

fn is_local(config: &Config) -> bool {
    let is_local_host = |host: &Host| match host {
        Host::Unix(_) => true,
        Host::Tcp(name) => {
            name == "localhost" || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
        }
    };
    config.get_hosts().iter().all(is_local_host)
        && config.get_hostaddrs().iter().all(IpAddr::is_loopback)
}

fn load_roots(root_file: Option<&str>) -> Result<RootCertStore> {
    let certificates = match root_file {
        None | Some("system") => rustls_native_certs::load_native_certs().certs,
        Some(path) => (CertificateDer::pem_file_iter(path).and_then(Iterator::collect))
            .with_context(|| format!("cannot read sslrootcert {path}"))?,
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    ensure!(
        !roots.is_empty(),
        "sslrootcert {} holds no certificate",
        root_file.unwrap_or("system")
    );
    Ok(roots)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_local_server_defaults_to_plain_text() {
        for (url, expected) in [
            ("postgres://db.example.org/a", SslMode::Require),
            ("postgres://localhost,192.0.2.1/a", SslMode::Require),
            ("postgres://localhost/a?hostaddr=192.0.2.1", SslMode::Require),
            ("postgres://localhost/a?sslrootcert=ca.pem", SslMode::Require),
            ("postgres://u:p?w@localhost/a?user=b&sslmode=verify-full&port=1", SslMode::Require),
            ("postgres://db.example.org/a?sslmode=disable", SslMode::Disable),
            ("postgres://u:p?w@localhost/a", SslMode::Disable),
            ("postgres://[::1]/a", SslMode::Disable),
            ("postgres:///a?host=/run/postgresql", SslMode::Disable),
        ] {
            assert_eq!(parse_url(url).unwrap().0.get_ssl_mode(), expected, "{url}");
        }
        assert!(parse_url("postgres://localhost/a?sslmode=prefer").is_err());
    }

    #[test]
    fn tcp_timeouts_are_short_unless_the_url_sets_them() {
        for (query, timeout, idle) in
            [("", 30, 10), ("?tcp_user_timeout=5000&keepalives_idle=2", 5, 2)]
        {
            let (config, _) = parse_url(&format!("postgres://localhost/a{query}")).unwrap();
            assert_eq!(config.get_tcp_user_timeout(), Some(&Duration::from_secs(timeout)));
            assert_eq!(config.get_keepalives_idle(), Duration::from_secs(idle));
        }
    }

    #[test]
    #[ignore = "needs PAWL_TEST_POSTGRES_TCP_URL and PAWL_TEST_POSTGRES_CA"]
    fn tls_verifies_the_authority_and_the_host_name() {
        let [url, root_file] = ["PAWL_TEST_POSTGRES_TCP_URL", "PAWL_TEST_POSTGRES_CA"]
            .map(|name| std::env::var(name).expect(name));
        let query_encryption = |url: &str| -> Result<bool> {
            let query = "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()";
            Ok(connect_client(url)?.query_one(query, &[])?.get(0))
        };
        let trusted_url = format!("{url}?sslrootcert={root_file}");
        assert!(query_encryption(&trusted_url).unwrap());
        assert!(!query_encryption(&url).unwrap());
        for (url, expected) in [
            (format!("{url}?sslmode=require"), "UnknownIssuer"),
            (trusted_url.replace("localhost", "127.0.0.1"), "not valid for name"),
        ] {
            let error = format!("{:#}", query_encryption(&url).unwrap_err());
            assert!(error.contains(expected), "{error}");
        }
    }
}
