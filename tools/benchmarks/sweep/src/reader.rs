//! A bare pgoutput reader, with a slot and a walsender of its own.
//!
//! It has two uses. What it reads is the truth that the oracle replays, and when it reads each commit is the
//! earliest that any engine could have known of it.

use std::io::{BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::thread::JoinHandle;

use anyhow::{Context, Result, bail};
use kestrel::model::state::Commit;
use kestrel::now;
use kestrel::postgres::log::{Decoder, start_recording};
use parking_lot::Mutex;
use sv_testbed::Postgres;

use crate::data::BYSTANDER_SCHEMA;

const PROTOCOL_VERSION: u32 = 3 << 16;
/// The kind, two positions and a time come before the pgoutput message in an `XLogData`.
const XLOG_DATA_HEADER: usize = 25;

pub struct Reader {
    /// Commits that have not been taken yet, each with the time at which it had been read.
    read: Arc<Mutex<Vec<(Commit, i64)>>>,
    thread: Option<JoinHandle<Result<()>>>,
}

impl Reader {
    /// Postgres must trust local connections, and must not time walsenders out, since this never replies.
    pub async fn start(postgres: &Postgres) -> Result<Reader> {
        start_recording(&postgres.connect().await?).await?;
        postgres.execute(&format!("ALTER PUBLICATION kestrel ADD TABLE {BYSTANDER_SCHEMA}.tasks")).await?;
        let read = Arc::<Mutex<Vec<_>>>::default();
        let (socket, shared) = (TcpStream::connect(("127.0.0.1", postgres.port()))?, read.clone());
        let thread = std::thread::spawn(move || stream(socket, |commit| shared.lock().push((commit, now()))));
        Ok(Reader { read, thread: Some(thread) })
    }

    /// The commits that have been read since the last call.
    pub fn take(&mut self) -> Result<Vec<(Commit, i64)>> {
        if let Some(thread) = self.thread.take_if(|thread| thread.is_finished()) {
            thread.join().expect("the reader does not panic").context("the bare reader stopped")?;
        }
        Ok(std::mem::take(&mut self.read.lock()))
    }
}

/// Returns only when the connection fails, as it does when Postgres is stopped.
fn stream(mut socket: TcpStream, mut committed: impl FnMut(Commit)) -> Result<()> {
    let mut send = |kind: &[u8], body: &[u8]| {
        socket.write_all(&[kind, &(body.len() as u32 + 4).to_be_bytes(), body].concat())
    };
    send(b"", &[&PROTOCOL_VERSION.to_be_bytes()[..], b"user\0postgres\0replication\0database\0\0"].concat())?;
    let options = "proto_version '1', publication_names 'kestrel'";
    send(b"Q", format!("START_REPLICATION SLOT kestrel LOGICAL 0/0 ({options})\0").as_bytes())?;

    let mut socket = BufReader::with_capacity(256 << 10, socket);
    let (mut decoder, mut body) = (Decoder::default(), Vec::new());
    loop {
        let mut header = [0; 5];
        socket.read_exact(&mut header)?;
        let [kind, length @ ..] = header;
        body.resize(u32::from_be_bytes(length) as usize - 4, 0);
        socket.read_exact(&mut body)?;
        match (kind, body.first()) {
            (b'E', _) => bail!("{}", String::from_utf8_lossy(&body)),
            (b'd', Some(b'w')) => {
                let message = &body[XLOG_DATA_HEADER..];
                decoder.message(message)?;
                if message[0] == b'C' {
                    decoder.commits.drain(..).for_each(&mut committed);
                }
            }
            _ => {}
        }
    }
}
