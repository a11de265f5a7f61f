//! Two things that only browsers need: a warning about their limit on connections, and protection from the other
//! sites that they have open.

use std::net::IpAddr;

use hyper::header::{self, HeaderMap};
use hyper::http::uri::Authority;
use hyper::{Uri, Version};

pub const SIX_CONNECTIONS: &str = "a browser is following a shape over HTTP/1.1, where it opens at most six \
    connections to a host, so a seventh live shape will stall. Give --tls-certificate or put a proxy with HTTP/2 \
    in front, or put the shapes on a channel";

pub fn is_browser(headers: &HeaderMap) -> bool {
    headers.get(header::USER_AGENT).is_some_and(|agent| agent.as_bytes().starts_with(b"Mozilla/"))
}

/// Whether the request is from a browser that seems to be limited to HTTP/1.1. A proxy that received it over TLS
/// can have received it over HTTP/2.
pub fn has_six_connections(version: Version, headers: &HeaderMap) -> bool {
    let text = |name| headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
    version < Version::HTTP_2
        && is_browser(headers)
        && !text("x-forwarded-proto").contains("https")
        && !text("forwarded").contains("proto=https")
}

/// Whether the request was made for a site that is not on this machine. Listening on loopback does not keep those
/// out, since the browser is on this machine. Such a page either names itself in `Origin`, or has pointed its own
/// name at 127.0.0.1 and so names itself in `Host`. Or it asks without CORS, as for an image, and is not named at all.
pub fn is_for_remote_site(uri: &Uri, headers: &HeaderMap) -> bool {
    let has = |name, value| headers.get(name).is_some_and(|it| it == value);
    if has("sec-fetch-site", "cross-site") && has("sec-fetch-mode", "no-cors") {
        return true;
    }
    let origins = headers.get_all(header::ORIGIN).iter().map(|origin| {
        let origin = Uri::try_from(origin.as_bytes()).ok().filter(|origin| origin.scheme().is_some());
        origin?.into_parts().authority
    });
    let hosts = headers.get_all(header::HOST).iter().map(|host| Authority::try_from(host.as_bytes()).ok());
    let mut named = origins.chain(hosts).chain(uri.authority().cloned().map(Some));
    !named.all(|authority| authority.is_some_and(|authority| is_local(authority.host())))
}

fn is_local(host: &str) -> bool {
    match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(address) => address.is_loopback(),
        Err(_) => host.rsplit('.').next().is_some_and(|last| last.eq_ignore_ascii_case("localhost")),
    }
}
