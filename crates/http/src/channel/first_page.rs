//! Opens a shape on a channel with no request over HTTP, if its rows are few.

use std::sync::Arc;

use hyper::StatusCode;
use parking_lot::Mutex;
use sv_model::Position;
use sv_serve::{Admitted, Asked, LATEST, Refusal, Resumption, ShapeId, Subscription};
use tokio::time::Instant;

use super::frames::NodeFrame;
use crate::access::holder::{Holder, sealed};
use crate::access::newcomers::Asking;
use crate::access::quota::Meter;
use crate::access::warrant::Grant;
use crate::admission::{Admission, with_payer};
use crate::pages::PageReader;
use crate::stream::framer::{Format, Framer};
use crate::stream::offset::Offset;
use crate::transport::problem::Problem;

/// A channel holds at most this many pages, of at most one piece each. So they hardly delay its other shapes' changes.
pub const MOST_OPENING: usize = 32;
/// Room for what comes before the messages in a page's frame, so that they usually stay in their buffer.
const START_BYTES: usize = 2 << 10;

pub fn use_http() -> Problem {
    Problem::other(StatusCode::PAYLOAD_TOO_LARGE, "sync this shape over HTTP, and then add it")
}

/// Takes a shape's rows from its admission to the session, which sends them before anything else of that shape.
pub struct FirstPage {
    id: ShapeId,
    pub asked: Instant,
    frame: Mutex<Option<NodeFrame>>,
}

impl FirstPage {
    pub fn new(id: ShapeId) -> Arc<FirstPage> {
        Arc::new(FirstPage { id, asked: Instant::now(), frame: Mutex::default() })
    }

    pub fn take(&self) -> NodeFrame {
        self.frame.lock().take().expect("the shape has been admitted")
    }

    /// Reads the rows by the rules of a first request over HTTP, and admits the shape at their position.
    pub async fn read(
        &self,
        admission: &Admission,
        (asked @ Asked { shape, .. }, client, asking): (&Asked<'_>, &Resumption, Asking),
        (holder, grant): (Option<&Holder>, Option<&Grant>),
    ) -> Result<Admitted, Problem> {
        let meter = &match grant {
            Some(grant) => admission.meter(asked, Offset::Start, grant).await?,
            None => None,
        };
        let respond = |subscription: Subscription, handle| async move {
            let subscription = with_payer(subscription, grant);
            admission.await_source(&subscription, holder, asking).await?;
            admission.earliest_offset(&subscription, grant);
            // A migration's catalog arrives before its rows, and the schema must match the rows.
            admission.serve.between_transactions().await?;
            let Some((at, messages)) =
                encode(admission.page_reader(&subscription, LATEST, grant), meter.clone()).await?
            else {
                return Ok(None);
            };
            let (handle, offset) =
                (sealed(holder, handle, at), Offset::Through(at).text(subscription.witness(at).await?));
            let frame =
                NodeFrame::page(self.id, (handle, &offset), (shape, subscription.plan()), messages.into());
            Ok(Some((frame, Admitted::new(subscription, shape, handle, at).await?)))
        };
        let (frame, admitted) = asked.admit(client, respond).await?.ok_or_else(use_http)?;
        *self.frame.lock() = Some(frame);
        Ok(admitted)
    }
}

/// All the rows as a JSON array, with their position, unless they fill a piece.
async fn encode(
    reader: PageReader,
    meter: Option<Arc<Meter>>,
) -> Result<Option<(Position, bytes::Bytes)>, Refusal> {
    let (rows, None) = reader.read(meter).await? else { return Ok(None) };
    let (at, plan) = (rows.at, reader.subscription.plan());
    let text = Vec::with_capacity(START_BYTES + rows.text_bytes(plan));
    let mut framer = Framer::new(plan, Format::Array).writing_to(text);
    Ok(rows.encode_if_few(&mut framer).then(|| (at, framer.finish(None))))
}
