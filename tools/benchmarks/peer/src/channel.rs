//! A light client of this engine's channels, which opens a screen's two queries on one WebSocket.

use anyhow::{Context, Result, bail};
use futures::{SinkExt, TryStreamExt};
use jsonwebtoken::{EncodingKey, Header};
use kestrel::client::http::escape;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use crate::electric;
use crate::replica::Replica;
use crate::workload::{LIMIT, ORDER_BY};

pub const SHAPES: &str = include_str!("../shapes.toml");
pub const TOKEN_KEY: &str = "the-key-that-signs-the-users-tokens";
const INCLUDE: &str = r#"{"assignee":{},"taggings":{"include":{"label":{}}}}"#;

#[derive(Deserialize)]
struct Frame<'a> {
    #[serde(borrow)]
    messages: Vec<electric::Message<'a>>,
}

/// Ends only if it fails.
pub async fn follow(port: u16, user: u32, replica: &Mutex<Replica>) -> Result<()> {
    let (url, config) =
        (format!("ws://127.0.0.1:{port}/v1/channel"), WebSocketConfig::default().read_buffer_size(16 << 10));
    let (mut socket, _) = tokio_tungstenite::connect_async_with_config(url, Some(config), true).await?;
    socket.send(Message::text(opening(user)?)).await?;
    let mut aside = Vec::new();
    loop {
        let Message::Text(frame) = socket.try_next().await?.context("closed")? else { continue };
        match frame.strip_prefix(r#"{"type":""#).and_then(|rest| rest.split('"').next()) {
            Some("page" | "changes") => aside.extend(frame.as_bytes()),
            Some("checkpoint") => replica.lock().receive(std::mem::take(&mut aside), apply)?,
            _ if frame.contains(r#""type":"ended""#) || frame.contains(r#""type":"closed""#) => {
                bail!("{frame}")
            }
            _ => {}
        }
    }
}

fn opening(user: u32) -> Result<String> {
    let claims = json!({ "sub": user.to_string(), "exp": kestrel::now() / 1_000_000 + 3600 });
    let key = EncodingKey::from_secret(TOKEN_KEY.as_bytes())?;
    let token = jsonwebtoken::encode(&Header::default(), &claims, &key)?;
    let list = format!("include={}&order_by={}&limit={LIMIT}", escape(INCLUDE), escape(ORDER_BY));
    let counts = format!("group_by=status&select={}", escape("count(*) AS n"));
    let shapes = [(1, list), (2, counts)]
        .map(|(id, query)| json!({ "id": id, "url": format!("/v1/shapes/tasks?{query}"), "offset": "-1" }));
    Ok(json!({ "type": "open", "token": token, "shapes": shapes }).to_string())
}

fn apply(frames: &str, at: i64, replica: &mut Replica) -> Result<()> {
    for frame in serde_json::Deserializer::from_str(frames).into_iter::<Frame>() {
        frame?.messages.iter().try_for_each(|message| electric::apply(message, at, replica))?;
    }
    replica.show(at)
}
