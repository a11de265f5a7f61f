//! Who may sync what. The engine's secret opens any shape on the allowed tables. A token opens only the
//! shapes that the operator has named, with the values that its claims give them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hyper::StatusCode;
use hyper::header::HeaderValue;
use smallvec::{SmallVec, smallvec};
use sv_model::TableName;
use sv_query::{Origin, Permission, Shape};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::holder::Holder;
use super::in_force::ShapesInForce;
use super::named::CountedClient;
use super::parameters::Parameters;
use super::quota::{FilterHold, Limits, Quotas, ShapeId, User};
use super::secret::{HttpSecret, LINE_ENDS};
use super::tables::AllowedTables;
use super::term::Term;
use super::tickets::Ticket;
use super::tokens::{Token, Tokens};
use super::users::Users;
use super::warrant::{Bearer, Warrant};
use crate::access::cipher::Cipher;
use crate::transport::problem::Problem;

pub struct Access {
    pub(crate) secret: HttpSecret,
    pub(crate) cipher: Cipher,
    /// Whether the metrics and the details of health need no secret.
    pub(crate) has_open_metrics: bool,
    tables: Option<AllowedTables>,
    named: Option<Named>,
    quotas: Arc<Quotas>,
}

struct Named {
    tokens: Tokens,
    shapes: Arc<ShapesInForce>,
}

/// What a valid token or ticket has given one request. It counts the request towards its user's limits and its shape's,
/// until it is dropped.
pub struct Permit {
    pub expiry: Instant,
    permits: SmallVec<[OwnedSemaphorePermit; 2]>,
    counted: Option<CountedClient>,
    filter: Option<FilterHold>,
}

/// A token or a ticket that has opened a shape.
pub struct Opened {
    pub warrant: Warrant,
    pub permit: Permit,
    pub user: Arc<User>,
}

impl Access {
    /// If there is no secret, anyone may sync anything.
    pub fn new(secret: Option<&str>) -> Access {
        let cipher = Cipher::new(secret.unwrap_or_default().trim_end_matches(LINE_ENDS));
        let quotas = Arc::new(Quotas::new());
        Access {
            secret: HttpSecret::new(secret),
            cipher,
            has_open_metrics: false,
            tables: None,
            named: None,
            quotas,
        }
    }

    pub fn with_open_metrics(self, has_open_metrics: bool) -> Access {
        Access { has_open_metrics, ..self }
    }

    /// Refuses every table but these, in subqueries too.
    pub fn only_tables(self, tables: BTreeSet<TableName>) -> Access {
        Access { tables: Some(AllowedTables::new(tables)), ..self }
    }

    /// Opens named shapes to the holders of tokens.
    pub fn with_named_shapes(self, shapes: Arc<ShapesInForce>, tokens: Tokens) -> Access {
        Access { named: Some(Named { tokens, shapes }), ..self }
    }

    pub fn users(&self) -> Users {
        Users { cipher: self.cipher.clone(), quotas: self.quotas.clone() }
    }

    fn limits(&self) -> Limits {
        self.named.as_ref().map(|named| named.shapes.limits()).unwrap_or_default()
    }

    /// How far back a token may read, if the file of named shapes says.
    pub(crate) fn max_offset_age(&self) -> Option<Duration> {
        self.limits().max_offset_age
    }

    pub(crate) fn check_tables(&self, shape: &Shape) -> Result<(), Problem> {
        self.tables.as_ref().map_or(Ok(()), |tables| tables.check(shape))
    }

    pub(crate) async fn verify_token(&self, token: Option<&str>) -> Result<Token, Problem> {
        let tokens = &self.named.as_ref().ok_or_else(no_such_shape)?.tokens;
        let missing = || Problem::other(StatusCode::UNAUTHORIZED, "send `Authorization: Bearer <token>`");
        tokens.verify(token.ok_or_else(missing)?).await
    }

    /// The claims that the named shapes use. Any valid token may ask, since a 403 would name them too.
    pub(crate) async fn claims_in_use(&self, token: Option<&str>) -> Result<BTreeSet<String>, Problem> {
        self.verify_token(token).await?;
        self.named.as_ref().ok_or_else(no_such_shape)?.shapes.claims()
    }

    /// The shape is made from the file and the token on every request. A handle or an offset can only say
    /// where in that shape's stream to go on.
    pub(crate) async fn open_named(
        &self,
        name: &str,
        token: Token,
        parameters: &Parameters<'_>,
    ) -> Result<Opened, Problem> {
        let Named { tokens, shapes } = self.named.as_ref().ok_or_else(no_such_shape)?;
        let shapes = shapes.having(name).await?;
        let (named, shape_name) = shapes.get(name).ok_or_else(no_such_shape)?;
        let shape = Shape {
            name: Some(shape_name.clone()),
            ..shapes.shapes.file.requested(named, &token.claims, parameters)?
        };
        let can_lapse = shapes_read(name, &shape)
            .into_iter()
            .any(|it| shapes.get(it).is_none_or(|(it, _)| it.rests_on_a_claim()));
        let term = can_lapse.then(|| Term::of(&token.claims, tokens.trusts_iat));
        let holder = Holder::of_token(&self.cipher, &shape, &token.user)
            .since(shapes.start_of(shapes_read(name, &shape).into_iter()))
            .during(term);
        let holder = holder.issued(super::newcomers::issued_at(&token.claims));
        let mut opened = self.open(holder, shape, token.expiry).await?;
        let Opened { warrant: Warrant { shape, bearer, .. }, permit, user } = &mut opened;
        user.note_name(&token.user);
        if bearer.is_some_and(|it| it.is_metered) || shape.narrowing.is_some() || !shape.relations.is_empty()
        {
            permit.filter = Some(user.hold_filter(ShapeId(holder.shape()), || shape.footprint())?);
        }
        permit.permits.push(named.enter().await?);
        permit.counted = Some(named.count_client(name));
        Ok(opened)
    }

    /// Where there is a secret, a proxy may have written the filter to say what one user may see.
    pub(crate) fn shape_of_proxy(&self, parameters: &mut Parameters<'_>) -> Result<Shape, Problem> {
        let permission = if self.secret.is_set() { Permission::ByProxy } else { Permission::None };
        Ok(Shape { permission, ..parameters.shape()? })
    }

    /// Returns `None` if anybody may have the shape, so that its clients can share a cache.
    pub(crate) fn holder_behind_proxy(&self, shape: &Shape, parameters: &Parameters<'_>) -> Option<Holder> {
        let user = parameters.ticket_for.as_deref();
        let is_private = user.is_some() || self.secret.is_set() && !parameters.is_for_shared_caches;
        is_private.then(|| Holder::behind_proxy(&self.cipher, shape, user))
    }

    /// A ticket's shape is parsed as its request was. It counts towards its user's limits, as if it were named.
    pub(crate) async fn open_ticket(&self, text: &str) -> Result<Opened, Problem> {
        let (ticket, term, expiry) = Ticket::open(&self.cipher, text)?;
        let shape = self.shape_of_proxy(&mut Parameters::parse(&ticket.query)?)?;
        let holder = Holder::behind_proxy(&self.cipher, &shape, Some(&ticket.user)).during(Some(term));
        self.open(holder, shape, expiry).await.inspect(|opened| opened.user.note_name(&ticket.user))
    }

    async fn open(&self, holder: Holder, shape: Shape, expiry: Instant) -> Result<Opened, Problem> {
        let limits = self.limits();
        let user = self.quotas.user(holder.user(), limits)?;
        let permits = smallvec![user.begin_request(ShapeId(holder.shape())).await?];
        let has_filter = shape.narrowing.as_ref().is_some_and(|it| it.filter.is_some());
        let is_metered = has_filter || shape.origins.values().any(|origin| *origin == Origin::Client);
        let bearer = Some(Bearer { expiry, budgets: limits.budgets(), is_metered });
        let permit = Permit { expiry, permits, counted: None, filter: None };
        Ok(Opened { warrant: Warrant { shape, holder: Some(holder), bearer }, permit, user })
    }
}

/// The named shapes that a query reads, the first of which is its own.
fn shapes_read<'a>(name: &'a str, shape: &'a Shape) -> SmallVec<[&'a str; 4]> {
    let mut all = smallvec![name];
    shape.joined().for_each(|(name, it)| all.extend(shapes_read(name, &it.shape)));
    shape.relations.iter().for_each(|it| all.extend(shapes_read(&it.link.shape, &it.shape)));
    all
}

fn no_such_shape() -> Problem {
    Problem::other(StatusCode::NOT_FOUND, "no shape has that name")
}

/// What follows the scheme in an `Authorization` header, if it is that scheme.
fn credentials<'a>(authorization: Option<&'a HeaderValue>, scheme: &str) -> Option<&'a str> {
    let (given, credentials) = authorization?.to_str().ok()?.split_once(' ')?;
    given.eq_ignore_ascii_case(scheme).then_some(credentials.trim())
}

pub fn bearer_token(authorization: Option<&HeaderValue>) -> Option<&str> {
    credentials(authorization, "bearer")
}

/// The password of HTTP basic authentication. The user's name is ignored.
pub fn basic_password(authorization: Option<&HeaderValue>) -> Option<String> {
    let pair = String::from_utf8(BASE64_STANDARD.decode(credentials(authorization, "basic")?).ok()?).ok()?;
    Some(pair.split_once(':')?.1.to_owned())
}
