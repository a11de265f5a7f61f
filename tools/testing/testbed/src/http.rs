use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// The status and body of a GET on loopback. HTTP/1.0 keeps the body unchunked.
pub async fn http_get(port: u16, path: &str) -> Result<(u16, String)> {
    let mut response = String::new();
    let exchange = async {
        let mut stream = TcpStream::connect(("127.0.0.1", port)).await?;
        stream.write_all(format!("GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n").as_bytes()).await?;
        stream.read_to_string(&mut response).await
    };
    tokio::time::timeout(Duration::from_secs(10), exchange).await??;
    let (head, body) = response.split_once("\r\n\r\n").context("an incomplete response")?;
    Ok((head.split(' ').nth(1).context("no status")?.parse()?, body.to_owned()))
}
