//! Connects to a PostgreSQL URL, with verified TLS unless the server is on this machine.

use std::{
    net::{IpAddr, ToSocketAddrs},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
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

use crate::failure::{TemporaryFailure, is_temporary_failure};

const DEFAULT_PORT: u16 = 5432;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A primary that loses power sends no reset. TCP's defaults notice that after 15 minutes to 2 hours.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// Returns a connection to the first server of `url` that accepts writes.
pub(crate) fn connect_client(url: &str) -> Result<Client> {
    let ConnectionSettings { common, servers, root_file } = parse_url(url)?;
    let (mut failures, mut is_temporary) = (Vec::new(), false);
    for (host_number, server) in (1..).zip(servers) {
        let results: Vec<_> = match server.resolve_addresses(&common) {
            Ok(configs) => configs.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(TemporaryFailure(format!("{error:#}")).into())],
        };
        for config in results {
            match config.and_then(|config| connect_with_timeout(config, root_file.clone())) {
                Ok(client) => {
                    failures
                        .iter()
                        .for_each(|failure| tracing::warn!("skipped database {failure}"));
                    return Ok(client);
                }
                // The host name of a malformed URL may be part of its password.
                Err(error) => {
                    is_temporary |= is_temporary_failure(&error);
                    failures.push(format!("host {host_number}: {error:#}"));
                }
            }
        }
    }
    let message = failures.join("; ");
    Err(if is_temporary { TemporaryFailure(message).into() } else { anyhow!(message) })
}

/// The `postgres` crate applies `connect_timeout` to the TCP handshake alone, and cannot be
/// interrupted. The thread of a silent server remains until that server closes the connection.
fn connect_with_timeout(config: Config, root_file: Option<String>) -> Result<Client> {
    let timeout = config.get_connect_timeout().copied().unwrap_or(CONNECT_TIMEOUT);
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || sender.send(connect_server(&config, root_file)).ok());
    receiver
        .recv_timeout(timeout)
        .map_err(|_| TemporaryFailure(format!("no response within {timeout:?}")))?
}

fn connect_server(config: &Config, root_file: Option<String>) -> Result<Client> {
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

struct ConnectionSettings {
    /// Names no server.
    common: Config,
    servers: Vec<Server>,
    /// The value of `sslrootcert`.
    root_file: Option<String>,
}

struct Server {
    host: Host,
    /// The value of `hostaddr`.
    address: Option<IpAddr>,
    port: u16,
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

    fn is_local(&self) -> bool {
        let is_local_host = match &self.host {
            Host::Unix(_) => true,
            Host::Tcp(name) => {
                name == "localhost" || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
            }
        };
        is_local_host && self.address.is_none_or(|address| address.is_loopback())
    }
}

/// Each of the `authority_host_count` hosts before the path has a port, which `port` overrides.
fn list_servers(config: &Config, authority_host_count: usize) -> Result<Vec<Server>> {
    let (addresses, ports) = (config.get_hostaddrs(), config.get_ports());
    let ports = ports.get(authority_host_count..).filter(|rest| !rest.is_empty()).unwrap_or(ports);
    let mut hosts = config.get_hosts().to_vec();
    if hosts.is_empty() {
        hosts.extend(addresses.iter().map(|address| Host::Tcp(address.to_string())));
    }
    let (host_count, address_count, port_count) = (hosts.len(), addresses.len(), ports.len());
    ensure!(host_count > 0, "the URL names no host");
    ensure!(
        [0, host_count].contains(&address_count) && [0, 1, host_count].contains(&port_count),
        "the URL has {host_count} hosts, but {address_count} values of hostaddr and {port_count} ports"
    );
    let create_server = |(index, host): (usize, Host)| Server {
        host,
        address: addresses.get(index).copied(),
        port: ports.get(index).or(ports.first()).copied().unwrap_or(DEFAULT_PORT),
    };
    Ok(hosts.into_iter().enumerate().map(create_server).collect())
}

/// The `postgres` crate parses neither `sslrootcert` nor the verifying values of `sslmode`, and
/// cannot remove a host from its settings.
fn parse_url(url: &str) -> Result<ConnectionSettings> {
    let url = url.split_once("://").map_or(url, |(_scheme, rest)| rest);
    // A password may contain a question mark.
    let (credentials, location) = url.split_at(url.find('@').map_or(0, |index| index + 1));
    let (location, query) = location.split_once('?').unwrap_or((location, ""));
    ensure!(!location.contains('@'), "the URL has a second \"@\"; write it as %40");
    let (hosts, path) = location.split_at(location.find('/').unwrap_or(location.len()));
    let (mut mode, mut root_file) = (None, None);
    let (mut server_parameters, mut other_parameters) = (Vec::new(), Vec::new());
    for parameter in query.split('&') {
        match parameter.split_once('=') {
            Some(("sslmode", value)) => mode = Some(value),
            Some(("sslrootcert", value)) => {
                root_file = Some(percent_decode_str(value).decode_utf8()?.into_owned());
            }
            Some(("host" | "hostaddr" | "port", _)) => server_parameters.push(parameter),
            _ => other_parameters.push(parameter),
        }
    }
    let servers = list_servers(
        &format!("postgres://{hosts}?{}", server_parameters.join("&")).parse()?,
        hosts.split_terminator(',').count(),
    )?;
    let mut config: Config =
        format!("postgres://{credentials}{path}?{}", other_parameters.join("&")).parse()?;
    config.ssl_mode(match mode {
        None if root_file.is_none() && servers.iter().all(Server::is_local) => SslMode::Disable,
        None | Some("require" | "verify-ca" | "verify-full") => SslMode::Require,
        Some("disable") => SslMode::Disable,
        Some(_) => bail!("sslmode is not supported, expected verify-full or disable"),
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
    Ok(ConnectionSettings { common: config, servers, root_file })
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
            assert_eq!(parse_url(url).unwrap().common.get_ssl_mode(), expected, "{url}");
        }
        assert!(parse_url("postgres://localhost/a?sslmode=prefer").is_err());
    }

    #[test]
    fn tcp_timeouts_are_short_unless_the_url_sets_them() {
        for (query, timeout, idle) in
            [("", 30, 10), ("?tcp_user_timeout=5000&keepalives_idle=2", 5, 2)]
        {
            let config = parse_url(&format!("postgres://localhost/a{query}")).unwrap().common;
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
