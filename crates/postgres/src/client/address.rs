//! Connection URLs, as libpq reads them.

use std::fmt;

use super::parameters::{self, AllowedMethods, decode};
use super::tls::Tls;
use crate::error::{Error, Result};

/// How to reach one server.
pub struct Address {
    /// A name, an IP address, or the folder of a Unix socket.
    pub host: String,
    pub port: u16,
    pub user: String,
    pub password: String,
    pub database: String,
    pub options: Option<String>,
    pub tls: Option<Tls>,
    pub bind_channel: bool,
    pub allowed_methods: AllowedMethods,
}

impl Address {
    /// Returns an address for each of the URL's hosts, in its order. There is at least one.
    pub fn parse(url: &str) -> Result<Vec<Address>> {
        // The URL itself must stay out of the message.
        let malformed = || {
            Error::Misconfigured(
                "the database URL must look like postgres://user:password@host:5432/database".into(),
            )
        };
        let url = Parts::split(url).ok_or_else(malformed)?;
        let query = parameters::parse(url.query)?;
        let setting = |name: &str, in_url: &str, variable: &str| {
            let in_url = (!in_url.is_empty()).then(|| decode(in_url));
            query.get(name).cloned().or(in_url).or_else(|| std::env::var(variable).ok())
        };

        let hosts = setting("host", &url.hosts, "PGHOST").unwrap_or_default();
        let ports = setting("port", &url.ports, "PGPORT").unwrap_or_default();
        let (hosts, ports): (Vec<_>, Vec<_>) = (hosts.split(',').collect(), ports.split(',').collect());
        if ports.len() != 1 && ports.len() != hosts.len() {
            return Err(Error::Misconfigured("the database URL needs one port, or one for each host".into()));
        }
        let user = setting("user", url.user, "PGUSER").unwrap_or_else(|| "postgres".into());
        let mut mode = setting("sslmode", "", "PGSSLMODE");
        let roots = setting("sslrootcert", "", "PGSSLROOTCERT");
        // These older spellings of `require` never weaken a mode.
        let older = [query.get("ssl").cloned(), setting("requiressl", "", "PGREQUIRESSL")];
        if older.iter().flatten().any(|value| value == "true" || value == "1")
            && matches!(mode.as_deref(), None | Some("disable" | "allow" | "prefer"))
        {
            mode = Some("require".into());
        }
        let required_methods = setting("require_auth", "", "PGREQUIREAUTH").unwrap_or_default();
        let address = |(host, port): (&str, &&str)| {
            Ok(Address {
                tls: if host.starts_with('/') { None } else { Tls::new(mode.as_deref(), roots.as_deref())? },
                host: if host.is_empty() { "localhost" } else { host }.into(),
                port: if port.is_empty() { 5432 } else { port.parse().map_err(|_| malformed())? },
                password: setting("password", url.password, "PGPASSWORD").unwrap_or_default(),
                database: setting("dbname", url.database, "PGDATABASE").unwrap_or(user.clone()),
                user: user.clone(),
                options: setting("options", "", "PGOPTIONS"),
                bind_channel: setting("channel_binding", "", "PGCHANNELBINDING").as_deref()
                    == Some("require"),
                allowed_methods: AllowedMethods::parse(&required_methods)?,
            })
        };
        hosts.into_iter().zip(ports.iter().cycle()).map(address).collect()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Address { host, port, .. } = self;
        if host.contains(':') { write!(f, "[{host}]:{port}") } else { write!(f, "{host}:{port}") }
    }
}

/// A URL's parts, still percent-encoded, and empty where they are left out. A general URL parser will not do: libpq
/// allows a user with no host, as Cloud SQL's sockets need, and `#` and `?` in a password.
struct Parts<'a> {
    user: &'a str,
    password: &'a str,
    /// Both are lists with commas, like the parameters `host` and `port`.
    hosts: String,
    ports: String,
    database: &'a str,
    query: &'a str,
}

impl<'a> Parts<'a> {
    fn split(url: &'a str) -> Option<Parts<'a>> {
        let cut = |text: &'a str, separator: char| text.split_once(separator).unwrap_or((text, ""));
        let (scheme, rest) = url.trim().split_once("://")?;
        matches!(scheme, "postgres" | "postgresql").then_some(())?;
        let (credentials, rest) = match cut(rest, '/').0.find('@') {
            // Some providers' user names have an `@` of their own.
            Some(first) => {
                let last = first + cut(cut(&rest[first..], '/').0, '?').0.rfind('@')?;
                (&rest[..last], &rest[last + 1..])
            }
            None => ("", rest),
        };
        let (rest, query) = cut(rest, '?');
        let ((user, password), (servers, database)) = (cut(credentials, ':'), cut(rest, '/'));
        let host_and_port = |server: &'a str| match server.strip_prefix('[') {
            Some(bracketed) => bracketed.split_once(']').map(|(host, port)| (host, cut(port, ':').1)),
            None => Some(cut(server, ':')),
        };
        let (hosts, ports): (Vec<_>, Vec<_>) =
            servers.split(',').map(host_and_port).collect::<Option<_>>()?;
        let (hosts, ports) = (hosts.join(","), ports.join(","));
        // A password with a `/` would otherwise be sent as a database's name, and be quoted in the error.
        (!database.contains('@')).then_some(Parts { user, password, hosts, ports, database, query })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_are_decoded_and_parameters_win() {
        let address = Address::parse("postgresql://a%40b:p%2Fq+@[::1]:6000/d%20b?port=7&sslmode=disable")
            .unwrap()
            .remove(0);
        assert_eq!((&*address.user, &*address.password), ("a@b", "p/q+"));
        assert_eq!((&*address.host, address.port, &*address.database), ("::1", 7, "d b"));
        assert!(address.tls.is_none());
    }

    #[test]
    fn what_libpq_accepts_is_accepted() {
        let parts = |url| {
            let Address { user, password, host, database, .. } = Address::parse(url).unwrap().remove(0);
            [user, password, host, database].join(" ")
        };
        assert_eq!(parts("postgres://u:p@/d?host=/cloudsql/a:b:c"), "u p /cloudsql/a:b:c d");
        assert_eq!(parts("postgres://u:a#b?c:d@h/d"), "u a#b?c:d h d");
        assert_eq!(parts("postgres://u@server:p@h?password=a@b&dbname=d"), "u@server a@b h d");
        assert_eq!(parts("postgres://u:p@%2Frun:5432/d"), "u p /run d");
    }

    #[test]
    fn several_hosts_can_be_given_in_each_of_libpqs_ways() {
        let hosts = |url| Address::parse(url).unwrap().iter().map(Address::to_string).collect::<Vec<_>>();
        assert_eq!(hosts("postgres://u:a,b@one:1,[::1]:2,three/d"), ["one:1", "[::1]:2", "three:5432"]);
        assert_eq!(hosts("postgres://one,two/d?port=7&target_session_attrs=primary"), ["one:7", "two:7"]);
        assert_eq!(hosts("postgres:///d?host=one,/run&port=1,2"), ["one:1", "/run:2"]);
    }

    #[test]
    fn a_bad_url_is_refused_without_being_shown() {
        for url in [
            "mysql://u:hunter2@h/d",
            "postgres://u:hunter2@h:x/d",
            "postgres://u:hunter2@h?sslmode=x",
            "postgres://u:hunter2@a,b,c?port=1,2",
            "postgres://u:1/hunter2@h/d",
        ] {
            assert!(!Address::parse(url).err().unwrap().to_string().contains("hunter2"));
        }
    }
}
