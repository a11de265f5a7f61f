//! The last part of some seeds: aggregates that are synced again and again, under a second series of faults.
//!
//! Below the HTTP layer an aggregate's changes are those of its rows, or for a large transaction their sum. So once a
//! first sync has proved right, an ordinary client goes on from it with the rows that it stands for.

use std::time::Duration;

use futures::StreamExt;
use metrics::counter;
use rand::prelude::*;
use sv_model::{CommitTime, Position, Row, Witness};
use sv_query::Shape;
use sv_serve::Rejection;
use tokio::time::sleep;

use crate::client::Client;
use crate::front::{Offset, Response};
use crate::query::{Rows, counted};
use crate::run::Run;
use crate::totals;

impl Run {
    pub fn count(&mut self) -> Option<()> {
        self.world.trace(format_args!("aggregates arrive"));
        let grouping = Some(totals::grouping(self.random.random_range(1..3)));
        for query in counted(&mut self.random) {
            let mut client = self.new_client(query);
            let (query, number) = (&client.query, client.number);
            let shape = if self.random.random_ratio(1, 3) {
                query.narrowed_shape(number)
            } else {
                query.shape(number)
            };
            client.shape = Shape { grouping: grouping.clone(), ..shape }.into();
            self.clients.process.handle.spawn(async move {
                let Err(violation) = client.count().await;
                client.complain(violation);
            });
        }
        self.audience.lock().attentive = false;
        self.expect_forgetting();
        self.storm()?;
        self.recover()?;
        self.calm()
    }
}

impl Client {
    async fn count(&mut self) -> Result<std::convert::Infallible, String> {
        loop {
            if self.offset.is_none() || !self.audience.lock().attentive && self.random.random() {
                self.sync_totals().await?;
            }
            self.request(1).await?;
        }
    }

    async fn sync_totals(&mut self) -> Result<(), String> {
        let mut pages = Vec::new();
        self.offset = None;
        self.report();
        loop {
            match self.ask(1).1.next().await {
                Some(Ok((handle, Response::Rows(position, witness, page)))) => {
                    pages.extend(page.rows);
                    let offset = Offset { handle, position, witness, after: page.more };
                    if self.offset.insert(offset).after.is_none() {
                        self.rows = self.rows_behind(&pages, position, witness)?;
                        self.report();
                        return Ok(());
                    }
                }
                Some(Err(Rejection { refusal, next_handle })) => {
                    self.refused(refusal, next_handle)?;
                    pages.retain(|_| self.offset.is_some());
                    sleep(Duration::from_millis(self.random.random_range(50..500))).await;
                }
                _ => return Err("Protocol: a request for a page got none".into()),
            }
        }
    }

    /// The query's rows on a timeline of which the totals are true.
    fn rows_behind(&self, pages: &[Row], at: Position, witness: Option<Witness>) -> Result<Rows, String> {
        let (database, mut verdict) = (self.world.database.lock(), Err(format!("WrongWitness: at {at}")));
        counter!("simulation_aggregates_checked").increment(1);
        for timeline in database.histories().filter(|it| at <= it.head) {
            let commit = &timeline.commits[timeline.count_through(at) - 1];
            let own =
                CommitTime { position: commit.anchor.position, micros: commit.anchor.committed_at }.witness();
            if verdict.is_err() && witness.is_none_or(|witness| witness == own) {
                let rows = self.query.answer(&commit.state);
                verdict =
                    totals::check(pages, rows.values().map(|row| &row[..])).map(|()| Rows::clone(&rows));
            }
        }
        verdict
    }
}
