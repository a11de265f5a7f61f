//! A client with several shapes on one channel. It checks the fifth promise: at every checkpoint, all members equal
//! their queries at that position of one timeline.
//!
//! Each shape is an ordinary [`Client`], which syncs by itself and checks every event that the channel brings it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use metrics::counter;
use parking_lot::Mutex;
use rand::prelude::*;
use serde_json::{Value, json};
use sv_model::{Position, Witness};
use sv_serve::{Handle, Rejection, ShapeId};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::client::{Audience, Change, Client, PATIENCE};
use crate::front::Offset;
use crate::process::call;
use crate::session::{self, Frame};
use crate::world::{Place, World};

pub struct ChannelClient {
    world: Arc<World>,
    audience: Arc<Mutex<Audience>>,
    random: StdRng,
    shapes: BTreeMap<ShapeId, Shape>,
    last_id: ShapeId,
    /// The last checkpoint that had a member.
    cursor: Option<Offset>,
    /// The shapes that are off the channel. Each comes back once it has a whole first sync.
    away: FuturesUnordered<BoxFuture<'static, Client>>,
}

struct Shape {
    client: Client,
    /// The handle under which it is a member, once it has joined.
    member: Option<Handle>,
    held: Vec<Change>,
}

impl Shape {
    fn entry(&self, id: ShapeId) -> Value {
        let Client { shape, offset, refetched, .. } = &self.client;
        let offset = offset.as_ref().expect("it has synced");
        session::entry(id, shape, offset, refetched.expired_handle, self.member.is_some())
    }
}

impl ChannelClient {
    /// Each client comes with the time that it waits before its first sync.
    pub fn new(clients: Vec<(Client, Duration)>) -> ChannelClient {
        let (world, audience) = (clients[0].0.world.clone(), clients[0].0.audience.clone());
        let away = clients.into_iter().map(|(client, delay)| come_back(client, delay)).collect();
        ChannelClient {
            random: world.dice(),
            world,
            audience,
            shapes: BTreeMap::new(),
            last_id: 0,
            cursor: None,
            away,
        }
    }

    pub async fn run(mut self) {
        loop {
            if let Err(violation) = self.follow().await {
                let numbers: Vec<_> = self.shapes.values().map(|shape| shape.client.number).collect();
                return self.world.violate(format!("{violation}; on the channel of clients {numbers:?}"));
            }
            let most = if self.is_attentive() { 8 } else { 12 };
            sleep(Duration::from_millis(1 << self.random.random_range(4..most))).await;
        }
    }

    fn is_attentive(&self) -> bool {
        self.audience.lock().attentive
    }

    /// Resumes on any node. Whatever came after the last checkpoint is forgotten.
    fn connect(&mut self) -> (mpsc::UnboundedSender<Value>, BoxStream<'static, Result<String, String>>) {
        self.shapes.values_mut().for_each(|shape| shape.held.clear());
        let shapes = self.shapes.iter().map(|(id, shape)| shape.entry(*id)).collect();
        let open = session::open(shapes, self.cursor.as_ref());
        let place = *self.audience.lock().balancer.choose(&mut self.random).expect("some node serves");
        let process = self.world.process(place).expect("it has been booted");
        let ((sender, edits), world, there) =
            (mpsc::unbounded_channel(), self.world.clone(), process.clone());
        let edits = stream::unfold((edits, world), move |(mut edits, world)| async move {
            let edit = edits.recv().await?;
            world.travel(Place::Clients, place).await;
            Some((edit, (edits, world)))
        });
        let frames = stream::iter([open]).chain(edits).boxed();
        let work = stream::once(async move { session::serve(there.roles(), frames) });
        (sender, call(&self.world, (Place::Clients, process), PATIENCE, work.flatten()))
    }

    /// Follows one connection until it breaks, or the client drops it.
    async fn follow(&mut self) -> Result<(), String> {
        let ((edits, mut updates), mut next_whim) = (self.connect(), self.next_whim());
        loop {
            tokio::select! {
                biased;
                () = sleep_until(next_whim), if !self.is_attentive() => {
                    next_whim = self.next_whim();
                    match self.shapes.keys().copied().choose(&mut self.random) {
                        Some(id) if self.random.random() => _ = edits.send(self.remove_for_a_while(id)),
                        _ => return Ok(()),
                    }
                }
                Some(client) = self.away.next() => {
                    self.last_id += 1;
                    let shape = Shape { client, member: None, held: Vec::new() };
                    _ = edits.send(shape.entry(self.last_id));
                    self.shapes.insert(self.last_id, shape);
                }
                update = updates.next() => match update {
                    Some(Ok(text)) => self.take(Frame::parse(&text).ok_or(format!("Protocol: {text}"))?)?,
                    _ => return Ok(()),
                },
            }
        }
    }

    /// When the client next drops its connection or one of its shapes.
    fn next_whim(&mut self) -> Instant {
        Instant::now() + Duration::from_millis(1 << self.random.random_range(7..13))
    }

    /// The shape comes back behind the others, or after a first sync that may be ahead of them.
    fn remove_for_a_while(&mut self, id: ShapeId) -> Value {
        let mut client = self.shapes.remove(&id).expect("it was chosen from them").client;
        if self.random.random() {
            (client.offset, client.rows) = Default::default();
        }
        self.away.push(come_back(client, Duration::from_millis(1 << self.random.random_range(0..12))));
        json!({ "type": "remove", "id": id })
    }

    fn take(&mut self, frame: Frame) -> Result<(), String> {
        match frame {
            Frame::Other => Ok(()),
            Frame::Changes(id, changes) => {
                let Some(shape) = self.shapes.get_mut(&id) else { return Ok(()) };
                let is_part = shape.member.is_some() && !shape.held.is_empty();
                counter!("simulation_channel_transactions_in_parts").increment(is_part.into());
                shape.held.extend(changes);
                Ok(())
            }
            Frame::Checkpoint { position, witness, joined } => self.judge(position, witness, joined),
            Frame::Ended(id, Rejection { refusal, next_handle }) => {
                let Some(Shape { mut client, member, .. }) = self.shapes.remove(&id) else { return Ok(()) };
                self.world.trace(format_args!("client {} leaves its channel: {refusal}", client.number));
                let others_go_on = member.is_some() && self.shapes.values().any(|it| it.member.is_some());
                counter!("simulation_channel_refetches")
                    .increment((others_go_on && next_handle.is_some()).into());
                client.refused(refusal, next_handle)?;
                self.away.push(come_back(client, Duration::from_millis(self.random.random_range(50..500))));
                Ok(())
            }
        }
    }

    fn judge(
        &mut self,
        position: Position,
        witness: Option<Witness>,
        joined: Vec<(ShapeId, Handle)>,
    ) -> Result<(), String> {
        let had_members = self.shapes.values().any(|shape| shape.member.is_some());
        for (id, handle) in joined {
            let Some(shape) = self.shapes.get_mut(&id) else { continue };
            let is_late = shape.member.replace(handle).is_none() && had_members && !shape.held.is_empty();
            counter!("simulation_channel_late_joins").increment(is_late.into());
        }
        let mut members: Vec<_> = self.shapes.values_mut().filter(|shape| shape.member.is_some()).collect();
        for Shape { client, member, held } in &mut members {
            let context = format!("client {} of {:?} at {:?}", client.number, client.shape, client.offset);
            let handles = [client.offset.as_ref().expect("it has synced").handle, member.expect("it is one")];
            client
                .take_changes(handles, &std::mem::take(held), position, witness)
                .map_err(|violation| format!("{violation}; at a checkpoint, for {context}"))?;
            client.report();
            self.cursor.clone_from(&client.offset);
        }
        counter!("simulation_checkpoints_checked").increment((members.len() > 1).into());
        // Each member is right on some timeline, but a restore or a promotion gives one position two meanings.
        let database = self.world.database.lock();
        let mut timelines = database.histories().filter(|timeline| position <= timeline.head);
        let is_whole = timelines.any(|timeline| {
            let state = &timeline.commits[timeline.count_through(position) - 1].state;
            members.iter().all(|Shape { client, .. }| client.rows == *client.query.answer(state))
        });
        if is_whole || members.is_empty() {
            Ok(())
        } else {
            Err(format!("Torn: no one state at {position} fits"))
        }
    }
}

fn come_back(mut client: Client, delay: Duration) -> BoxFuture<'static, Client> {
    let sync = async move {
        sleep(delay).await;
        while client.offset.as_ref().is_none_or(|offset| offset.after.is_some()) {
            if let Err(violation) = client.request(1).await {
                client.complain(violation);
                std::future::pending().await
            }
        }
        client
    };
    sync.boxed()
}
