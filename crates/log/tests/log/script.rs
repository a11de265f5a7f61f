//! A leader that publishes one numbered row at each position, and a reader that expects them all.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use rand::prelude::*;
use sv_model::*;
use sv_ports::*;
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(90);

pub fn anchor(position: u64) -> Anchor {
    Anchor { position: Position(position), xid: position as u32, committed_at: 0 }
}

/// One that can be told from any other position's.
pub fn catalog(position: u64) -> Arc<Catalog> {
    let arrangement = Arrangement { table: TableId(1), by: KeySpec(vec![(0, KeyForm::Verbatim); 1000]) };
    let arrangements = [(arrangement.id(), (arrangement, Position(position)))].into();
    Arc::new(Catalog { arrangements, ..Catalog::default() })
}

/// It does not compress.
fn row(position: u64, bytes: usize) -> Row {
    let mut cell = vec![0; bytes];
    SmallRng::seed_from_u64(position).fill_bytes(&mut cell);
    Row::new([Some(&cell[..])])
}

pub struct Writer {
    pub publisher: Box<dyn Publisher>,
    pub epoch: Epoch,
    pub position: u64,
    pub row_bytes: usize,
    /// Writers that differ in this have different transactions at the same positions.
    pub first_xid: u32,
}

impl Writer {
    /// Continues the log, or begins an epoch at position 1 if it has none.
    pub async fn take_over(log: &dyn LogWriter) -> Result<Writer, LogError> {
        let saved = match log.tail().await? {
            LogEnd { saved: Some(saved), .. } => saved,
            LogEnd { revision, .. } => {
                log.begin_epoch(revision, "source".into(), Default::default(), anchor(1)).await?
            }
        };
        let Checkpoint { epoch, position, .. } = saved.checkpoint;
        Ok(Writer {
            publisher: log.resume(&saved, saved.broadcast),
            epoch,
            position: position.0,
            row_bytes: 100,
            first_xid: 0,
        })
    }

    pub fn place(&self) -> Option<(Epoch, Mark)> {
        Some((self.epoch, Mark::whole(Position(self.position))))
    }

    /// One batch. Every tenth position changes the catalog.
    pub fn publish(&mut self, transactions: u64) {
        let transaction = |position: u64| Transaction {
            position: Position(position),
            xid: self.first_xid + position as u32,
            committed_at: 0,
            catalog: position.is_multiple_of(10).then(|| catalog(position)),
            changes: [Change { table: TableId(1), old: None, new: Some(row(position, self.row_bytes)) }]
                .into(),
        };
        let (from, to) = (self.position, self.position + transactions);
        let transactions = (from + 1..=to).map(transaction).collect();
        let [from_mark, to_mark] = [from, to].map(|position| Mark::whole(Position(position)));
        self.publisher.publish(Arc::new(Batch {
            epoch: self.epoch,
            from: from_mark,
            to: to_mark,
            transactions,
        }));
        self.position = to;
    }

    pub async fn saved(&mut self) -> Result<(), LogError> {
        while timeout(PATIENCE, self.publisher.released()).await.expect("nothing was saved")?.0 + 1
            < self.position
        {}
        Ok(())
    }

    /// That many batches, each saved before the next.
    pub async fn save(&mut self, batches: u64) {
        for _ in 0..batches {
            self.publish(1);
            self.saved().await.unwrap();
        }
    }
}

pub struct Reader {
    events: BoxStream<'static, LogEvent>,
    pub place: Option<(Epoch, Mark)>,
}

impl Reader {
    pub fn new(log: &dyn Log, place: Option<(Epoch, Mark)>) -> Reader {
        Reader {
            events: log.follow(place.map(|(epoch, mark)| sv_ports::ResumePoint::new(epoch, mark))),
            place,
        }
    }

    pub async fn next(&mut self) -> LogEvent {
        let event = timeout(PATIENCE, self.events.next()).await.expect("the reader is stuck").unwrap();
        self.place = Some(match &event {
            LogEvent::Start(start) => (start.epoch, Mark::whole(start.position)),
            LogEvent::Batch(batch) => {
                assert_eq!(self.place, Some((batch.epoch, batch.from)), "the chain is broken");
                let positions = batch.transactions.iter().map(|transaction| transaction.position.0);
                assert!(positions.eq(batch.from.position.0 + 1..=batch.to.position.0));
                for Transaction { position, changes, .. } in &batch.transactions {
                    let got = changes[0].new.as_ref().unwrap();
                    assert!(*got == row(position.0, got.cell(0).unwrap().len()));
                }
                (batch.epoch, batch.to)
            }
        });
        event
    }

    /// Without ever starting afresh.
    pub async fn reach(&mut self, position: u64) {
        while self.place.unwrap().1.position.0 < position {
            assert!(matches!(self.next().await, LogEvent::Batch(_)), "the reader was told to start again");
        }
    }

    /// Checks the catalog too.
    pub async fn start(&mut self) -> Checkpoint {
        let LogEvent::Start(start) = self.next().await else { panic!("the reader was not told to start") };
        let changed_at = start.position.0 / 10 * 10;
        assert!(start.catalog == if changed_at == 0 { Arc::default() } else { catalog(changed_at) });
        start
    }
}
