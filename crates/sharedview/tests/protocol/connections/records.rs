//! TLS records as few clients send them.

use std::sync::Arc;

use anyhow::{Result, ensure};
use sv_testbed::eventually;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::{ClientConfig, HandshakeKind, RootCertStore, crypto, version};

use crate::client::PATIENCE;
use crate::{TASKS, World, many_tasks};

const REQUEST: &[u8] =
    b"GET /v1/shape?table=tasks&offset=-1 HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n";

/// The library fails the read unless the node has ended its records cleanly.
async fn sync(mut stream: TlsStream<TcpStream>) -> Result<()> {
    let mut response = String::new();
    stream.write_all(REQUEST).await?;
    stream.read_to_string(&mut response).await?;
    ensure!(response.starts_with("HTTP/1.1 200") && response.contains(r#""id":"2000""#));
    Ok(())
}

#[tokio::test]
async fn tiny_records_new_keys_and_resumed_sessions_work_and_a_damaged_record_ends_the_connection() {
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let (certificate, key) = (folder.path().join("certificate"), folder.path().join("key"));
    std::fs::write(&certificate, made.cert.pem()).unwrap();
    std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    let mut world = World::new(&format!("{TASKS}; {}", many_tasks(3..=2000)), &[]).await;
    let options = world.engine.options.clone().flag("--tls-certificate", certificate.display());
    world.engine.options = options.flag("--tls-key", key.display());
    world.engine.respawn().unwrap();

    for version in [&version::TLS12, &version::TLS13] {
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let config = ClientConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()));
        let config = config.with_protocol_versions(&[version]).unwrap().with_root_certificates(roots);
        let mut config = config.with_no_client_auth();
        config.max_fragment_size = Some(32);
        let connector = TlsConnector::from(Arc::new(config));
        let connect = async || -> Result<_> {
            let socket = TcpStream::connect(("127.0.0.1", world.engine.port())).await?;
            Ok(connector.connect("localhost".try_into()?, socket).await?)
        };
        eventually("a first sync", PATIENCE, async || sync(connect().await?).await).await.unwrap();

        let mut stream = connect().await.unwrap();
        assert_eq!(stream.get_ref().1.handshake_kind(), Some(HandshakeKind::Resumed));
        assert_eq!(stream.get_mut().1.refresh_traffic_keys().is_ok(), version == &version::TLS13);
        sync(stream).await.unwrap();

        let mut stream = connect().await.unwrap();
        stream.flush().await.unwrap();
        stream.get_mut().0.write_all(&[&[23, 3, 3, 0, 40][..], &[7; 40]].concat()).await.unwrap();
        let error = stream.read(&mut [0; 100]).await.unwrap_err();
        assert!(error.to_string().contains("BadRecordMac"), "{error}");
    }
}
