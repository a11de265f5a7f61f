//! Users who have tokens, and narrow a few named shapes in every way, on channels and over the real HTTP layer.
//!
//! Each of their queries has a number as any client does, and what it is sent goes through the checks of a [`Client`].

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use parking_lot::Mutex;
use rand::prelude::*;
use serde_json::{Value, json};
use sv_http::parse_handle;
use sv_model::{Position, Witness};
use tokio::time::sleep;

use crate::client::{Change, Client, Readers};
use crate::front::{HEARTBEAT, Offset};
use crate::named::{Narrowed, USERS, draw};
use crate::predicate::COLUMNS;
use crate::process::Running;
use crate::query::{Rows, Seen};
use crate::run::{RECOVERY, Run, SECOND};
use crate::screens::{Caller, Copy, Device, Judge, Query, Refusal};
use crate::{relations, session};

impl Run {
    /// Call it before any node has had its first turn.
    pub fn start_users(&mut self, mut random: StdRng) {
        let has_times = self.world.database.lock().timeline().last().state.now.is_some();
        let (file, queries) = draw(&mut random, has_times, *self.world.revisions_left.lock() > 0);
        self.world.named_shapes.get_or_init(|| (file, HEARTBEAT));
        self.fill_sockets_at_times(self.world.dice());
        let balancer = self.audience.lock().balancer.clone();
        let all = Arc::new(Readers { balancer, last_served: Mutex::default() });
        for (claims, queries) in USERS.into_iter().zip(queries) {
            let (mut clients, mut urls) = (BTreeMap::new(), Vec::new());
            for narrowed in queries {
                let client = self.new_client(narrowed.query.clone());
                let (number, url) = (client.number, narrowed.url.clone());
                urls.push(Query { number, url, grows: narrowed.grows_from.map(|limit| (number + 1, limit)) });
                clients.insert(number, (client, narrowed));
            }
            let (claims, world) =
                (json!({ "sub": claims[1].to_string(), "org": claims[2] }), self.world.clone());
            let device =
                Device::new(Caller::new(&world, all.clone(), &claims, urls, Arc::new(User(clients.into()))));
            let audience = self.audience.clone();
            self.clients.process.handle.spawn(async move {
                let Err(violation) = follow(device, || audience.lock().attentive).await;
                world.violate(violation);
            });
        }
    }

    /// It goes on until the faults have healed.
    fn fill_sockets_at_times(&self, mut random: StdRng) {
        let (world, audience) = (self.world.clone(), self.audience.clone());
        self.clients.process.handle.spawn(async move {
            while !audience.lock().attentive {
                world.links.lock().are_sockets_full = random.random_ratio(1, 8);
                sleep(Duration::from_millis(8 << random.random_range(0..8))).await;
            }
            world.links.lock().are_sockets_full = false;
        });
    }

    /// The users ask for much, and read none of it. Once the writes stop, no worker may be using a turn for them.
    pub fn block_users(&mut self) -> Option<()> {
        self.world.trace(format_args!("the users' sockets are full"));
        self.world.links.lock().are_sockets_full = true;
        self.write_for(SECOND)?;
        self.within(RECOVERY, 0.0, "TurnsKept", |run| {
            let turns = |it: &Running| Some(it.process.roles()?.serve.as_ref()?.turns_taken());
            let taken: usize = run.running.values().filter_map(turns).sum();
            (taken > 0).then(|| format!("idle workers are using {taken} turns"))
        })?;
        self.world.links.lock().are_sockets_full = false;
        self.recover()
    }
}

async fn follow(mut device: Device, is_attentive: impl Fn() -> bool) -> Result<Infallible, String> {
    device.open_some();
    loop {
        if is_attentive() && device.caller.world.links.lock().are_sockets_full {
            device.flood().await?;
        } else if is_attentive() {
            device.settle(0).await?;
        } else {
            device.wander().await?;
        }
        device.listen(Duration::from_millis(100)).await?;
    }
}

struct User(Mutex<BTreeMap<usize, (Client, Narrowed)>>);

impl User {
    fn judge(&self, query: usize, check: impl FnOnce(&mut Client, &Narrowed) -> Option<Verdict>) -> Verdict {
        let mut clients = self.0.lock();
        let (client, narrowed) = clients.get_mut(&query).expect("it is one of the user's");
        let verdict =
            check(client, narrowed).unwrap_or(Err("Protocol: a handle or a message is malformed".into()));
        verdict.map_err(|violation| {
            format!("{violation}; client {query} of {} at {:?}", narrowed.url, client.offset)
        })
    }
}

type Verdict = Result<(), String>;

fn offset_of(copy: &Copy) -> Option<Offset> {
    let witness = copy.offset.split_once('_')?.1.parse().ok().and_then(Witness::from_number);
    Some(Offset {
        handle: parse_handle(&copy.handle)?,
        position: Position(copy.position),
        witness,
        after: None,
    })
}

impl Narrowed {
    /// A row's name, given the number that its relation has in messages.
    fn name(&self, related: u64, id: i64) -> Option<i64> {
        Some(relations::name(*self.relations.get(related as usize)?, id))
    }

    fn rows(&self, copy: &Copy) -> Option<Rows> {
        let read = |((related, _), row): (&(u64, String), &Value)| {
            let seen: Seen = COLUMNS.map(|name| row["value"][name].as_str()?.parse().ok());
            Some((self.name(*related, seen[0]?)?, seen))
        };
        copy.rows.iter().map(read).collect()
    }

    fn change(&self, message: &Value) -> Option<Change> {
        let (mut change, related) = (session::change(message)?, message["headers"]["related"].as_u64());
        for (id, _) in change.before.iter_mut().chain(&mut change.after) {
            *id = self.name(related.unwrap_or(0), *id)?;
        }
        counter!("simulation_related_events_of_users").increment(related.is_some().into());
        Some(change)
    }

    /// The query's rows on some timeline of which the copy is true.
    fn check(&self, client: &Client, copy: &Copy) -> Option<Result<Rows, String>> {
        let (at, database) = (Position(copy.position), client.world.database.lock());
        let held = if copy.is_aggregate() { Rows::new() } else { self.rows(copy)? };
        let timelines = database.histories().filter(|timeline| at <= timeline.head);
        let answers = Vec::from_iter(
            timelines.map(|it| self.query.answer(&it.commits[it.count_through(at) - 1].state)),
        );
        let fits = |rows: &&Arc<Rows>| match self.totals(rows) {
            Some(totals) => copy
                .rows
                .values()
                .map(|group| (&group["value"], &group["rows"]))
                .eq(totals.values().map(|it| (&it.0, &it.1))),
            None => ***rows == held,
        };
        counter!("simulation_aggregates_of_users").increment(copy.is_aggregate().into());
        let violation =
            || format!("WrongState: at {at} it has {:?}, and not what {answers:?} gives", copy.rows);
        Some(answers.iter().find(fits).map(|rows| Rows::clone(rows)).ok_or_else(violation))
    }
}

impl Judge for User {
    fn synced(&self, copy: &Copy, _: &[Value], _: bool) -> Verdict {
        self.judge(copy.query, |client, narrowed| Some(narrowed.check(client, copy)?.map(drop)))
    }

    fn advanced(&self, before: &Copy, messages: &[Value], after: &Copy) -> Verdict {
        self.judge(after.query, |client, narrowed| {
            let (from, to) = (offset_of(before)?, offset_of(after)?);
            let verdict = if after.is_aggregate() {
                client.offset = Some(to);
                narrowed.check(client, after)?.map(|rows| client.rows = rows)
            } else {
                let changes = messages.iter().map(|it| narrowed.change(it)).collect::<Option<Vec<_>>>()?;
                let handles = [from.handle, to.handle];
                (client.offset, client.rows) = (Some(from), narrowed.rows(before)?);
                client.take_changes(handles, &changes, to.position, to.witness)
            };
            client.report();
            Some(verdict)
        })
    }

    fn refused(&self, query: usize, from: Option<(&str, u64)>, refusal: &Refusal) -> Verdict {
        self.judge(query, |client, narrowed| {
            let has_cause = match (refusal, from) {
                (Refusal::Invalid(_), _) => false,
                (Refusal::Refetch(_), None) => true,
                (Refusal::Refetch(reason), _) if reason == "too_far_behind" => narrowed.group_by.is_some(),
                (Refusal::Refetch(reason), Some((handle, at))) => {
                    let (handle, position) = (parse_handle(handle)?, Position(at));
                    client.has_cause(&Offset { handle, position, witness: None, after: None }, reason)
                }
            };
            Some(has_cause.then_some(()).ok_or_else(|| format!("NeedlessRefusal: {refusal:?} from {from:?}")))
        })
    }
}
