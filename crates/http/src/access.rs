//! Who may sync what.

use hyper::StatusCode;

use crate::problem::Problem;
use crate::request::Parameters;

pub struct Access {
    /// Hashes compare in constant time, and say nothing of the secret's length.
    secret: Option<blake3::Hash>,
}

impl Access {
    /// With no secret, anyone may sync anything.
    pub fn new(secret: Option<&str>) -> Access {
        Access { secret: secret.map(|secret| blake3::hash(secret.as_bytes())) }
    }

    pub(crate) fn check_secret(&self, parameters: &Parameters) -> Result<(), Problem> {
        let given = || parameters.secret.as_ref().map(|secret| blake3::hash(secret.as_bytes()));
        if self.secret.is_some() && self.secret != given() {
            return Err(Problem::other(StatusCode::UNAUTHORIZED, "send the engine's secret as `secret`"));
        }
        Ok(())
    }
}
