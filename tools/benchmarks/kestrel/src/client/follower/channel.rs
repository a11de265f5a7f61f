//! How a [`Follower`] with a [`Screen`] uses its connection: first syncs over HTTP, and then a WebSocket.

use anyhow::{Context, Result, bail, ensure};

use super::{Behind, Follower};
use crate::client::gunzip::Gunzip;
use crate::client::http::{Connection, Head, Piece, Response};
use crate::client::records::{Cause, Count};
use crate::client::screen::{Event, Screen};
use crate::client::websocket::{Messages, handshake, text_message};

impl Follower {
    fn screen(&mut self) -> &mut Screen {
        self.screen.as_mut().expect("only a client with a screen opens a channel")
    }

    pub(super) async fn follow_channel(
        &mut self,
        mut connection: Connection,
        failures: &mut u32,
    ) -> Result<()> {
        let shared = self.shared.clone();
        while let Some((id, target)) = self.screen().next_request(&shared.assignment) {
            let closes = Box::pin(self.read_page(&mut connection, id, &target)).await?;
            *failures = 0;
            if closes {
                return Ok(());
            }
        }
        let (mut response, mut messages) = self.open_channel(&mut connection).await?;
        loop {
            let take = |this: &mut Self, piece: Piece| {
                let Piece::Body(bytes) = piece else { return Ok(()) };
                shared.progress.borrow_mut().add(Count::WireBytes, bytes.len() as u64);
                messages.feed(bytes, |frame| this.take_frame(frame))
            };
            self.read(&mut connection, &mut response, take).await?;
            if self.behind.is_none() {
                *failures = 0;
            }
        }
    }

    /// Upgrades the connection and sends the first frame.
    pub(super) async fn open_channel(&mut self, connection: &mut Connection) -> Result<(Response, Messages)> {
        let shared = self.shared.clone();
        let mut response = connection.request("/v1/channel", &handshake(shared.assignment.gzip)).await?;
        let mut messages = Messages::default();
        messages.feed(&connection.expect(&mut response, 101).await?, |frame| self.take_frame(frame))?;
        connection.write(&text_message(self.screen().open(&shared.assignment))?).await?;
        Ok((response, messages))
    }

    /// Returns whether the node will close the connection.
    async fn read_page(&mut self, connection: &mut Connection, id: usize, target: &str) -> Result<bool> {
        let mut response = connection.get(target, self.shared.assignment.gzip).await?;
        let (mut head, mut gunzip, mut body) = (Head::default(), Gunzip::default(), Vec::new());
        while !response.is_complete() {
            let take = |this: &mut Self, piece: Piece| {
                match piece {
                    Piece::Head(whole) => head = whole,
                    Piece::Body(bytes) => {
                        this.shared.progress.borrow_mut().add(Count::WireBytes, bytes.len() as u64);
                        let mut keep = |text: &[u8]| body.extend_from_slice(text);
                        if head.gzipped { this.check(gunzip.feed(bytes, keep)) } else { keep(bytes) }
                    }
                }
                Ok(())
            };
            self.read(connection, &mut response, take).await?;
        }
        if head.gzipped {
            self.check(gunzip.finish());
        }
        if head.status == 409 {
            self.refetch_shape(id, head.handle);
            return Ok(head.closes);
        }
        ensure!(head.status == 200, "status {}: {}", head.status, String::from_utf8_lossy(&body));
        let (handle, offset) =
            head.handle.zip(head.offset).context("no electric-handle or electric-offset")?;
        let rows = self.screen().take_page(id, &body, handle, offset)?;
        self.own.add(self.arrived, crate::now());
        self.note_rows(rows, body.len());
        Ok(head.closes)
    }

    fn take_frame(&mut self, frame: &[u8]) -> Result<()> {
        match self.screen().take_frame(frame)? {
            Event::Changes { rows } => self.note_rows(rows, frame.len()),
            Event::Checkpoint { transactions, is_current } => {
                self.note_rows(0, frame.len());
                self.shared.count(Count::Checkpoints);
                let (receive, at) = self.receiver();
                transactions.into_iter().for_each(receive);
                if is_current {
                    if let Some(Behind { cause: Cause::FirstSync { .. }, .. }) = self.behind {
                        self.shared.count(Count::Screens);
                    }
                    self.note_up_to_date(at);
                }
            }
            Event::MustRefetch { id, handle } => {
                self.refetch_shape(id, handle);
                bail!("must refetch");
            }
            Event::Nothing => {}
        }
        Ok(())
    }

    fn refetch_shape(&mut self, id: usize, handle: Option<String>) {
        self.refetch(None, "on a channel");
        self.screen().refetch(id, handle);
    }

    fn note_rows(&mut self, rows: u64, bytes: usize) {
        std::mem::take(&mut self.screen().broken).into_iter().for_each(|rule| self.check(Err(rule)));
        let mut progress = self.shared.progress.borrow_mut();
        progress.add(Count::Rows, rows);
        progress.add(Count::Bytes, bytes as u64);
    }
}
