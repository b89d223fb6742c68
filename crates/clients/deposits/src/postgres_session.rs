//! One session of PostgreSQL. Every call on it has a deadline, whichever thread owns it.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::{
    runtime::{self, Runtime},
    task::JoinHandle,
    time::timeout,
};
use tokio_postgres::{Client, Config, SimpleQueryMessage, Socket, tls::MakeTlsConnect};

use crate::failure::{TemporaryFailure, is_temporary_failure};

/// How long the message that ends a session may take.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(100);

/// Selects the fields of [`ServerIdentity`], or no row on a standby.
const SELECT_IDENTITY: &str = "
    SELECT system_identifier, left(pg_walfile_name(pg_current_wal_lsn()), 8),
        extract(epoch FROM pg_postmaster_start_time())
    FROM pg_control_system() WHERE NOT pg_is_in_recovery()";
/// For a server that lacks those functions, or denies them to the role.
const SELECT_START_TIME: &str = "SELECT '', '', extract(epoch FROM pg_postmaster_start_time())";

/// Tells a running server from every other, also from its own standbys.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ServerIdentity {
    pub system_identifier: String,
    /// Eight hexadecimal digits. Each promotion and each recovery from an archive raises it.
    pub timeline: String,
    pub start_time: String,
}

impl ServerIdentity {
    /// Returns the last row of `messages` that has three columns.
    fn find_in_messages(messages: &[SimpleQueryMessage]) -> Option<Self> {
        messages.iter().rev().find_map(|message| match message {
            SimpleQueryMessage::Row(row) if row.len() == 3 => {
                let [system_identifier, timeline, start_time] =
                    [0, 1, 2].map(|index| row.get(index).unwrap_or_default().into());
                Some(Self { system_identifier, timeline, start_time })
            }
            _ => None,
        })
    }

    /// Returns whether this server was promoted after `other`, which is then a former primary.
    pub fn is_successor_of(&self, other: &Self) -> bool {
        self.system_identifier == other.system_identifier && self.timeline > other.timeline
    }
}

pub(crate) struct Session {
    runtime: Runtime,
    /// `None` after a timeout, because the response would answer the next call.
    client: Option<Client>,
    connection: JoinHandle<()>,
    identity_query: &'static str,
    pub identity: ServerIdentity,
    pub timeout: Duration,
}

fn create_timeout_error(duration: Duration) -> TemporaryFailure {
    TemporaryFailure(format!("no response within {duration:?} from the database"))
}

impl Session {
    /// `connect_timeout` of `config` applies to the whole login.
    pub fn connect<T>(config: &Config, tls: T) -> Result<Self>
    where
        T: MakeTlsConnect<Socket, Stream: Send + 'static>,
    {
        let duration = *config.get_connect_timeout().expect("parse_url sets it");
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let login = runtime.block_on(async { timeout(duration, config.connect(tls)).await });
        let (client, connection) = login.map_err(|_| create_timeout_error(duration))??;
        let mut session = Self {
            connection: runtime.spawn(async { drop(connection.await) }),
            runtime,
            client: Some(client),
            identity_query: SELECT_IDENTITY,
            identity: ServerIdentity::default(),
            timeout: duration,
        };
        session.identity = match session.query_identity("") {
            Err(error) if !is_temporary_failure(&error) => {
                session.identity_query = SELECT_START_TIME;
                session.query_identity("")?.0
            }
            result => result?.0,
        };
        Ok(session)
    }

    pub fn call_client<T>(
        &mut self,
        call: impl AsyncFnOnce(&Client) -> Result<T, tokio_postgres::Error>,
    ) -> Result<T> {
        let (client, duration) = (self.client.take(), self.timeout);
        let client = client.ok_or(TemporaryFailure("the session has had a timeout".into()))?;
        let result = self.runtime.block_on(async { timeout(duration, call(&client)).await });
        let result = result.map_err(|_| create_timeout_error(duration))?;
        self.client = Some(client);
        Ok(result?)
    }

    pub fn execute_batch(&mut self, statements: &str) -> Result<()> {
        self.call_client(async |client| client.batch_execute(statements).await)
    }

    /// Runs `statements`, which end with a semicolon, and the query of the identity in one round trip.
    fn query_identity(
        &mut self,
        statements: &str,
    ) -> Result<(ServerIdentity, Vec<SimpleQueryMessage>)> {
        let statements = format!("{statements} {}", self.identity_query);
        let messages = self.call_client(async |client| client.simple_query(&statements).await)?;
        let identity = ServerIdentity::find_in_messages(&messages);
        Ok((identity.ok_or(TemporaryFailure("the server is a standby".into()))?, messages))
    }

    /// Runs the `statements` that begin a transaction. Fails if a connection pool has given that to another
    /// server than the one of the login.
    pub fn begin_transaction(&mut self, statements: &str) -> Result<Vec<SimpleQueryMessage>> {
        let (identity, messages) = self.query_identity(statements)?;
        ensure!(
            identity == self.identity,
            TemporaryFailure(
                "the database server has restarted, or another has replaced it".into()
            )
        );
        Ok(messages)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.client = None;
        self.runtime.block_on(async { drop(timeout(CLOSE_TIMEOUT, &mut self.connection).await) });
    }
}
