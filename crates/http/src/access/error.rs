//! What is wrong with the settings for access.

/// A mistake in the operator's configuration.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct AccessError(pub(crate) String);
