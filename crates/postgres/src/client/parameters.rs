//! The parameters of a connection URL. One that the engine cannot honour is refused, since it may ask for security.

use std::collections::HashMap;

use percent_encoding::percent_decode_str;

use crate::error::{Error, Result};

const HONOURED: &[&str] =
    &["host", "port", "user", "password", "dbname", "options", "sslmode", "sslrootcert", "require_auth"];
/// These only tune a client, and the engine has its own values. The last ones are not libpq's, but are common in a
/// `DATABASE_URL` that an application uses too.
const IGNORED: &[&str] = &[
    "application_name",
    "fallback_application_name",
    "client_encoding",
    "connect_timeout",
    "keepalives",
    "keepalives_count",
    "keepalives_idle",
    "keepalives_interval",
    "tcp_user_timeout",
    "load_balance_hosts",
    "sslcompression",
    "connection_limit",
    "pgbouncer",
    "pool",
    "pool_timeout",
    "schema",
    "socket_timeout",
    "statement_cache_size",
    "uselibpqcompat",
];
/// Each of these has an environment variable, unless that is empty, and the only values that the engine can honour.
const RESTRICTED: &[(&str, &str, &[&str])] = &[
    ("channel_binding", "PGCHANNELBINDING", &["disable", "prefer", "require"]),
    ("ssl", "", &["true", "1", "false", "0"]),
    ("requiressl", "PGREQUIRESSL", &["1", "0"]),
    ("gssencmode", "PGGSSENCMODE", &["disable", "prefer"]),
    ("requirepeer", "PGREQUIREPEER", &[]),
    ("sslcertmode", "PGSSLCERTMODE", &["disable", "allow"]),
    ("sslcrl", "PGSSLCRL", &[]),
    ("sslcrldir", "PGSSLCRLDIR", &[]),
    ("sslnegotiation", "PGSSLNEGOTIATION", &["postgres"]),
    ("sslsni", "", &["1"]),
    ("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION", &["TLSv1", "TLSv1.1", "TLSv1.2"]),
    ("target_session_attrs", "", &["any", "read-write", "primary"]),
];

pub fn decode(text: &str) -> String {
    percent_decode_str(text).decode_utf8_lossy().into_owned()
}

/// Reads the part of a URL after its `?`. No error shows a value, which may be a piece of a password.
pub fn parse(query: &str) -> Result<HashMap<String, String>> {
    let refuse = |problem: String| Error::Misconfigured(format!("{problem}. Fix: correct it, or remove it"));
    let mut parameters = HashMap::new();
    for pair in query.split('&').filter(|pair| !pair.is_empty()) {
        let pair = pair.split_once('=');
        let (name, value) =
            pair.ok_or_else(|| refuse("a parameter of the database URL has no `=`".into()))?;
        let name = decode(name);
        let is_restricted = RESTRICTED.iter().any(|(known, ..)| *known == name);
        if !is_restricted && !HONOURED.contains(&&*name) && !IGNORED.contains(&&*name) {
            return Err(refuse(format!("the engine cannot honour the database URL's parameter {name:?}")));
        }
        parameters.insert(name, decode(value));
    }
    for (name, variable, values) in RESTRICTED {
        let (source, value) = match parameters.get(*name) {
            Some(value) => (name, value.clone()),
            None => (variable, std::env::var(variable).unwrap_or_default()),
        };
        if !value.is_empty() && !values.contains(&&*value) {
            let unless = if values.is_empty() { String::new() } else { format!(", except as {values:?}") };
            return Err(refuse(format!("the engine cannot honour the connection's {source}{unless}")));
        }
    }
    Ok(parameters)
}

/// libpq's `require_auth`, which lists the ways in which the server may ask for the password, or those in which it may
/// not.
pub struct AllowedMethods(Vec<&'static str>);

impl AllowedMethods {
    pub fn parse(list: &str) -> Result<AllowedMethods> {
        const METHODS: [&str; 7] = ["none", "password", "md5", "scram-sha-256", "gss", "sspi", "oauth"];
        let is_negated = list.is_empty() || list.starts_with('!');
        let method = |item| if is_negated { str::strip_prefix(item, '!') } else { Some(item) };
        let listed = list.split_terminator(',').map(|item| method(item).filter(|it| METHODS.contains(it)));
        let listed: Vec<&str> = listed.collect::<Option<_>>().ok_or_else(|| {
            Error::Misconfigured(format!(
                "require_auth must list some of {METHODS:?}, all with a `!` or none"
            ))
        })?;
        Ok(AllowedMethods(METHODS.into_iter().filter(|it| listed.contains(it) != is_negated).collect()))
    }

    /// `request` is the code of the server's first request to authenticate.
    pub fn check(&self, request: u32) -> Result<()> {
        let method = match request {
            0 => "none",
            3 => "password",
            5 => "md5",
            10 => "scram-sha-256",
            // The engine supports no other.
            _ => return Ok(()),
        };
        let problem =
            || format!("Postgres asks for the method `{method}`, which require_auth does not allow");
        self.0.contains(&method).then_some(()).ok_or_else(|| Error::Misconfigured(problem()))
    }
}
