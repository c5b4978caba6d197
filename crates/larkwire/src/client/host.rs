//! The name and port of a server, as an app writes them.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::{fmt, io};

use dns_lookup::{AddrInfoHints, LookupError, LookupErrorKind, SockType, getaddrinfo};
use http::uri::Authority;
use larkwire_runtime::host::name_and_port;
use tokio::task::spawn_blocking;

/// A DNS name or an IP address, with a port.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Host {
    pub(super) name: Arc<str>,
    port: u16,
}

impl Host {
    pub(super) fn parse(text: &str) -> Option<Self> {
        Self::from_authority(&text.trim().parse().ok()?)
    }

    pub(super) fn from_authority(authority: &Authority) -> Option<Self> {
        let (name, port) = name_and_port(authority)?;
        Some(Self { name: name.into(), port })
    }

    /// The address, if the host needs no lookup.
    pub(super) fn literal(&self) -> Option<SocketAddr> {
        Some(SocketAddr::new(self.name.parse::<IpAddr>().ok()?, self.port))
    }

    pub(super) async fn look_up(&self) -> Result<Vec<SocketAddr>, LookupError> {
        let Self { name, port } = self.clone();
        let look_up = move || {
            let hints = AddrInfoHints { socktype: SockType::Stream.into(), ..AddrInfoHints::default() };
            let found = getaddrinfo(Some(&name), Some(&port.to_string()), Some(hints))?;
            found.map(|entry| Ok(entry?.sockaddr)).collect()
        };
        spawn_blocking(look_up).await.map_err(io::Error::from)?
    }
}

/// Whether a name server has said that there is no such name. Apple's resolver gives the same code with no network,
/// and Android's has one other code for both.
pub(super) fn is_wrong_name(error: &LookupError) -> bool {
    matches!(error.kind(), LookupErrorKind::NoName) && !cfg!(target_vendor = "apple")
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.literal() {
            Some(address) => address.fmt(f),
            None => write!(f, "{}:{}", self.name, self.port),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// This gives the code that Android's resolver is thought to. A fix must tell it from that of a phone in a tunnel.
    #[cfg(target_os = "linux")]
    #[test]
    #[should_panic(expected = "known bug J54")]
    fn a_wrong_name_is_known_as_one_where_the_resolver_has_no_code_of_its_own_for_it() {
        assert!(is_wrong_name(&LookupError::new(nix::libc::EAI_NONAME)));
        assert!(is_wrong_name(&LookupError::new(nix::libc::EAI_NODATA)), "known bug J54");
    }

    #[test]
    fn hosts_are_read_as_people_write_them() {
        assert_eq!(Host::parse(" Edge.Example.com\n").unwrap().to_string(), "edge.example.com:443");
        assert_eq!(Host::parse("[::1]:4433").unwrap().literal(), "[::1]:4433".parse().ok());
        for bad in ["", "::1", "https://edge.example", "edge:", "edge:0", "edge:70000", "me@edge", "a b"] {
            assert_eq!(Host::parse(bad), None, "{bad}");
        }
    }
}
