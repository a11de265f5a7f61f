use sv_model::TableName;
use sv_ports::{IngestError, Outage};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The SQLSTATEs that are acted on.
pub mod code {
    /// Raised by our own functions, with the fix in the message.
    pub const REFUSED: &str = "SV001";
    /// Raised by our own functions for what an operator must put right, such as a right that was taken away.
    pub const RIGHT_REVOKED: &str = "SV002";
    /// The class of invalid values, which includes a key that is not valid for its type.
    pub const DATA_EXCEPTION: &str = "22";
    pub const INVALID_BYTES: &str = "22021";
    pub const UNTRANSLATABLE: &str = "22P05";
    pub const INVALID_AUTHORIZATION: &str = "28";
    pub const INVALID_PASSWORD: &str = "28P01";
    pub const NO_SUCH_DATABASE: &str = "3D000";
    pub const DEADLOCK: &str = "40P01";
    pub const INSUFFICIENT_PRIVILEGE: &str = "42501";
    pub const DATATYPE_MISMATCH: &str = "42804";
    pub const UNDEFINED_FUNCTION: &str = "42883";
    pub const UNDEFINED_TABLE: &str = "42P01";
    pub const UNDEFINED_OBJECT: &str = "42704";
    pub const DUPLICATE_OBJECT: &str = "42710";
    pub const DISK_FULL: &str = "53100";
    pub const OUT_OF_MEMORY: &str = "53200";
    pub const TOO_MANY_CONNECTIONS: &str = "53300";
    /// The class of exceeded limits, which includes a message of over 1 GB.
    pub const LIMIT_EXCEEDED: &str = "54";
    pub const STACK_TOO_DEEP: &str = "54001";
    pub const OBJECT_IN_USE: &str = "55006";
    pub const LOCK_NOT_AVAILABLE: &str = "55P03";
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("Postgres: {message} ({code})")]
    Server {
        code: String,
        message: String,
        /// What Postgres was doing, which for a walsender names the callback of `pgoutput`.
        context: String,
    },
    #[error("the connection to Postgres failed: {0}")]
    Io(#[from] std::io::Error),
    #[error("Postgres sent something unexpected: {0}")]
    Protocol(String),
    /// An operator must change something, and the message says what.
    #[error("{0}")]
    Misconfigured(String),
    #[error("Postgres did not answer in time")]
    Timeout,
    #[error("Postgres ended the replication stream")]
    StreamEnded,
    #[error("the replication connection to Postgres has gone silent")]
    StreamSilent,
    #[error("the engine's setup in the database has changed")]
    SetupChanged,
    #[error("waiting for pg_restore to finish before installing the engine's schema")]
    Restoring,
    #[error("lc_monetary has changed, so every client may have to refetch")]
    MoneyLocaleChanged,
    #[error("a migration changed values, and with nothing to say where, every client must refetch")]
    UnannouncedMigration,
    #[error("so many relations are now followed that the engine reconnects, to stop polling the catalog")]
    SchemaGrown,
    #[error("the engine reconnects, to stream with its usual options again")]
    DetourOver,
    #[error("the connection did not reach the server whose log is being followed")]
    WrongServer,
    #[error("{0} has become the primary")]
    NewPrimary(String),
    #[error("a statement's parameters are too large")]
    ParametersTooLarge,
    #[error("{0} changed while it was being read")]
    TableChanged(TableName),
    #[error(
        "the statements that publish the table have no lasting effect: look for an event trigger that undoes them"
    )]
    CannotPrepare,
    #[error("the rows were not read in time")]
    Abandoned,
    #[error("a scan of keys gave way to a migration")]
    GaveWay,
    /// The work was given up because another part of the session failed.
    #[error("the source was lost: {0}")]
    SessionEnded(IngestError),
    #[error("{0} is locked by a long transaction")]
    TableLocked(TableName),
    /// An earlier failure, which is passed on without another attempt.
    #[error(transparent)]
    Outage(Outage),
    #[error("cannot keep the transactions that are in progress, so Postgres will be asked to: {0}")]
    Spool(std::io::Error),
    #[error("a transaction that came in blocks is in doubt, so Postgres will be asked for it whole: {0}")]
    BlocksInDoubt(&'static str),
    #[error(
        "cannot skip a transaction that Postgres cannot stream, so every client may have to refetch: {0}"
    )]
    CannotSkip(String),
    #[error("too many transactions that Postgres cannot stream are waiting, so every client has to refetch")]
    TooManySkips,
    #[error("another ingester has the slot")]
    SlotTaken,
}

impl Error {
    /// Whether the server raised this SQLSTATE, or one of this class.
    pub fn is(&self, wanted: &str) -> bool {
        matches!(self, Error::Server { code, .. } if code.starts_with(wanted))
    }

    /// Whether Postgres cannot turn a row into UTF-8 text, however often it is asked.
    pub fn is_unprintable(&self) -> bool {
        // Postgres gives this error no code of its own, and never translates its text.
        let too_long = "invalid memory alloc request size";
        [code::INVALID_BYTES, code::UNTRANSLATABLE, code::LIMIT_EXCEEDED].iter().any(|code| self.is(code))
            || matches!(self, Error::Server { message, .. } if message.starts_with(too_long))
    }

    pub fn into_outage(self) -> Outage {
        match self {
            Error::Server { code, message, .. } if code == code::RIGHT_REVOKED => {
                Outage::Misconfigured(message)
            }
            Error::Misconfigured(message) => Outage::Misconfigured(message),
            Error::TableChanged(_) => Outage::Stale,
            Error::TableLocked(table) => Outage::TableLocked(table),
            Error::Abandoned => Outage::Abandoned,
            Error::Outage(outage) => outage,
            Error::SessionEnded(IngestError::Unavailable(planned @ Outage::Reconnecting(_))) => planned,
            planned @ (Error::SchemaGrown | Error::DetourOver | Error::BlocksInDoubt(_)) => {
                Outage::Reconnecting(planned.to_string())
            }
            other => Outage::Source(other.to_string()),
        }
    }

    /// Whether a lock timeout or a deadlock ended the statement, so that it may be tried again.
    pub fn is_contention(&self) -> bool {
        self.is(code::LOCK_NOT_AVAILABLE) || self.is(code::DEADLOCK)
    }
}

impl From<Error> for IngestError {
    fn from(error: Error) -> IngestError {
        match error {
            Error::Server { code, message, .. } if code == code::REFUSED => IngestError::Invalid(message),

            Error::SlotTaken => IngestError::NotLeader,
            other => other.into_outage().into(),
        }
    }
}
