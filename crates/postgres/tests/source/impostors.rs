//! A server that has no TLS and asks for the password in clear, as somebody on the path would.

use anyhow::Result;
use sv_postgres::{Config, doctor};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

/// Answers one connection, and returns all that it was sent.
async fn impersonate(listener: &TcpListener) -> Result<Vec<u8>> {
    let (mut socket, _) = listener.accept().await?;
    let mut heard;
    loop {
        heard = vec![0; socket.read_u32().await.unwrap_or(4) as usize - 4];
        socket.read_exact(&mut heard).await?;
        match heard.len() {
            0 => return Ok(heard),
            4 => socket.write_all(b"N").await?,
            _ => break,
        }
    }
    socket.write_all(&[b'R', 0, 0, 0, 8, 0, 0, 0, 3]).await?;
    socket.shutdown().await?;
    socket.read_to_end(&mut heard).await?;
    Ok(heard)
}

async fn leaks(query: &str) -> Result<bool> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let config = Config::new(format!("postgres://sync:hunter2@{}/app?{query}", listener.local_addr()?));
    // A URL that is refused makes no connection.
    if config.hosts().is_err() {
        return Ok(false);
    }
    let (heard, _) = tokio::join!(impersonate(&listener), doctor(&config));
    Ok(String::from_utf8_lossy(&heard?).contains("hunter2"))
}

#[tokio::test]
async fn a_parameter_that_asks_for_security_is_honoured_or_refused() -> Result<()> {
    for query in
        ["", "sslmode=disable", "require_auth=md5,password", "require_auth=!md5&schema=public&pool=5"]
    {
        assert!(leaks(query).await?, "{query}");
    }
    for query in [
        "ssl=true",
        "ssl=true&sslmode=prefer",
        "ssl",
        "requiressl=1",
        "sslMode=verify-full",
        "ssl%6dode=require",
        "require_auth=scram-sha-256",
        "require_auth=!password",
        "require_auth=password,!md5",
        "channel_binding=required",
        "gssencmode=require",
        "sslnegotiation=direct",
        "sslcert=client.crt",
    ] {
        assert!(!leaks(query).await?, "{query}");
    }
    Ok(())
}
