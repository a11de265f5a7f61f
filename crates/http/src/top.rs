//! What `sharedview top` asks of a node, and the node's replies. None has a row, or a value of a query.
//!
//! Workers know the costs, and only the side with the sockets knows users' names. Those can be different nodes, so the command
//! asks twice.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sv_serve::ledger::{Note, Recording};
use sv_serve::{Costs, Serve};
use tokio::time::{Instant, sleep, timeout_at};

use crate::access::users::Users;
use crate::link::line::Line;
use crate::upstream::Upstream;
use crate::workers::Workers;

/// A reply's lists are no longer, so that it fits in one message of NATS.
const MOST_ROWS: usize = 500;
/// How long a conversation's task is given to say what it is waiting for.
const TASK_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub enum Inquiry {
    /// The costs of so much time from now.
    Costs(Duration),
    Names(Vec<u32>),
    Number(String),
    /// What the users with these numbers are waiting for.
    Waits(Vec<u32>),
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Insight {
    pub has_workers: bool,
    /// Whether the node has refused, because too many others are asking.
    pub is_busy: bool,
    pub costs: Costs,
    pub names: Vec<(u32, String)>,
    pub number: Option<u32>,
    pub waits: Vec<Wait>,
}

/// One query of a channel or of a request, or all of one that has not said which queries it has.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Wait {
    /// The serve node's address, which the process fills in.
    pub node: String,
    /// Such as `channel 1`.
    pub connection: String,
    pub worker: usize,
    pub lag_seconds: f64,
    pub queue_seconds: f64,
    pub state: String,
    pub query: Option<String>,
}

impl Inquiry {
    pub const LONGEST_RECORDING: Duration = Duration::from_secs(30);

    /// How long a node may wait before it replies.
    pub fn time(&self) -> Duration {
        match self {
            Inquiry::Costs(time) => Inquiry::LONGEST_RECORDING.min(*time),
            Inquiry::Waits(_) => TASK_PATIENCE,
            Inquiry::Names(_) | Inquiry::Number(_) => Duration::ZERO,
        }
    }

    pub async fn answer(&self, users: &Users, upstream: Option<&Upstream>) -> Insight {
        let workers = upstream.and_then(|it| if let Upstream::Workers(all) = it { Some(all) } else { None });
        let mut insight = Insight { has_workers: workers.is_some(), ..Insight::default() };
        match (self, workers) {
            (Inquiry::Names(numbers), _) => insight.names = users.names_of(numbers),
            (Inquiry::Number(name), _) => insight.number = upstream.map(|_| users.number_of(name)),
            (_, None) => {}
            (Inquiry::Costs(_), Some(workers)) if let Some(recording) = Recording::begin() => {
                sleep(self.time()).await;
                insight.costs = workers.serve().costs(recording, MOST_ROWS);
            }
            (Inquiry::Waits(numbers), Some(workers)) if let Some(_recording) = Recording::begin() => {
                insight.waits = waits(workers, numbers).await;
            }
            _ => insight.is_busy = true,
        }
        insight
    }
}

async fn waits(workers: &Workers, numbers: &[u32]) -> Vec<Wait> {
    let numbers = BTreeSet::from_iter(numbers.iter().filter(|it| **it != 0));
    let is_theirs = |line: &Line| numbers.contains(&line.probe().who().user);
    let asked = workers.lines(is_theirs).into_iter().take(MOST_ROWS).map(|line| {
        let (is_blocked, answer) = (!line.has_room(), line.probe().ask());
        line.wake();
        (line, is_blocked, answer)
    });
    let (asked, deadline, mut waits) = (Vec::from_iter(asked), Instant::now() + TASK_PATIENCE, Vec::new());
    for (count, (line, is_blocked, answer)) in (1..).zip(asked) {
        let notes = timeout_at(deadline, answer).await.ok().and_then(Result::ok);
        waits.extend(describe(workers.serve(), (count, &line), is_blocked, notes));
    }
    // If the list must be cut, it keeps those that wait.
    waits.sort_by_key(|wait| wait.state == "current");
    waits.truncate(MOST_ROWS);
    waits
}

fn describe(
    serve: &Serve,
    (count, line): (usize, &Line),
    is_blocked: bool,
    notes: Option<Vec<Note>>,
) -> Vec<Wait> {
    let who = line.probe().who();
    let (worker, kind) = (usize::from(who.worker), if who.is_channel { "channel" } else { "request" });
    let [lag_seconds, queue_seconds] = serve.delays_of(worker).map(|it| it.as_secs_f64());
    let common_state = match &notes {
        _ if is_blocked => Some("blocked by its socket"),
        None => Some("waiting for its worker"),
        Some(notes) => notes.iter().any(|note| matches!(note, Note::Queued)).then_some("queued"),
    };
    let wait = |state: &str, query| Wait {
        node: String::new(),
        connection: format!("{kind} {count}"),
        worker,
        lag_seconds,
        queue_seconds,
        state: common_state.unwrap_or(state).into(),
        query,
    };
    let queries = Vec::from_iter(notes.iter().flatten().filter_map(|note| {
        let Note::Query(shape, phase) = note else { return None };
        Some(wait(serve.state_of(worker, shape, *phase), Some(shape.label().to_string())))
    }));
    if queries.is_empty() { vec![wait("open", None)] } else { queries }
}
