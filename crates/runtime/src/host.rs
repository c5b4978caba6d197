//! `HOST[:PORT]`, as apps and operators write it.

use http::uri::Authority;
use rustls::pki_types::ServerName;

/// Gives a DNS name in lower case or an IP address with no brackets, and the port, which is 443 by default.
pub fn name_and_port(authority: &Authority) -> Option<(String, u16)> {
    // `Authority` lets through user names, and ports that are no number.
    let port = match authority.as_str().strip_prefix(authority.host())? {
        "" => 443,
        port => port.strip_prefix(':')?.parse().ok().filter(|port| *port != 0)?,
    };
    let name = authority.host().trim_matches(['[', ']']).to_ascii_lowercase();
    ServerName::try_from(name.as_str()).ok()?;
    Some((name, port))
}
