//! What a client records as one of a channel's shapes.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

use super::{Client, Place};
use crate::record::Exchange;
use crate::{Event, Micros, Position, now};

impl Client {
    /// The path and query string that define its shape.
    pub(crate) fn shape_url(&self) -> String {
        let url = reqwest::Url::parse_with_params("http://node", self.url_parameters());
        format!("{}?{}", self.query.path(), url.expect("the base is valid").query().unwrap_or_default())
    }

    pub(crate) fn token(&self) -> Option<&str> {
        self.token.as_ref().map(|it| &*it.text).or(self.query.named.as_ref().map(|it| &*it.token))
    }

    /// When its token is to be replaced before it expires.
    pub(crate) fn renew_at(&self) -> Option<Micros> {
        self.token.as_ref()?.renew_at
    }

    pub(crate) fn has_good_token(&self) -> bool {
        self.token.as_ref().is_some_and(|token| now() < token.expires_at)
    }

    /// Whether it has had no response, and so can be opened on a channel.
    pub(crate) fn is_new(&self) -> bool {
        self.place.handle.is_none() && !self.rejected
    }

    /// Leaves, and gives a new client of the same query, which has no rows.
    pub(crate) fn successor(self) -> Client {
        let successor =
            Client { tokens: self.tokens.clone(), ..self.nodes.client(&self.query, self.transport) };
        self.leave();
        successor
    }

    /// Acts on a `page` frame as on the only response of a first sync.
    pub(crate) fn take_page(
        &mut self,
        (node, sent_at): (&str, Micros),
        [handle, offset, schema]: [String; 3],
        rows: &[Box<RawValue>],
    ) {
        let position = offset.split('_').next().and_then(|digits| digits.parse().ok()).unwrap_or_default();
        let names = ["electric-handle", "electric-offset", "electric-schema"].map(String::from);
        let exchange = self.frame_as_exchange(200, names.into_iter().zip([handle, offset, schema]).collect());
        let exchange = Exchange { node: node.to_owned(), sent_at: Some(sent_at), ..exchange };
        let place = Place::after(&exchange);
        self.record(Event::OpensOnChannel);
        self.record(Event::Response(Box::new(exchange)));
        self.deliver(up_to_date_after(rows, position), place, Some(position));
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
        let place = Place { offset: format!("{position}_{}", check.unwrap_or(0)), ..self.place.clone() };
        self.deliver(up_to_date_after(changes, position), place, Some(position));
    }

    fn frame_as_exchange(&self, status: u16, mut headers: BTreeMap<String, String>) -> Exchange {
        // A frame is JSON, and need not say so.
        headers.insert("content-type".to_owned(), "application/json".to_owned());
        let (Place { handle, offset, live, .. }, node) = (self.place.clone(), "a channel".to_owned());
        let (sse, gzip, refusal) = Default::default();
        Exchange { node, sent_at: None, handle, offset, live, sse, gzip, status, headers, refusal }
    }

    /// Acts on an `ended` frame as on the response to a live request.
    pub(crate) fn end_in_channel(&mut self, status: u16, headers: BTreeMap<String, String>, refusal: String) {
        let exchange = Exchange { refusal, ..self.frame_as_exchange(status, headers) };
        let next_handle = Place::after(&exchange).handle;
        self.record(Event::Response(Box::new(exchange)));
        self.note_stream_ended();
        let _ = self.refused(status, next_handle);
    }
}

fn up_to_date_after(changes: &[Box<RawValue>], position: Position) -> String {
    let changes: String = changes.iter().flat_map(|message| [message.get(), ","]).collect();
    let headers = format!(r#"{{"control":"up-to-date","global_last_seen_lsn":"{position}"}}"#);
    format!(r#"[{changes}{{"headers":{headers}}}]"#)
}
