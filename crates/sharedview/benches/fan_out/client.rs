//! One client of each interface. A small change is not compressed, even with gzip, so its text can be searched.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::SinkExt;
use http_body_util::BodyExt;
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::json;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio_rustls::TlsConnector;

const UP_TO_DATE: &str = "global_last_seen_lsn";

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Interface {
    /// Not the engine, but a loop over sockets.
    Bare,
    /// Not the engine, but an empty hyper server.
    Hyper,
    Events,
    Gzip,
    Http2,
    LongPoll,
    WebSocket,
    Post,
}

#[derive(Clone)]
pub struct Target {
    pub interface: Interface,
    pub port: u16,
    pub tls: Option<TlsConnector>,
    pub syncs_first: bool,
    pub shapes: u32,
}

pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Socket for T {}

impl Target {
    pub async fn connect(&self) -> Result<Box<dyn Socket>> {
        let socket = TcpStream::connect(("127.0.0.1", self.port)).await?;
        socket.set_nodelay(true)?;
        Ok(match &self.tls {
            Some(tls) => Box::new(tls.connect("localhost".try_into()?, socket).await?),
            None => Box::new(socket),
        })
    }
}

/// Adds a permit when it is live, and one for each delivery.
pub async fn follow(target: Target, [team, subscription]: [i64; 2], arrived: Arc<Semaphore>) -> Result<()> {
    let mut socket = target.connect().await?;
    if let Interface::Bare | Interface::Hyper = target.interface {
        request(&mut socket, "GET /", "", "").await?;
        return count(&mut socket, UP_TO_DATE, &arrived).await;
    }
    let url = format!(
        "/v1/shape?table=tasks&where=project_id=$1+AND+id!=$2&params[1]={team}&params[2]=-{subscription}&replica=full"
    );
    if target.syncs_first {
        let mut rows = get(&mut socket, &format!("{url}&offset=-1")).await?.into_bytes();
        while !rows.ends_with(b"\r\n0\r\n\r\n") {
            ensure!(socket.read_buf(&mut rows).await? > 0, "the server hung up");
        }
    }
    let first = get(&mut socket, &format!("{url}&offset=now")).await?;
    let (handle, mut offset) = (header(&first, "electric-handle")?, header(&first, "electric-offset")?);
    let live = format!("{url}&handle={handle}&live=true");
    let events = format!("{live}&offset={offset}&live_sse=true");
    let (mut shapes, mut cursor) = (vec![json!({ "id": 0, "url": url, "handle": handle })], offset.clone());
    for id in 1..target.shapes {
        let url = url.replace(&format!("params[1]={team}"), &format!("params[1]=-{id}"));
        let first = get(&mut socket, &format!("{url}&offset=now")).await?;
        cursor = header(&first, "electric-offset")?;
        shapes.push(json!({ "id": id, "url": url, "handle": header(&first, "electric-handle")? }));
    }
    let (position, check) = cursor.split_once('_').context("no witness")?;
    let open = json!({ "type": "open", "cursor": position, "cursor_check": check.parse::<u64>()?, "shapes": shapes });
    match target.interface {
        Interface::LongPoll => loop {
            arrived.add_permits(1);
            offset = header(&get(&mut socket, &format!("{live}&offset={offset}")).await?, "electric-offset")?;
        },
        Interface::Http2 => over_http2(target.connect().await?, &events, &arrived).await,
        Interface::WebSocket => {
            let (mut upgraded, _) =
                tokio_tungstenite::client_async("ws://localhost/v1/channel", &mut socket).await?;
            upgraded.send(open.to_string().into()).await?;
            drop(upgraded);
            count(&mut socket, "checkpoint", &arrived).await
        }
        Interface::Post => {
            request(&mut socket, "POST /v1/channel", "", &open.to_string()).await?;
            count(&mut socket, "checkpoint", &arrived).await
        }
        interface => {
            let accept = if interface == Interface::Gzip { "accept-encoding: gzip\r\n" } else { "" };
            request(&mut socket, &format!("GET {events}"), accept, "").await?;
            count(&mut socket, UP_TO_DATE, &arrived).await
        }
    }
}

async fn over_http2(socket: Box<dyn Socket>, url: &str, arrived: &Semaphore) -> Result<()> {
    let (mut sender, connection) =
        hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(socket)).await?;
    tokio::spawn(connection);
    let request = hyper::Request::get(format!("http://localhost{url}")).body(String::new())?;
    let mut body = sender.send_request(request).await?.into_body();
    loop {
        let piece = body.frame().await.context("the server hung up")??.into_data().unwrap_or_default();
        arrived.add_permits(String::from_utf8_lossy(&piece).matches(UP_TO_DATE).count());
    }
}

async fn count(socket: &mut impl Socket, word: &str, arrived: &Semaphore) -> Result<()> {
    loop {
        read_until(socket, word).await?;
        arrived.add_permits(1);
    }
}

pub async fn get(socket: &mut impl Socket, url: &str) -> Result<String> {
    request(socket, &format!("GET {url}"), "", "").await?;
    read_until(socket, UP_TO_DATE).await
}

async fn request(socket: &mut impl Socket, line: &str, headers: &str, body: &str) -> Result<()> {
    let length = body.len();
    let text =
        format!("{line} HTTP/1.1\r\nhost: localhost\r\n{headers}content-length: {length}\r\n\r\n{body}");
    socket.write_all(text.as_bytes()).await?;
    Ok(socket.flush().await?)
}

async fn read_until(socket: &mut impl Socket, word: &str) -> Result<String> {
    let mut bytes = Vec::with_capacity(2048);
    while !String::from_utf8_lossy(&bytes[bytes.len().saturating_sub(4096)..]).contains(word) {
        ensure!(socket.read_buf(&mut bytes).await? > 0, "the server hung up");
        ensure!(!bytes.starts_with(b"HTTP/1.1 5"), "the server is not ready");
    }
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

fn header(response: &str, name: &str) -> Result<String> {
    let value = response.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
    Ok(value.with_context(|| format!("no {name}"))?.to_owned())
}
