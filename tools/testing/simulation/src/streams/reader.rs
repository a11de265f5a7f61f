//! A client that writes down what it is sent. It leaves out all that may vary: handles, where pages and responses end,
//! and the columns that it did not ask for.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, try_join};
use futures::{FutureExt, StreamExt, stream};
use metrics::counter;
use rand::prelude::*;
use sv_model::{Position, Row, Slot};
use sv_query::{Shape, Window};
use sv_serve::{Event, Operation, Refusal, Rejection};
use tokio::time::sleep;

use super::script::STRIDE;
use super::workload::{Query, Table};
use crate::client::{PATIENCE, Readers};
use crate::front::{Offset, Refetched, Response, answer, first_page_again};
use crate::process::call;
use crate::world::{Place, World};

#[derive(Clone)]
pub struct Reader {
    world: Arc<World>,
    all: Arc<Readers>,
    shape: Arc<Shape>,
    listed: Option<Vec<usize>>,
    offset: Option<Offset>,
    /// The first sync has a handle and a position, but has yet to get a page.
    lacks_first_page: bool,
    refetched: Refetched,
    pub lines: Vec<String>,
}

enum Stop {
    Refetch(&'static str),
    Violation(String),
}

impl From<Stop> for String {
    fn from(stop: Stop) -> String {
        match stop {
            Stop::Refetch(reason) => format!("NeedlessRefetch: {reason}"),
            Stop::Violation(violation) => violation,
        }
    }
}

impl Reader {
    pub fn new(world: &Arc<World>, all: &Arc<Readers>, query: &Query, table: &Table) -> Reader {
        let Query { filter, columns, window, .. } = query.clone();
        let names =
            |places: &Vec<usize>| Vec::from_iter(places.iter().map(|it| &*table.columns[*it].name)).join(",");
        let window =
            window.map(|(order_by, limit)| Window { order_by, limit: limit.try_into().expect("not 0") });
        let (table, names) = (format!("t{}", table.number), columns.as_ref().map(names));
        Reader {
            world: world.clone(),
            all: all.clone(),
            shape: Shape { table, filter, columns: names, window, ..Shape::default() }.into(),
            listed: columns,
            offset: None,
            lacks_first_page: false,
            refetched: Refetched::default(),
            lines: vec![format!("{query:?}")],
        }
    }

    /// Gets past the workload's last commit, with a first sync if it has none or is told to refetch. The workload waits
    /// for that, so the first sync is of a known state. Returns a reader that has yet to get its first page, if any.
    pub async fn begin(&mut self, last: Position) -> Result<Option<Reader>, String> {
        while self.offset.as_ref().is_some_and(|offset| offset.position < last) {
            match self.request(1).await {
                Err(Stop::Refetch(_)) => self.lines.push(format!("refetch at {last}")),
                other => other?,
            }
        }
        if self.offset.is_some() {
            return Ok(None);
        }
        self.lines.push(format!("first sync at {}", Position(last.0 / STRIDE * STRIDE)));
        let before = self.lines.len();
        while self.offset.as_ref().is_none_or(|offset| offset.position < last) {
            // A node that lags gives an earlier state, or a handle that the migration has ended.
            if self.offset.take().is_some() {
                sleep(Duration::from_millis(50)).await;
            }
            self.lines.truncate(before);
            if let Err(Stop::Violation(violation)) = self.request(1).await {
                return Err(violation);
            }
        }
        Ok(Some(Reader { lacks_first_page: true, lines: self.lines[..before].to_vec(), ..self.clone() }))
    }

    /// Reads to the position. On the way it leaves up to `copies` of itself behind, which resume later from there, and must
    /// come to the same lines. So most events are seen both live and by catching up.
    pub fn follow(mut self, end: Position, copies: usize) -> BoxFuture<'static, Result<Reader, String>> {
        let follow = async move {
            while self.lacks_first_page
                || self.offset.as_ref().is_some_and(|it| it.after.is_some() || it.position < end)
            {
                let count = [1, 1, 3, 12][self.roll(4) as usize];
                match self.roll(24) {
                    0 => self.dawdle().await,
                    1..4 if copies > 0 => return self.clone().follow_with(self, end, copies - 1).await,
                    _ => {}
                }
                self.request(count).await?;
            }
            Ok(self)
        };
        follow.boxed()
    }

    pub async fn follow_with(self, copy: Reader, end: Position, copies: usize) -> Result<Reader, String> {
        let late = async {
            copy.dawdle().await;
            copy.follow(end, 0).await
        };
        let (ours, theirs) = try_join(self.follow(end, copies), late).await?;
        let mut pairs = (0..ours.lines.len().max(theirs.lines.len()))
            .map(|at| [&ours, &theirs].map(|it| it.lines.get(at)));
        match pairs.find(|[one, other]| one != other) {
            Some([one, other]) => {
                Err(format!("Unrepeatable: {one:?} also came as {other:?}, in {}", ours.lines[0]))
            }
            None => Ok(ours),
        }
    }

    fn roll(&self, sides: u32) -> u32 {
        self.world.random().random_range(0..sides)
    }

    async fn dawdle(&self) {
        sleep(Duration::from_millis(16 << self.roll(9))).await;
    }

    async fn request(&mut self, count: usize) -> Result<(), Stop> {
        let place = *self.all.balancer.choose(&mut *self.world.random()).expect("some node serves");
        let process = self.world.process(place).expect("it has been booted");
        let Reader { shape, offset, lacks_first_page, refetched, .. } = self;
        let (shape, offset, again, refetched) =
            (shape.clone(), offset.clone(), *lacks_first_page, *refetched);
        let there = process.clone();
        let work = stream::once(async move {
            match (
                there.roles().and_then(|roles| Some(crate::node::worker_for(roles.serve.as_ref()?, &shape))),
                offset,
            ) {
                (Some(serve), Some(offset)) if again => first_page_again(serve, shape, offset),
                (Some(serve), offset) => answer(serve, shape, offset, refetched, count),
                (None, _) => stream::iter([Err(Refusal::Unavailable("starting").into())]).boxed(),
            }
        });
        let mut responses = call(&self.world, (Place::Clients, process), PATIENCE, work.flatten());
        while let Some(response) = responses.next().await {
            match response.map_err(|_| Refusal::Unavailable("the connection was lost").into()).flatten() {
                Ok((handle, Response::Rows(position, witness, page))) => {
                    self.lines.extend(
                        page.rows
                            .iter()
                            .map(|row| format!("row {}", self.print(Some(row))))
                            .collect::<Vec<_>>(),
                    );
                    (self.offset, self.lacks_first_page) =
                        (Some(Offset { handle, position, witness, after: page.more }), false);
                }
                Ok((handle, Response::Changes(events, position, witness))) => {
                    counter!("simulation_events_checked").increment(events.len() as u64);
                    self.lines.extend(Vec::from_iter(events.iter().map(|event| self.describe(event))));
                    self.offset = Some(Offset { handle, position, witness, after: None });
                }
                Err(Rejection { refusal: Refusal::Unavailable(_), .. }) => {
                    sleep(Duration::from_millis(50 << self.roll(3))).await;
                    break;
                }
                Err(Rejection { refusal: Refusal::Refetch(reason), next_handle }) => {
                    let expired_handle = self.offset.take().map(|offset| offset.handle);
                    self.refetched = Refetched { expired_handle, next_handle };
                    return Err(Stop::Refetch(reason));
                }
                Err(Rejection { refusal, .. }) => {
                    return Err(Stop::Violation(format!("Protocol: {refusal}, for {}", self.lines[0])));
                }
            }
            *self.all.last_served.lock() = self.world.now();
        }
        Ok(())
    }

    fn describe(&self, Event { operation, candidate, .. }: &Event) -> String {
        let (before, after) = (self.print(candidate.before.as_ref()), self.print(candidate.after.as_ref()));
        let change = match operation {
            Operation::Insert => format!("insert {after}"),
            Operation::Update => format!("update {before} to {after}"),
            Operation::Delete => format!("delete {before}"),
        };
        format!("{} by {}: {change}", candidate.position, candidate.xid)
    }

    /// Every column that is not NULL, by its place. A row from before a column was added has no cell for it.
    fn print(&self, row: Option<&Row>) -> String {
        let places = self.listed.clone().unwrap_or_else(|| (0..16).collect());
        let cell =
            |place: usize| Some(format!("{place}={:?}", String::from_utf8_lossy(row?.cell(place as Slot)?)));
        Vec::from_iter(places.into_iter().filter_map(cell)).join(" ")
    }
}
