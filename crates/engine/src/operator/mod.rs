//! What a plan makes of the rows that pass its filter.
//!
//! Live delivery, catch-up and first syncs know an operator only through three calls:
//!
//! - [`open`](Operator::open) gives a subscription's result at a position.
//! - [`advance`](Operator::advance) takes it through some transactions, given the rows that were routed to it.
//! - [`watches`](Operator::watches) says whether it needs those rows at all.
//!
//! The first two return work that can pause, and can wait for the store. Whatever [`State`] an operator keeps is a
//! cache: given none, it reads what it needs. A new operator is a variant of the four enums here, and a module of its own.

mod rows;
mod sum;
mod window;

use std::sync::Arc;

use sv_model::{Cursor, Order, Position, Row, SortKey};

use self::rows::RowsOpening;
use self::window::WindowOpening;
use crate::budget::{Budget, Turn};
use crate::bundle::Bundle;
use crate::evaluation::Evaluation;
use crate::event::Event;
use crate::ids::SubscriptionId;
use crate::interface::Reason;
use crate::loads::Asker;
use crate::margins::margin::Margin;
use crate::plan::SharedPlan;
use crate::progress::{Progress, Span};
use crate::reads::Answer;
use crate::shared::Shared;
use crate::window::stage::WindowStage;
use crate::worker::Worker;

#[derive(Clone, Copy)]
pub enum Operator<'p> {
    /// Sends them all.
    Rows,
    /// Sends their changes, but for [gaps](crate::gaps).
    Scope,
    /// Sends the [first of them](crate::window) in an order.
    Window(&'p SharedPlan),
}

/// One page of a subscription's result at a position.
pub struct Place {
    pub asker: Asker,
    pub subscription: SubscriptionId,
    pub at: Position,
    /// Where the page before it ended.
    pub after: Option<Cursor>,
}

/// The rows of such a page, and where it ends if there may be another.
pub type ResultPage = (Vec<Row>, Option<Cursor>);

/// A part of a subscription's stream.
pub struct Stretch {
    pub asker: Asker,
    pub subscription: SubscriptionId,
    /// An operator that [takes cuts](Operator::takes_cuts) goes back to the start of this transaction.
    pub from: Progress,
    pub through: Position,
    /// The rows from this key on may be missing. A window that turns out to reach it fails, and must be given them all.
    pub ceiling: Option<SortKey>,
}

impl<'p> Operator<'p> {
    pub fn of(plan: &'p SharedPlan) -> Operator<'p> {
        match plan.plan.window {
            Some(_) => Operator::Window(plan),
            None if plan.is_scope => Operator::Scope,
            None => Operator::Rows,
        }
    }

    /// Whether it has a [`State`] for each subscription. It must then advance once, over no transactions, as it goes live.
    pub fn has_state(self) -> bool {
        matches!(self, Operator::Window(_))
    }

    /// Whether it can work out a transaction by reading its result afresh. If so, it is given whole transactions only,
    /// with a [`Cut`](crate::bundle::Cut) in place of rows that are too many. If not, it gets them all, a page at a time.
    pub fn takes_cuts(self) -> bool {
        !matches!(self, Operator::Rows)
    }

    /// The order of which it needs only the first rows, if there is one. Moves are read in that order and cut short, and
    /// subscriptions are indexed by the part of it that they watch.
    pub fn order(self) -> Option<&'p Order> {
        match self {
            Operator::Rows | Operator::Scope => None,
            Operator::Window(plan) => Some(plan.order()),
        }
    }

    /// The page, if a live subscription's state has it. `delivered` gives the position that the subscription has reached.
    pub fn cached(
        self,
        shared: &Shared,
        worker: &Worker,
        place: &Place,
        delivered: impl FnOnce() -> Option<Position>,
    ) -> Option<ResultPage> {
        match self {
            Operator::Rows | Operator::Scope => None,
            Operator::Window(_) => window::cached(shared, worker, place, delivered),
        }
    }

    /// The subscription's views must be hydrated at the place's position for as long as the opening runs.
    pub fn open(self) -> Opening {
        match self {
            Operator::Rows => Opening::Rows(Box::default()),
            Operator::Scope => Opening::Nothing,
            Operator::Window(_) => Opening::Window(Box::default()),
        }
    }

    /// `bundles` must have every row of the stretch that concerns the subscription, or a cut for it, and may have others.
    /// `state` must be exact at the start of the stretch.
    #[inline]
    pub fn advance(
        self,
        shared: &Shared,
        worker: &Worker,
        stretch: Stretch,
        state: Option<State>,
        bundles: impl Iterator<Item = Arc<Bundle>>,
    ) -> Result<Advance, Reason> {
        let Stretch { asker, subscription, from, through, ceiling } = stretch;
        Ok(match self {
            Operator::Rows | Operator::Scope => Advance::Rows(subscription, Evaluation::new(from, bundles)),
            Operator::Window(_) => {
                let bundles = Vec::from_iter(bundles);
                // A window that live delivery has a margin for need not be read to learn that it can be.
                if bundles.is_empty()
                    && state.is_none()
                    && ceiling.is_none()
                    && worker.windows.margin(subscription).is_some()
                {
                    return Ok(Advance::Rows(subscription, Evaluation::new(from, std::iter::empty())));
                }
                let start = (Span { after: from.complete(), through }, state.map(|State::Window(it)| it));
                let bundles = (bundles, ceiling);
                Advance::Window(
                    WindowStage::new(shared, worker, (asker, subscription), start, bundles)?.into(),
                )
            }
        })
    }

    /// Whether any of the rows may change a live subscription's result or its state, as those are now. The answer is yes
    /// for one that has no state, and if the budget runs out.
    pub fn watches(
        self,
        worker: &Worker,
        id: SubscriptionId,
        rows: &Arc<Bundle>,
        budget: &mut Budget,
    ) -> bool {
        match self {
            Operator::Rows | Operator::Scope => true,
            Operator::Window(plan) => {
                worker.windows.margin(id).is_none_or(|margin| rows.is_watched(plan, margin.watched(), budget))
            }
        }
    }
}

/// What an operator remembers for one subscription, from one advance to the next.
#[derive(Clone)]
pub enum State {
    Window(Box<Margin>),
}

impl State {
    /// That of a live subscription, which has none while it is advancing.
    pub fn take_live(worker: &mut Worker, id: SubscriptionId) -> Option<State> {
        worker.windows.take_margin(id).map(State::Window)
    }

    pub fn keep_live(self, worker: &mut Worker, id: SubscriptionId) {
        let State::Window(margin) = self;
        worker.windows.put_margin(id, margin);
    }

    /// That with which a page of catch-up has lately ended at a position.
    pub fn take_at(worker: &mut Worker, id: SubscriptionId, at: Position) -> Option<State> {
        worker.windows.take_between_pages(id, at).map(State::Window)
    }

    pub fn keep_at(self, worker: &mut Worker, id: SubscriptionId, at: Position) {
        let State::Window(margin) = self;
        worker.windows.put_between_pages(id, at, margin);
    }
}

/// The work of [`Operator::open`].
pub enum Opening {
    Nothing,
    Rows(Box<RowsOpening>),
    Window(Box<WindowOpening>),
}

impl Opening {
    /// Returns the page, or else sees to it that the asker's task is woken. `answer` is that to the task's last read.
    pub fn run(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        (place, answer): (&Place, Option<Answer>),
        budget: &mut Budget,
    ) -> Result<Option<ResultPage>, Reason> {
        match self {
            Opening::Nothing => Ok(Some((Vec::new(), None))),
            Opening::Rows(it) => it.run(shared, worker, place, answer, budget).map_err(Reason::of_filter),
            Opening::Window(it) => it.run(shared, worker, place, budget),
        }
    }
}

/// The work of [`Operator::advance`].
#[expect(clippy::large_enum_variant, reason = "a plain delivery must not allocate it")]
pub enum Advance {
    Rows(SubscriptionId, Evaluation),
    Window(Box<WindowStage>),
}

impl Advance {
    #[inline]
    pub fn run(&mut self, shared: &Shared, worker: &mut Worker, budget: &mut Budget) -> Result<Turn, Reason> {
        match self {
            Advance::Rows(id, evaluation) => {
                let is_done = evaluation.run(worker.reader(shared, *id).ok_or(Reason::Ended)?, budget);
                Ok(if is_done.map_err(Reason::of_filter)? { Turn::Finished } else { Turn::Paused })
            }
            Advance::Window(stage) => stage.run(shared, worker, budget),
        }
    }

    /// The events, and the state at the end of the stretch. The events are shared with `previous` if they are the same.
    #[inline]
    pub fn finish(self, previous: &mut Arc<[Event]>) -> (Arc<[Event]>, Option<State>) {
        match self {
            Advance::Rows(_, evaluation) => (evaluation.finish(previous), None),
            Advance::Window(stage) => {
                let (events, margin) = stage.finish(previous);
                (events, Some(State::Window(margin)))
            }
        }
    }

    /// Whether it has yet to read the state that it starts from.
    pub fn is_opening(&self) -> bool {
        matches!(self, Advance::Window(stage) if stage.is_opening())
    }

    /// Whether the subscription may now [watch](Operator::watches) rows that it did not before.
    pub fn watches_more(&self) -> bool {
        matches!(self, Advance::Window(stage) if stage.has_read())
    }

    /// For live delivery's twins, which copy one window's work to another.
    pub fn window(&mut self) -> Option<&mut WindowStage> {
        if let Advance::Window(stage) = self { Some(stage) } else { None }
    }
}
