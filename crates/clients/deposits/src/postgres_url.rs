//! Parses a PostgreSQL URL as libpq does. The `tokio-postgres` crate's parser differs from that.
//!
//! No error quotes a value or an unknown name, because it may be part of a password.

use std::{collections::BTreeMap, net::IpAddr, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use percent_encoding::percent_decode_str;
use tokio_postgres::{
    Config,
    config::{Host, SslMode, TargetSessionAttrs},
};

const DEFAULT_PORT: u16 = 5432;
const DEFAULT_SOCKET_DIRECTORY: &str = "/var/run/postgresql";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A primary that loses power sends no reset. TCP's defaults notice that after 15 minutes to 2 hours.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// The parameters that the `postgres` crate reads as libpq does.
const FORWARDED_PARAMETERS: [&str; 13] = [
    "application_name",
    "channel_binding",
    "connect_timeout",
    "dbname",
    "keepalives",
    "keepalives_idle",
    "keepalives_interval",
    "keepalives_retries",
    "options",
    "password",
    "sslnegotiation",
    "tcp_user_timeout",
    "user",
];
/// These change nothing for a client that has no GSSAPI, sends only UTF-8 and must reach the primary.
const IGNORED_PARAMETERS: [&str; 5] = [
    "client_encoding",
    "fallback_application_name",
    "load_balance_hosts",
    "sslcompression",
    "sslsni",
];
const UNSUPPORTED_PARAMETERS: [&str; 8] = [
    "passfile",
    "require_auth",
    "requirepeer",
    "service",
    "sslcert",
    "sslcrl",
    "sslkey",
    "sslpassword",
];

pub(crate) struct ConnectionSettings {
    /// Names no server.
    pub common: Config,
    pub servers: Vec<Server>,
    /// The value of `sslrootcert`.
    pub root_file: Option<String>,
}

pub(crate) struct Server {
    pub host: Host,
    /// The value of `hostaddr`.
    pub address: Option<IpAddr>,
    pub port: u16,
}

impl Server {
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

type Parameters = BTreeMap<String, String>;

/// Returns the decoded parameters of `url`. A later one replaces an earlier one, and an empty one is unset.
fn split_url(url: &str) -> Result<Parameters> {
    let url = url.split_once("://").map_or(url, |(_scheme, rest)| rest);
    // The credentials end at an `@` before the first `/`, so a password may contain a `?`.
    let (credentials, rest) =
        url.split_once('@').filter(|(text, _)| !text.contains('/')).unwrap_or(("", url));
    let (user, password) = credentials.split_once(':').unwrap_or((credentials, ""));
    let (location, query) = rest.split_once('?').unwrap_or((rest, ""));
    let (authority, database) = location.split_once('/').unwrap_or((location, ""));
    ensure!(
        !location.contains('@'),
        "the URL has an \"@\" after its credentials; in a password, write \"@\" as %40 and \"/\" as %2F"
    );
    let split_server = |server| {
        let bracketed = str::strip_prefix(server, '[').and_then(|rest| rest.split_once(']'));
        let (host, port) = bracketed.or(server.split_once(':')).unwrap_or((server, ""));
        (host, port.trim_start_matches(':'))
    };
    let (hosts, ports): (Vec<_>, Vec<_>) = authority.split(',').map(split_server).unzip();
    let (hosts, ports) = (hosts.join(","), ports.join(","));
    let mut pairs = vec![
        ("user", user),
        ("password", password),
        ("host", &hosts),
        ("port", &ports),
        ("dbname", database),
    ];
    for parameter in query.split('&').filter(|parameter| !parameter.is_empty()) {
        pairs.push(parameter.split_once('=').context("a parameter of the URL has no \"=\"")?);
    }
    let decode_text = |text| anyhow::Ok(percent_decode_str(text).decode_utf8()?.into_owned());
    let mut parameters = Parameters::new();
    for (name, value) in pairs {
        let (name, value) = match (decode_text(name)?, decode_text(value)?) {
            (name, value) if name == "ssl" && value == "true" => {
                ("sslmode".into(), "require".into())
            }
            (name, value) if name == "keepalives_count" => ("keepalives_retries".into(), value),
            pair => pair,
        };
        parameters.insert(name, value);
    }
    parameters.retain(|_, value| !value.is_empty());
    Ok(parameters)
}

fn take_servers(parameters: &mut Parameters) -> Result<Vec<Server>> {
    let [hosts, addresses, ports] = ["host", "hostaddr", "port"].map(|name| {
        parameters
            .remove(name)
            .map_or(Vec::new(), |list| list.split(',').map(String::from).collect())
    });
    let (host_count, address_count, port_count) = (hosts.len(), addresses.len(), ports.len());
    let server_count = host_count.max(address_count).max(1);
    ensure!(
        [host_count, address_count].iter().all(|count| [0, server_count].contains(count))
            && [0, 1, server_count].contains(&port_count),
        "the URL has {host_count} hosts, but {address_count} values of hostaddr and {port_count} ports"
    );
    let create_server = |index: usize| {
        let get_entry = |list: &[String]| {
            list.get(index % list.len().max(1)).filter(|it| !it.is_empty()).cloned()
        };
        let name =
            get_entry(&hosts).or(get_entry(&addresses)).unwrap_or(DEFAULT_SOCKET_DIRECTORY.into());
        Ok(Server {
            host: if name.starts_with('/') { Host::Unix(name.into()) } else { Host::Tcp(name) },
            address: get_entry(&addresses).map(|it| it.parse()).transpose().context("hostaddr")?,
            port: get_entry(&ports).map_or(Ok(DEFAULT_PORT), |it| it.parse()).context("port")?,
        })
    };
    (0..server_count).map(create_server).collect()
}

fn create_config(parameters: &Parameters) -> Result<Config> {
    let mut text = String::new();
    for (name, value) in parameters {
        match (name.as_str(), value.as_str()) {
            (name, _) if FORWARDED_PARAMETERS.contains(&name) => {
                text += &format!("{name}='{}' ", value.replace('\\', "\\\\").replace('\'', "\\'"));
            }
            (name, _) if IGNORED_PARAMETERS.contains(&name) => {}
            ("gssencmode", "disable" | "prefer")
            | ("target_session_attrs", "any" | "primary" | "read-write" | "prefer-standby") => {}
            ("gssencmode", _) => bail!("gssencmode is not supported, expected disable or prefer"),
            ("target_session_attrs", _) => {
                bail!("target_session_attrs must allow the primary, which takes the credits")
            }
            (name, _) if UNSUPPORTED_PARAMETERS.contains(&name) => {
                bail!("the URL parameter {name} is not supported")
            }
            _ => return Err(anyhow!("the URL has an unknown parameter")),
        }
    }
    Ok(text.parse()?)
}

/// `default_password` applies if `url` has none.
pub(crate) fn parse_url(url: &str, default_password: Option<String>) -> Result<ConnectionSettings> {
    let mut parameters = split_url(url)?;
    if let Some(password) = default_password {
        parameters.entry("password".into()).or_insert(password);
    }
    let servers = take_servers(&mut parameters)?;
    let (mode, root_file) = (parameters.remove("sslmode"), parameters.remove("sslrootcert"));
    let mut config = create_config(&parameters)?;
    config.ssl_mode(match mode.as_deref() {
        None if root_file.is_none() && servers.iter().all(Server::is_local) => SslMode::Disable,
        Some("allow" | "prefer") if servers.iter().all(Server::is_local) => SslMode::Disable,
        None | Some("require" | "verify-ca" | "verify-full") => SslMode::Require,
        Some("allow" | "prefer") => SslMode::Prefer,
        Some("disable") => SslMode::Disable,
        Some(_) => bail!("sslmode is unknown, expected verify-full or disable"),
    });
    if config.get_connect_timeout().is_none() {
        config.connect_timeout(CONNECT_TIMEOUT);
    }
    if config.get_tcp_user_timeout().is_none() {
        config.tcp_user_timeout(SILENCE_TIMEOUT);
    }
    if !parameters.contains_key("keepalives_idle") {
        config.keepalives_idle(KEEPALIVE_INTERVAL);
    }
    if config.get_keepalives_interval().is_none() {
        config.keepalives_interval(KEEPALIVE_INTERVAL);
    }
    // Of several hosts, only the primary is of any use.
    config.target_session_attrs(TargetSessionAttrs::ReadWrite);
    Ok(ConnectionSettings { common: config, servers, root_file })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn describe_url(url: &str) -> String {
        let ConnectionSettings { common, servers, .. } =
            parse_url(url, Some("default".into())).unwrap();
        let servers = servers.iter().map(|server| match &server.host {
            Host::Tcp(name) => format!("{name}:{}", server.port),
            Host::Unix(path) => format!("{}:{}", path.display(), server.port),
        });
        let password = String::from_utf8_lossy(common.get_password().unwrap());
        let (user, database) =
            (common.get_user().unwrap_or("-"), common.get_dbname().unwrap_or("-"));
        format!("{user} {password} {} {database}", Vec::from_iter(servers).join(","))
    }

    #[test]
    fn each_part_is_read_as_libpq_reads_it() {
        for (url, expected) in [
            ("postgres://db/a?user=u@x&password=p@y", "u@x p@y db:5432 a"),
            (
                "postgres://u:p@db:1/a?application_name=x@y&target_session_attrs=primary",
                "u p db:1 a",
            ),
            ("postgres://u%40x:p?%2F'\\@[::1]:1,db2/a%20b", "u@x p?/'\\ ::1:1,db2:5432 a b"),
            ("postgres://db:1/a?host=other&dbname=b", "- default other:1 b"),
            ("postgres:///a?host=db1,db2&port=1,2&keepalives_count=3&", "- default db1:1,db2:2 a"),
            ("postgres://%2Ftmp/a?gssencmode=disable", "- default /tmp:5432 a"),
            ("postgresql://", "- default /var/run/postgresql:5432 -"),
        ] {
            assert_eq!(describe_url(url), expected, "{url}");
        }
        for query in
            ["target_session_attrs=standby", "sslcert=a", "sslmode=x", "port=1,2", "x=1", "x"]
        {
            assert!(parse_url(&format!("postgres://db/a?{query}"), None).is_err(), "{query}");
        }
    }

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
            ("postgres://db.example.org/a?sslmode=prefer", SslMode::Prefer),
            ("postgres://[::1]/a", SslMode::Disable),
            ("postgres:///a?host=/run/postgresql", SslMode::Disable),
        ] {
            assert_eq!(parse_url(url, None).unwrap().common.get_ssl_mode(), expected, "{url}");
        }
    }

    #[test]
    fn tcp_timeouts_are_short_unless_the_url_sets_them() {
        for (query, timeout, idle) in
            [("", 30, 10), ("?tcp_user_timeout=5000&keepalives_idle=2", 5, 2)]
        {
            let config = parse_url(&format!("postgres://localhost/a{query}"), None).unwrap().common;
            assert_eq!(config.get_tcp_user_timeout(), Some(&Duration::from_secs(timeout)));
            assert_eq!(config.get_keepalives_idle(), Duration::from_secs(idle));
        }
    }
}
