//! Turns flags or a TOML file into a checked [`Config`].

mod backend_url;
mod chain;
mod check;
mod directory;
pub(crate) mod entries;
mod file;
mod fleet;
mod folders;
mod front;
mod guards;
mod otlp;
mod pools;
mod route;
pub(crate) mod table;
mod template;
mod tls;
mod values;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use bytesize::ByteSize;
use larkwire_runtime::net::Network;
use larkwire_runtime::tls::{ClientTls, ServerTls};
use rustls::sign::CertifiedKey;
use toml::Spanned;

pub use self::backend_url::BackendUrl;
pub(crate) use self::backend_url::{Address, Place, Scheme};
use self::check::{KeptSource, Source};
pub(crate) use self::directory::DirectoryFile;
pub(crate) use self::file::File;
pub(crate) use self::fleet::{FLEET_HOST, Fleet};
pub(crate) use self::front::{CountedBy, Networks, RateSettings};
pub(crate) use self::otlp::OtlpSettings;
pub(crate) use self::pools::{CanarySettings, PoolSettings, ResolverAddress};
pub(crate) use self::route::{
    CacheSettings, Changed, CorsSettings, Editable, HeaderEdits, Methods, Origin, RespondSettings,
    RouteSettings, Shared, Template, UserSettings, Values,
};
pub(crate) use self::template::{Piece, Variable};
pub(crate) use self::tls::Fingerprint;
use self::tls::FleetSecrets;
use self::values::{CacheBudget, Prefix, RefusedStatus, SettlePath};
pub(crate) use self::values::{Header, Hosts, host_name, is_host_name};
use crate::folder::Folder;
use crate::key_set::KeySet;
use crate::purgers::Purgers;
use crate::secrets::{ApiKeys, Passwords};

/// The choice that only an operator can make.
pub(crate) const STATE_REFUSALS: &str = "`refused_statuses`: write `refused_statuses = [401]` if the backend gives 401 \
    only before it acts, so that a payment can run with a fresh token, or else `refused_statuses = []`";

/// An edge's settings, checked, with every file that they name already read.
#[derive(Clone)]
pub struct Config {
    pub(crate) listen: SocketAddr,
    pub(crate) tls: ServerTls,
    /// That of the certificates' files, as they were loaded.
    pub(crate) fingerprint: Fingerprint,
    secrets: FleetSecrets,
    source: Arc<KeptSource>,
    /// A PostgreSQL URL or the path of a SQLite file, for each shard.
    pub(crate) ledger: String,
    /// Whether that is more than the default.
    pub(crate) names_ledger: bool,
    pub(crate) directory: Option<DirectoryFile>,
    /// Names the edge's own line there, if `listen` does not.
    listed_as: Option<larkwire_runtime::directory::file::Address>,
    pub(crate) qlog_dir: Option<PathBuf>,
    pub(crate) acme_root: Option<PathBuf>,
    pub(crate) spool_dir: PathBuf,
    pub(crate) purgers: Purgers,
    /// Present if the cache is shared.
    pub(crate) fleet: Option<Fleet>,
    pub(crate) purge_list: Option<crate::source::Source>,
    pub(crate) pools: BTreeMap<String, PoolConfig>,
    pub(crate) routes: Vec<RouteConfig>,
    /// What stands in for the real network.
    pub(crate) network: Option<Arc<dyn Network>>,
    /// The settings that need no more work.
    pub(crate) settings: File,
}

/// The simple case: every request goes to one pool, under the default rules.
#[derive(Clone, Debug)]
pub struct Flags {
    /// The address for UDP and TCP.
    pub listen: SocketAddr,
    /// The members of the pool.
    pub backends: Vec<BackendUrl>,
    /// The certificate chain, as PEM.
    pub cert: PathBuf,
    /// The private key, as PEM.
    pub key: PathBuf,
    /// A SQLite file or a PostgreSQL URL. The default is a file in the user's state folder.
    pub ledger: Option<String>,
    /// The default is one for each core.
    pub workers: Option<NonZeroU16>,
    /// The address for metrics and health. The default is a free port on loopback.
    pub admin: Option<SocketAddr>,
    /// The statuses that the backend gives only before it acts, if the operator has said. They free a payment's key.
    pub refused_statuses: Option<Vec<u16>>,
    /// Where the backend is asked what became of a payment's attempt.
    pub settle_path: Option<String>,
    /// Whether reads have no effects, so that one may go to a second backend or run as early data.
    pub hedge: bool,
    /// The path prefixes under which shareable responses are cached.
    pub cache: Vec<String>,
    /// The cache's memory, such as `2GiB`. The default is an eighth of the machine's.
    pub cache_budget: Option<String>,
}

/// A setting that cannot be used. The message names the file, the line and the cause.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ConfigError(pub(crate) String);

#[derive(Clone)]
pub(crate) struct PoolConfig {
    pub(crate) settings: PoolSettings,
    /// Present if any of the backends may use TLS.
    pub(crate) tls: Option<ClientTls>,
    /// The text of `ca`.
    roots: Option<Vec<u8>>,
    /// The edge's own certificate, for backends that ask for one.
    pub(crate) identity: Option<Arc<CertifiedKey>>,
    pub(crate) file: Option<BackendsFile>,
    /// Whether it is a route's own pool, and not only a canary.
    pub(crate) is_essential: bool,
    pub(crate) network: Option<Arc<dyn Network>>,
}

/// A pool's `backends_file`, as it was when the config was read.
#[derive(Clone)]
pub(crate) struct BackendsFile {
    pub(crate) path: PathBuf,
    pub(crate) backends: Vec<BackendUrl>,
    pub(crate) read_at: Instant,
}

impl PoolConfig {
    /// Whether a connection that was opened under one may serve the other.
    pub(crate) fn has_same_trust(&self, other: &Self) -> bool {
        self.roots == other.roots
            && self.settings.server_name == other.settings.server_name
            && self.settings.host == other.settings.host
            && self.identity.as_ref().map(|it| &it.cert) == other.identity.as_ref().map(|it| &it.cert)
    }
}

#[derive(Clone)]
pub(crate) struct RouteConfig {
    pub(crate) settings: RouteSettings,
    /// Where its file has it.
    pub(crate) line: Option<usize>,
    /// `None` if it asks no backend, names no pool and lies in no other route. What it closes is closed in every pool.
    pub(crate) pool: Option<String>,
    pub(crate) jwks: Option<Jwks>,
    pub(crate) secrets: Secrets,
    pub(crate) files: Option<Arc<Folder>>,
}

/// Where a route's `user` has its keys.
#[derive(Clone)]
pub(crate) struct Jwks {
    /// The same wherever the source and its roots are. It shows nothing of a URL's query.
    pub(crate) id: String,
    pub(crate) source: crate::source::Source,
    pub(crate) tls: Option<ClientTls>,
    /// A file's as the config found it, and when. It may have changed since.
    pub(crate) loaded: Option<(Arc<KeySet>, Instant)>,
}

#[derive(Clone)]
pub(crate) struct Secrets {
    pub(crate) api_keys: Option<Arc<ApiKeys>>,
    pub(crate) passwords: Option<Arc<Passwords>>,
}

impl Config {
    /// Reads a TOML file. Relative paths in it start at its folder.
    ///
    /// `ledger` overrides the file's, so that a password can stay out of it.
    pub fn load(path: &Path, ledger: Option<String>) -> Result<Self, ConfigError> {
        let name = path.display().to_string();
        let text =
            fs::read_to_string(path).map_err(|error| ConfigError(format!("cannot read {name}: {error}")))?;
        Source { name: &name, text: &text, folder: path.parent().unwrap_or(path), ledger }.parse()
    }

    /// Reads TOML text. Relative paths in it start at `folder`.
    pub fn parse(text: &str, folder: &Path) -> Result<Self, ConfigError> {
        Source { name: "config", text, folder, ledger: None }.parse()
    }

    /// Makes the config of the simple case.
    pub fn from_flags(flags: Flags) -> Result<Self, ConfigError> {
        fn unplaced<T>(value: T) -> Spanned<T> {
            Spanned::new(0..0, value)
        }
        // It stands for a file's text in the settings' hash. A ledger's URL may hold a password.
        let text = format!("{:?}", Flags { ledger: None, ..flags.clone() });
        let defaults = File::default();
        let pool = PoolSettings {
            backends: (!flags.backends.is_empty()).then_some(flags.backends),
            ..PoolSettings::default()
        };
        let mut route = RouteSettings::default();
        route.hedge = flags.hedge;
        if let Some(codes) = flags.refused_statuses {
            let statuses: Result<_, _> = codes.into_iter().map(RefusedStatus::try_from).collect();
            let statuses = statuses.map_err(|cause| ConfigError(format!("--refused-statuses: {cause}")))?;
            route.payments.refused_statuses = Some(statuses);
        }
        route.payments.settle_path = (flags.settle_path.map(SettlePath::try_from).transpose())
            .map_err(|cause| ConfigError(format!("--settle-path: {cause}")))?;
        let mut routes = vec![route];
        for text in flags.cache {
            let path = Prefix::try_from(text).map_err(|cause| ConfigError(format!("--cache: {cause}")))?;
            let mut cached = routes[0].clone();
            routes.retain(|route| route.path != path);
            cached.path = path;
            cached.caching.cache = true;
            routes.push(cached);
        }
        let cache_budget = flags.cache_budget.map(|text| CacheBudget::try_from(text.parse::<ByteSize>()?));
        let file = File {
            cache_budget: cache_budget
                .transpose()
                .map_err(|cause| ConfigError(format!("--cache-budget: {cause}")))?,
            listen: Some(flags.listen),
            cert: Some(unplaced(flags.cert)),
            key: Some(unplaced(flags.key)),
            workers: flags.workers,
            admin: flags.admin.unwrap_or(defaults.admin),
            pool: [("default".into(), unplaced(pool))].into(),
            route: routes.into_iter().map(unplaced).collect(),
            ..defaults
        };
        Source { name: "", text: &text, folder: Path::new(""), ledger: flags.ledger }.check(file)
    }

    /// Puts the edge in `zone`, if there is one, whatever its file says.
    #[must_use]
    pub fn in_zone(mut self, zone: Option<String>) -> Self {
        self.settings.zone = zone.or(self.settings.zone);
        self
    }

    /// The same for its region.
    #[must_use]
    pub fn in_region(mut self, region: Option<String>) -> Self {
        self.settings.region = region.or(self.settings.region);
        self
    }

    /// Has the edge serve, and dial its backends, on a simulated network. It then starts no worker thread, and must
    /// run on a local runtime.
    #[doc(hidden)]
    #[must_use]
    pub fn on_network(mut self, network: Arc<dyn Network>) -> Self {
        for pool in self.pools.values_mut() {
            pool.network = Some(network.clone());
        }
        self.network = Some(network);
        self
    }

    /// The address for plain HTTP.
    pub(crate) fn http_listen(&self) -> Option<SocketAddr> {
        self.settings.http.as_ref().map(|http| http.listen)
    }

    /// The headers in which routes tell their backends the verified caller.
    pub(crate) fn claim_headers(&self) -> Vec<Editable> {
        let names = self.routes.iter().flat_map(|route| route.settings.claim_headers().cloned());
        BTreeSet::from_iter(names).into_iter().collect()
    }

    /// The ports of the backends that `route` may use, as far as the settings name them.
    pub(crate) fn backend_ports(&self, route: &RouteConfig) -> Vec<u16> {
        let canaries = route.settings.canary.iter().map(|canary| canary.pool.as_ref());
        let pools = canaries.chain(&route.pool).map(|name| &self.pools[name]);
        let urls = pools.flat_map(|pool| {
            pool.settings.backends.iter().chain(pool.file.iter().map(|file| &file.backends)).flatten()
        });
        let ports = urls.filter_map(|url| match &url.place {
            Place::At(Address::Tcp(address)) => Some(address.port()),
            Place::Host(_, port) => Some(*port),
            Place::At(Address::Unix(_)) | Place::Service(_) => None,
        });
        BTreeSet::from_iter(ports).into_iter().collect()
    }

    /// The settings of the routes that take all paths under a prefix.
    pub(crate) fn prefix_routes(&self) -> impl Iterator<Item = &RouteSettings> {
        self.routes.iter().map(|route| &route.settings).filter(|route| route.exact_path.is_none())
    }

    /// The SHA-256 of its file, in hexadecimal.
    pub(crate) fn hash(&self) -> String {
        let hash = ring::digest::digest(&ring::digest::SHA256, self.source.text.as_bytes());
        hash.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
    }

    /// Resets, address tokens and connection IDs keep their keys in a reload. All derive from the secret as this one does.
    pub(crate) fn has_same_secret(&self, new: &Self) -> bool {
        self.tls.secret() == new.tls.secret()
    }

    /// The names of the settings that differ in `new` and that a reload cannot apply.
    pub(crate) fn needing_restart(&self, new: &Self) -> Vec<&'static str> {
        let (a, b) = (&self.settings, &new.settings);
        let has_secret_file = a.secret_file.is_some() || b.secret_file.is_some();
        let changes = [
            ("secret_file", has_secret_file && !self.has_same_secret(new)),
            ("old_secret_file", self.tls.old_secret() != new.tls.old_secret()),
            ("load_balancer_config", a.load_balancer_config != b.load_balancer_config),
            ("listen", self.listen != new.listen),
            ("ledger", self.ledger != new.ledger || self.names_ledger != new.names_ledger),
            ("qlog_dir", self.qlog_dir != new.qlog_dir),
            ("key_retention", a.key_retention != b.key_retention),
            ("zone", a.zone != b.zone),
            ("region", a.region != b.region),
            ("admin", a.admin != b.admin),
            ("workers", a.workers != b.workers),
            ("edge_id", a.edge_id != b.edge_id),
            ("http", self.http_listen() != new.http_listen() || self.acme_root != new.acme_root),
            ("http3", a.http3 != b.http3),
            ("proxy_protocol_from", a.proxy_protocol_from != b.proxy_protocol_from),
            ("tcp", a.tcp != b.tcp),
            ("memory_budget", a.memory_budget != b.memory_budget),
            ("cache_budget", a.cache_budget != b.cache_budget),
            ("spool_dir", self.spool_dir != new.spool_dir),
            ("spool_budget", a.spool_budget != b.spool_budget),
            ("drain_timeout", a.drain_timeout != b.drain_timeout),
        ];
        changes.into_iter().filter_map(|(name, changed)| changed.then_some(name)).collect()
    }
}
