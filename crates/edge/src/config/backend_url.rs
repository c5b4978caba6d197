//! How backends are named, in the settings and in a file that lists them.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::str::FromStr;

use hickory_resolver::proto::rr::Name;
use http::Uri;
use serde::Deserialize;

/// Where backends listen and what they speak.
///
/// The scheme is `http` or `https` for HTTP/1.1, and `h2c` or `h2` for HTTP/2 without and with TLS. With `+srv` after
/// it, the name is that of SRV records. With `+unix`, a socket's path follows, as in `http+unix:///run/app.sock`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct BackendUrl {
    pub(crate) scheme: Scheme,
    pub(crate) place: Place,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Scheme {
    pub(crate) http2: bool,
    pub(crate) tls: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Place {
    At(Address),
    /// Each of its addresses, with this port.
    Host(Box<Name>, u16),
    /// Each address of each of its SRV records.
    Service(Box<Name>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Address {
    Tcp(SocketAddr),
    Unix(PathBuf),
}

const SCHEMES: [(&str, Scheme); 4] = [
    ("http", Scheme { http2: false, tls: false }),
    ("https", Scheme { http2: false, tls: true }),
    ("h2c", Scheme { http2: true, tls: false }),
    ("h2", Scheme { http2: true, tls: true }),
];
const FORM: &str =
    "write a backend as http://HOST:PORT (or https://, h2c://, h2://), http+srv://NAME or http+unix:///PATH";

impl BackendUrl {
    /// Reads a file's text, which has a URL on each line. A `#` begins a comment.
    pub fn parse_list(text: &str) -> Result<Vec<Self>, String> {
        let mut urls = Vec::new();
        for (index, line) in text.trim_start_matches('\u{feff}').lines().enumerate() {
            let url = line.split('#').next().unwrap_or_default().trim();
            if !url.is_empty() {
                urls.push(url.parse().map_err(|cause| format!("line {}: {cause}", index + 1))?);
            }
        }
        Ok(urls)
    }
}

impl FromStr for BackendUrl {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (start, rest) = text.split_once("://").ok_or(FORM)?;
        let (name, kind) = start.split_at(start.find('+').unwrap_or(start.len()));
        let (_, scheme) = SCHEMES.into_iter().find(|known| known.0.eq_ignore_ascii_case(name)).ok_or(FORM)?;
        let place = match kind {
            "" => {
                let (host, port) = host_and_port(text)?;
                let port = port.unwrap_or(scheme.default_port());
                match host.trim_matches(['[', ']']).parse::<IpAddr>() {
                    Ok(ip) => Place::At(Address::Tcp((ip, port).into())),
                    Err(_) => Place::Host(dns_name(&host)?, port),
                }
            }
            "+srv" => match host_and_port(text)? {
                (name, None) => Place::Service(dns_name(&name)?),
                (_, Some(_)) => {
                    return Err(format!("SRV records give the ports, so end `{text}` after the name"));
                }
            },
            "+unix" if scheme.tls => {
                return Err("a Unix socket takes no TLS: write http+unix:// or h2c+unix://".into());
            }
            "+unix" if !rest.starts_with('/') => {
                return Err(format!("give the socket's whole path, as in {start}:///run/app.sock"));
            }
            "+unix" => match std::os::unix::net::SocketAddr::from_pathname(rest) {
                Ok(_) => Place::At(Address::Unix(rest.into())),
                Err(error) => return Err(format!("`{rest}` cannot be a socket's path: {error}")),
            },
            _ => return Err(FORM.into()),
        };
        Ok(Self { scheme, place })
    }
}

fn host_and_port(text: &str) -> Result<(String, Option<u16>), String> {
    let uri: Uri = text.parse().map_err(|_| FORM)?;
    let authority = uri.authority().filter(|it| !it.host().is_empty()).ok_or(FORM)?;
    if authority.as_str().contains('@') {
        return Err("a backend URL cannot hold a user name or password".into());
    }
    if authority.port_u16().is_none() && authority.as_str() != authority.host() {
        return Err(format!("the port of `{text}` is not a number up to 65535"));
    }
    if uri.path() != "/" || uri.query().is_some() {
        return Err(format!("requests keep their own path, so end `{text}` after the port"));
    }
    Ok((authority.host().to_ascii_lowercase(), authority.port_u16()))
}

fn dns_name(host: &str) -> Result<Box<Name>, String> {
    Name::from_ascii(host).map(Box::new).map_err(|_| format!("`{host}` is neither an address nor a DNS name"))
}

impl Scheme {
    pub(crate) fn default_port(self) -> u16 {
        if self.tls { 443 } else { 80 }
    }
}

impl TryFrom<String> for BackendUrl {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for BackendUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (scheme, _) = SCHEMES.iter().find(|known| known.1 == self.scheme).expect("all four are listed");
        match &self.place {
            Place::At(Address::Tcp(address)) => write!(f, "{scheme}://{address}"),
            Place::At(Address::Unix(path)) => write!(f, "{scheme}+unix://{}", path.display()),
            Place::Host(name, port) => write!(f, "{scheme}://{}:{port}", name.to_ascii()),
            Place::Service(name) => write!(f, "{scheme}+srv://{}", name.to_ascii()),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn whatever_is_read_as_a_url_reads_the_same_once_it_is_written() {
        let starts = ["http://", "H2://", "https+srv://", "h2c+unix://", "http+", ""];
        let words =
            ["a", "_b", "B-", ".", ":", "80", "/", "[::1]", "10.0.0.1", "@", "%", " ", "#", "\r\n", "\u{e9}"];
        let mut random = StdRng::seed_from_u64(1);
        let mut read = 0;
        for _ in 0..50_000 {
            let mut text = starts.choose(&mut random).unwrap().to_string();
            (0..random.random_range(0..6)).for_each(|_| text += words.choose(&mut random).unwrap());
            for url in BackendUrl::parse_list(&text).unwrap_or_default() {
                assert_eq!(url.to_string().parse(), Ok(url), "{text:?}");
                read += 1;
            }
        }
        assert!(read > 1000);
    }
}
