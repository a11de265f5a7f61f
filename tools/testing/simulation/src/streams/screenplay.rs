//! Plays a workload of [`Screens`] twice: calmly to fill in the [`Record`], and then with everything left to chance.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{try_join_all, try_join3};
use rand::prelude::*;
use serde_json::json;
use sv_model::Position;
use tokio::time::sleep;

use super::player::{FAULTS, stage};
use super::record::Record;
use super::script::{FIRST_STEPS, STRIDE};
use super::workload::{Entry, Request, Screens};
use crate::client::Readers;
use crate::screens::{Caller, Device, Query, SECRET};
use crate::world::{TICK, World};

/// The calm run makes a first sync of each query after one transaction in so many.
const SYNC_INTERVAL: usize = 23;
const LAYOUTS: [&[&str]; 5] =
    [&["ist"], &["ist", "st"], &["is", "s", "st", "t"], &["ist", "e"], &["is", "st", "t", "e", "e"]];

pub struct Screenplay {
    workload: Screens,
    record: Arc<Record>,
}

impl Screenplay {
    pub fn new(workload: Screens) -> Arc<Screenplay> {
        let title = |it: &Request| format!("{:?} of user {} with {:?}", it.shape, it.user, it.parameters);
        let last = (FIRST_STEPS + workload.entries.len() as u64) * STRIDE;
        let record = Record::new(workload.requests.iter().map(title).collect(), last).into();
        Arc::new(Screenplay { workload, record })
    }

    /// Returns the transcript, or `None` after a violation.
    pub fn rehearse(self: &Arc<Self>, world: &Arc<World>) -> Option<String> {
        // A checkpoint follows a transaction that changes nothing only at the next heartbeat.
        self.prepare(world, Duration::from_millis(30));
        stage(world, &LAYOUTS[..1], &[0.0], |all| self.clone().in_step(world.clone(), all))?;
        let shapes = self.workload.shapes.lines().map(|line| format!("{line}\n"));
        Some(String::from_iter(shapes) + &self.record.complete())
    }

    pub fn perform(self: &Arc<Self>, world: &Arc<World>) {
        let heartbeat = *[100, 1500].choose(&mut *world.random()).expect("there are two");
        self.prepare(world, Duration::from_millis(heartbeat));
        stage(world, &LAYOUTS, &FAULTS, |all| self.clone().at_random(world.clone(), all));
    }

    fn prepare(&self, world: &World, heartbeat: Duration) {
        world.named_shapes.get_or_init(|| (self.workload.shapes.clone(), heartbeat));
        self.workload.tables.iter().for_each(|table| drop(world.database.lock().define(table)));
    }

    fn devices(&self, world: &Arc<World>, all: &Arc<Readers>) -> impl Iterator<Item = Device> {
        let query = |(number, request): (usize, &Request)| {
            let path = request
                .shape
                .as_ref()
                .map_or(format!("/v1/shape?secret={SECRET}&"), |it| format!("/v1/shapes/{it}?"));
            let mut url = form_urlencoded::Serializer::for_suffix(path.clone(), path.len());
            let url = url.extend_pairs(&request.parameters).finish();
            Query { number, url, grows: request.grows_from.map(|limit| (number + 1, limit)) }
        };
        self.workload.users.iter().enumerate().map(move |(user, [sub, org])| {
            let queries = self.workload.requests.iter().enumerate().filter(|(_, it)| it.user == user);
            let (claims, queries) =
                (json!({ "sub": sub.to_string(), "org": org }), queries.map(query).collect());
            Device::new(Caller::new(world, all.clone(), &claims, queries, self.record.clone()))
        })
    }

    /// The tables join once the log has begun, and before any client could make them join at another position.
    async fn begin(&self, world: &World) -> u64 {
        let saved = async |position| {
            while world.database.lock().acknowledged < position {
                sleep(TICK).await;
            }
        };
        saved(Position(1)).await;
        let position = world.database.lock().join_all();
        self.record.note_commit(position.0);
        saved(position).await;
        position.0
    }

    fn commit(&self, world: &World, all: &Readers, entry: &Entry) -> u64 {
        let mut database = world.database.lock();
        let Position(position) = match entry {
            Entry::Commit(seconds, changes) => {
                database.scripted_time = Some(Duration::from_secs(*seconds));
                database.apply(changes)
            }
            Entry::Migration(migration, table) => database.apply_migration(*migration, table),
        };
        self.record.note_commit(position);
        *all.last_served.lock() = world.now();
        position
    }

    async fn in_step(self: Arc<Self>, world: Arc<World>, all: Arc<Readers>) -> Result<(), String> {
        let (first, mut devices) = (self.begin(&world).await, Vec::from_iter(self.devices(&world, &all)));
        for (step, entry) in [None].into_iter().chain(self.workload.entries.iter().map(Some)).enumerate() {
            let position = entry.map_or(first, |entry| self.commit(&world, &all, entry));
            try_join_all(devices.iter_mut().map(|device| device.settle(position))).await?;
            let copies = devices.iter().flat_map(|device| {
                let due =
                    device.caller.queries.iter().filter(move |it| (it.number + step) % SYNC_INTERVAL == 0);
                due.filter_map(move |query| Some((device.caller.clone(), device.copy(query.number)?.clone())))
            });
            for (caller, copy) in Vec::from_iter(copies) {
                caller.sync(copy.query).await?;
                if caller.is_full(&copy) {
                    caller.grow(&copy).await?;
                }
            }
        }
        Ok(())
    }

    /// Each user has two devices with a channel, and one with an event stream.
    async fn at_random(self: Arc<Self>, world: Arc<World>, all: Arc<Readers>) -> Result<(), String> {
        let (mut random, is_over) = (world.dice(), &AtomicBool::new(false));
        let last = self.begin(&world).await + self.workload.entries.len() as u64 * STRIDE;
        let (start, pace) =
            (random.random_range(0..2000), *[20, 80, 300].choose(&mut random).expect("three"));
        let write = async {
            sleep(Duration::from_millis(start)).await;
            for entry in &self.workload.entries {
                self.commit(&world, &all, entry);
                if random.random() {
                    sleep(Duration::from_millis(random.random_range(0..2 * pace))).await;
                }
            }
            sleep(Duration::from_secs(1)).await;
            is_over.store(true, Relaxed);
            Ok(())
        };
        let mut follows = Vec::new();
        for mut device in self.devices(&world, &all).chain(self.devices(&world, &all)) {
            follows.push(async move {
                device.open_some();
                while !is_over.load(Relaxed) {
                    device.wander().await?;
                }
                device.settle(last).await
            });
        }
        let streams = self.devices(&world, &all).map(|mut device| async move {
            while !is_over.load(Relaxed) {
                device.stream_one().await?;
            }
            Ok(())
        });
        try_join3(write, try_join_all(follows), try_join_all(streams)).await.map(drop)
    }
}
