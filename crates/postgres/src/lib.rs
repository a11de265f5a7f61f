//! Postgres as the source: the slot, the catalog and reads. `docs/postgres.md` says what it promises.
//!
//! - `source` takes the slot, after `setup` and `installation` have made whatever is missing.
//! - `stream` reads the slot, `pgoutput` parses it, and `decoder` turns it into changes and catalog events.
//! - `stuck` decides when the slot can never go on, and must be replaced.
//! - `message` is how migrations, seen by the triggers in `sql/`, reach the decoder in log order.
//! - `gate` holds events until the catalog shows no migration that those triggers missed.
//! - `session` joins tables and commits catalog events, and `read` fills groups, both through `pool`.
//! - `visibility` relates snapshots to positions, and `monitor` watches what the stream cannot show.
//! - `incarnations` notes in Postgres how far its history was broadcast. A crash loses that, and `restarts` finds the crash.
//! - `locks` keeps a locked table from delaying the others, and `symptoms` collects what health reports.
//! - `client` speaks the wire protocol.

mod catalog_check;
mod client;
mod config;
mod decoder;
mod describe;
mod doctor;
mod error;
mod gate;
mod incarnations;
mod installation;
mod locks;
mod message;
mod money;
mod monitor;
mod pgoutput;
mod pool;
mod read;
mod read_sql;
mod restarts;
mod savepoints;
mod session;
mod setup;
mod source;
mod spool;
mod stream;
mod stuck;
mod symptoms;
mod visibility;

pub use config::Config;
pub use describe::describe;
pub use doctor::{Finding, Severity, doctor, install_sql};
pub use setup::uninstall;
pub use source::PostgresSource;
