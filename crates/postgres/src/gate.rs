//! Without event triggers, a migration can change values and leave nothing in the stream. So events wait
//! here until a look at the catalog, made after they were read, has found no such migration.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use sv_ports::SourceEvent;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::client::{Connection, answered};
use crate::error::{Error, Result};
use crate::session::{Shared, Tenure};
use crate::visibility::Snapshot;

/// Whatever is read between looks shares the next one. With many tables a look is slow, and the rest longer.
const REST: Duration = Duration::from_millis(10);
const LONGEST_REST: Duration = Duration::from_millis(200);
const LOOK: &str = "SELECT json_build_object('snapshot', pg_current_snapshot()::text, \
    'secret', secret, 'is_misled', @name@.is_misled()) FROM @name@.settings, pg_get_replication_slots() \
    WHERE slot_name = $1 AND active_pid = $2";

#[derive(Deserialize)]
struct Look {
    snapshot: Snapshot,
    secret: String,
    is_misled: bool,
}

type Events = mpsc::Receiver<Vec<SourceEvent>>;

pub fn spawn(unchecked: Events, session: Arc<Shared>) -> Events {
    let (sender, checked) = mpsc::channel(1);
    tokio::spawn(async move {
        let error = tokio::select! {
            Err(error) = session.during(run(&session, unchecked, &sender)) => error,
            () = sender.closed() => Error::SlotTaken,
        };
        session.end(error);
    });
    checked
}

async fn run(
    session: &Shared,
    mut unchecked: Events,
    checked: &mpsc::Sender<Vec<SourceEvent>>,
) -> Result<Infallible> {
    let mut connection = Connection::open(&session.target.address).await?;
    loop {
        let mut reads = Vec::new();
        if unchecked.recv_many(&mut reads, unchecked.max_capacity()).await == 0 {
            return Err(Error::SlotTaken);
        }
        let events: Vec<_> = reads.into_iter().flatten().collect();
        let started = Instant::now();
        // A migration that is not visible yet matters only if it is among these: no other can have seen it.
        loop {
            let snapshot = look(session, &mut connection).await?;
            let is_hidden = |event: &_| matches!(event, SourceEvent::Begin(it) if !snapshot.sees(it.xid));
            if !events.iter().any(is_hidden) {
                break;
            }
            sleep(REST).await;
        }
        let _ = tokio::join!(checked.send(events), sleep((3 * started.elapsed()).clamp(REST, LONGEST_REST)));
    }
}

async fn look(session: &Shared, connection: &mut Connection) -> Result<Snapshot> {
    let Tenure { slot, walsender, installation, .. } = &session.tenure;
    let look: Option<Look> = answered(connection.json(&session.target.sql(LOOK), &[slot, walsender])).await?;
    // Another server's catalog would prove nothing.
    let look = look.ok_or_else(|| Error::Unavailable("the walsender is gone".into()))?;
    if look.is_misled {
        answered(connection.execute(&session.target.sql("SELECT @name@.start_over_if_misled()"), &[]))
            .await?;
    }
    if look.is_misled || look.secret != installation.secret {
        return Err(Error::Unavailable(
            "a migration changed values, and with no event triggers to say where, every client must refetch"
                .into(),
        ));
    }
    Ok(look.snapshot)
}
