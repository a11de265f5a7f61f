use sv_ports::IngestError;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The SQLSTATEs that are acted on.
pub mod code {
    /// Raised by our own functions, with the fix in the message.
    pub const REFUSED: &str = "SV001";
    /// The whole class, such as a key that is not valid for its type.
    pub const DATA_EXCEPTION: &str = "22";
    pub const INVALID_BYTES: &str = "22021";
    pub const UNTRANSLATABLE: &str = "22P05";
    pub const INVALID_AUTHORIZATION: &str = "28";
    pub const NO_SUCH_DATABASE: &str = "3D000";
    pub const DEADLOCK: &str = "40P01";
    pub const INSUFFICIENT_PRIVILEGE: &str = "42501";
    pub const UNDEFINED_OBJECT: &str = "42704";
    pub const DUPLICATE_OBJECT: &str = "42710";
    /// The whole class, such as a message of over 1 GB.
    pub const LIMIT_EXCEEDED: &str = "54";
    pub const OBJECT_IN_USE: &str = "55006";
    pub const LOCK_NOT_AVAILABLE: &str = "55P03";
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("Postgres: {message} ({code})")]
    Server { code: String, message: String },
    #[error("the connection to Postgres failed: {0}")]
    Io(#[from] std::io::Error),
    #[error("Postgres sent something unexpected: {0}")]
    Protocol(String),
    /// The message says what to change.
    #[error("{0}")]
    Refused(String),
    #[error("{0}")]
    Unavailable(String),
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
        // This one has no code of its own, and is never translated.
        let too_long = "invalid memory alloc request size";
        [code::INVALID_BYTES, code::UNTRANSLATABLE, code::LIMIT_EXCEEDED].iter().any(|code| self.is(code))
            || matches!(self, Error::Server { message, .. } if message.starts_with(too_long))
    }

    /// Whether we gave way to the application, and may try again.
    pub fn is_contention(&self) -> bool {
        self.is(code::LOCK_NOT_AVAILABLE) || self.is(code::DEADLOCK)
    }
}

impl From<Error> for IngestError {
    fn from(error: Error) -> IngestError {
        match error {
            Error::Server { code, message } if code == code::REFUSED => IngestError::Refused(message),
            Error::Refused(message) => IngestError::Refused(message),
            Error::SlotTaken => IngestError::NotLeader,
            other => IngestError::Unavailable(other.to_string()),
        }
    }
}
