use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::Micros;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Kind {
    /// A client's rows were not its query at the position that it was told.
    WrongState,
    /// A transaction that changed the result was skipped.
    Gap,
    /// A position came again, or went backwards.
    OutOfOrder,
    /// A change that the source's transaction did not make to the result.
    Invented,
    InsertOfHeldKey,
    ChangeOfAbsentKey,
    WrongTxid,
    WrongOldValue,
    /// Two clients of one query got a transaction's messages in different orders, or numbered differently.
    Unrepeatable,
    /// A request that was not live ended in an up-to-date that was behind its node, or behind the node's start. Or a
    /// client began in a history that had been abandoned.
    Stale,
    /// A rule that Electric's clients depend on was broken.
    Protocol,
    NeedlessRefetch,
    /// A request got a 500, or a 429 or another 5xx though nothing had failed.
    Refused,
    Late,
    /// A client did not end with the source's last state, or the cluster did not come back.
    NoRecovery,
    /// A stream was ended, though its client could do no better on another node.
    Disconnected,
    /// A node ended by itself.
    Crash,
    /// A node's health check did not tell the truth.
    FalseHealth,
    /// A client was told something that only the operator should know, or was sent rows that it had no right to.
    Leak,
    /// A command of the application's failed because of the engine.
    Harm,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub kind: Kind,
    pub at: Micros,
    pub detail: String,
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub violations: Vec<Violation>,
    pub transactions: usize,
    pub queries: usize,
    pub clients: usize,
    /// Comparisons with the oracle: one for each transaction received, and each up-to-date.
    pub states: usize,
    /// Those of the states that were of windows, and of a channel's shapes.
    pub window_states: usize,
    pub channel_states: usize,
    /// Those of named, narrowed, related, revised, expiring and timed queries.
    pub states_of: BTreeMap<&'static str, usize>,
    pub changes: usize,
    pub responses: usize,
    pub gzipped: usize,
    /// The responses that were 401s, and those that were first syncs on a channel.
    pub expiries: usize,
    pub channel_pages: usize,
    /// Responses and event streams that gave a client another handle, and no refetch.
    pub new_handles: usize,
    pub failed_requests: usize,
    pub refetches: usize,
    pub refetches_by_reason: BTreeMap<String, usize>,
    /// The refetches that were allowed because the client was too far behind.
    pub far_behind: usize,
    /// From commit to receipt, in order, of the transactions that met no disturbance on their way.
    #[serde(skip)]
    pub calm_latencies: Vec<Micros>,
    /// The slowest delivery that began in each disturbance.
    pub slowest_during: BTreeMap<String, Micros>,
    /// When each disturbance began, in order.
    pub(super) disturbances: Vec<(Micros, String)>,
}

impl Report {
    pub(super) fn merge(&mut self, other: Self) {
        self.violations.extend(other.violations);
        self.states += other.states;
        self.window_states += other.window_states;
        self.channel_states += other.channel_states;
        other
            .states_of
            .into_iter()
            .for_each(|(kind, count)| *self.states_of.entry(kind).or_default() += count);
        for (reason, count) in other.refetches_by_reason {
            *self.refetches_by_reason.entry(reason).or_default() += count;
        }
        self.changes += other.changes;
        self.responses += other.responses;
        self.gzipped += other.gzipped;
        self.expiries += other.expiries;
        self.channel_pages += other.channel_pages;
        self.new_handles += other.new_handles;
        self.failed_requests += other.failed_requests;
        self.refetches += other.refetches;
        self.far_behind += other.far_behind;
        self.calm_latencies.extend(other.calm_latencies);
        other.slowest_during.iter().for_each(|(what, latency)| self.note_latency_during(what, *latency));
    }

    pub(super) fn note_latency_during(&mut self, what: &str, latency: Micros) {
        let slowest = self.slowest_during.entry(what.to_owned()).or_default();
        *slowest = latency.max(*slowest);
    }

    pub fn calm_latency(&self, quantile: f64) -> Micros {
        let index = (self.calm_latencies.len().saturating_sub(1) as f64 * quantile) as usize;
        self.calm_latencies.get(index).copied().unwrap_or_default()
    }

    pub fn into_result(self) -> anyhow::Result<Self> {
        anyhow::ensure!(self.violations.is_empty(), "{self}");
        Ok(self)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            transactions,
            queries,
            clients,
            states,
            changes,
            responses,
            failed_requests,
            refetches,
            ..
        } = self;
        writeln!(f, "{transactions} transactions, {queries} queries, {clients} clients")?;
        writeln!(f, "{states} states and {changes} changes checked")?;
        let Self { window_states, channel_states, .. } = self;
        writeln!(f, "{window_states} states were of windows, {channel_states} in channels")?;
        writeln!(f, "states by kind of query: {:?}", self.states_of)?;
        writeln!(
            f,
            "{} streams ended with their tokens, and {} began on a channel",
            self.expiries, self.channel_pages
        )?;
        let reasons = &self.refetches_by_reason;
        writeln!(
            f,
            "{responses} responses, {failed_requests} failed requests, {refetches} refetches: {reasons:?}"
        )?;
        writeln!(f, "{} of the refetches were of clients that were too far behind", self.far_behind)?;

        writeln!(f, "{} responses were gzipped, and {} changed a handle", self.gzipped, self.new_handles)?;
        let [median, p99, slowest] = [0.5, 0.99, 1.0].map(|quantile| self.calm_latency(quantile) / 1000);
        let count = self.calm_latencies.len();
        writeln!(f, "{count} undisturbed deliveries: p50 {median} ms, p99 {p99} ms, slowest {slowest} ms")?;
        let mut by_kind = BTreeMap::<_, Vec<_>>::new();
        self.violations
            .iter()
            .for_each(|violation| by_kind.entry(violation.kind).or_default().push(violation));
        for (kind, violations) in by_kind {
            let mut counts = BTreeMap::<_, usize>::new();
            for violation in &violations {
                let latest = self.disturbances.iter().rfind(|(from, _)| *from <= violation.at);
                *counts.entry(latest.map_or("the start", |(_, what)| what)).or_default() += 1;
            }
            writeln!(f, "{kind:?}: {} violations, seen during or after {counts:?}", violations.len())?;
            for Violation { at, detail, .. } in violations.iter().take(3) {
                writeln!(f, "  at {at}: {detail:.1500}")?;
            }
        }
        write!(f, "{} violations", self.violations.len())
    }
}
