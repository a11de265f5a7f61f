//! Connection URLs, as libpq reads them.

use std::collections::HashMap;

use percent_encoding::percent_decode_str;

use super::tls::Tls;
use crate::error::{Error, Result};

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
}

impl Address {
    pub fn parse(url: &str) -> Result<Address> {
        // The URL itself must stay out of the message.
        let malformed = || {
            Error::Misconfigured(
                "the database URL must look like postgres://user:password@host:5432/database".into(),
            )
        };
        let url = url::Url::parse(url).map_err(|_| malformed())?;
        if !matches!(url.scheme(), "postgres" | "postgresql") {
            return Err(malformed());
        }
        let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
        let pairs = url.query().unwrap_or_default().split('&').filter_map(|pair| pair.split_once('='));
        let query: HashMap<&str, String> = pairs.map(|(name, value)| (name, decode(value))).collect();
        let setting = |name: &str, in_url: Option<&str>, variable: &str| {
            let in_url = in_url.filter(|text| !text.is_empty()).map(decode);
            query.get(name).cloned().or(in_url).or_else(|| std::env::var(variable).ok())
        };

        let host = url.host_str().map(|host| host.trim_matches(['[', ']']));
        let host = setting("host", host, "PGHOST").unwrap_or_else(|| "localhost".into());
        let port = setting("port", url.port().map(|port| port.to_string()).as_deref(), "PGPORT");
        let user = setting("user", Some(url.username()), "PGUSER").unwrap_or_else(|| "postgres".into());
        let mode = setting("sslmode", None, "PGSSLMODE");
        let roots = setting("sslrootcert", None, "PGSSLROOTCERT");
        Ok(Address {
            tls: if host.starts_with('/') { None } else { Tls::new(mode.as_deref(), roots.as_deref())? },
            host,
            port: port.map_or(Ok(5432), |port| port.parse()).map_err(|_| malformed())?,
            password: setting("password", url.password(), "PGPASSWORD").unwrap_or_default(),
            database: setting("dbname", url.path().strip_prefix('/'), "PGDATABASE").unwrap_or(user.clone()),
            user,
            options: setting("options", None, "PGOPTIONS"),
            bind_channel: setting("channel_binding", None, "PGCHANNELBINDING").as_deref() == Some("require"),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_are_decoded_and_parameters_win() {
        let address =
            Address::parse("postgresql://a%40b:p%2Fq+@[::1]:6000/d%20b?port=7&sslmode=disable").unwrap();
        assert_eq!((&*address.user, &*address.password), ("a@b", "p/q+"));
        assert_eq!((&*address.host, address.port, &*address.database), ("::1", 7, "d b"));
        assert!(address.tls.is_none());
    }

    #[test]
    fn a_bad_url_is_refused_without_being_shown() {
        for url in ["mysql://u:hunter2@h/d", "postgres://u:hunter2@h:x/d", "postgres://u:hunter2@h?sslmode=x"]
        {
            assert!(!Address::parse(url).err().unwrap().to_string().contains("hunter2"));
        }
    }
}
