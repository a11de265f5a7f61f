//! The two transports of a channel.

use anyhow::{Context, Result, ensure};
use futures::{SinkExt, TryStreamExt};
use serde_json::Value;
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, connect_async_with_config};

use crate::Nodes;
use crate::body::Body;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Carrier {
    WebSocket,
    Post { gzip: bool },
}

pub(super) enum Connection {
    Socket(Box<WebSocketStream<MaybeTlsStream<TcpStream>>>),
    Events { response: Box<reqwest::Response>, body: Box<Body>, text: Vec<u8>, read: usize },
}

/// A node has answered 500, which no failure explains.
#[derive(Debug, thiserror::Error)]
#[error("a channel was refused with a 500")]
pub(super) struct InternalError;

impl Connection {
    pub async fn open(nodes: &Nodes, node: &str, carrier: Carrier, open: &Value) -> Result<Self> {
        let url = format!("{node}/v1/channel");
        let Carrier::Post { gzip } = carrier else {
            let outcome = connect_async_with_config(url.replacen("http", "ws", 1), None, true).await;
            ensure!(
                !matches!(&outcome, Err(Error::Http(response)) if response.status() == 500),
                InternalError
            );
            let (socket, _) = outcome?;
            let mut connection = Self::Socket(Box::new(socket));
            connection.send(open).await?;
            return Ok(connection);
        };
        let encoding = if gzip { "gzip" } else { "identity" };
        let request = nodes.http.post(url).header("accept-encoding", encoding).body(format!("{open}\n"));
        let response = Box::new(request.send().await?);
        ensure!(response.status() != 500, InternalError);
        ensure!(response.status() == 200, "status {}", response.status());
        let body = Box::new(Body::new(response.headers().contains_key("content-encoding")));
        Ok(Self::Events { response, body, text: Vec::new(), read: 0 })
    }

    /// Returns `false` over POST, where the client must connect again to say anything more.
    pub async fn send(&mut self, frame: &Value) -> Result<bool> {
        let Self::Socket(socket) = self else { return Ok(false) };
        socket.send(Message::text(frame.to_string())).await?;
        Ok(true)
    }

    /// The next frame. Nothing is lost if the future is dropped.
    pub async fn receive(&mut self) -> Result<String> {
        loop {
            match self {
                Self::Socket(socket) => {
                    if let Message::Text(text) = socket.try_next().await?.context("the socket was closed")? {
                        return Ok(text.to_string());
                    }
                }
                Self::Events { response, body, text, read } => {
                    let Some(length) = text[*read..].iter().position(|&byte| byte == b'\n') else {
                        let chunk = response.chunk().await?.context("the response ended")?;
                        text.drain(..std::mem::take(read));
                        text.extend(body.feed(&chunk)?);
                        continue;
                    };
                    let line = std::str::from_utf8(&text[*read..][..length])?;
                    *read += length + 1;
                    if let Some(frame) = line.strip_prefix("data:") {
                        return Ok(frame.trim().to_owned());
                    }
                }
            }
        }
    }
}
