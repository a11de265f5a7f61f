//! A small client for Postgres's wire protocol.
//!
//! The engine needs three things that no library offers together: the replication protocol, results as text from a
//! statement with bound parameters, and a statement with its commit in one round trip.

mod address;
#[cfg_attr(not(target_os = "linux"), path = "buffer_elsewhere.rs")]
mod buffer;
mod certificates;
mod dial;
mod paced;
mod parameters;
mod reader;
pub mod settings;
mod startup;
mod tls;
mod window;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use futures::FutureExt;
use postgres_protocol::IsNull;
use postgres_protocol::message::frontend;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub use self::address::Address;
use self::paced::Steering;
pub use self::reader::Reader;
use crate::error::{Error, Result};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const READ_BYTES: usize = 256 << 10;
const HEADER_BYTES: usize = 5;

pub trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for T {}

pub struct Connection {
    socket: Box<dyn Socket>,
    input: BytesMut,
    /// How many bytes at the front of `input` have been returned as messages.
    taken: usize,
    output: BytesMut,
    /// True when no statement is running and no transaction is open.
    idle: bool,
    steering: Option<Steering>,
    /// The process id of its backend, if it is one of the pool's.
    pub backend: u32,
    /// How many bytes have arrived.
    pub received: Arc<AtomicU64>,
    /// How to call the temporary functions that this session has made, by the oid of their table.
    pub temporary_functions: HashMap<u32, String>,
    /// Whether the URL's `options` set the time zone, which hides the server's from the session.
    pub has_zone_option: bool,
}

impl Connection {
    fn new(socket: Box<dyn Socket>, steering: Option<Steering>) -> Connection {
        Connection {
            socket,
            input: BytesMut::new(),
            taken: 0,
            output: BytesMut::new(),
            idle: false,
            steering,
            backend: 0,
            received: Arc::default(),
            temporary_functions: HashMap::new(),
            has_zone_option: false,
        }
    }

    /// Whether the connection is idle and still open. Postgres writes to an idle connection only to close it, so
    /// anything that can be read means that it is gone.
    pub fn is_reusable(&mut self) -> bool {
        self.idle && self.read_more().now_or_never().is_none()
    }

    /// Runs several statements that have no parameters, as one transaction.
    pub async fn script(&mut self, sql: &str) -> Result<()> {
        self.send_command(sql).await?;
        self.finish().await
    }

    pub async fn execute(&mut self, sql: &str, parameters: &[&str]) -> Result<()> {
        self.send_statement(sql, parameters).await?;
        self.finish().await
    }

    /// Runs a statement whose one value is JSON. No row, or a NULL, reads as JSON's `null`.
    pub async fn json<T: DeserializeOwned>(&mut self, sql: &str, parameters: &[&str]) -> Result<T> {
        self.send_statement(sql, parameters).await?;
        let mut json = b"null".to_vec();
        while let Some(mut row) = self.next_row().await? {
            json = row.cell()?.unwrap_or(b"null").to_vec();
        }
        serde_json::from_slice(&json).map_err(|error| Error::Protocol(error.to_string()))
    }

    /// Sends SQL with the simple query protocol, which is the only one that a replication connection accepts.
    pub async fn send_command(&mut self, sql: &str) -> Result<()> {
        self.idle = false;
        frontend::query(sql, &mut self.output)?;
        self.flush().await
    }

    /// Sends one statement with the extended query protocol. Its parameters and results are text, and outside a
    /// transaction block it commits by itself.
    pub async fn send_statement(&mut self, sql: &str, parameters: &[impl AsRef<str>]) -> Result<()> {
        self.queue_statement(sql, parameters)?;
        frontend::sync(&mut self.output);
        self.flush().await
    }

    /// Sets `lock_timeout` for the next statement only. The two are sent together, in one round trip.
    pub fn set_next_lock_timeout(&mut self, lock_timeout: &str) -> Result<()> {
        self.queue_statement("SELECT WHERE set_config('lock_timeout', $1, true) IS NULL", &[lock_timeout])
    }

    /// The same for `statement_timeout`.
    pub fn set_next_statement_timeout(&mut self, timeout: &str) -> Result<()> {
        self.queue_statement("SELECT WHERE set_config('statement_timeout', $1, true) IS NULL", &[timeout])
    }

    fn queue_statement(&mut self, sql: &str, parameters: &[impl AsRef<str>]) -> Result<()> {
        self.idle = false;
        frontend::parse("", sql, None, &mut self.output)?;
        let write = |parameter: &str, output: &mut BytesMut| {
            output.put_slice(parameter.as_bytes());
            Ok(IsNull::No)
        };
        frontend::bind("", "", None, parameters.iter().map(AsRef::as_ref), write, None, &mut self.output)
            .map_err(|_| Error::ParametersTooLarge)?;
        Ok(frontend::execute("", 0, &mut self.output)?)
    }

    pub async fn send_copy_data(&mut self, data: &[u8]) -> Result<()> {
        frontend::CopyData::new(data)?.write(&mut self.output);
        self.flush().await
    }

    /// The cells of the next row, or `None` once the statement has committed or has begun to stream.
    pub async fn next_row(&mut self) -> Result<Option<Reader<'_>>> {
        let mut failure = None;
        loop {
            match self.next_tag().await {
                Ok(b'D') => break,
                Ok(_) => {}
                Err(error) => return Err(failure.unwrap_or(error)),
            }
            match self.buffered().expect("it has arrived") {
                (b'E', body) => failure = Some(body.into_error()),
                (b'W', _) => return Ok(None),
                (b'Z', status) => {
                    self.idle = status.0 == b"I";
                    return failure.map_or(Ok(None), Err);
                }
                _ => {}
            }
        }
        let (_, mut row) = self.buffered().expect("it has arrived");
        let _cells = row.u16()?;
        Ok(Some(row))
    }

    pub async fn finish(&mut self) -> Result<()> {
        while self.next_row().await?.is_some() {}
        Ok(())
    }

    /// The next message's tag and body, if all of it has arrived.
    pub fn buffered(&mut self) -> Option<(u8, Reader<'_>)> {
        let (tag, length) = self.peek()?;
        let message = &self.input[self.taken..][..length];
        self.taken += length;
        Some((tag, Reader(&message[HEADER_BYTES..])))
    }

    /// Whether all of the next message has arrived.
    pub fn has_message(&self) -> bool {
        self.peek().is_some()
    }

    /// How much has been read, and not yet returned as messages.
    pub fn buffered_bytes(&self) -> usize {
        self.input.len() - self.taken
    }

    /// Reads from the socket once, and says how much came. It is safe to cancel.
    pub async fn read_more(&mut self) -> Result<usize> {
        self.input.advance(std::mem::take(&mut self.taken));
        // One huge row must not keep its buffer for ever.
        if self.input.is_empty() && self.input.try_reclaim(16 * READ_BYTES) {
            self.input = BytesMut::new();
        }
        self.input.reserve(READ_BYTES);
        match self.socket.read_buf(&mut self.input).await? {
            0 => Err(io::Error::from(io::ErrorKind::UnexpectedEof).into()),
            count => {
                self.received.fetch_add(count as u64, Relaxed);
                Ok(count)
            }
        }
    }

    /// Tells the TCP window's controller how many bytes the last read returned, and when Postgres sent the newest
    /// message. Only the replication stream has such a controller.
    pub fn note_read(&mut self, bytes: usize, sent_micros: i64) {
        self.steering.iter_mut().for_each(|steering| steering.observe(bytes, sent_micros));
    }

    fn peek(&self) -> Option<(u8, usize)> {
        let unread = &self.input[self.taken..];
        let [tag, length @ ..] = *unread.first_chunk::<HEADER_BYTES>()?;
        let length = (u32::from_be_bytes(length) as usize + 1).max(HEADER_BYTES);
        (unread.len() >= length).then_some((tag, length))
    }

    async fn next_tag(&mut self) -> Result<u8> {
        loop {
            match self.peek() {
                Some((tag, _)) => return Ok(tag),
                None => self.read_more().await?,
            };
        }
    }

    pub async fn receive(&mut self) -> Result<(u8, Reader<'_>)> {
        self.next_tag().await?;
        Ok(self.buffered().expect("it has arrived"))
    }

    async fn flush(&mut self) -> Result<()> {
        self.socket.write_all_buf(&mut self.output).await?;
        Ok(self.socket.flush().await?)
    }
}

/// Puts a timeout on work that should be quick, so that a server which has gone silent counts as lost.
pub async fn answered<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let outcome = tokio::time::timeout(ANSWER_TIMEOUT, work).await;
    outcome.map_err(|_| Error::Timeout)?
}

pub fn quote(identifier: &str) -> String {
    format!("\"{}\"", identifier.replace('"', "\"\""))
}

/// Formats the elements as a Postgres array literal, for use as a parameter.
pub fn array(elements: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    let quoted = |element: &str| format!("\"{}\"", element.replace('\\', "\\\\").replace('"', "\\\""));
    let elements: Vec<String> = elements.into_iter().map(|element| quoted(element.as_ref())).collect();
    format!("{{{}}}", elements.join(","))
}

#[cfg(test)]
impl Connection {
    pub fn to_nowhere() -> Connection {
        Connection::new(Box::new(tokio::io::empty()), None)
    }
}
