//! Postgres as the source: its replication slot, its catalog, and reads of its rows. `docs/postgres.md` says what
//! the engine promises, and `sql/` has everything that it installs, starting with `schema.sql`.
//!
//! **Starting.** `source` takes the slot, after `setup` has inspected the server and `installation` has made or
//! repaired the engine's schema, whose contents `own_objects` lists. `doctor` reports what would stop that,
//! `unfit_tables` what would be refused, `neighbours` whom it would harm, and `wal_cost` what it will cost. Holding the slot is a `session`.
//!
//! **Streaming.** `stream` reads the slot, `pgoutput` parses it, and `decoder` turns it into changes and catalog
//! events. `spool` sorts a large transaction while it is in progress, and `replay` and `savepoints` finish it at its
//! commit. `message` is how a migration that the event triggers saw reaches the decoder in log order. `catalog_check`
//! finds any other migration, when `catalog_notices` or `catalog_poll` calls for it, and `inference` works out what it did
//! if there are no triggers. `lateness` tells a check whether it is late. `gate` gathers events into batches.
//!
//! **Reading.** `read` fills groups with the statement in `read_sql`, on connections from `pool`. `visibility`
//! relates a read's snapshot to log positions, and `locks` keeps a locked table from delaying the others. `lock_budget`
//! keeps reads from filling Postgres's table of locks, and `lock_needs` slices a table that has too many partitions for that.
//!
//! **Watching.** `monitor` polls for what the stream cannot show, and `symptoms` collects it for the health check.
//! It also has `restart_points` written, from which the next leader's walsender can start.
//! `skipping` gets past a change that Postgres cannot print, and `unsent` finds the tables that this costs a refetch.
//! `stuck` decides when the slot must be replaced, `detours` when the stream can have its usual options again, and
//! `money` notices a change of `lc_monetary`. `incarnations`
//! records in Postgres how far its history was broadcast. A crash loses that, and `restarts` then finds the crash.
//!
//! **Standbys.** `hosts` finds the primary among the URL's hosts, and notices when another takes its place.
//! `promotion` says whether that would cost a refetch, and what to set so that it does not.
//!
//! `client` speaks the wire protocol.

mod catalog_check;
mod catalog_notices;
mod catalog_poll;
mod client;
mod collations;
mod config;
mod cut_blocks;
mod decoder;
mod describe;
mod detours;
mod doctor;
mod duplicates;
mod error;
mod gate;
mod hosts;
mod incarnations;
mod inference;
mod installation;
mod lateness;
mod leftovers;
mod lock_budget;
mod lock_needs;
mod locks;
mod message;
mod money;
mod monitor;
mod named_shapes;
mod neighbours;
mod origins;
mod others_triggers;
mod own_objects;
mod pgoutput;
mod policies;
mod policy_watch;
mod pool;
mod promotion;
mod read;
mod read_sql;
mod replay;
mod restart_points;
mod restarts;
mod savepoints;
mod session;
mod setup;
mod silence;
mod skipping;
mod source;
mod spool;
mod stream;
mod stuck;
mod symptoms;
mod unfit_tables;
mod unsent;
mod unwatched;
mod visibility;
mod wal_cost;
mod zone;

pub use config::{Config, SlotPolicy};
pub use describe::Describer;
pub use doctor::{Finding, Severity, doctor, install_sql};
pub use installation::grants_of_installer;
pub use named_shapes::{Assumptions, ShapesReader};
pub use setup::uninstall;
pub use source::PostgresSource;
