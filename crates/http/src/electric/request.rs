//! Reads from a request's parameters where its client is, and how it wants to go on.

use serde::{Deserialize, Serialize};
use sv_model::{Position, Witness};
use sv_query::HOW_TO_PAGE;
use sv_serve::{Handle, Resumption};

use crate::access::holder::Holder;
use crate::access::parameters::{Parameters, Text};
use crate::access::warrant::Deadline;
use crate::electric::comparison::Comparison;
use crate::stream::framer::Dialect;
use crate::stream::handle;
use crate::stream::lift::Lift;
use crate::stream::offset::{self, Offset};
use crate::transport::problem::Problem;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// The request is not live, and is answered at once.
    CatchUp,
    LongPoll,
    Events,
}

/// Where a client is in its stream, and how it wants to receive the rest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Continuation {
    pub offset: Offset,
    /// The one that came with the offset.
    pub witness: Option<Witness>,
    /// `None` if the client sent no handle, or one that this engine did not issue.
    #[serde(with = "handle::as_text")]
    pub handle: Option<Handle>,
    /// Whose seal the handle must have. The worker takes it from the warrant.
    #[serde(skip)]
    pub holder: Option<Holder>,
    /// When its token or its proxy's consent expires, and a live response must end.
    pub expiry: Option<Deadline>,
    #[serde(with = "handle::as_text")]
    pub expired_handle: Option<Handle>,
    /// If it is set, the handle and the offset are those of the same window with this smaller limit.
    pub grows_from: Option<std::num::NonZeroU32>,
    /// It comes from the body of a POST.
    pub comparison: Option<Box<Comparison>>,
    pub mode: Mode,
    /// It is an event stream of Electric's own client, which sends `experimental_live_sse`. Others may not be able to
    /// parse a [padded](offset) position.
    pub is_padded: bool,
    /// Whether the response may be compressed. It comes from the request's headers.
    pub may_gzip: bool,
    /// The client did not ask for a first sync, so a refetch would not make up for changes that it missed.
    pub wants_only_changes: bool,
    pub cursor: u64,
    /// The offset has been read back through it already.
    pub lift: Lift,
    /// The position that the client has been shown. It is set only for Electric's libraries, which all name a `log`.
    pub seen: Option<Position>,
}

impl Continuation {
    pub fn dialect(&self) -> Dialect {
        Dialect { lift: self.lift, is_padded: self.is_padded }
    }

    pub fn resumption(&self) -> Resumption {
        Resumption {
            received: self.offset.received(),
            handle: self.handle,
            expired_handle: self.expired_handle,
        }
    }
}

impl Parameters<'_> {
    pub fn continuation(&self) -> Result<Continuation, Problem> {
        let offset = self.offset.as_deref().and_then(Offset::parse).ok_or_else(|| {
            let message = "send -1, `now`, or the last `electric-offset` as it was received";
            match self.offset.as_deref().is_some_and(|offset| offset.parse::<u64>().is_ok()) {
                true => {
                    Problem::invalid("offset", format!("it is not SQL's OFFSET: {message}. {HOW_TO_PAGE}"))
                }
                false => Problem::invalid("offset", message),
            }
        })?;
        let offset = match (offset, self.log.as_deref()) {
            (Offset::Start, Some("changes_only")) => Offset::Now,
            (offset, None | Some("full" | "changes_only")) => offset,
            _ => return Err(Problem::invalid("log", "it must be `full` or `changes_only`")),
        };
        let fresh = matches!(offset, Offset::Start | Offset::Now);
        if !fresh && self.handle.as_deref().is_none_or(str::is_empty) {
            return Err(Problem::invalid("handle", "send the `electric-handle` that came with the offset"));
        }
        let mode = self.mode()?;
        if mode != Mode::CatchUp && (fresh || matches!(offset, Offset::Within(..))) {
            return Err(Problem::invalid("live", "sync until `up-to-date` before going live"));
        }
        let (offset, lift) = self.lifted(offset);
        let seen = match offset {
            Offset::Within(at, _) | Offset::Through(at) => Some(lift.shown(at)),
            // Electric's own server showed positions too.
            _ => self.offset.as_deref().and_then(|it| it.split_once('_')?.0.parse().ok()).map(Position),
        };
        let handle = self.handle.as_deref().and_then(handle::parse);
        let handle = handle.filter(|_| !self.offset.as_deref().is_some_and(offset::is_of_subset));
        Ok(Continuation {
            offset,
            witness: self.offset.as_deref().and_then(offset::witness),
            handle,
            holder: None,
            expiry: None,
            comparison: None,
            grows_from: (self.grows_from.as_deref().map(str::parse).transpose())
                .map_err(|_| Problem::invalid("grows_from", "it must be the smaller window's `limit`"))?,
            expired_handle: self.expired_handle.as_deref().and_then(handle::parse),
            mode,
            is_padded: mode == Mode::Events && self.experimental_live_sse.is_some(),
            may_gzip: false,
            lift,
            seen: seen.filter(|_| self.names_full_log()),
            wants_only_changes: self.wants_only_changes(),
            cursor: self.cursor.as_deref().and_then(|text| text.parse().ok()).unwrap_or_default(),
        })
    }

    /// Only the old client inside `pglite-sync` needs the lift that a 409 offers, and others are better off with
    /// Postgres's own positions. It starts again with `log=full` and an `expired_handle`, and without the newer
    /// clients' `cache-buster`.
    fn lifted(&self, offset: Offset) -> (Offset, Lift) {
        let lift = self.handle.as_deref().map(Lift::in_handle).unwrap_or_default();
        let is_pglite = self.names_full_log() && self.expired_handle.is_some() && !self.has_cache_buster;
        match offset {
            Offset::Through(shown) => {
                let (position, lift) = lift.read(shown);
                (Offset::Through(position), lift)
            }
            Offset::Start if is_pglite => (offset, lift),
            Offset::Within(..) => (offset, lift),
            _ => (offset, Lift::default()),
        }
    }

    fn names_full_log(&self) -> bool {
        self.log.as_deref() == Some("full")
    }

    fn mode(&self) -> Result<Mode, Problem> {
        let flag = |name, text: &Text| match text.as_deref() {
            None | Some("false") => Ok(false),
            Some("true" | "") => Ok(true),
            Some(_) => Err(Problem::invalid(name, "it must be `true` or `false`")),
        };
        let events = flag("live_sse", &self.live_sse)? || flag("live_sse", &self.experimental_live_sse)?;
        match (flag("live", &self.live)?, events) {
            (false, false) => Ok(Mode::CatchUp),
            (true, false) => Ok(Mode::LongPoll),
            (true, true) => Ok(Mode::Events),
            (false, true) => Err(Problem::invalid("live_sse", "it needs `live=true`")),
        }
    }
}
