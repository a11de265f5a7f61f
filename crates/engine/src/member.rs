//! One client's request for a page of catch-up.

use crate::ids::{RequestId, SubscriptionId};
use crate::operator::State;
use crate::progress::Progress;

pub struct Member {
    pub request: RequestId,
    pub subscription: SubscriptionId,
    pub from: Progress,
    /// How many pages in a row have left the client behind.
    pub earlier_pages: u32,
    /// Its operator's state from the end of the client's last page. It waits here for however long the request does.
    pub state: Option<State>,
    /// Whether its filter has failed in a cohort that may have opened its window before `from`.
    pub opens_alone: bool,
    /// Whether its window has needed rows beyond a [ceiling](crate::operator::Stretch::ceiling).
    pub needs_all_rows: bool,
    /// Whether its page has overflowed with moved rows that each further page would have to read again.
    pub needs_room: bool,
    /// Whether the store has refused a group in which its moved rows were looked for.
    pub has_met_refusal: bool,
    /// Whether it wants no events, but only that the subscription is live.
    pub only_hydrates: bool,
}

impl Member {
    pub fn new(request: RequestId, subscription: SubscriptionId, from: Progress) -> Member {
        let (earlier_pages, state, opens_alone, needs_all_rows, only_hydrates) = Default::default();
        Member {
            request,
            subscription,
            from,
            earlier_pages,
            state,
            opens_alone,
            needs_all_rows,
            needs_room: false,
            has_met_refusal: false,
            only_hydrates,
        }
    }
}
