//! Turns what a channel's client is to be told into writes, and keeps track of where each leaves the client.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use smallvec::SmallVec;
use sv_model::planted;
use sv_serve::{Changes, Channel, Checkpoint, Event, Handle, Refusal, ShapeId};

use super::encoding::Encoder;
use super::frames::{NodeFrame, with_text_of_changes};
use super::member::Member;
use crate::link::line::Line;
use crate::link::messages::{Key, Mark, Note, Signal, Standing, Write};
use crate::link::orders::Encoding;
use crate::stream::framer::{Format, Framer, PIECE_BYTES};
use crate::stream::spare;
use crate::stream::text::Text;

pub struct Output {
    pub line: Line,
    pub mark: Mark,
    /// It has the next write.
    encoder: Encoder,
    /// A write is a copy, so a frame with a long change is divided. Those parts, and all later frames, have a write each.
    later: VecDeque<NodeFrame>,
    /// Roughly the length of the text that it has not written.
    bytes: usize,
    notes: Vec<Note>,
    keys: Vec<(ShapeId, Key)>,
    /// Those of the shapes that have been sent a part of what leads to their next checkpoint.
    framers: BTreeMap<ShapeId, Box<Framer>>,
    /// The shapes of which the client has been sent something that no checkpoint has had it apply, and whether each is known to
    /// have joined.
    kept_aside: SmallVec<[(ShapeId, bool); 6]>,
    /// Whether any of those may be a member.
    has_member_aside: bool,
}

impl Output {
    pub fn new(line: Line, encoding: Encoding, mark: Mark) -> Output {
        let (later, bytes, notes, keys, framers, kept_aside, has_member_aside) = Default::default();
        let encoder = Encoder::new(encoding);
        Output { line, mark, encoder, later, bytes, notes, keys, framers, kept_aside, has_member_aside }
    }

    pub fn add(&mut self, id: ShapeId, key: Key) {
        self.keys.push((id, key));
    }

    /// Drops what it holds back of a shape's changes.
    pub fn forget_changes(&mut self, id: ShapeId) {
        self.framers.remove(&id);
    }

    pub fn remove(&mut self, id: ShapeId) {
        self.forget_changes(id);
        self.keys.retain(|(other, _)| *other != id);
        self.kept_aside.retain(|(other, _)| *other != id);
    }

    pub fn has_frames(&self) -> bool {
        self.bytes > 0
    }

    pub fn send(&mut self, frame: NodeFrame) {
        self.bytes += frame.bytes().max(1);
        if !self.later.is_empty() {
            return self.later.push_back(frame);
        }
        self.encoder.add(&frame, &mut self.mark.gzip);
        if let NodeFrame::Text(text) = frame {
            spare::give(text);
        }
    }

    /// Returns whether the channel still has the shape.
    pub fn note(&mut self, id: ShapeId, handle: Option<Handle>, is_derived: bool) -> bool {
        let key = self.keys.iter().find(|(other, _)| *other == id).map(|(_, key)| *key);
        key.map(|key| self.notes.push(Note { key, handle, is_derived })).is_some()
    }

    fn keep_aside(&mut self, id: ShapeId, has_joined: bool) {
        if self.kept_aside.iter().all(|(other, _)| *other != id) {
            self.kept_aside.push((id, has_joined));
        }
    }

    /// Returns once the client has room for more.
    pub async fn flush(&mut self) {
        let mut is_torn = false;
        while self.has_frames() {
            if self.encoder.is_empty()
                && let Some(frame) = self.later.pop_front()
            {
                is_torn = matches!(frame, NodeFrame::Part { is_last: false, .. });
                self.encoder.add(&frame, &mut self.mark.gzip);
            }
            if !self.write(is_torn) {
                self.line.room().await;
            }
        }
    }

    /// Returns whether there is room for another write.
    fn write(&mut self, is_torn: bool) -> bool {
        let (is_last, mut notes) = (self.later.is_empty(), Vec::new());
        self.mark.standing = match is_last {
            _ if is_torn => Standing::Torn,
            true if self.kept_aside.is_empty() || planted!("handover-with-changes-aside") => {
                Standing::Resumable
            }
            true if !self.has_member_aside || planted!("member-taken-for-a-newcomer") => Standing::Joining,
            _ => Standing::Unfinished,
        };
        if is_last {
            (notes, self.later, self.bytes) = (std::mem::take(&mut self.notes), VecDeque::new(), 0);
        }
        let bytes = self.encoder.take(&mut self.mark.gzip);
        self.line.write_now(Write { bytes, mark: self.mark, notes })
    }

    pub async fn close(mut self, refusal: Refusal) -> Signal {
        Box::pin(self.flush()).await;
        self.send(NodeFrame::Closed(refusal.into()));
        if !self.write(true) {
            self.line.room().await;
        }
        Signal::End
    }

    /// Leaves the last of the frames for the next flush.
    pub async fn send_changes(
        &mut self,
        channel: &mut Channel<Member>,
        changes: &[Changes],
        checkpoint: Option<Checkpoint>,
    ) -> Result<(), Refusal> {
        self.introduce(channel, changes, checkpoint.as_ref());
        for changes in changes {
            let (mut rest, mut must_give_way) = (changes.events(), false);
            while must_give_way || !rest.is_empty() {
                if must_give_way || self.bytes >= PIECE_BYTES {
                    Box::pin(channel.during(self.flush())).await?;
                    Box::pin(channel.give_way()).await?;
                }
                let Some(member) = channel.shape_mut(changes.id) else { break };
                let has_joined = changes.has_joined || member.has_joined;
                must_give_way = self.encode((changes, has_joined), &mut rest, checkpoint.is_some());
            }
        }
        checkpoint.into_iter().for_each(|checkpoint| self.send_checkpoint(channel, checkpoint));
        Ok(())
    }

    /// Does what must come before a new shape's first changes, or before its first checkpoint.
    fn introduce(
        &mut self,
        channel: &mut Channel<Member>,
        changes: &[Changes],
        checkpoint: Option<&Checkpoint>,
    ) {
        self.has_member_aside |= changes.iter().any(|it| it.has_joined);
        let joined = checkpoint.iter().flat_map(|it| &it.joined).map(|(id, _)| (*id, true));
        for (id, joins) in changes.iter().filter(|it| !it.has_joined).map(|it| (it.id, false)).chain(joined) {
            let Some(member) = channel.shape_mut(id) else { continue };
            // One that joins now is no member to the client until it has had the checkpoint.
            self.has_member_aside |= member.has_joined || member.is_resumed;
            member.has_joined |= joins;
            if let Some(page) = member.first_page.take() {
                self.keep_aside(id, false);
                self.send(page.take());
            }
        }
    }

    /// Encodes what is left of a shape's events, until a piece is full. Returns true if it has stopped to give way.
    fn encode(
        &mut self,
        (changes, has_joined): (&Changes, bool),
        rest: &mut &[Event],
        has_checkpoint: bool,
    ) -> bool {
        let new = || Framer::new(&changes.plan, Format::Array).writing_to(spare::take());
        let mut framer = self.framers.remove(&changes.id).map_or_else(new, |framer| *framer);
        framer.use_plan(&changes.plan);
        while framer.next_changes(rest) && !framer.is_full() && !framer.has_added_a_run() {}
        // The framer must hold its run while the other clients have their turns.
        let must_give_way = framer.has_added_a_run();
        let is_at_checkpoint = has_checkpoint && rest.is_empty() && !must_give_way;
        self.send_messages((changes.id, has_joined), framer, is_at_checkpoint);
        must_give_way
    }

    /// Sends what a shape's framer has. Its latest message stays back until the transaction is known to be over.
    fn send_messages(
        &mut self,
        (id, has_joined): (ShapeId, bool),
        mut framer: Framer,
        is_at_checkpoint: bool,
    ) {
        let is_over = is_at_checkpoint && has_joined;
        if is_over {
            framer.end_transaction();
        }
        let (own, shared) = framer.take_array();
        if !is_over {
            self.framers.insert(id, Box::new(framer));
        }
        if own.is_empty() {
            return spare::give(own);
        }
        self.keep_aside(id, has_joined);
        if shared.is_empty() && self.later.is_empty() {
            self.bytes += own.len();
            with_text_of_changes(id, &own, |parts| self.encoder.add_text(parts, &mut self.mark.gzip));
            return spare::give(own);
        }
        let text = Text { own: own.into(), shared };
        self.bytes += text.bytes();
        with_text_of_changes(id, &[], |parts| {
            let (end, start) = parts.split_last().expect("a frame has an end");
            let part = |text, is_first, is_last| NodeFrame::Part { text, is_first, is_last };
            self.later.push_back(part(start.concat().into(), true, false));
            self.later.extend(text.into_pieces().map(|text| part(text, false, false)));
            self.later.push_back(part(Bytes::copy_from_slice(end), false, true));
        });
    }

    fn send_checkpoint(&mut self, channel: &mut Channel<Member>, mut checkpoint: Checkpoint) {
        for (id, framer) in std::mem::take(&mut self.framers) {
            let has_joined = channel.shape_mut(id).is_some_and(|member| member.has_joined);
            self.send_messages((id, has_joined), *framer, true);
        }
        checkpoint.joined.retain(|(id, handle)| self.note(*id, Some(*handle), channel.is_derived(*id)));
        self.has_member_aside = false;
        self.kept_aside.retain(|(id, has_joined)| {
            !*has_joined && channel.shape_mut(*id).is_some_and(|it| !it.has_joined)
        });
        self.mark =
            Mark::at(checkpoint.position, checkpoint.witness).with(Standing::Resumable, self.mark.gzip);
        self.send(NodeFrame::checkpoint(&checkpoint));
    }
}
