//! A channel's client that hides nothing, over either transport.

use std::collections::{BTreeMap, BTreeSet};

use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{WebSocketStream, client_async};

use crate::client::{Client, Events, PATIENCE, Page};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Transport {
    WebSocket,
    Post,
}

enum Link {
    WebSocket(Box<WebSocketStream<TcpStream>>),
    Post(Box<Events>),
}

pub struct Channel {
    link: Link,
    pub members: BTreeSet<u64>,
    /// The messages that wait for a checkpoint.
    held: BTreeMap<u64, Vec<Value>>,
    /// The `ended` frames that have come, by id.
    pub ended: BTreeMap<u64, Value>,
}

/// A checkpoint, with the messages that it brings into force.
#[derive(Debug)]
pub struct Checkpoint {
    pub position: u64,
    pub check: Option<u64>,
    pub is_behind: bool,
    pub changes: BTreeMap<u64, Vec<Value>>,
}

impl Checkpoint {
    /// For each shape with changes, the ids of the rows.
    pub fn rows(&self) -> Vec<(u64, Vec<u32>)> {
        self.changes.iter().map(|(id, messages)| (*id, crate::ids(messages))).collect()
    }
}

/// A shape that is to join after a page of its first sync.
pub fn entry(id: u64, url: &str, after: &Page) -> Value {
    let (handle, offset) = (after.header("electric-handle"), after.header("electric-offset"));
    json!({ "type": "add", "id": id, "url": url, "handle": handle, "offset": offset })
}

/// Returns the status if the handshake is refused.
pub async fn upgrade(client: &Client) -> Result<WebSocketStream<TcpStream>, u16> {
    let mut request = format!("ws://127.0.0.1:{}/v1/channel", client.port).into_client_request().unwrap();
    for (name, value) in &client.headers {
        request.headers_mut().insert(*name, value.parse().unwrap());
    }
    match client_async(request, TcpStream::connect(("127.0.0.1", client.port)).await.unwrap()).await {
        Ok((socket, _)) => Ok(socket),
        Err(Error::Http(response)) => Err(response.status().as_u16()),
        Err(error) => panic!("{error}"),
    }
}

impl Channel {
    /// Sends the frames, of which the first must be `open`.
    pub async fn open(client: &Client, transport: Transport, frames: &[Value]) -> Channel {
        let link = match transport {
            Transport::WebSocket => Link::WebSocket(Box::new(upgrade(client).await.unwrap())),
            Transport::Post => {
                let body = frames.iter().map(Value::to_string).collect::<Vec<_>>().join("\n");
                Link::Post(Box::new(Events::of(client.open("POST", "/v1/channel", &body).await)))
            }
        };
        let (members, held, ended) = Default::default();
        let mut channel = Channel { link, members, held, ended };
        for frame in frames.iter().filter(|_| transport == Transport::WebSocket) {
            channel.send(frame.clone()).await;
        }
        assert_eq!(channel.frame().await["type"], "opened");
        channel
    }

    /// Syncs the shapes, numbered from 0, and returns once all have joined or ended.
    pub async fn of(client: &Client, transport: Transport, token: Option<&str>, urls: &[&str]) -> Channel {
        let syncing =
            token.map_or(client.clone(), |token| client.with("authorization", format!("Bearer {token}")));
        let mut shapes = Vec::new();
        for (id, url) in (0..).zip(urls) {
            shapes.push(entry(id, url, &syncing.get(&format!("{url}&offset=-1")).await));
        }
        let open = json!({ "type": "open", "token": token, "shapes": shapes });
        let mut channel = Channel::open(client, transport, &[open]).await;
        while channel.members.len() + channel.ended.len() < urls.len() {
            channel.step().await;
        }
        channel
    }

    pub async fn send(&mut self, frame: Value) {
        let Link::WebSocket(socket) = &mut self.link else { panic!("only a WebSocket can send") };
        socket.send(Message::text(frame.to_string())).await.unwrap();
    }

    pub async fn frame(&mut self) -> Value {
        match &mut self.link {
            Link::Post(events) => events.event().await.expect("the stream ended"),
            Link::WebSocket(socket) => {
                let message = timeout(PATIENCE, socket.next()).await.unwrap().unwrap().unwrap();
                serde_json::from_str(message.to_text().unwrap()).unwrap()
            }
        }
    }

    /// Takes one frame, as `docs/protocol.md` says a client must.
    pub async fn step(&mut self) -> Option<Checkpoint> {
        let mut frame = self.frame().await;
        let id = frame["id"].as_u64();
        match frame["type"].as_str().unwrap() {
            "heartbeat" => {}
            "changes" => self.held.entry(id?).or_default().append(frame["messages"].as_array_mut().unwrap()),
            "ended" => _ = (self.members.remove(&id?), self.held.remove(&id?), self.ended.insert(id?, frame)),
            "checkpoint" => {
                let joined = frame["joined"].as_array().into_iter().flatten();
                self.members.extend(joined.map(|joined| joined["id"].as_u64().unwrap()));
                let position = frame["position"].as_str().unwrap().parse().unwrap();
                let changes: BTreeMap<_, _> =
                    self.held.extract_if(.., |id, _| self.members.contains(id)).collect();
                for last in changes.values().flat_map(|messages| messages.last()) {
                    assert!(last["headers"]["lsn"].as_str().unwrap().parse::<u64>().unwrap() <= position);
                    assert_eq!(last["headers"]["last"], true);
                }
                return Some(Checkpoint {
                    check: frame["check"].as_u64(),
                    position,
                    is_behind: frame["behind"] == true,
                    changes,
                });
            }
            _ => panic!("{frame}"),
        }
        None
    }

    /// The next checkpoint that brings changes.
    pub async fn changes(&mut self) -> Checkpoint {
        self.until(|_, checkpoint| checkpoint.filter(|it| !it.changes.is_empty())).await
    }

    /// Waits for a shape to end, and returns its frame. No changes may come first.
    pub async fn end_of(&mut self, id: u64) -> Value {
        if let Some(frame) = self.ended.remove(&id) {
            return frame;
        }
        self.until(|channel, checkpoint| {
            assert!(checkpoint.is_none_or(|it| !it.changes.contains_key(&id)));
            channel.ended.remove(&id)
        })
        .await
    }

    pub async fn until<T>(
        &mut self,
        mut find: impl FnMut(&mut Channel, Option<Checkpoint>) -> Option<T>,
    ) -> T {
        let search = async {
            loop {
                let checkpoint = self.step().await;
                if let Some(found) = find(self, checkpoint) {
                    return found;
                }
            }
        };
        timeout(PATIENCE, search).await.expect("it never came")
    }

    /// Skips to the `closed` frame, and returns its code.
    pub async fn close_code(&mut self) -> u64 {
        let search = async {
            loop {
                if let Some(code) = self.frame().await["code"].as_u64() {
                    return code;
                }
            }
        };
        timeout(PATIENCE, search).await.expect("it stayed open")
    }
}
