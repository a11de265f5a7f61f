//! Who may sync what. The engine's secret opens any shape on the allowed tables. A token opens only the
//! shapes that the operator has named, with the values that its claims give them.

mod named;
mod quota;
mod tables;
mod tokens;

use std::collections::{BTreeMap, BTreeSet};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hyper::StatusCode;
use hyper::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use sv_model::TableName;
use sv_query::Shape;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

pub use tokens::{Keys, Tokens};

use crate::problem::Problem;
use crate::request::Parameters;
use crate::seal::Seal;
use named::{File, NamedShape};
use quota::Quotas;
use tables::AllowedTables;

/// A mistake in the operator's configuration.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct AccessError(String);

pub struct Access {
    /// Hashes compare in constant time, and say nothing of the secret's length.
    secret: Option<blake3::Hash>,
    pub(crate) seal: Seal,
    tables: Option<AllowedTables>,
    named: Option<Named>,
}

struct Named {
    tokens: Tokens,
    shapes: BTreeMap<String, NamedShape>,
    quotas: Quotas,
}

/// What a token holder has been let in for.
pub struct Grant {
    pub expiry: Instant,
    /// Its places among the user's requests and the shape's.
    _places: [OwnedSemaphorePermit; 2],
}

impl Access {
    /// With no secret, anyone may sync anything.
    pub fn new(secret: Option<&str>) -> Access {
        let seal = Seal::new(secret.unwrap_or_default());
        Access {
            secret: secret.map(|secret| blake3::hash(secret.as_bytes())),
            seal,
            tables: None,
            named: None,
        }
    }

    /// Refuses every other table, in subqueries too.
    pub fn only_tables(self, tables: BTreeSet<TableName>) -> Access {
        Access { tables: Some(AllowedTables::new(tables)), ..self }
    }

    /// Opens the shapes in a TOML file to the holders of tokens.
    pub fn with_named_shapes(self, file: &str, tokens: Tokens) -> Result<Access, AccessError> {
        let file: File = toml::from_str(file).map_err(|error| AccessError(error.to_string()))?;
        let mut shapes = BTreeMap::new();
        for (name, definition) in file.shapes {
            let shape =
                NamedShape::new(definition).map_err(|error| AccessError(format!("{name}: {error}")))?;
            shapes.insert(name, shape);
        }
        Ok(Access { named: Some(Named { tokens, shapes, quotas: Quotas::new(file.limits) }), ..self })
    }

    pub(crate) fn check_secret(&self, given: Option<&str>) -> Result<(), Problem> {
        if self.secret.is_some() && self.secret != given.map(|secret| blake3::hash(secret.as_bytes())) {
            return Err(Problem::other(StatusCode::UNAUTHORIZED, "send the engine's secret as `secret`"));
        }
        Ok(())
    }

    pub(crate) fn check_tables(&self, shape: &Shape) -> Result<(), Problem> {
        self.tables.as_ref().map_or(Ok(()), |tables| tables.check(shape))
    }

    /// The shape is made from the file and the token on every request. A handle or an offset can only say
    /// where in that shape's stream to go on.
    pub(crate) async fn open_named(
        &self,
        name: &str,
        headers: &HeaderMap,
        parameters: &Parameters<'_>,
    ) -> Result<(Shape, Grant), Problem> {
        let not_found = || Problem::other(StatusCode::NOT_FOUND, "no shape has that name");
        let Named { tokens, shapes, quotas } = self.named.as_ref().ok_or_else(not_found)?;
        let Some(token) = credentials(headers.get(AUTHORIZATION), "bearer") else {
            return Err(Problem::other(StatusCode::UNAUTHORIZED, "send `Authorization: Bearer <token>`"));
        };
        let token = tokens.verify(token).await?;
        let named = shapes.get(name).ok_or_else(not_found)?;
        let shape = named.shape(&token.claims, parameters)?;
        let places = [quotas.enter(&token.user, &shape)?, named.enter()?];
        Ok((shape, Grant { expiry: token.expiry, _places: places }))
    }
}

/// What follows the scheme in an `Authorization` header, if it is that scheme.
fn credentials<'a>(authorization: Option<&'a HeaderValue>, scheme: &str) -> Option<&'a str> {
    let (given, credentials) = authorization?.to_str().ok()?.split_once(' ')?;
    given.eq_ignore_ascii_case(scheme).then_some(credentials.trim())
}

/// The password of HTTP basic authentication. The user's name is ignored.
pub fn basic_password(authorization: Option<&HeaderValue>) -> Option<String> {
    let pair = String::from_utf8(BASE64_STANDARD.decode(credentials(authorization, "basic")?).ok()?).ok()?;
    Some(pair.split_once(':')?.1.to_owned())
}
