//! Every limit and threshold of the engine, derived from a deadline and a memory size.
//!
//! None of them can change a subscription's stream. The random tests show that by [shrinking](Tuning::shrunk) them, until
//! a few rows take the paths that otherwise need millions. Two kinds of number are not here, and stay beside their code:
//! estimates of what something costs, and the limits past which a query fails, which must be the same on every node.

mod threshold;

use std::time::Duration;

pub use self::threshold::Threshold;

/// How often the driver must give the engine a tick.
pub const TICK: Duration = Duration::from_millis(100);
/// The time within which a change is promised to reach its clients.
const DEADLINE: Duration = Duration::from_secs(2);
/// The memory of the engine and its driver, when all their bounds are reached.
const MEMORY_BYTES: usize = 4 << 30;

/// The bounds that an operator can set.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The rows in one page of a first sync or a catch-up.
    pub page_bytes: usize,
    /// All views together. At this bound no more are loaded.
    pub view_bytes: usize,
    /// The rows that live delivery has in hand. Past this bound subscriptions fall back to catch-up. A large
    /// transaction raises it for some seconds, to eight times as much at most.
    pub buffer_bytes: usize,
    /// The rows that windows cache. Past this bound they keep fewer, and read the store more often.
    pub window_bytes: usize,
    pub max_subscriptions: usize,
    /// How long views keep their history, and so how long live delivery can wait for the store.
    pub lease: Duration,
}

impl Limits {
    /// The part of [`Limits::view_bytes`] that the views' history may take.
    pub(crate) fn history_bytes(&self) -> usize {
        self.view_bytes / 4
    }

    /// The part that the groups of one subscription's related rows may take. It is also one user's share of what is kept
    /// about such groups.
    pub fn related_bytes(&self) -> usize {
        self.view_bytes / 8
    }

    /// The orders of shared groups of related rows. Those of private groups may take as much again.
    pub(crate) fn order_bytes(&self) -> usize {
        self.view_bytes / 4
    }

    /// What followers keep so that a change visits only the related rows that it concerns.
    pub(crate) fn shortcut_bytes(&self) -> usize {
        self.view_bytes / 4
    }

    /// The groups that subscriptions keep for themselves, since they have too many hidden rows to share.
    pub(crate) fn private_bytes(&self) -> usize {
        self.view_bytes / 2
    }

    pub(crate) fn constant_bytes(&self) -> usize {
        self.view_bytes / 2
    }

    pub(crate) fn empty_group_bytes(&self) -> usize {
        self.view_bytes / 32
    }

    /// How long the clients of a live subscription stay while the store is away.
    pub(crate) fn live_patience(&self) -> Duration {
        3 * self.lease
    }

    /// A page of a first sync ends after this long, so that it keeps its progress instead of losing its holds.
    pub(crate) fn page_time(&self) -> Duration {
        self.lease / 16
    }
}

/// How quickly a [shrunk](Tuning::shrunk) tuning must let a client catch up.
#[derive(Clone, Copy)]
pub enum Pace {
    /// Pages may have one row, and be read one at a time. It is for tests that have no time limit.
    Any,
    /// Quickly enough to gain on the log.
    Gaining,
}

/// Scales the values in the table below, which are those for [`DEADLINE`] and [`MEMORY_BYTES`].
struct Basis {
    deadline: Duration,
    memory_bytes: usize,
}

impl Basis {
    /// Work that nothing can interrupt. Its unit is that of a `Budget`.
    fn work(&self, units: usize) -> usize {
        (units as u128 * self.deadline.as_nanos() / DEADLINE.as_nanos()) as usize
    }

    fn memory(&self, amount: usize) -> usize {
        (amount as u128 * self.memory_bytes as u128 / MEMORY_BYTES as u128) as usize
    }

    /// A point at which one way becomes cheaper than another, on any machine.
    fn fixed(&self, amount: usize) -> usize {
        amount
    }

    fn time(&self, milliseconds: usize) -> Duration {
        Duration::from_micros(self.work(1000 * milliseconds) as u64)
    }
}

/// Each amount has its value, what it is in proportion to, and the least with which the engine still makes progress. Some
/// need more for [`Pace::Gaining`].
macro_rules! tuning {
    (
        amounts {$(
            $(#[$about_amount:meta])*
            $amount:ident: $scale:ident($value:expr) >= $least:literal $(or to gain $gaining:literal)?,
        )*}
        milliseconds { $($(#[$about_time:meta])* $time:ident: $milliseconds:literal,)* }
    ) => {
        #[derive(Clone, Debug)]
        pub struct Tuning {
            pub limits: Limits,
            deadline: Duration,
            $($(#[$about_amount])* pub $amount: Threshold,)*
            $($(#[$about_time])* pub $time: Threshold<Duration>,)*
        }

        impl Tuning {
            fn of(basis: &Basis, limits: Limits) -> Tuning {
                Tuning {
                    limits,
                    deadline: basis.deadline,
                    $($amount: Threshold::new(basis.$scale($value).max($least)$(.max($gaining))?),)*
                    $($time: Threshold::new(basis.time($milliseconds)),)*
                }
            }

            /// Each amount, with its least value for a pace.
            fn amounts(&mut self, pace: Pace) -> impl Iterator<Item = (&mut usize, usize)> {
                [$((&mut self.$amount.value, match pace {
                    $(Pace::Gaining => $gaining,)?
                    _ => $least,
                }),)*].into_iter()
            }

            /// The name of each threshold, and how often the engines with a clone of this tuning have reached it. A release
            /// does not count.
            pub fn times_reached(&self) -> impl Iterator<Item = (&'static str, u64)> {
                let amounts = [$((stringify!($amount), self.$amount.times_reached()),)*];
                amounts.into_iter().chain([$((stringify!($time), self.$time.times_reached()),)*])
            }
        }
    };
}

tuning! {
    amounts {
        // Steps

        /// The work of one turn.
        turn: work(2048) >= 16,
        /// The work of trimming views in one tick.
        compaction: work(50_000) >= 2,
        /// A delivery that takes more work than this queues with the storms.
        small_delivery: work(64) >= 0,
        /// Small ones queue apart if a batch brings a worker this many, so that the next batch's do not wait for them all.
        many_posts: fixed(128) >= 0,
        /// A first sync that has spent this much on one of the store's pages gives way to those with ordinary filters.
        costly_page: work(1 << 19) >= 0,
        /// A listing of groups pauses after about this many, which take some milliseconds.
        groups_per_turn: work(16_384) >= 1,
        /// A view with this many values is split into parts, which grow and are listed separately.
        values_per_part: fixed(100_000) >= 1,
        /// A subscription's probes remember this many answers.
        remembered_answers: memory(1 << 16) >= 1,
        /// With this few on one side of a probe's join, the other is not worth counting. Nor is an answer that took this
        /// few steps worth remembering.
        few_steps: fixed(8) >= 0,

        // Routing

        /// A change with more candidates than this gives them a spread.
        many_candidates: fixed(16) >= 0,
        /// So does one with a row this long, if that saves each subscription from reading an array.
        long_row_bytes: fixed(4096) >= 0,
        /// Beyond this many candidates for a change, only the first of each format is offered to later plans.
        shared_candidates: fixed(32) >= 0,
        /// A bundle with more rows than this is decided by each subscription, which can pause.
        rows_decided_once: work(1 << 14) >= 0,

        // Moves

        /// No step lists more of views' values than this.
        values_per_step: work(1 << 18) >= 1,
        /// The same for an operator that can read its result afresh, which costs it less than pages of catch-up do.
        values_before_cut: work(1 << 15) >= 1,
        /// Under `NOT IN` with several columns, each value has up to 15 left sides with a NULL. If more than this many
        /// flip, all the subscription's rows are read.
        values_of_several_columns: work(1 << 12) >= 0,
        /// So many of a subquery's values are asked whether they make it needless to read the rows with a NULL.
        values_asked: work(1 << 10) >= 0,
        /// Up to this many readers are asked whether a value really flipped for them, before its group is read.
        readers_asked: fixed(16) >= 0,
        /// The views that one span changes are divided among at most this many reads. With a read for each view, a large
        /// move does not delay a small one. With too many reads, a change to 10,000 memberships would be slow.
        reads_per_span: fixed(8) >= 1,
        /// With this many of a plan's moves being read, later spans wait and are merged. So a slow store is asked less often.
        concurrent_moves: memory(128) >= 1,
        /// So does a span of windows that leads to over a tenth of this many groups, while the reads under way have this
        /// many. Those who join a large team meanwhile then share one list of its groups.
        concurrent_groups: memory(32_000) >= 1,

        // Caches

        /// An arrangement's directory is fetched once this many of its groups have been read and found empty.
        empty_reads: fixed(512) >= 1,
        /// All directories together. A key takes about four bytes.
        directory_bytes: memory(64 << 20) >= 64,
        /// A plan's own groups are loaded once its live moves have read this many rows that were in none of them.
        unwanted_rows: fixed(1024) >= 0,
        /// Each of these plans costs a lookup for every change to its table.
        plans_with_own_rows: fixed(32) >= 1,
        /// Their rows together. They also give way to the subqueries' views, whose bound they share.
        own_row_bytes: memory(1 << 30) >= 4096,
        /// An own group that is larger than this is left in the store.
        own_group_bytes: memory(8 << 20) >= 1024,
        /// The page in which own groups are loaded, all of which is taken in one step.
        fetch_bytes: work(256 << 10) >= 0,
        /// The moves of one span take at most this many rows from memory. Larger ones are read, a page at a time.
        local_rows: work(8192) >= 1,
        /// While more of a plan's own groups than this are not in memory, a flip is read from the store for everybody.
        missing_own_groups: fixed(256) >= 0,

        // Reads

        /// A first sync begins by asking for this many groups, so that it does not wait for fills that it will not use.
        first_groups: fixed(512) >= 1,
        /// No later read of a scan asks for fewer groups than this, if as many are left. A read of more takes longer in
        /// proportion, so a derived window over more follows more rows beyond its limit.
        fewest_groups: fixed(64) >= 1,
        /// Small pages double up to this size, so that a long read is not all round trips.
        grown_page_bytes: fixed(64 << 10) >= 0 or to gain 1024,
        /// A first sync or a catch-up whose holds have expired this many times is refused.
        attempts: fixed(3) >= 1,

        // Locked tables and slow reads

        /// A read that meets a locked table is divided into this many, and so is each of those that meets it again.
        parts_at_a_lock: fixed(32) >= 2,
        /// No load is divided while this many parts are under way. Each asks the store again several times a second.
        concurrent_parts: fixed(256) >= 0,
        /// This many of a plan's moves may wait for a locked table, for the same reason.
        locked_moves: fixed(64) >= 0,
        /// No load is divided for being slow while the node has this many reads under way.
        busy_reads: fixed(64) >= 0,
        /// Those of a cohort who need some of a slow read's rows are divided into this many parts at most.
        cohort_parts: fixed(16) >= 1,
        /// The parts may read twice as many groups as the whole did, and this many more.
        spare_groups: fixed(1024) >= 0,

        // Catching up

        cohort_members: fixed(1024) >= 1,
        /// The pages that cohorts of one priority may be reading at once.
        concurrent_pages: memory(128) >= 1 or to gain 4,
        /// The parts of slow cohorts may bring those up to this many, which leaves some for other clients.
        divided_pages: memory(96) >= 1,
        /// The pages of those who gave way. A read can take seconds to fail, so they must leave turns at the store for resumes.
        outage_pages: memory(64) >= 1,
        /// A queue that wants more pages than this keeps no cohort that waits out the store.
        busy_pages: memory(32) >= 0,
        /// Clients within this many bytes of the log's end are all about as far behind.
        short_lag: fixed(16 << 20) >= 1,
        /// However small a page is, it keeps this much of moved rows, since finding even one can take several reads.
        fewest_candidate_bytes: fixed(2048) >= 0 or to gain 1024,
        /// A page covers at least this many changes to views. Locating them costs less than the reads of another page.
        fewest_deltas: fixed(256) >= 0 or to gain 8,
        /// A page grows with the views that its members reach, up to this size.
        widened_page_bytes: fixed(1 << 20) >= 0,
        /// A page inside a transaction that has changed a view has at most this many groups, since one step lists them.
        groups_per_page: work(1 << 16) >= 1,

        // Windows

        /// If memory allows, a window caches half its limit of rows beyond its fence, but at least this many.
        rows_beyond_fence: fixed(32) >= 0,
        /// A transaction is cut once it has had this many events for each row of the margin. They nearly always fill it.
        events_per_row: fixed(4) >= 1,
        /// A move that is skimmed has the quota of this many transactions.
        skimmed_transactions: fixed(4) >= 1,
        /// The margins that one tick trims.
        trims_per_tick: work(2048) >= 1,
        /// A view's first rows are read by themselves, and shared, if it has more readers than this.
        many_readers: fixed(16) >= 0,
        /// So are those of a view that takes more memory than this.
        large_view_bytes: fixed(64 << 10) >= 0,
        /// A window reads at most this many views in that way. All its other groups share one more read.
        separate_views: fixed(7) >= 0,
        /// A cohort's windows open at one position if they reach this many values, and otherwise each at its own.
        values_to_open_together: fixed(1024) >= 0,
        /// A transaction with more candidates than this is sorted apart, so that a window can stop part of the way through it.
        sorted_apart: fixed(64) >= 0,
        /// A union of bundles is sorted part by part if they have more rows than this on average, since other unions may
        /// share them.
        small_part: fixed(64) >= 0,
        /// The fences of a key's windows are indexed if there are this many. It is cheaper to visit fewer.
        indexed_windows: fixed(4) >= 1,
        /// A plan's index of fences takes at most this much for each of the node's subscriptions.
        fence_index_bytes: fixed(256) >= 0,
        /// The comparisons in a collation that routing, which cannot pause, may spend on sorting windows.
        sorting_work: work(1 << 19) >= 1,
        /// Those that it may spend on sparing windows their rows. Any windows that are left find out in their own turns.
        sparing_work: work(1 << 18) >= 0,
        /// A window whose pages are shared takes its rows afresh from those, if a transaction changes more than this many.
        /// So do the narrowed queries of a scope, if it moves more.
        storm_rows: fixed(512) >= 0,
        /// A window's reads carry its filter after this many pages. Those before are shared with windows of other filters.
        unfiltered_pages: fixed(3) >= 1,
        /// Windows look for twins once they have been given this many rows together. It counts in powers of 16.
        twin_rows: fixed(4096) >= 1,
        /// A window that reads more views than this is not worth comparing with others.
        twin_views: fixed(64) >= 0,
        /// Nor is one with more bytes of constants than this.
        twin_constant_bytes: fixed(4096) >= 0,
        /// A view with more values than this is not worth listing for each reader, to learn that a storm leaves it alone.
        quiet_values: fixed(256) >= 0,
        /// A window that has fewer rows than this to deal with costs less than the read of its quiet views.
        rows_to_read_quiet_views: fixed(128) >= 0,
        /// All summaries together. They take at most a quarter of [`Limits::window_bytes`].
        summary_bytes: memory(128 << 20) >= 2048,
        /// A summary that has more changes than this forgets the older half.
        summary_changes: fixed(1 << 15) >= 0,
        /// The work that one step may spend on a plan's summaries or tallies. Those that need more are dropped.
        summary_work: work(1 << 18) >= 0,
        /// The reads for summaries that may be under way at once.
        summary_fetches: fixed(4) >= 1,
        /// A page of catch-up uses no summary if a user has changed teams in more of its transactions than this.
        reopenings: fixed(8) >= 0,
        /// The tallies of all aggregates together.
        tallies: fixed(4096) >= 1,
        all_tally_bytes: memory(64 << 20) >= 4096,
        /// The groups of one tally, which every first sync that uses it copies.
        tally_bytes: fixed(1 << 20) >= 2048,
        /// A view of this many values has a tally, if it has several readers.
        tallied_values: fixed(32) >= 0,
        values_tallied_for_one: fixed(4096) >= 0,
        /// A group of this many rows has a tally.
        tallied_rows: fixed(512) >= 1,

        // Related rows

        /// A group with more rows than this is kept in the order of each relation that takes only its first rows.
        /// At first an order keeps places for twice its limit, and for the square of this.
        sorted_group_rows: fixed(16) >= 0,
        /// A subscription that must wait for views also asks for those of this many later transactions.
        related_lookahead: work(128) >= 0 or to gain 16,
        /// Once it watches this many more things than twice what it needed, it finds out which it still needs.
        spare_watches: fixed(64) >= 0,
        /// A party that has split may merge again once it has made up for all but this much of that work.
        party_debt: fixed(8) >= 0,
        /// A subscription shares its groups until they take this many KiB, or reach their share of [`Limits::view_bytes`].
        shared_group_kib: fixed(16 << 20) >= 0,

        // Derived queries

        /// A scope has no lenses if its rows, times the other users who hear of each, are more than this. A transaction that
        /// writes them all costs one or two microseconds for each pair.
        repeated_rows: work(500_000) >= 0 or to gain 256,
        /// So many of a worker's lenses cross gaps at once, which lets one user's screen cross together.
        crossings: fixed(16) >= 1,
        /// A lens that lacks more of its scope's transactions than this gives up, since few of them may concern it.
        lens_backlog: fixed(256) >= 0 or to gain 16,
    }
    milliseconds {
        /// A tally answers for positions at least this old.
        tally_lag: 1000,
        /// A tally that no first sync has used for this long is dropped.
        unused_tally: 120_000,
        /// Every view is checked for being in use, and every scope is weighed, once in this time.
        sweep: 20_000,
        /// The room for a large transaction lasts this long after its commit, so that clients can read it from their tails.
        large_transaction_room: 10_000,
        /// A read that has failed is tried again after this pause, which doubles each time up to the second.
        first_pause: 20,
        longest_pause: 250,
        /// A cache's fetch that has failed is tried again after this pause.
        fetch_pause: 300,
        /// A cache that does not fit, or that the store refuses, is left alone for this long.
        cache_rest: 600_000,
        /// Own rows keep their versions for this long. A move that has waited longer reads the store.
        own_row_history: 2000,
        /// A client's own retry starts after a second, so it is cheaper to wait out a short outage of the store here.
        short_outage: 3000,
        /// A first sync waits only this long for history that is away, since it holds a turn that others need.
        history_outage: 100,
        /// A span of the log holds up the rest of its plan for this long, while its views load.
        longest_load: 600,
        /// For this long after a read has met a lock, a move is also divided if its read takes longer than the second time.
        lock_memory: 3000,
        longest_shared_read: 300,
        /// Those who share a cohort's read are looked at whenever it has taken this much longer.
        slow_read: 400,
        /// A client waits no longer than this for a similar cohort to end, apart from the wait for the next tick.
        cohort_wait: 50,
        /// Those who are far behind wait longer. Their pages can take seconds, and if each read its own they would take so
        /// much longer that all lost ground to the log.
        cohort_wait_far_behind: 2000,
        /// A window that goes live by catching up waits this long for that page's margin, before it reads its own.
        margin_wait: 1000,
        /// A catch-up's margin is kept for between this long and twice as long, for the client's next page.
        between_pages: 2000,
        /// Fences drift and windows end, which leaves an index of fences coarser than it need be. It is made again after this.
        fence_index_lifetime: 10_000,
        /// A window waits this long for the first row of its quiet views. It can do without, if the store is away.
        quiet_wait: 800,
        /// A lens gives up if it has had no turn to cross a gap for this long.
        crossing_wait: 250,
    }
}

impl Threshold<Duration> {
    /// The time as a number of ticks, of which there is at least one.
    pub fn ticks(&self) -> u64 {
        (self.value.as_nanos() / TICK.as_nanos()).max(1) as u64
    }
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning::new(DEADLINE, MEMORY_BYTES)
    }
}

impl Tuning {
    /// The tuning for an engine that is to deliver changes within the deadline, which must be at least four ticks.
    pub fn new(deadline: Duration, memory_bytes: usize) -> Tuning {
        let basis = Basis { deadline, memory_bytes };
        let limits = Limits {
            page_bytes: 1 << 20,
            view_bytes: memory_bytes / 2,
            buffer_bytes: memory_bytes / 32,
            window_bytes: memory_bytes / 8,
            max_subscriptions: basis.memory(1_000_000),
            lease: 15 * deadline,
        };
        let tuning = Tuning::of(&basis, limits);
        tuning.check();
        tuning
    }

    /// The default tuning, but scaled down for an engine that has less memory than that is for.
    pub fn within(memory_bytes: usize) -> Tuning {
        Tuning::new(DEADLINE, memory_bytes.min(MEMORY_BYTES))
    }

    pub fn with_limits(self, limits: Limits) -> Tuning {
        Tuning { limits, ..self }
    }

    /// A tuning for a random test, with the default limits. `below(n)` must return a random number under `n`. It shrinks
    /// nothing, a few of the amounts, half or nearly all, since one that is tiny can keep another from being reached.
    pub fn shrunk(pace: Pace, mut below: impl FnMut(usize) -> usize) -> Tuning {
        let (eighths, default) = ([0, 1, 4, 7][below(4)], Tuning::default());
        let deadline = if eighths == 0 { DEADLINE } else { TICK * (4 << below(3)) };
        let mut tuning = Tuning::new(deadline, MEMORY_BYTES).with_limits(default.limits);
        for (value, least) in tuning.amounts(pace) {
            if below(8) < eighths {
                let bits = below(7);
                *value = (least + below(1 << bits)).min(*value);
            }
        }
        for (smaller, larger) in tuning.ordered_amounts() {
            *smaller = larger.min(*smaller);
        }
        tuning.check();
        tuning
    }

    /// Pairs of amounts, of which the first must not exceed the second.
    fn ordered_amounts(&mut self) -> [(&mut usize, usize); 5] {
        let (values, pages) = (self.values_per_step.value, self.concurrent_pages.value);
        [
            (&mut self.values_before_cut.value, values),
            (&mut self.groups_per_page.value, values),
            (&mut self.divided_pages.value, pages),
            (&mut self.outage_pages.value, pages),
            (&mut self.busy_pages.value, pages - 1),
        ]
    }

    /// Panics unless the parts fit together.
    pub(crate) fn check(&self) {
        let mut copy = self.clone();
        assert!(
            copy.amounts(Pace::Any).all(|(value, least)| *value >= least),
            "an amount is too small for progress"
        );
        assert!(
            copy.ordered_amounts().into_iter().all(|(smaller, larger)| *smaller <= larger),
            "a part is larger than its whole"
        );
        let deadline = self.deadline;
        assert!(deadline >= 4 * TICK, "the engine notices a delay only at a tick");
        assert!(2 * self.longest_load.value < deadline, "a change can wait behind two spans that load views");
        assert!(self.quiet_wait.value + TICK < deadline, "a window must have time to do without its twin");
        assert!(
            self.longest_shared_read.value.max(2 * self.slow_read.value) + TICK < deadline,
            "those who are parted from a slow read must have time for their own"
        );
        assert!(
            self.first_pause.value <= self.longest_pause.value && self.longest_pause.value < deadline / 4,
            "a store that is back must be asked well within the deadline"
        );
        assert!(self.short_outage.value > deadline, "no client is sent away while it might still be in time");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_fit_together_for_any_deadline_and_memory() {
        for (deadline, memory_bytes) in [(4 * TICK, 1 << 20), (4 * TICK, 1 << 40), (600 * TICK, 1 << 20)] {
            let Tuning { limits, turn, .. } = Tuning::new(deadline, memory_bytes);
            let bounds = limits.view_bytes + limits.constant_bytes() + limits.empty_group_bytes();
            assert!(bounds + 2 * limits.buffer_bytes + limits.window_bytes <= memory_bytes);
            assert_eq!(turn.get(), 1024 * deadline.as_millis() as usize / 1000);
        }
    }

    #[test]
    fn the_default_limits_are_the_documented_ones() {
        let Limits { page_bytes, view_bytes, buffer_bytes, window_bytes, max_subscriptions, lease } =
            Tuning::default().limits;
        assert_eq!(
            [page_bytes, view_bytes, buffer_bytes, window_bytes],
            [1 << 20, 2 << 30, 128 << 20, 512 << 20]
        );
        assert_eq!((max_subscriptions, lease.as_secs()), (1_000_000, 30));
    }

    #[test]
    #[should_panic(expected = "a part is larger than its whole")]
    fn parts_that_do_not_fit_are_refused() {
        Tuning { concurrent_pages: Threshold::new(8), ..Tuning::default() }.check();
    }
}
