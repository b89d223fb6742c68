//! Connects to a PostgreSQL URL, with verified TLS unless the server is on this machine.

use std::{env, net::ToSocketAddrs, sync::Arc};

use anyhow::{Context, Result, anyhow, ensure};
use rustls::{
    ClientConfig, RootCertStore,
    crypto::ring,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio_postgres::{
    Config, NoTls,
    config::{Host, SslMode},
};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::{
    failure::{TemporaryFailure, is_temporary_failure},
    postgres_session::{ServerIdentity, Session},
    postgres_url::{ConnectionSettings, Server, parse_url},
};

/// Returns a session with the server of `url` that has the `required` identity. Without one, selects the server
/// that accepts writes. If a former primary still does, selects its successor.
pub(crate) fn connect_session(url: &str, required: Option<&ServerIdentity>) -> Result<Session> {
    let ConnectionSettings { common, servers, root_file } =
        parse_url(url, env::var("PGPASSWORD").ok())?;
    let (mut failures, mut is_temporary, mut selected) = (Vec::new(), false, None::<Session>);
    for (host_number, server) in (1..).zip(servers) {
        let results: Vec<_> = match server.resolve_addresses(&common) {
            Ok(configs) => configs.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(TemporaryFailure(format!("{error:#}")).into())],
        };
        for config in results {
            let result = config.and_then(|config| connect_server(&config, root_file.as_deref()));
            match (result, &selected) {
                (Ok(session), _) if required == Some(&session.identity) => return Ok(session),
                (Ok(_), _) if required.is_some() => {
                    is_temporary = true;
                    failures.push(format!("host {host_number}: crediting uses another server"));
                }
                (Ok(session), None) => selected = Some(session),
                (Ok(session), Some(earlier))
                    if session.identity.is_successor_of(&earlier.identity) =>
                {
                    tracing::warn!(
                        "a former primary before database host {host_number} accepts writes; stop it"
                    );
                    selected = Some(session);
                }
                (_, Some(_)) => {}
                // The host name of a malformed URL may be part of its password.
                (Err(error), None) => {
                    is_temporary |= is_temporary_failure(&error);
                    failures.push(format!("host {host_number}: {error:#}"));
                }
            }
        }
    }
    if let Some(session) = selected {
        failures.iter().for_each(|failure| tracing::warn!("skipped database {failure}"));
        return Ok(session);
    }
    let message = failures.join("; ");
    Err(if is_temporary { TemporaryFailure(message).into() } else { anyhow!(message) })
}

pub(crate) fn create_tls_config(roots: RootCertStore) -> Result<ClientConfig> {
    #[allow(deprecated, reason = "post-quantum key exchange would need a second crypto library")]
    let builder = ClientConfig::builder_with_provider(Arc::new(ring::default_provider()));
    Ok(builder
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth())
}

fn connect_server(config: &Config, root_file: Option<&str>) -> Result<Session> {
    if config.get_ssl_mode() == SslMode::Disable {
        return Session::connect(config, NoTls);
    }
    let mut tls = create_tls_config(load_roots(root_file)?)?;
    tls.alpn_protocols = vec![b"postgresql".to_vec()];
    Session::connect(config, MakeRustlsConnect::new(tls)).map_err(|error| {
        // libpq also accepts an authority's own certificate, version 1, and a name in the subject.
        let advice = match format!("{error:#}").contains("invalid peer certificate") {
            true => "; it needs version 3, CA:FALSE and the host name as a subjectAltName",
            false => "",
        };
        error.context(format!(
            "with sslmode=verify-full, which checks the certificate against sslrootcert{advice}"
        ))
    })
}

impl Server {
    /// Returns a copy of `common` for each address of this server.
    fn resolve_addresses(&self, common: &Config) -> Result<Vec<Config>> {
        let mut config = common.clone();
        config.port(self.port);
        let name = match &self.host {
            Host::Unix(path) => return Ok(vec![config.host_path(path).clone()]),
            Host::Tcp(name) => name,
        };
        config.host(name);
        let addresses = match self.address {
            Some(address) => vec![address],
            None => {
                (name.as_str(), self.port).to_socket_addrs()?.map(|socket| socket.ip()).collect()
            }
        };
        Ok(addresses.into_iter().map(|address| config.clone().hostaddr(address).clone()).collect())
    }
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
    #[ignore = "needs PAWL_TEST_POSTGRES_TCP_URL and PAWL_TEST_POSTGRES_CA"]
    fn tls_verifies_the_authority_and_the_host_name() {
        let [url, root_file] = ["PAWL_TEST_POSTGRES_TCP_URL", "PAWL_TEST_POSTGRES_CA"]
            .map(|name| std::env::var(name).expect(name));
        let query_encryption = |url: &str| -> Result<bool> {
            let query = "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()";
            let mut session = connect_session(url, None)?;
            Ok(session.call_client(async |client| client.query_one(query, &[]).await)?.get(0))
        };
        let trusted_url = format!("{url}?sslrootcert={root_file}");
        assert!(query_encryption(&trusted_url).unwrap());
        assert!(!query_encryption(&url).unwrap());
        for (url, expected) in [
            (format!("{url}?sslmode=require"), "UnknownIssuer"),
            (trusted_url.replace("localhost", "127.0.0.1"), "not valid for name"),
        ] {
            let error = format!("{:#}", query_encryption(&url).unwrap_err());
            assert!(error.contains(expected) && error.contains("subjectAltName"), "{error}");
        }
    }
}
