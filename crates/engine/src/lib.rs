//! The engine: it turns the log and the store's answers into each subscription's stream.
//!
//! It is a state machine, [`Engine::step`], with no I/O, clock, lock or task of its own. The serve crate drives it.
//!
//! A subscription's stream is a pure function of its query and the log. The engine computes that function once for
//! each *plan*, treating the plan's subscriptions as one more relation to join against:
//!
//! ```text
//! view deltas ──► rows of the values that flipped ─┐
//!                                                  ├─► route each row ─► decide ─► events
//! changed rows ────────────────────────────────────┘
//! ```
//!
//! Its state is in two parts. The *writer* owns all that does not depend on the subscriber, such as the views. The *worker*
//! has the subscriptions, and its tasks only read the rest. An engine runs on one thread, and a node may have several.
//!
//! The modules are best read in this order.
//!
//! | | |
//! |---|---|
//! | `progress`, `event`, `interface` | The order of a stream, its events, and the engine's inputs and effects. |
//! | `tuning`, `usage` | Every limit and threshold, and how a node's engines share the limits. |
//! | `meter`, `large_transactions` | The memory of the rows that are in hand, and the room for them. |
//! | `views`, `probe` | Subqueries are answered from shared, multi-version views. |
//! | `reach`, `routing`, `plans` | The walk from subscriptions to views, and back from rows to subscriptions. |
//! | `shared`, `worker`, `requests`, `writer` | The two parts of the state, and all that one may ask of the other. |
//! | `evaluation` | The exact decision for one subscription. |
//! | `margins`, `window` | A further stage for windows, which keeps only the first rows in an order. |
//! | `summaries`, `summarised_span` | The first rows of each large team, which its members' windows share. |
//! | `tallies` | The counts and sums of each large team, which its members' aggregates share. |
//! | `operator` | What a plan makes of its rows. The schedules below work through it. |
//! | `flips`, `ticks`, `moves`, `trail`, `moved_rows`, `gaps` | The rows that a change to a view may have moved. |
//! | `caches`, `local_moves` | What lets a move do without the store. |
//! | `live`, `pipelines` | The first schedule for those steps, which follows the log. |
//! | `page_size`, `cohort`, `catch_up` | The second, which reads the store's history for clients that are behind. |
//! | `first_sync` | The third, which gives a subscription's result at one position. |
//! | `related` | A last stage, which adds related rows to what any of the three gives. |
//! | `patience`, `tasks`, `engine` | Dispatch, failures and the passing of time. |
//!
//! `tests/stories` shows the behaviour as scripts, with the effects that each input has.

mod budget;
mod bundle;
mod cached_views;
mod caches;
mod catch_up;
mod changed_rows;
mod cohort;
mod empty_groups;
mod encodings;
mod engine;
mod evaluation;
mod event;
mod first_sync;
mod flips;
mod gaps;
mod group_sizes;
mod hot_rows;
mod ids;
mod index;
mod interface;
mod key_map;
mod large_transactions;
mod listing;
mod live;
mod loads;
mod local_moves;
mod margins;
mod member;
mod meter;
mod move_quotas;
mod moved_rows;
mod moves;
mod operator;
mod oversized;
mod page_size;
mod patience;
mod pipelines;
mod plan;
mod plans;
mod probe;
mod progress;
mod reach;
mod reads;
mod related;
mod requests;
mod routing;
mod scan;
mod scheduler;
mod shared;
mod sifting;
mod sorted_candidates;
mod subscriptions;
mod summaries;
mod summarised_span;
mod tallies;
mod tasks;
mod ticks;
mod tournament;
mod trail;
mod tuning;
mod usage;
mod view_quota;
mod views;
mod window;
mod worker;
mod writer;

pub use budget::{filter_units, prefetch};
pub use encodings::Encoding;
pub use engine::{Engine, Unanswered};
pub use event::{Candidate, Event, Operation, Relation};
pub use hot_rows::are_of_hot_rows;
pub use ids::{Map, PlanId, ReadId, RequestId, Set, SubscriptionId};
pub use interface::{
    Counters, Effect, Ending, Fetch, FetchId, Fetched, Identity, Input, LATEST, ReadFailure, ReadRequest,
    Reason, Statistics,
};
pub use progress::{Progress, Span};
pub use related::{OPENING_ROWS, Page as RelatedPage};
pub use subscriptions::{identity, plan_ending};
pub use tallies::Reached;
pub use tuning::{Limits, Pace, TICK, Threshold, Tuning};
pub use usage::{Part, Usage};
