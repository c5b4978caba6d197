//! The settings of a pool and of a route's canaries, and which of them go together.

use std::net::{IpAddr, SocketAddr, SocketAddrV6};
use std::num::NonZeroUsize;
use std::path::PathBuf;

use serde::Deserialize;
use toml::Spanned;

use super::backend_url::BackendUrl;
use super::values::{Header, Host, HostAndPort, Span, Target};

#[derive(Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct PoolSettings {
    pub(crate) backends: Option<Vec<BackendUrl>>,
    pub(crate) backends_file: Option<Spanned<PathBuf>>,
    pub(crate) resolvers: Vec<ResolverAddress>,
    pub(crate) ca: Option<Spanned<PathBuf>>,
    pub(crate) server_name: Option<Host>,
    pub(crate) cert: Option<Spanned<PathBuf>>,
    pub(crate) key: Option<Spanned<PathBuf>>,
    /// What backends are given as `host`, in place of the client's.
    pub(crate) host: Option<HostAndPort>,
    /// Keeps each client at one backend, for sessions that live in a backend's memory. It is off because requests then
    /// no longer go to the backend with the fewest waiting. See `journal/sticky-pools.md`.
    pub(crate) sticky: bool,
    pub(crate) sticky_by: Option<Header>,
    pub(crate) health_path: Option<Target>,
    pub(crate) grpc_health: Option<String>,
    pub(crate) slow_start: Span,
    pub(crate) connect_timeout: Span,
    pub(crate) idle_timeout: Span,
    pub(crate) expect_continue: bool,
    /// Lets a stream with no length go to an HTTP/1.1 backend as it comes. It is off because some backends, such as Django,
    /// take chunks for an empty body. Turn it on for live uploads to one that reads them. See `journal/framing.md`.
    pub(crate) reads_chunks: bool,
    /// With none, it is measured.
    pub(crate) max_waiting: Option<NonZeroUsize>,
    pub(crate) max_open: NonZeroUsize,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct ResolverAddress(pub(crate) SocketAddr);

/// A pool that takes some of a route's requests.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct CanarySettings {
    pub(crate) pool: Spanned<String>,
    pub(crate) percent: Option<f64>,
    pub(crate) header: Option<Header>,
    pub(crate) value: Option<String>,
    /// Whether it and the route's own pool run a key only once between them.
    pub(crate) shares_keys: Option<bool>,
}

impl Default for PoolSettings {
    fn default() -> Self {
        Self {
            backends: None,
            backends_file: None,
            resolvers: Vec::new(),
            ca: None,
            server_name: None,
            cert: None,
            key: None,
            host: None,
            sticky: false,
            sticky_by: None,
            health_path: None,
            grpc_health: None,
            slow_start: Span::secs(10),
            connect_timeout: Span::secs(2),
            idle_timeout: Span::secs(30),
            expect_continue: true,
            reads_chunks: false,
            max_waiting: None,
            max_open: const { NonZeroUsize::new(65_536).unwrap() },
        }
    }
}

impl PoolSettings {
    /// Whether backends are asked every second how they are.
    pub(crate) fn has_health_check(&self) -> bool {
        self.health_path.is_some() || self.grpc_health.is_some()
    }

    /// All that decides which servers, and which of their sites, a request reaches.
    pub(crate) fn source(&self) -> String {
        let mut parts = Vec::from_iter(self.backends.iter().flatten().map(BackendUrl::to_string));
        parts.sort();
        parts.extend(self.backends_file.iter().map(|file| file.get_ref().display().to_string()));
        parts.extend(self.resolvers.iter().map(|resolver| resolver.0.to_string()));
        parts.extend(self.host.iter().map(|host| host.to_string()));
        parts.join(" ")
    }

    pub(crate) fn has_same_health_check(&self, other: &Self) -> bool {
        self.health_path == other.health_path
            && self.grpc_health == other.grpc_health
            && self.host == other.host
    }

    pub(super) fn check(&self) -> Result<(), String> {
        if self.backends.is_none() && self.backends_file.is_none() {
            return Err("add `backends = [\"http://HOST:PORT\"]` or a `backends_file` to this pool".into());
        }
        if self.health_path.is_some() && self.grpc_health.is_some() {
            return Err("a pool has one health check: take out `health_path` or `grpc_health`".into());
        }
        if self.sticky_by.is_some() && !self.sticky {
            return Err("`sticky_by` needs `sticky = true`".into());
        }
        self.check_backends(self.backends.as_deref().unwrap_or_default())
    }

    /// Reads the text of `backends_file`.
    pub(crate) fn parse_list(&self, text: &str) -> Result<Vec<BackendUrl>, String> {
        let urls = BackendUrl::parse_list(text)?;
        self.check_backends(&urls)?;
        Ok(urls)
    }

    fn check_backends(&self, urls: &[BackendUrl]) -> Result<(), String> {
        match urls.iter().find(|url| !url.scheme.http2) {
            Some(url) if self.grpc_health.is_some() => {
                Err(format!("`grpc_health` needs HTTP/2, so write {url} with h2c:// or h2://"))
            }
            _ => Ok(()),
        }
    }
}

impl ResolverAddress {
    /// Reads an address with no port. A link-local one ends with its interface, as in `fe80::1%eth0`.
    pub(crate) fn on_usual_port(text: &str) -> Option<SocketAddr> {
        const PORT: u16 = 53;
        let Some((address, interface)) = text.split_once('%') else {
            return Some((text.parse::<IpAddr>().ok()?, PORT).into());
        };
        let scope = nix::net::if_::if_nametoindex(interface).ok().or(interface.parse().ok())?;
        Some(SocketAddrV6::new(address.parse().ok()?, PORT, 0, scope).into())
    }
}

impl TryFrom<String> for ResolverAddress {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let address = text.parse().ok().or_else(|| Self::on_usual_port(&text));
        address
            .map(Self)
            .ok_or_else(|| format!("`{text}` is not an address such as \"10.0.0.2\" or \"127.0.0.1:8600\""))
    }
}

impl CanarySettings {
    /// `taken` is the percentage that the route's earlier canaries take.
    pub(super) fn check(
        &self,
        taken: f64,
        settles: bool,
        backend_deduplicates: bool,
    ) -> Result<(), &'static str> {
        let percent = self.percent.unwrap_or(0.0);
        if self.percent.is_none() && self.header.is_none() {
            Err("give this canary a `percent`, a `header` or both")
        } else if self.value.is_some() && self.header.is_none() {
            Err("name the `header` that is to have this canary's `value`")
        } else if !(0.0..=100.000_001 - taken).contains(&percent) {
            Err("a `percent` is from 0 to 100, and those of a route's canaries add up to 100 at most")
        } else if settles && self.shares_keys != Some(true) {
            Err(
                "with `settle_path` either pool may be asked about the other's payments, and a pool with a table of its own \
                 would void one that ran: write `shares_keys = true` if both use the same table of attempts, or else take \
                 this canary out",
            )
        } else if backend_deduplicates && self.shares_keys.is_none() {
            Err(
                "with `backend_deduplicates` a payment in doubt is sent again, perhaps to the other pool: write \
                 `shares_keys = true` if both pools check the same record of keys, or `shares_keys = false` to keep \
                 payments off this canary",
            )
        } else {
            Ok(())
        }
    }
}
