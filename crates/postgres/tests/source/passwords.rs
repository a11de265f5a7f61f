//! Whoever can answer in the server's place can ask for the password in clear text.

use anyhow::Result;
use sv_model::Catalog;
use sv_ports::Source;
use sv_postgres::{Config, PostgresSource, doctor, uninstall};
use sv_testbed::{Postgres, PostgresOptions};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::follower::{Follower, refusal};

/// Linux takes this to 127.0.0.1, but it is not a loopback address, so the engine takes the server for a remote one.
const REMOTE: &str = "0.0.0.0";

/// Declines TLS, asks one client for its password in clear text, and returns all that the client sends after that.
async fn impersonate(listener: &TcpListener) -> Result<String> {
    const SSL_REQUEST_BYTES: usize = 8;
    let (mut client, _) = listener.accept().await?;
    loop {
        let length = client.read_u32().await? as usize;
        client.read_exact(&mut vec![0; length - 4]).await?;
        if length != SSL_REQUEST_BYTES {
            break;
        }
        client.write_u8(b'N').await?;
    }
    client.write_all(b"R\0\0\0\x08\0\0\0\x03").await?;
    client.shutdown().await?;
    let mut sent = Vec::new();
    client.read_to_end(&mut sent).await?;
    Ok(String::from_utf8_lossy(&sent).into())
}

#[tokio::test]
async fn a_remote_server_that_is_not_verified_is_sent_no_password() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let port = listener.local_addr()?.port();
    // Roots verify nothing if the server is allowed to decline TLS.
    for query in ["", "sslmode=disable", "sslmode=prefer&sslrootcert=system", "require_auth=password"] {
        let config = Config::new(format!("postgres://app:hunter2@{REMOTE}:{port}/app?{query}"));
        let source = PostgresSource::new(config.clone())?;
        let (sent, opened) = tokio::join!(impersonate(&listener), source.open(false));
        assert_eq!(sent?, "");
        assert!(refusal(opened).contains("sslmode=verify-full"));
        let (sent, findings) = tokio::join!(impersonate(&listener), doctor(&config));
        assert!(sent?.is_empty() && findings?[0].problem.contains("clear text"));
    }
    let local = Config::new(format!("postgres://app:hunter2@127.0.0.1:{port}/app"));
    assert!(tokio::join!(impersonate(&listener), doctor(&local)).0?.contains("hunter2"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_remote_server_gets_scram_and_a_verified_one_clear_text_too() -> Result<()> {
    let mut postgres = Postgres::start_with(PostgresOptions { tls: true, ..Default::default() }).await?;
    let remote = postgres.url().replace("127.0.0.1", REMOTE);
    Follower::open(&remote, Catalog::default()).await?.stop(&postgres).await?;

    let rules = "hostnossl all all all scram-sha-256\nhostssl all all all password";
    std::fs::write(postgres.data_dir().join("pg_hba.conf"), rules)?;
    postgres.restart().await?;
    assert!(
        refusal(uninstall(&Config::new(format!("{remote}?sslmode=require"))).await).contains("clear text")
    );
    let verified =
        format!("{remote}?sslmode=verify-ca&sslrootcert={}", postgres.root_certificate().display());
    Follower::open(&verified, Catalog::default()).await?.news().await.map(drop)
}
