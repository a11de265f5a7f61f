//! An edge's link to a serve node, which has a connection to itself.
//!
//! A link carries hundreds of small messages a second, and a node has a link for each edge. Over HTTP/2 each message
//! woke two more tasks at each end. Here it is one write, with its length in front. See `journal/cheap-writes.md`.

use std::io::{self, IoSlice};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::handshake::PeerSocket;
use crate::ClusterNode;
use crate::wire::{MAX_REPLY_BYTES, NodeReply};

/// An edge sends this after the handshake, where a caller sends HTTP/2's preface.
pub(super) const PREFACE: u8 = b'L';
/// An edge turns to another serve node by itself, and much sooner. Ending its link would only make it lose its
/// standbys after a pause.
pub(super) const PATIENCE: Duration = Duration::from_secs(8);
/// An end that has nothing to say sends an empty message this often.
const PING_AFTER: Duration = Duration::from_secs(1);
/// In place of a length, it tells the end of the messages from the death of their sender.
const END: u32 = u32::MAX;
const READ_BYTES: usize = 64 << 10;

/// The edge's end. An error is the last item.
pub(super) async fn open(
    mut socket: Box<dyn PeerSocket>,
    orders: BoxStream<'static, Bytes>,
) -> io::Result<impl Stream<Item = io::Result<Bytes>>> {
    socket.write_u8(PREFACE).await?;
    socket.flush().await?;
    let ((input, output), mut sending) = (split(socket), JoinSet::new());
    sending.spawn(send(orders, output));
    Ok(receive(input).inspect(move |_| _ = &sending))
}

/// The serve node's end, once the preface has been read.
pub(super) async fn answer(socket: impl PeerSocket + 'static, node: &ClusterNode) {
    let ((input, output), (is_heard, has_ended)) = (split(socket), oneshot::channel::<()>());
    let orders = receive(input).scan(is_heard, |_, order| std::future::ready(order.ok()));
    let messages = node.link(orders.boxed()).filter_map(|reply| {
        std::future::ready(if let NodeReply::Relay(message) = reply { Some(message) } else { None })
    });
    // A write to an edge that has gone may block for many minutes.
    tokio::select! {
        _ = send(messages.boxed(), output) => {}
        _ = has_ended => {}
    }
}

async fn send(
    mut messages: BoxStream<'static, Bytes>,
    mut output: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    while let Some(message) = timeout(PING_AFTER, messages.next()).await.unwrap_or(Some(Bytes::new())) {
        let length = u32::try_from(message.len()).map_err(io::Error::other)?.to_be_bytes();
        let taken = output.write_vectored(&[IoSlice::new(&length), IoSlice::new(&message)]).await?;
        let mut rest = Buf::chain(&length[..], message);
        rest.advance(taken);
        output.write_all_buf(&mut rest).await?;
        output.flush().await?;
    }
    output.write_u32(END).await?;
    output.shutdown().await
}

/// It allocates for the bytes that have arrived, and not for what a length claims.
fn receive(input: impl AsyncRead + Unpin) -> impl Stream<Item = io::Result<Bytes>> {
    let messages = stream::try_unfold((input, BytesMut::new()), |(mut input, mut buffer)| async {
        loop {
            match buffer.first_chunk().map(|length| u32::from_be_bytes(*length) as usize) {
                Some(length) if length == END as usize => return Ok(None),
                Some(length) if length > MAX_REPLY_BYTES => {
                    return Err(io::Error::other("a message is too large"));
                }
                Some(length) if buffer.len() >= 4 + length => {
                    buffer.advance(4);
                    return Ok(Some((buffer.split_to(length).freeze(), (input, buffer))));
                }
                _ if buffer.capacity() - buffer.len() < READ_BYTES / 4 => buffer.reserve(READ_BYTES),
                _ => {}
            }
            let silent = |_| io::Error::new(io::ErrorKind::TimedOut, "it has gone silent");
            if timeout(PATIENCE, input.read_buf(&mut buffer)).await.map_err(silent)?? == 0 {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "it hung up"));
            }
        }
    });
    messages.try_filter(|message| std::future::ready(!message.is_empty()))
}

#[tokio::test(start_paused = true)]
async fn an_idle_link_lasts_and_one_whose_other_end_is_silent_does_not() {
    let (near, far) = tokio::io::duplex(100);
    let sent = [vec![1], vec![2; 200_000], vec![3; 96]].map(Bytes::from);
    let slowly = stream::iter(sent.clone()).then(|it| async {
        tokio::time::sleep(3 * PATIENCE).await;
        it
    });
    tokio::spawn(send(slowly.boxed(), near));
    assert_eq!(receive(far).try_collect::<Vec<_>>().await.unwrap(), sent);
    let (_near, far) = tokio::io::duplex(100);
    assert_eq!(receive(far).try_collect::<Vec<_>>().await.unwrap_err().kind(), io::ErrorKind::TimedOut);
}
