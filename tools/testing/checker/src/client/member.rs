//! What a client records as one of a channel's shapes.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

use super::{Client, Place};
use crate::record::Exchange;
use crate::{Event, Position};

impl Client {
    /// The path and query string that define its shape.
    pub(crate) fn shape_url(&self) -> String {
        let url = reqwest::Url::parse_with_params("http://node", self.url_parameters());
        format!("{}?{}", self.query.path(), url.expect("the base is valid").query().unwrap_or_default())
    }

    pub(crate) fn token(&self) -> Option<&str> {
        self.query.named.as_ref().map(|it| &*it.token)
    }

    pub(crate) fn offset(&self) -> &str {
        &self.place.offset
    }

    /// Whether it has finished a first sync, and has not been refused for good.
    pub(crate) fn is_live(&self) -> bool {
        self.place.live && !self.rejected
    }

    pub(crate) fn join(&mut self, handle: String) {
        self.record(Event::Joined(handle.clone()));
        self.place.handle = Some(handle);
    }

    pub(crate) fn reach_checkpoint(
        &mut self,
        changes: &[Box<RawValue>],
        (position, check): (Position, Option<u64>),
    ) {
        let changes: String = changes.iter().flat_map(|message| [message.get(), ","]).collect();
        let headers = format!(r#"{{"control":"up-to-date","global_last_seen_lsn":"{position}"}}"#);
        let place = Place { offset: format!("{position}_{}", check.unwrap_or(0)), ..self.place.clone() };
        self.deliver(format!(r#"[{changes}{{"headers":{headers}}}]"#), place, Some(position));
    }

    /// Acts on an `ended` frame as on the response to a live request.
    pub(crate) fn end_in_channel(
        &mut self,
        status: u16,
        mut headers: BTreeMap<String, String>,
        refusal: String,
    ) {
        // A frame is JSON, and need not say so.
        headers.insert("content-type".to_owned(), "application/json".to_owned());
        let (Place { handle, offset, live, .. }, node) = (self.place.clone(), "a channel".to_owned());
        let exchange = Exchange {
            node,
            sent_at: None,
            handle,
            offset,
            live,
            sse: false,
            gzip: false,
            status,
            headers,
            refusal,
        };
        let next_handle = Place::after(&exchange).handle;
        self.record(Event::Response(Box::new(exchange)));
        self.note_stream_ended();
        let _ = self.refused(status, next_handle);
    }
}
