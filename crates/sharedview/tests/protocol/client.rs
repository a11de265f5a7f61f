//! A client that hides nothing. Each request has a connection of its own.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flate2::write::GzDecoder;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper::{HeaderMap, Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::ClientConfig;

/// Only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Default)]
pub struct Client {
    pub port: u16,
    pub http2: bool,
    pub tls: Option<Arc<ClientConfig>>,
    pub headers: Vec<(&'static str, String)>,
}

impl Client {
    pub fn new(port: u16) -> Client {
        Client { port, ..Client::default() }
    }

    pub fn with(&self, name: &'static str, value: impl ToString) -> Client {
        Client { headers: [self.headers.clone(), vec![(name, value.to_string())]].concat(), ..self.clone() }
    }

    pub async fn get(&self, path: &str) -> Page {
        self.request("GET", path, "").await
    }

    pub async fn request(&self, method: &str, path: &str, body: &str) -> Page {
        let (head, body) = self.open(method, path, body).await.into_parts();
        let body = timeout(PATIENCE, body.collect()).await.unwrap().unwrap().to_bytes();
        Page { status: head.status.as_u16(), headers: head.headers, body }
    }

    pub async fn events(&self, path: &str, after: &Page) -> Events {
        let path = format!("{path}&{}&live=true&live_sse=true", after.place());
        Events::of(self.open("GET", &path, "").await)
    }

    pub async fn open(&self, method: &str, path: &str, body: &str) -> Response<Incoming> {
        let origin = if self.http2 { "http://localhost" } else { "" };
        let request = Request::builder().method(method).uri(format!("{origin}{path}"));
        let request =
            self.headers.iter().fold(request, |request, (name, value)| request.header(*name, value));
        let request = request.body(Full::from(body.to_owned())).unwrap();
        let socket = TcpStream::connect(("127.0.0.1", self.port)).await.unwrap();
        let Some(tls) = self.tls.clone() else { return self.send(socket, request).await };
        let socket = TlsConnector::from(tls).connect("localhost".try_into().unwrap(), socket).await;
        self.send(socket.unwrap(), request).await
    }

    async fn send(
        &self,
        socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        request: Request<Full<Bytes>>,
    ) -> Response<Incoming> {
        let response = if self.http2 {
            let (mut sender, connection) =
                http2::handshake(TokioExecutor::new(), TokioIo::new(socket)).await.unwrap();
            tokio::spawn(connection);
            timeout(PATIENCE, sender.send_request(request)).await
        } else {
            let (mut sender, connection) = http1::handshake(TokioIo::new(socket)).await.unwrap();
            tokio::spawn(connection);
            timeout(PATIENCE, sender.send_request(request)).await
        };
        response.unwrap().unwrap()
    }
}

#[derive(Clone, Debug)]
pub struct Page {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Page {
    #[track_caller]
    pub fn header(&self, name: &str) -> &str {
        self.headers.get(name).unwrap_or_else(|| panic!("no {name} in {self:?}")).to_str().unwrap()
    }

    #[track_caller]
    pub fn place(&self) -> String {
        format!("handle={}&offset={}", self.header("electric-handle"), self.header("electric-offset"))
    }

    /// The position in its offset, unless more pages of a first sync follow.
    #[track_caller]
    pub fn synced_through(&self) -> Option<u64> {
        let (position, witness) = self.header("electric-offset").split_once('_')?;
        witness.parse::<u64>().ok().and(position.parse().ok())
    }

    /// The witness in its offset, as a channel's `cursor_check`.
    pub fn check(&self) -> Option<u64> {
        self.header("electric-offset").split_once('_')?.1.parse().ok()
    }

    #[track_caller]
    pub fn messages(&self) -> Vec<Value> {
        assert_eq!(self.status, 200, "{self:?}");
        if self.headers.contains_key("content-encoding") {
            return serde_json::from_reader(flate2::read::GzDecoder::new(&self.body[..])).unwrap();
        }
        serde_json::from_slice(&self.body).unwrap()
    }

    pub fn text(&self) -> &str {
        str::from_utf8(&self.body).unwrap()
    }
}

pub struct Events {
    pub headers: HeaderMap,
    /// Whether a keep-alive comment is allowed, and passed over.
    pub may_keep_alive: bool,
    body: Incoming,
    inflater: Option<GzDecoder<Vec<u8>>>,
    unread: Vec<u8>,
}

impl Events {
    #[track_caller]
    pub fn of(response: Response<Incoming>) -> Events {
        let (head, body) = response.into_parts();
        assert_eq!(head.status, 200);
        let inflater = head.headers.get("content-encoding").map(|_| GzDecoder::new(Vec::new()));
        Events { headers: head.headers, may_keep_alive: false, body, inflater, unread: Vec::new() }
    }

    /// The next event's data, or `None` if the stream ends cleanly.
    pub async fn event(&mut self) -> Option<Value> {
        loop {
            if let Some(end) = self.unread.windows(2).position(|pair| pair == b"\n\n") {
                let event: Vec<u8> = self.unread.drain(..end + 2).collect();
                if self.may_keep_alive && event == b": keep-alive\n\n" {
                    continue;
                }
                return Some(serde_json::from_slice(event.strip_prefix(b"data: ").unwrap()).unwrap());
            } else if let Some(frame) = timeout(PATIENCE, self.body.frame()).await.unwrap() {
                let bytes = frame.unwrap().into_data().unwrap();
                let Some(inflater) = &mut self.inflater else {
                    self.unread.extend(bytes);
                    continue;
                };
                inflater.write_all(&bytes).and_then(|()| inflater.flush()).unwrap();
                self.unread.append(inflater.get_mut());
            } else {
                self.inflater.take().map(GzDecoder::finish).transpose().unwrap();
                assert!(self.unread.is_empty(), "it ended inside an event");
                return None;
            }
        }
    }

    /// The messages through the next `up-to-date`, or `None` if the stream ends cleanly before any.
    pub async fn next(&mut self) -> Option<Vec<Value>> {
        let mut messages = Vec::new();
        while crate::up_to_date(&messages).is_none() {
            let Some(message) = self.event().await else {
                assert!(messages.is_empty(), "it ended inside a transaction");
                return None;
            };
            messages.push(message);
        }
        Some(messages)
    }

    /// Reads ahead until a keep-alive comment has come. The stream must not be compressed.
    pub async fn until_keep_alive(&mut self) {
        while !String::from_utf8_lossy(&self.unread).contains(": keep-alive") {
            self.unread.extend(self.body.frame().await.unwrap().unwrap().into_data().unwrap());
        }
    }

    /// Skips heartbeats.
    pub async fn changes(&mut self) -> Vec<Value> {
        loop {
            let messages = self.next().await.expect("the stream ended");
            if messages.len() > 1 {
                return messages;
            }
        }
    }

    /// Waits for a clean end, and gives the ids that came before it.
    pub async fn rest(&mut self) -> Vec<u32> {
        let mut all = Vec::new();
        let read = async {
            while let Some(messages) = self.next().await {
                all.extend(messages);
            }
        };
        timeout(PATIENCE, read).await.expect("the stream did not end");
        crate::ids(&all)
    }
}
