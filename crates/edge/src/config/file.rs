//! The settings of the TOML file and their defaults. `docs/edge.md` and `docs/payments.md` describe them.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use http::StatusCode;
use larkwire_h3 as proto;
use serde::Deserialize;
use toml::Spanned;

use super::front::{Networks, RateSettings};
use super::pools::{CanarySettings, PoolSettings};
use super::values::{
    CacheBudget, Header, Hosts, Locations, Prefix, RefusedStatus, SettlePath, Span, TableBytes,
};
use crate::users::UserSettings;

#[derive(Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct File {
    pub(crate) listen: Option<SocketAddr>,
    pub(crate) cert: Option<Spanned<PathBuf>>,
    pub(crate) key: Option<Spanned<PathBuf>>,
    pub(crate) certificate: Vec<CertificateFiles>,
    pub(crate) secret_file: Option<Spanned<PathBuf>>,
    pub(crate) ledger: Option<Locations>,
    pub(crate) key_retention: Span,
    pub(crate) directory: Option<Spanned<PathBuf>>,
    pub(crate) listed_as: Option<Spanned<String>>,
    pub(crate) zone: Option<String>,
    pub(crate) region: Option<String>,
    pub(crate) admin: SocketAddr,
    pub(crate) purge_token_file: Option<Spanned<PathBuf>>,
    pub(crate) workers: Option<NonZeroU16>,
    pub(crate) edge_id: Option<u16>,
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
    pub(crate) qlog_dir: Option<Spanned<PathBuf>>,
    pub(crate) key_log: bool,
    pub(crate) http3: Http3Settings,
    pub(crate) pool: BTreeMap<String, Spanned<PoolSettings>>,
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
            ledger: None,
            key_retention: Span::secs(24 * 3600),
            directory: None,
            listed_as: None,
            zone: None,
            region: None,
            admin: (Ipv4Addr::LOCALHOST, 0).into(),
            purge_token_file: None,
            workers: None,
            edge_id: None,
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
            qlog_dir: None,
            key_log: false,
            http3: Http3Settings::default(),
            pool: BTreeMap::new(),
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

#[derive(Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct RouteSettings {
    pub(crate) host: Option<Hosts>,
    pub(crate) path: Prefix,
    pub(crate) pool: Option<Spanned<String>>,
    pub(crate) canary: Vec<CanarySettings>,
    pub(crate) split_by: Option<Header>,
    head_timeout: Option<Span>,
    pub(crate) body_timeout: Span,
    pub(crate) stream_timeout: Span,
    /// Closes a stream once its client has been unheard for this long, so that the backend learns that a phone has gone in
    /// seconds and not in 80. It is off because a tunnel then ends the stream too, and a phone in the background is woken by
    /// the edge's pings. Turn it on where an open stream means "available". See `journal/subscriptions.md`.
    pub(crate) client_silence: Option<Span>,
    pub(crate) max_body: Option<ByteSize>,
    /// Passes request bodies on as they come, and lets a close cancel at once. It is off because a backend may then get
    /// chunks, which some take for an empty body, and a response's head no longer says that the body arrived. Turn it on
    /// for live uploads, and for answers that must begin before their upload ends. See `journal/whole-writes.md`.
    pub(crate) streaming: bool,
    /// Serves shareable responses from memory, which spares the backends every hit. It is off because a hit skips a
    /// backend's own check of the caller. Turn it on for tiles and the like. See `journal/cache.md`.
    pub(crate) cache: bool,
    /// Sends a late read to a second backend, and runs early data at once, which saves a returning phone a round trip. It
    /// is off because either can run a read twice. Turn it on where reads have no effects. See `journal/true-outcomes.md`.
    pub(crate) hedge: bool,
    pub(crate) rate_limit: Option<RateSettings>,
    pub(crate) require_key: bool,
    /// `None` if the operator has not said. No status then frees a key, since only the backend's owner knows which come
    /// before a handler acts. See `journal/stated-refusals.md`.
    pub(crate) refused_statuses: Option<Vec<RefusedStatus>>,
    /// Where the backend is asked about an attempt. It is unset because a handler that keeps no row of its attempts would
    /// make the answers false. Set it once all keep `docs/settling.md`'s contract. See `journal/settling.md`.
    pub(crate) settle_path: Option<SettlePath>,
    /// Asks there by a gRPC call, since a gRPC server turns an empty POST away.
    pub(crate) settle_is_grpc: bool,
    pub(crate) backend_deduplicates: bool,
    pub(crate) backend_is_direct: bool,
    /// Lets a request whose body was still held go to another backend, so that a graceful restart leaves no payment in
    /// doubt. It is off because a handler that acts on the head alone would run twice after a reset on the way. Turn it
    /// on where handlers parse the body before they act. See `journal/proof-of-not-running.md`.
    pub(crate) backend_reads_body_first: bool,
    pub(crate) caller_headers: Option<Vec<Header>>,
    pub(crate) credential_headers: Option<Vec<Header>>,
    pub(crate) credential_cookies: Option<Vec<String>>,
    pub(crate) ignored_headers: Vec<Header>,
    pub(crate) ignored_cookies: Vec<String>,
    pub(crate) running_wait: Span,
    pub(crate) user: Option<UserSettings>,
}

impl RouteSettings {
    /// Whether the operator has said that the backend gives `status` only before it acts.
    pub(crate) fn refuses_with(&self, status: StatusCode) -> bool {
        self.refused_statuses.iter().flatten().any(|refused| **refused == status)
    }

    pub(super) fn check_settling(&self) -> Result<(), &'static str> {
        match &self.settle_path {
            None if self.settle_is_grpc => {
                Err("`settle_is_grpc` needs a `settle_path`, such as \"/pay.Payments/Settle\"")
            }
            Some(path)
                if format!("{}/", *self.path)
                    .to_lowercase()
                    .starts_with(&format!("{}/", path.prefix()).to_lowercase()) =>
            {
                Err(
                    "no client may reach `settle_path`, so this route would take no request: give settling a path of its own",
                )
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn takes_host(&self, host: &str) -> bool {
        self.host.as_ref().is_none_or(|hosts| hosts.matches(host))
    }

    /// Of the routes that take a host, those of the highest rank are tried first.
    pub(crate) fn host_rank(&self) -> usize {
        self.host.as_ref().map_or(0, Hosts::rank)
    }

    /// Its host and prefix, for logs and metrics.
    pub(crate) fn name(&self) -> String {
        format!("{}{}/", self.host.as_ref().map_or("", |host| host.as_str()), *self.path)
    }

    /// The longest body that is taken whole.
    pub(crate) fn max_body(&self) -> u64 {
        self.max_body.unwrap_or(ByteSize::gib(1)).as_u64()
    }

    /// A stream is kept nowhere, so it has a limit only if one is set.
    pub(crate) fn max_stream(&self) -> u64 {
        self.max_body.map_or(u64::MAX, |size| size.as_u64())
    }

    /// The default is under the client's, so that the edge's verdict arrives before the client gives up.
    pub(crate) fn head_timeout(&self) -> Duration {
        self.head_timeout.as_deref().copied().unwrap_or(Duration::from_secs(60))
    }

    /// A series of messages often has no head until its first message.
    pub(crate) fn stream_head_timeout(&self) -> Duration {
        **self.head_timeout.as_ref().unwrap_or(&self.stream_timeout)
    }
}

impl Default for RouteSettings {
    fn default() -> Self {
        Self {
            host: None,
            path: Prefix(String::new()),
            pool: None,
            canary: Vec::new(),
            split_by: None,
            head_timeout: None,
            body_timeout: Span::secs(60),
            stream_timeout: Span::secs(3600),
            client_silence: None,
            max_body: None,
            streaming: false,
            cache: false,
            hedge: false,
            rate_limit: None,
            require_key: false,
            refused_statuses: None,
            settle_path: None,
            settle_is_grpc: false,
            backend_deduplicates: false,
            backend_is_direct: false,
            backend_reads_body_first: false,
            caller_headers: None,
            credential_headers: None,
            credential_cookies: None,
            ignored_headers: Vec::new(),
            ignored_cookies: Vec::new(),
            running_wait: Span::secs(5),
            user: None,
        }
    }
}
