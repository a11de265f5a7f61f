//! The store and the ingester, as workers with threads of their own call them.
//!
//! Each call runs on the process's main runtime. Otherwise a connection to another node would belong to whichever worker
//! had opened it, and the others' reads would wait for that one. A store in the same process would take a worker's time.

use std::sync::Arc;
use std::time::Duration;

use sv_model::collation::{CollationId, CollationReport};
use sv_model::*;
use sv_ports::*;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

pub(super) struct Elsewhere<T: ?Sized>(pub Arc<T>, pub Handle);

/// Implements each method of a trait as a task on the other runtime, which ends with its caller.
macro_rules! forward {
    ($role:ident { $($method:ident($($argument:ident: $type:ty),*) -> $outcome:ty;)* }) => {
        #[async_trait::async_trait]
        impl $role for Elsewhere<dyn $role> {$(
            async fn $method(&self, $($argument: $type),*) -> $outcome {
                let role = self.0.clone();
                match AbortOnDropHandle::new(self.1.spawn(async move { role.$method($($argument),*).await })).await {
                    Ok(outcome) => outcome,
                    Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                    // The process is ending.
                    Err(_) => std::future::pending().await,
                }
            }
        )*}
    };
}

forward!(Store {
    read(read: Read) -> Result<Page, StoreError>;
    read_resident(read: Read) -> Result<Page, StoreError>;
    commit_times(read: CommitsRead) -> Result<CommitTimes, StoreError>;
    directory(read: DirectoryRead) -> Result<Directory, StoreError>;
    health() -> Health;
    is_log_silent() -> bool;
    is_out_of_reach() -> bool;
});

forward!(Ingest {
    join(table: TableName) -> Result<Position, IngestError>;
    arrange(arrangements: Vec<Arrangement>) -> Result<Position, IngestError>;
    use_columns(columns: Vec<ColumnId>) -> Result<Position, IngestError>;
    delete_shape(table: TableId, query: Option<u64>) -> Result<Position, IngestError>;
    change_shapes(version: ShapesVersion) -> Result<Position, IngestError>;
    describe(table: TableName) -> Result<Table, IngestError>;
    collation(history: SourceHistory, id: CollationId) -> Result<CollationReport, IngestError>;
    head() -> Result<Position, IngestError>;
    confirmed_head() -> Result<Position, IngestError>;
    clock_range(age: Duration) -> Result<Option<[i64; 2]>, IngestError>;
    head_of_primary() -> Result<(Position, Option<SourceHistory>), IngestError>;
    snapshot() -> Result<SourceSnapshot, IngestError>;
    fill(request: FillRequest) -> Result<Fill, IngestError>;
    scan_keys(scan: KeyScan) -> Result<ScannedKeys, IngestError>;
    health() -> Health;
});
