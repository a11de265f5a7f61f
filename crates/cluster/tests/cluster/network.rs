//! Calls over real sockets.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::StreamExt;
use parking_lot::Mutex;
use sv_cluster::net::{Credentials, Dialer, PeerTls, listen};
use sv_cluster::wire::{Announcement, MAX_FRAME_BYTES, NodeReply, NodeRequest, Secret};
use sv_cluster::{ClusterNode, PeerTransport, Roster};
use sv_model::{Change, Position, Row, SourceHistory, Transaction, Want};
use sv_ports::*;
use sv_testbed::{Link, Proxy, eventually};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::model::*;

const LONG: Duration = Duration::from_secs(30);

fn credentials(secret: &str, tls: Option<PeerTls>) -> Credentials {
    Credentials { id: NodeId(7), secret: Secret::new(secret), tls }
}

fn self_signed() -> PeerTls {
    let folder = tempfile::tempdir().unwrap();
    let (certificate, key) = (folder.path().join("certificate"), folder.path().join("key"));
    let signed = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(&certificate, signed.cert.pem()).unwrap();
    std::fs::write(&key, signed.signing_key.serialize_pem()).unwrap();
    PeerTls::load(&certificate, &key, &certificate).unwrap()
}

/// A leading ingester behind a proxy.
async fn start(credentials: Credentials) -> (Announcement, Arc<ModelIngest>, Proxy) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy = Proxy::start(listener.local_addr().unwrap().port()).unwrap();
    let ingest = Arc::new(ModelIngest { leads: Mutex::new(true), ..Default::default() });
    let (address, roster) = (format!("127.0.0.1:{}", proxy.port()), Arc::new(Roster::new(LONG)));
    let node = Arc::new(ClusterNode::new(credentials.id, address, Some(ingest.ingester()), None, roster));
    tokio::spawn(listen(listener, credentials, node.clone()));
    (node.announcement(), ingest, proxy)
}

async fn head(dialer: &Dialer, to: &Announcement) -> Result<()> {
    let replies: Vec<_> = dialer.call(to, NodeRequest::Head).collect().await;
    ensure!(matches!(replies[..], [Ok(NodeReply::Position(_))]), "{replies:?}");
    Ok(())
}

/// Waits for a failure that gives this reason. On a busy machine an attempt can time out instead.
async fn refused(dialer: &Dialer, to: &Announcement, reason: &str) {
    let attempt = || async {
        let error = head(dialer, to).await.expect_err("the call went through");
        if error.to_string().contains(reason) { Ok(()) } else { Err(error) }
    };
    eventually(reason, LONG, attempt).await.unwrap();
}

fn fill(priority: Priority) -> NodeRequest {
    NodeRequest::Fill(FillRequest {
        history: SourceHistory { incarnation: Default::default(), epoch: Default::default() },
        arrangement: arrangement(),
        keys: vec![],
        priority,
    })
}

#[tokio::test]
async fn a_node_that_reaches_itself_at_another_address_has_found_no_twin() {
    let own = credentials("right", None);
    let (node, _, _proxy) = start(own.clone()).await;
    assert!(!own.finds_twin(&node.address).await);
}

#[tokio::test]
async fn only_a_caller_with_the_secret_and_the_same_tls_gets_through() {
    let tls = self_signed();
    let (plain, _, _proxy) = start(credentials("right", None)).await;
    let (secure, _, _proxy) = start(credentials("right", Some(tls.clone()))).await;
    let dialer = |secret, tls| Dialer::new(credentials(secret, tls));
    for (dialer, to) in [(dialer("right", None), &plain), (dialer("right", Some(tls.clone())), &secure)] {
        eventually("a call", LONG, || head(&dialer, to)).await.unwrap();
    }
    refused(&dialer("wrong", None), &plain, "the same peer secret").await;
    refused(&dialer("wrong", Some(tls.clone())), &secure, "the same peer secret").await;
    refused(&dialer("right", Some(self_signed())), &secure, "certificate").await;
    refused(&dialer("right", None), &secure, "TLS").await;
    refused(&dialer("right", Some(tls)), &plain, "cannot reach").await;
    refused(&dialer("right", None), &Announcement { id: NodeId(8), ..plain }, "another node").await;
}

#[tokio::test]
async fn an_impostor_learns_nothing_and_a_version_too_new_is_named() {
    for (version, reason) in
        [(sv_cluster::wire::VERSION, "the same peer secret"), (9, "peer versions 9 to 9")]
    {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (mut to, ..) = start(credentials("hunter2", None)).await;
        to.address = listener.local_addr().unwrap().to_string();
        let impostor = async {
            loop {
                // It sends the caller's own hello and proof back.
                let (mut socket, mut bytes) = (listener.accept().await.unwrap().0, [0; 32]);
                while socket.read_exact(&mut bytes).await.is_ok() {
                    assert!(!bytes.windows(7).any(|window| window == b"hunter2"));
                    if bytes.starts_with(b"svpeer") {
                        bytes[6..8].fill(version);
                    }
                    socket.write_all(&bytes).await.ok();
                }
            }
        };
        let dialer = Dialer::new(credentials("hunter2", None));
        tokio::select! { () = impostor => {}, () = refused(&dialer, &to, reason) => {} }
    }
}

#[tokio::test]
async fn a_paused_peer_fails_its_calls_and_a_slow_call_does_not() {
    let (to, _, proxy) = start(credentials("", None)).await;
    let dialer = Dialer::new(credentials("", None));
    let outlasts_the_pings = || async {
        let mut endless = dialer.call(&to, NodeRequest::Arrange(vec![]));
        ensure!(timeout(Duration::from_secs(2), endless.next()).await.is_err(), "the call ended");
        Ok(endless)
    };
    let mut endless = eventually("a slow call", LONG, outlasts_the_pings).await.unwrap();
    proxy.set(Link::CUT);
    assert!(timeout(LONG, endless.next()).await.unwrap().unwrap().is_err());
    assert!(timeout(LONG, head(&dialer, &to)).await.unwrap().is_err());
    proxy.set(Link::default());
    eventually("a new connection", LONG, || head(&dialer, &to)).await.unwrap();
}

#[tokio::test]
async fn a_peer_on_the_other_side_of_the_world_is_reached() {
    let tls = self_signed();
    let (to, _, proxy) = start(credentials("", Some(tls.clone()))).await;
    proxy.set(Link { delay: Duration::from_millis(150), ..Link::default() });
    let dialer = Dialer::new(credentials("", Some(tls)));
    eventually("a connection", LONG, || head(&dialer, &to)).await.unwrap();
}

#[tokio::test]
async fn a_fill_that_nobody_reads_stops_and_holds_up_nothing() {
    let (to, ingest, _proxy) = start(credentials("", None)).await;
    let dialer = Dialer::new(credentials("", None));
    let mut stalled = dialer.call(&to, fill(Priority::FirstSync));
    stalled.next().await.unwrap().unwrap();
    sleep(Duration::from_secs(1)).await;
    assert!(*ingest.parts.lock() < 8, "{} MB were sent to a reader that took one", ingest.parts.lock());

    eventually("an urgent call", LONG, || head(&dialer, &to)).await.unwrap();
    let beside = dialer.call(&to, fill(Priority::FirstSync)).take(20);
    assert!(beside.all(|part| async move { part.is_ok() }).await);
    drop(stalled);
    let closed =
        || async { (Arc::strong_count(&ingest.parts) == 1).then_some(()).ok_or(anyhow::anyhow!("open")) };
    eventually("the fills to be cancelled", LONG, closed).await.unwrap();
}

/// `cargo test --release -p sv-cluster -- --ignored --nocapture`
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement"]
async fn what_a_call_costs() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let ingest = Arc::new(ModelIngest { leads: Mutex::new(true), ..Default::default() });
    let (address, roster) = (listener.local_addr().unwrap().to_string(), Arc::new(Roster::new(LONG)));
    let node = Arc::new(ClusterNode::new(NodeId(7), address, Some(ingest.ingester()), None, roster));
    tokio::spawn(listen(listener, credentials("", None), node.clone()));
    let (dialer, to) = (Dialer::new(credentials("", None)), node.announcement());
    for (beside, priority) in
        [("nothing", None), ("own", Some(Priority::Move)), ("other", Some(Priority::FirstSync))]
    {
        let bulk = (0..4).filter_map(|_| priority).map(|priority| dialer.call(&to, fill(priority)));
        let bulk: Vec<_> = bulk.map(|parts| tokio::spawn(parts.count())).collect();
        let (began, parts, mut times) = (std::time::Instant::now(), *ingest.parts.lock(), Vec::new());
        while began.elapsed() < Duration::from_secs(3) {
            let sent = std::time::Instant::now();
            head(&dialer, &to).await.unwrap();
            times.push(sent.elapsed());
        }
        times.sort();
        let (median, p99, rate) =
            (times[times.len() / 2], times[times.len() * 99 / 100], (*ingest.parts.lock() - parts) / 3);
        println!("fills on {beside} connection, {rate} MB/s: a call takes {median:?}, p99 {p99:?}");
        bulk.iter().for_each(|task| task.abort());
    }
    let began = std::time::Instant::now();
    futures::stream::iter(0..200_000).map(|_| head(&dialer, &to)).buffer_unordered(64).count().await;
    println!("{:.0} calls/s, 64 at a time", 200_000.0 / began.elapsed().as_secs_f64());
}

/// A store node whose only change, at position 10, inserts a row that is too large for a frame.
async fn holder_of_a_huge_row() -> Announcement {
    holder_of_a_row(MAX_FRAME_BYTES).await.0
}

async fn holder_of_a_row(bytes: usize) -> (Announcement, Arc<ModelCopy>) {
    let wide = vec![0; bytes];
    let new = Some(Row::new([&b"1"[..], b"0", &wide].map(Some)));
    let (position, changes) = (Position(10), [Change { table: TABLE, old: None, new }].into_iter().collect());
    let history = History(vec![Transaction { position, xid: 1, committed_at: 0, catalog: None, changes }]);
    let copy = ModelCopy::new(&Arc::new(Mutex::new(history)));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, roster) = (listener.local_addr().unwrap().to_string(), Arc::new(Roster::new(LONG)));
    let node = Arc::new(ClusterNode::new(NodeId(7), address, None, Some(copy.clone()), roster));
    let to = node.announcement();
    copy.state.lock().complete = groups([0]).iter().map(Shard::of).collect();
    tokio::spawn(listen(listener, credentials("right", None), node));
    (to, copy)
}

#[tokio::test]
async fn a_change_that_is_too_large_for_a_frame_makes_its_readers_refetch() {
    let (to, dialer) = (holder_of_a_huge_row().await, Dialer::new(credentials("right", None)));
    let read = read_of(groups([0]), Want::Changes { after: Position(0), through: Position(10) });
    let is_told_to_refetch = || async {
        let reply = dialer.call(&to, NodeRequest::Read(read.clone())).next().await;
        ensure!(matches!(reply, Some(Ok(NodeReply::StoreFailed(StoreError::TooOld)))), "{reply:?}");
        Ok(())
    };
    eventually("a refetch", LONG, is_told_to_refetch).await.unwrap();
}

#[tokio::test]
async fn a_first_sync_reads_a_row_of_over_512_mib() {
    let (to, dialer) = (holder_of_a_huge_row().await, Dialer::new(credentials("right", None)));
    let read = read_of(groups([0]), Want::Rows { at: Position(10) });
    let read = NodeRequest::Read(Read { priority: Priority::FirstSync, ..read });
    let reply = dialer.call(&to, read).next().await;
    assert!(matches!(reply, Some(Ok(NodeReply::Page(_)))), "the row cannot be read");
}

/// Two of the replies do not fit in a node's memory for them, so the second is dropped and made again.
#[tokio::test]
async fn a_huge_reply_waits_until_another_has_been_sent_and_a_small_one_does_not() {
    let ((to, copy), dialer) = (holder_of_a_row(129 << 20).await, Dialer::new(credentials("right", None)));
    let call = |at| {
        let read = read_of(groups([0]), Want::Rows { at: Position(at) });
        dialer.call(&to, NodeRequest::Read(Read { priority: Priority::FirstSync, ..read }))
    };
    copy.state.lock().filled_bytes = 1;
    let (mut unread, mut waiting) = (call(10), call(10));
    for (reads, replies) in [(1, &mut unread), (2, &mut waiting)] {
        while copy.state.lock().reads < reads {
            assert!(futures::poll!(replies.next()).is_pending());
            tokio::task::yield_now().await;
        }
    }
    assert!(matches!(call(9).next().await, Some(Ok(NodeReply::Page(page))) if page.items.is_empty()));
    drop(unread);
    let Some(Ok(NodeReply::Page(page))) = waiting.next().await else { panic!("it is no page") };
    assert_eq!((page.items.len(), page.filled_bytes), (1, 2), "the page that was dropped counts too");
    assert_eq!(copy.state.lock().reads, 4);
}

#[tokio::test]
async fn a_read_with_a_tab_is_told_of_charges_before_its_answer_and_after_it() {
    let ((to, copy), dialer) = (holder_of_a_row(1).await, Dialer::new(credentials("right", None)));
    copy.state.lock().tabs = Some(Vec::new());
    let read =
        Read { tab: Some(sv_ports::Tab::new(drop)), ..read_of(groups([0]), Want::Rows { at: Position(10) }) };
    let mut replies = dialer.call(&to, NodeRequest::Read(read));
    assert!(matches!(replies.next().await, Some(Ok(NodeReply::Charge(1)))));
    assert!(matches!(replies.next().await, Some(Ok(NodeReply::Page(_)))));
    copy.state.lock().tabs.take().unwrap()[0].charge(7);
    assert!(matches!(replies.next().await, Some(Ok(NodeReply::Charge(7)))));
    assert!(replies.next().await.is_none());
}

/// The caller alone knows the node by its proxy's address.
#[tokio::test]
async fn calls_go_through_a_third_node_for_as_long_as_their_link_is_broken() {
    for tls in [None, Some(self_signed())] {
        let of = |id| Credentials { id: NodeId(id), ..credentials("right", tls.clone()) };
        let [own, others] = [(); 2].map(|()| Arc::new(Roster::new(LONG)));
        let mut members = Vec::new();
        for id in [1, 2] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let ingest = Arc::new(ModelIngest { leads: Mutex::new(id == 1), ..Default::default() });
            let address = listener.local_addr().unwrap().to_string();
            let node = Arc::new(ClusterNode::new(
                NodeId(id),
                address,
                Some(ingest.ingester()),
                None,
                others.clone(),
            ));
            members.push(node.announcement());
            others.hear(node.announcement());
            tokio::spawn(listen(listener, of(id), node));
        }
        let proxy = Proxy::start(members[0].address.rsplit_once(':').unwrap().1.parse().unwrap()).unwrap();
        members[0].address = format!("127.0.0.1:{}", proxy.port());
        let (leader, dialer) = (members[0].clone(), Dialer::new(of(3)).with_detours(own.clone()));
        tokio::spawn(async move {
            loop {
                members.iter().for_each(|member| own.hear(member.clone()));
                sleep(Duration::from_millis(100)).await;
            }
        });
        eventually("a direct call", LONG, || head(&dialer, &leader)).await.unwrap();

        proxy.set(Link::CUT);
        let fills = || async {
            let parts = dialer.call(&leader, fill(Priority::Move)).take(20).collect::<Vec<_>>().await;
            ensure!(parts.iter().filter(|part| matches!(part, Ok(NodeReply::Fill(_)))).count() == 20);
            ensure!(dialer.broken_links() == [leader.address.as_str()]);
            Ok(())
        };
        eventually("20 MiB by a detour", LONG, fills).await.unwrap();

        proxy.set(Link::default());
        let is_direct = || async {
            ensure!(dialer.broken_links().is_empty());
            head(&dialer, &leader).await
        };
        eventually("the detour to end", LONG, is_direct).await.unwrap();
    }
}
