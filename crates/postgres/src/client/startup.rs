//! Opening a connection: the socket, the session's settings and authentication.

use std::time::Duration;

use postgres_protocol::authentication::{md5_hash, sasl};
use postgres_protocol::message::frontend;
use tokio::net::{UnixStream, lookup_host};

use super::paced::Paced;
use super::tls::Peer;
use super::{Address, Connection, Reader, Socket, answered, settings};
use crate::error::{Error, Result, code};

/// The longest that the replication stream pauses between reads of its socket. `paced.rs` says why.
const STREAM_REST: Duration = Duration::from_millis(3);
/// The engine gives a statement up by closing its connection. Postgres would run it to its end, holding its locks.
const STOP_WHEN_ABANDONED: &str = "SET client_connection_check_interval = '1s'";
const POOLER: &str = "the database URL leads to PgBouncer, and the engine cannot work through a pooler, since it \
    needs replication and its own session settings. Fix: give it the host and port of Postgres itself, which \
    providers call the direct connection. Your application can go on using PgBouncer";
const CLEAR_TEXT: &str = "the server asks for the password in clear text, and the engine has not sent it, since that \
    server is neither on this machine nor verified. Fix: use scram-sha-256 for this role in pg_hba.conf, or add \
    sslmode=verify-full to the database URL, with an sslrootcert if the system does not trust its authority";

impl Connection {
    pub async fn open(address: &Address) -> Result<Connection> {
        Connection::open_with(address, None, Duration::ZERO).await
    }

    pub async fn open_for_replication(address: &Address) -> Result<Connection> {
        Connection::open_with(address, Some(("replication", "database")), STREAM_REST).await
    }

    /// Opens a replication connection for WAL that is already written, where pausing between reads would gain
    /// nothing.
    pub async fn open_for_wal(address: &Address) -> Result<Connection> {
        Connection::open_with(address, Some(("replication", "database")), Duration::ZERO).await
    }

    async fn open_with(address: &Address, extra: Option<(&str, &str)>, rest: Duration) -> Result<Connection> {
        let open = async {
            let (mut connection, peer) = open_socket(address, rest).await?;
            let login = [("user", &*address.user), ("database", &*address.database)];
            let options = address.options.as_deref().map(|options| ("options", options));
            connection.has_zone_option =
                options.is_some_and(|(_, it)| it.to_ascii_lowercase().contains("timezone"));
            let parameters = settings::AT_STARTUP.iter().copied().chain(login).chain(options).chain(extra);
            frontend::startup_message(parameters, &mut connection.output)?;
            connection.authenticate(address, peer).await?;
            connection.finish().await?;
            connection.script(&settings::statement()).await?;
            // Postgres on Windows refuses this, and the session is usable without it.
            match connection.script(STOP_WHEN_ABANDONED).await {
                Ok(()) | Err(Error::Server { .. }) => {}
                Err(error) => return Err(error),
            }
            Ok(connection)
        };
        // Every statement may have to connect first, and would otherwise carry this future about.
        answered(Box::pin(open)).await.map_err(with_fix)
    }

    async fn authenticate(&mut self, address: &Address, peer: Peer) -> Result<()> {
        let password = address.password.as_bytes();
        let (method, data) = self.challenge().await?;
        address.allowed_methods.check(method)?;
        match (method, peer.binding.filter(|_| address.bind_channel)) {
            (10, Some(binding)) => {
                let binding = sasl::ChannelBinding::tls_server_end_point(binding);
                self.scram(sasl::SCRAM_SHA_256_PLUS, password, binding).await?;
            }
            _ if address.bind_channel => {
                return Err(Error::Misconfigured("channel_binding=require needs TLS and SCRAM".into()));
            }
            (0, _) => return Ok(()),
            (3, _) if !peer.is_trusted => return Err(Error::Misconfigured(CLEAR_TEXT.into())),
            (3, _) => frontend::password_message(password, &mut self.output)?,
            (5, _) => {
                let hash = md5_hash(address.user.as_bytes(), password, Reader(&data).array()?);
                frontend::password_message(hash.as_bytes(), &mut self.output)?;
            }
            (10, _) => self.scram(sasl::SCRAM_SHA_256, password, sasl::ChannelBinding::unsupported()).await?,
            _ => return Err(Error::Misconfigured("use scram-sha-256 for this role in pg_hba.conf".into())),
        }
        match self.challenge().await? {
            (0, _) => Ok(()),
            _ => Err(Error::Protocol("a second request to authenticate".into())),
        }
    }

    async fn scram(&mut self, mechanism: &str, password: &[u8], binding: sasl::ChannelBinding) -> Result<()> {
        let mut scram = sasl::ScramSha256::new(password, binding);
        frontend::sasl_initial_response(mechanism, scram.message(), &mut self.output)?;
        scram.update(&self.challenge().await?.1)?;
        frontend::sasl_response(scram.message(), &mut self.output)?;
        Ok(scram.finish(&self.challenge().await?.1)?)
    }

    async fn challenge(&mut self) -> Result<(u32, Vec<u8>)> {
        self.flush().await?;
        match self.receive().await? {
            (b'R', mut body) => Ok((body.u32()?, body.0.to_vec())),
            (b'E', body) => Err(body.into_error()),
            _ => Err(Error::Protocol("no request to authenticate".into())),
        }
    }
}

async fn open_socket(address: &Address, rest: Duration) -> Result<(Connection, Peer)> {
    if address.host.starts_with('/') {
        let socket = UnixStream::connect(format!("{}/.s.PGSQL.{}", address.host, address.port)).await?;
        return Ok((Connection::new(Box::new(socket), None), Peer { is_trusted: true, binding: None }));
    }
    let resolved = Vec::from_iter(lookup_host((&*address.host, address.port)).await?);
    let (socket, steering) = Paced::connect(&resolved, rest).await?;
    let (socket, mut peer) = match &address.tls {
        Some(tls) => tls.negotiate(socket, &address.host).await?,
        None => (Box::new(socket) as Box<dyn Socket>, Peer::default()),
    };
    peer.is_trusted |= resolved.iter().all(|it| it.ip().to_canonical().is_loopback());
    Ok((Connection::new(socket, steering), peer))
}

/// Marks the refusals that an operator must act on, and adds what to do.
fn with_fix(error: Error) -> Error {
    // PgBouncer refuses any setting at startup that it does not track, before it even asks for a password.
    if matches!(&error, Error::Server { message, .. } if message.starts_with("unsupported startup parameter"))
    {
        return Error::Misconfigured(POOLER.into());
    }
    let fixes = [
        (
            code::INVALID_PASSWORD,
            "put the role's current password in the database URL, and restart the engine",
        ),
        (
            code::INVALID_AUTHORIZATION,
            "check that the role may log in, and that pg_hba.conf admits it from this host",
        ),
        (code::NO_SUCH_DATABASE, "check the database URL"),
        (code::INSUFFICIENT_PRIVILEGE, "grant the role CONNECT on the database, and REPLICATION"),
        (code::TOO_MANY_CONNECTIONS, "raise the limit that it names, or lower --read-connections"),
    ];
    match fixes.iter().find(|(code, _)| error.is(code)) {
        Some((_, fix)) => Error::Misconfigured(format!("{error}. Fix: {fix}")),
        None => error,
    }
}
