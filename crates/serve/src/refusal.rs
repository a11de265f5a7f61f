//! What a client is told when it gets no rows.

use sv_engine::{Ending, Reason};
use sv_ports::{IngestError, LogError, Outage, StoreError};
use sv_query::QueryError;

/// Why there is no answer, by what the client should do next.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    /// Change the request.
    #[error(transparent)]
    Invalid(#[from] QueryError),
    /// Change the request, or ask a node that has a library which orders text as the source does.
    #[error(transparent)]
    UnprovenOrder(QueryError),
    /// Start again from nothing. The reason is a short label, fit for a metric.
    #[error("must refetch: {0}")]
    Refetch(&'static str),
    /// Try again, here or elsewhere. The text is a constant, so that it cannot show a client the name of a role,
    /// a host or a file.
    #[error("{0}")]
    Unavailable(&'static str),
}

impl Refusal {
    /// The catalog that the request was planned against is no longer the current one. `Serve::replanning` answers it again.
    pub fn overtaken() -> Refusal {
        Refusal::Unavailable(Outage::Stale.summary())
    }

    pub(crate) fn invalid(parameter: &'static str, message: impl Into<String>) -> Refusal {
        Refusal::Invalid(QueryError { parameter, message: message.into() })
    }

    pub(crate) fn unavailable(reason: &'static str) -> Refusal {
        Refusal::Unavailable(reason)
    }
}

pub(crate) const NO_MEMORY: Refusal = Refusal::Unavailable("this node has no memory for another query");

impl From<IngestError> for Refusal {
    fn from(error: IngestError) -> Refusal {
        match error {
            IngestError::Invalid(message) => Refusal::invalid("table", message),
            IngestError::Unavailable(outage) => outage.into(),
            IngestError::NotLeader => Outage::NoLeader.into(),
        }
    }
}

impl From<LogError> for Refusal {
    fn from(error: LogError) -> Refusal {
        Outage::Log(error.to_string()).into()
    }
}

impl From<Outage> for Refusal {
    fn from(outage: Outage) -> Refusal {
        tracing::debug!(%outage, "refusing a request");
        Refusal::Unavailable(outage.summary())
    }
}

impl From<StoreError> for Refusal {
    fn from(error: StoreError) -> Refusal {
        match error {
            StoreError::TooOld => Refusal::Refetch("retention"),
            StoreError::Invalid(message) => Refusal::invalid("where", message),
            StoreError::Unavailable(outage) => outage.into(),
            StoreError::Awaited => Refusal::Unavailable("a store node that may have that history is away"),
        }
    }
}

impl From<Reason> for Refusal {
    fn from(reason: Reason) -> Refusal {
        match reason {
            Reason::FilterFailed(error) => {
                Refusal::invalid("where", format!("the filter fails on a row: {error}"))
            }
            Reason::TooFarBehind => Refusal::Refetch("too_far_behind"),
            Reason::ReadFailed => Refusal::Unavailable("the store is unavailable"),
            Reason::StoreIsAhead => Refusal::Unavailable("the store has moved past this node"),
            Reason::NoRoomForViews => Refusal::Unavailable("this node has no room for the subquery's values"),
            Reason::UserHasTooManyViews => {
                Refusal::Unavailable("this user's filters by related rows take too much memory: close some")
            }
            Reason::UserHasTooManyRelatedRows => {
                Refusal::Unavailable("this user's queries with `include` take too much memory: close some")
            }
            Reason::TooSlow => Refusal::Unavailable("the store is too slow"),
            Reason::TooManyRequests => Refusal::Unavailable("too many clients are catching up"),
            Reason::Ended => Refusal::Unavailable("the subscription has ended"),
            Reason::WindowTooLarge => {
                Refusal::invalid("limit", "the window's rows are too large to hold at once: lower the limit")
            }
            Reason::TooManyRelatedRows => Refusal::invalid(
                "include",
                "a query and its relations can have 100,000 rows in all: give it or them a `limit`",
            ),
            Reason::RelatedRowsTooLarge => Refusal::invalid(
                "include",
                "its relations choose among too many rows: include them for fewer parents, or query them by themselves",
            ),
            Reason::InconsistentWindow => {
                tracing::error!("a window's cached rows disagree with the log or the store, which is a bug");
                Refusal::Unavailable("the window must be read again")
            }
            Reason::NotHydrated => {
                tracing::error!("a view was read before it was hydrated, which is a bug");
                Refusal::Unavailable("the subquery's values are not loaded")
            }
        }
    }
}

impl From<Ending> for Refusal {
    fn from(ending: Ending) -> Refusal {
        match ending {
            Ending::SchemaChanged => Refusal::Refetch("schema"),
            Ending::ShapeDeleted => Refusal::Refetch("deleted"),
            Ending::Unsubscribed => Refusal::Unavailable("the subscription was idle"),
            // This holds after a change of epoch too, since asking again is what finds out which epoch is current.
            Ending::Restarted => Refusal::Unavailable("this node is starting again from the log"),
            Ending::ViewsOutgrewMemory => Refusal::Unavailable("this node's views outgrew their memory"),
            Ending::NewIncarnation => Refusal::Unavailable("the database or the engine has restarted"),
            Ending::NameMayHaveChanged | Ending::LabelAdded | Ending::ArrangementDropped => {
                Refusal::overtaken()
            }
        }
    }
}
