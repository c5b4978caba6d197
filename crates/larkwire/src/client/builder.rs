//! A client's settings.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use larkwire_h3::Config;
use larkwire_h3::qpack::Minter;
use larkwire_h3::quic::SecondPath;
use rustls::pki_types::ServerName;

use super::authority;
use super::context::Context;
use super::navigator::Edge;
use super::proxy::{Proxy, ProxyRefused};
use super::route::Routes;
use super::saved_state::SavedState;
use super::tcp;
use crate::net::Network;
use crate::tls::{self, ClientTls};
use crate::{ConnectOptions, Timeouts};

/// Builds a [`Client`](crate::Client). Every setting is optional.
#[derive(Clone, Default)]
#[must_use]
pub struct Builder {
    edges: Vec<String>,
    may_name_plain_servers: bool,
    edge_hosts: Vec<String>,
    server_name: Option<String>,
    trust: Trust,
    pins: Vec<String>,
    bypass_proxy: bool,
    network: Option<Arc<dyn Network>>,
    protocol: Option<Arc<Config>>,
    standard: bool,
    second_path: Option<SecondPath>,
    tcp_fallback: Option<bool>,
    timeouts: Option<Timeouts>,
    silence_limit: Option<Duration>,
    saved: SavedState,
    ticket_folder: Option<PathBuf>,
}

#[derive(Clone, Default)]
enum Trust {
    #[default]
    Platform,
    Pem(Arc<[u8]>),
    Custom(ClientTls),
}

impl Builder {
    /// Adds an edge as `HOST`, `HOST:PORT` or `ZONE=HOST:PORT`, where the host is a name or an IP address.
    ///
    /// With edges, every request goes through one of them: a near one that has room. When that one fails, the
    /// others of its zone are tried last. With none, each request goes to the host in its own URI.
    ///
    /// An edge must name itself in the handshake. Any other peer, such as an HTTP proxy, is sent nothing: see
    /// [`NotAnEdge`](super::NotAnEdge).
    pub fn edge(mut self, edge: impl ToString) -> Self {
        self.edges.push(edge.to_string());
        self
    }

    /// Lets a load generator name plain servers as edges. They get ordinary HTTP. It is off because a proxy before an
    /// edge would then take the ledger from payments, unnoticed. See `journal/edge-or-plain-server.md`.
    #[doc(hidden)]
    pub fn may_name_plain_servers(mut self) -> Self {
        self.may_name_plain_servers = true;
        self
    }

    /// Lists a host that the edges serve although their certificates do not name it, such as `api.example.com`.
    ///
    /// An edge can read and answer whatever it is sent. So a request for a host that is neither named nor listed is
    /// not processed, and its cause is [`ForeignHost`](super::ForeignHost).
    pub fn edge_host(mut self, host: impl ToString) -> Self {
        self.edge_hosts.push(host.to_string());
        self
    }

    /// Sets the name that certificates must be valid for. By default it is the host being dialled.
    pub fn server_name(mut self, name: impl Into<String>) -> Self {
        self.server_name = Some(name.into());
        self
    }

    /// Trusts the certificates in `pem` in place of the platform's.
    pub fn root_pem(mut self, pem: impl AsRef<[u8]>) -> Self {
        self.trust = Trust::Pem(pem.as_ref().into());
        self
    }

    /// Uses ready-made TLS settings, which many clients can share. This replaces [`root_pem`](Self::root_pem).
    pub fn tls(mut self, tls: ClientTls) -> Self {
        self.trust = Trust::Custom(tls);
        self
    }

    /// Adds a pin, written `sha256/BASE64`. With any, a server must match one: see [`ClientTls::with_pins`].
    pub fn pin(mut self, pin: impl ToString) -> Self {
        self.pins.push(pin.to_string());
        self
    }

    /// Connects directly even where `HTTPS_PROXY` or `ALL_PROXY` names a proxy.
    ///
    /// The client cannot use a proxy, and whoever set one may rely on it. So by default it refuses to dial a
    /// host that `NO_PROXY` does not exempt.
    pub fn bypass_proxy(mut self, bypass: bool) -> Self {
        self.bypass_proxy = bypass;
        self
    }

    /// Sends QUIC packets through `network` in place of UDP sockets. TCP gets around it by default, so the fallback
    /// is then off unless [`tcp_fallback`](Self::tcp_fallback) turns it on.
    pub fn network(mut self, network: Arc<dyn Network>) -> Self {
        self.network = Some(network);
        self
    }

    /// Sets when small urgent requests, and their answers, take the second of
    /// [the app's networks](crate::Client::set_networks) too. By default that is when the first is late.
    pub fn second_path(mut self, second_path: SecondPath) -> Self {
        self.second_path = Some(second_path);
        self
    }

    /// Sets the limits of HTTP/3 and QUIC.
    pub fn config(mut self, config: impl Into<Arc<Config>>) -> Self {
        self.protocol = Some(config.into());
        self
    }

    /// Keeps to standard HTTP/3, with no compact blocks and no repair.
    pub fn standard(mut self, standard: bool) -> Self {
        self.standard = standard;
        self
    }

    /// Sets whether to use HTTP/2 or HTTP/1.1 over TLS while QUIC gets no answer. It is on by default.
    pub fn tcp_fallback(mut self, fallback: bool) -> Self {
        self.tcp_fallback = Some(fallback);
        self
    }

    /// Sets the limits for requests that carry no [`Timeouts`] extension of their own.
    ///
    /// By default both are 75 s, and an hour for gRPC calls and for requests that accept `text/event-stream`.
    pub fn timeouts(mut self, timeouts: Timeouts) -> Self {
        self.timeouts = Some(timeouts);
        self
    }

    /// Fails a request once nothing has answered for `limit`.
    ///
    /// By default a request waits through a tunnel until its own deadline, or the idle timeout of five minutes.
    pub fn silence_limit(mut self, limit: Duration) -> Self {
        self.silence_limit = Some(limit);
        self
    }

    /// Starts from what [`Client::save`](crate::Client::save) gave. What it says of hosts that are no longer edges is ignored.
    pub fn restore(mut self, saved: SavedState) -> Self {
        self.saved = saved;
        self
    }

    /// Keeps TLS tickets in `folder`, so that after a restart the first read leaves with the hello.
    ///
    /// It needs the feature `saved-tickets`. See [`ClientTls::with_ticket_folder`].
    pub fn ticket_folder(mut self, folder: impl Into<PathBuf>) -> Self {
        self.ticket_folder = Some(folder.into());
        self
    }

    pub(super) fn into_routes(self) -> Result<Routes, BuildError> {
        let edges = parse_edges(self.edges)?;
        if let Some(name) = self.server_name.as_deref().filter(|name| ServerName::try_from(*name).is_err()) {
            return Err(BuildError::ServerName(name.to_owned()));
        }
        let edge_host = |host: String| authority::name_of(host.trim()).ok_or(BuildError::EdgeHost(host));
        let edge_hosts = self.edge_hosts.into_iter().map(edge_host).collect::<Result<_, _>>()?;
        let mut tls = match self.trust {
            Trust::Platform => ClientTls::platform()?,
            Trust::Pem(pem) => ClientTls::from_pem(&pem)?,
            Trust::Custom(tls) => tls,
        };
        if !self.pins.is_empty() {
            tls = tls.with_pins(self.pins.iter().map(|pin| pin.parse()).collect::<Result<Vec<_>, _>>()?)?;
        }
        if let Some(folder) = self.ticket_folder {
            tls = tls.with_ticket_folder(folder)?;
        }
        let tcp = self.tcp_fallback.unwrap_or(self.network.is_none()).then(|| tcp::tls_config(&tls));
        let opens_sockets = self.network.is_none() || tcp.is_some();
        let proxy = Proxy::from_env().filter(|_| opens_sockets && !self.bypass_proxy);
        if let Some(proxy) = &proxy {
            edges.iter().try_for_each(|edge| proxy.check(&edge.host))?;
        }

        let mut quic = ConnectOptions::new(tls);
        quic.network = self.network.unwrap_or(quic.network);
        quic.protocol = self.protocol.unwrap_or(quic.protocol);
        quic.handshake_timeout = quic.protocol.handshake_limit;
        if let Some(limit) = self.silence_limit {
            Arc::make_mut(&mut quic.protocol).silence_limit = limit;
        }
        if let Some(second_path) = self.second_path {
            Arc::make_mut(&mut quic.protocol).quic.second_path = second_path;
        }
        if self.standard {
            quic.protocol = Arc::new(Arc::unwrap_or_clone(quic.protocol).standard());
        }
        // Whoever is sent the minter's key can predict its IDs, so only the app's own edges are.
        let minter = Minter::new(rand::random());
        quic.minter = (!edges.is_empty()).then(|| minter.clone());
        let context = Context {
            quic,
            tcp,
            has_edges: !edges.is_empty(),
            may_name_plain_servers: self.may_name_plain_servers,
            edge_hosts,
            certificates_renewed: Default::default(),
            server_name: self.server_name,
            proxy,
            timeouts: self.timeouts,
            minter,
            connectivity: Default::default(),
            prepared: Default::default(),
            names: Default::default(),
            mode: Default::default(),
            readers: Default::default(),
            stats: Default::default(),
        };
        Ok(Routes::new(context, edges, self.saved))
    }
}

pub(super) fn parse_edges(edges: impl IntoIterator<Item = String>) -> Result<Vec<Edge>, BuildError> {
    edges.into_iter().map(|edge| Edge::parse(&edge).ok_or(BuildError::Edge(edge))).collect()
}

/// A setting that a client cannot be built with.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum BuildError {
    /// An edge's address is malformed.
    #[error(
        "the edge {0:?} is not HOST, HOST:PORT or ZONE=HOST:PORT, such as edge.example.com or [2001:db8::1]:4433"
    )]
    Edge(String),
    /// A list of edges is empty, or is for a client that was built with none.
    #[error("a new list needs at least one edge, and a client that was built with at least one")]
    NoEdges,
    /// A host that edges serve is malformed.
    #[error("the edge host {0:?} must be one DNS name or IP address, with no scheme, port or wildcard")]
    EdgeHost(String),
    /// The server name is malformed.
    #[error("the server name {0:?} is neither a DNS name nor an IP address")]
    ServerName(String),
    /// An edge is to be reached through a proxy.
    #[error(transparent)]
    Proxy(#[from] ProxyRefused),
    /// The trusted certificates or the pins cannot be loaded.
    #[error(transparent)]
    Tls(#[from] tls::Error),
}
