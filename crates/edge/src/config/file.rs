//! The settings of the TOML file and their defaults. `docs/reference/edge.md` and `docs/reference/payments.md` describe them.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::PathBuf;

use bytesize::ByteSize;
use larkwire_h3 as proto;
use serde::Deserialize;
use toml::Spanned;

use super::front::Networks;
use super::otlp::OtlpSettings;
use super::pools::PoolSettings;
use super::route::RouteSettings;
use super::values::{CacheBudget, ConfigId, LabelHeader, Locations, Span, TableBytes};

#[derive(Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct File {
    pub(crate) listen: Option<SocketAddr>,
    pub(crate) cert: Option<Spanned<PathBuf>>,
    pub(crate) key: Option<Spanned<PathBuf>>,
    pub(crate) certificate: Vec<CertificateFiles>,
    pub(crate) secret_file: Option<Spanned<PathBuf>>,
    /// What it has sealed is still accepted, and it seals nothing more.
    pub(crate) old_secret_file: Option<Spanned<PathBuf>>,
    pub(crate) ledger: Option<Locations>,
    pub(crate) key_retention: Span,
    pub(crate) directory: Option<Spanned<PathBuf>>,
    pub(crate) listed_as: Option<Spanned<String>>,
    pub(crate) zone: Option<String>,
    pub(crate) region: Option<String>,
    pub(crate) admin: SocketAddr,
    pub(crate) purge_token_file: Option<Spanned<PathBuf>>,
    pub(crate) purge_list: Option<Spanned<String>>,
    /// Has a miss ask the tile's owner in the city, which spares the origin most fetches and gives the city one large cache.
    /// It is off because edges must then reach each other, and a miss costs two of them CPU. Turn it on where several
    /// edges of a city cache tiles. See `journal/city-cache.md`.
    pub(crate) share_cache: Option<Spanned<bool>>,
    pub(crate) workers: Option<NonZeroU16>,
    pub(crate) edge_id: Option<u16>,
    pub(crate) load_balancer_config: ConfigId,
    pub(crate) tcp: bool,
    pub(crate) proxy_protocol_from: Networks,
    pub(crate) forwarded_for_from: Networks,
    /// No longer a setting. It is read so that its refusal can name the upgrade step.
    pub(crate) balancers_send_writes_once: Option<Spanned<bool>>,
    pub(crate) memory_budget: Option<Spanned<ByteSize>>,
    pub(crate) cache_budget: Option<CacheBudget>,
    pub(crate) spool_dir: Option<PathBuf>,
    pub(crate) spool_budget: Option<ByteSize>,
    pub(crate) drain_timeout: Span,
    pub(crate) access_log: bool,
    /// Gives a request with no `x-request-id` one, which joins a backend's log to the edge's. It is off because a backend
    /// then gets a header that its client never sent. Turn it on where backends log it. See `journal/phones-wait.md`.
    pub(crate) send_request_id: bool,
    /// Splits the histograms of phones' waits by this header, such as the app's version. It is unset because it multiplies
    /// their series by up to 14. Set it to compare releases. See `journal/phones-wait.md`.
    pub(crate) metrics_header: Option<LabelHeader>,
    /// Sends each request's spans to a collector. It is unset because it needs one, and costs CPU for each traced request.
    /// Set it where the app and the backends trace. See `journal/phones-wait.md`.
    pub(crate) otlp: Option<Spanned<OtlpSettings>>,
    pub(crate) qlog_dir: Option<Spanned<PathBuf>>,
    pub(crate) key_log: bool,
    pub(crate) http: Option<HttpSettings>,
    pub(crate) http3: Http3Settings,
    pub(crate) pool: BTreeMap<String, Spanned<PoolSettings>>,
    pub(crate) preset: BTreeMap<String, Spanned<RouteSettings>>,
    pub(crate) route: Vec<Spanned<RouteSettings>>,
}

impl File {
    pub(crate) fn worker_count(&self) -> usize {
        let cores = || std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        self.workers.map_or_else(cores, |workers| workers.get().into())
    }

    /// The default is half of what the default `memory_budget` leaves.
    pub(crate) fn cache_budget(&self) -> usize {
        self.cache_budget.as_deref().copied().unwrap_or_else(|| larkwire_server::machine_memory() / 8)
    }

    pub(crate) fn memory_budget(&self) -> Option<usize> {
        self.memory_budget.as_ref().map(|it| it.as_ref().as_u64().try_into().unwrap_or(usize::MAX))
    }
}

impl Default for File {
    fn default() -> Self {
        Self {
            listen: None,
            cert: None,
            key: None,
            certificate: Vec::new(),
            secret_file: None,
            old_secret_file: None,
            ledger: None,
            key_retention: Span::secs(24 * 3600),
            directory: None,
            listed_as: None,
            zone: None,
            region: None,
            admin: (Ipv4Addr::LOCALHOST, 0).into(),
            purge_token_file: None,
            purge_list: None,
            share_cache: None,
            workers: None,
            edge_id: None,
            load_balancer_config: ConfigId(0),
            tcp: true,
            proxy_protocol_from: Networks::default(),
            forwarded_for_from: Networks::default(),
            balancers_send_writes_once: None,
            memory_budget: None,
            cache_budget: None,
            spool_dir: None,
            spool_budget: None,
            drain_timeout: Span::secs(30),
            access_log: false,
            send_request_id: false,
            metrics_header: None,
            otlp: None,
            qlog_dir: None,
            key_log: false,
            http: None,
            http3: Http3Settings::default(),
            pool: BTreeMap::new(),
            preset: BTreeMap::new(),
            route: Vec::new(),
        }
    }
}

/// A further certificate, for the names that it holds.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct CertificateFiles {
    pub(crate) cert: Spanned<PathBuf>,
    pub(crate) key: Spanned<PathBuf>,
}

/// The listener with no TLS.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct HttpSettings {
    pub(crate) listen: SocketAddr,
    /// The folder that holds `.well-known/acme-challenge`.
    pub(crate) acme_root: Option<Spanned<PathBuf>>,
}

/// What is left out keeps the protocol's own default.
#[derive(Clone, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Http3Settings {
    table_bytes: Option<TableBytes>,
    blocked_streams: Option<u16>,
    idle_timeout: Option<Span>,
    standard: bool,
    connection_memory: Option<ByteSize>,
}

impl Http3Settings {
    pub(crate) fn connection_memory(&self) -> Option<usize> {
        self.connection_memory.map(|size| size.as_u64().min(u32::MAX.into()) as usize)
    }

    pub(crate) fn protocol(&self) -> proto::Config {
        let mut config = proto::Config::server();
        config.headers.table_bytes =
            self.table_bytes.as_deref().copied().unwrap_or(config.headers.table_bytes);
        config.headers.blocked_streams =
            self.blocked_streams.map_or(config.headers.blocked_streams, usize::from);
        config.quic.idle_timeout = self.idle_timeout.as_deref().copied().unwrap_or(config.quic.idle_timeout);
        // These two hold over TCP too.
        config.headers.section_bytes = 64 * 1024;
        config.timeouts.body_stall = *RouteSettings::default().body_timeout;
        if self.standard { config.standard() } else { config }
    }
}
