//! All of an edge but its ports.

use std::collections::BTreeMap;
use std::sync::Arc;

use larkwire_ledger::{Ledger, WitnessFolder};
use larkwire_server::{Builder, Server};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::backend::Backends;
use crate::cache::Cache;
use crate::config::{Config, OtlpSettings};
use crate::directory::Served;
use crate::key_ring::KeyRings;
use crate::listed_name::ListedName;
use crate::metrics::Metrics;
use crate::payments::{MAX_STORED_BYTES, Payments, Terms};
use crate::proxy::{Audience, Live, Proxy};
use crate::rate_limit::RateLimits;
use crate::routes::Routes;
use crate::spans::{self, Spans};
use crate::spool::{Disk, Spool};
use crate::start_error::StartError;
use crate::streams::Streams;
use crate::users::Users;

pub(crate) struct Parts {
    pub(crate) workers: Vec<Arc<Mutex<Live>>>,
    /// Those of the workers that have started.
    pub(crate) runtimes: Arc<Mutex<Vec<Handle>>>,
    pub(crate) backends: Backends,
    rate_limits: RateLimits,
    pub(crate) key_rings: KeyRings,
    pub(crate) cache: Cache,
    pub(crate) streams: Streams,
    pub(crate) directory: Served,
    pub(crate) disk: Arc<Disk>,
    pub(crate) payments: Arc<Payments>,
    pub(crate) metrics: Arc<Metrics>,
    spans: Mutex<Option<(OtlpSettings, Spans)>>,
}

impl Parts {
    /// In a take-over, the old edge gives its ledger's `testimony` and the `names` that it has found.
    pub(crate) async fn new(
        config: &Config,
        testimony: Option<Vec<Vec<u8>>>,
        names: &[ListedName],
    ) -> Result<Self, StartError> {
        let settings = &config.settings;
        let metrics = Arc::new(Metrics::new());
        let disk = Disk::open(&config.spool_dir, settings.spool_budget.map(|size| size.as_u64()));
        let disk = Arc::new(disk.map_err(|error| StartError::Spool(config.spool_dir.clone(), error))?);
        let ledger = open_ledger(config, testimony).await?;
        let ledger = ledger.in_zone(settings.zone.as_deref()).in_region(settings.region.as_deref());
        let terms = Terms::new(ledger.clone(), config);
        if terms.is_err() {
            leave_unused(&ledger).await;
        }
        let terms = terms?;
        let payments = Arc::new(Payments::new(ledger, terms, settings, metrics.clone()));
        let parts = Self {
            workers: (0..settings.worker_count()).map(|_| Arc::default()).collect(),
            runtimes: Arc::default(),
            backends: Backends::default(),
            rate_limits: RateLimits::default(),
            key_rings: KeyRings::default(),
            cache: Cache::new(settings.cache_budget(), settings.worker_count()),
            streams: Streams::default(),
            directory: Served::new(),
            disk,
            payments,
            metrics,
            spans: Mutex::default(),
        };
        parts.install_routes(config);
        parts.directory.adopt_names(names);
        parts.follow_directory(config);
        parts.key_rings.first_reads().await;
        Ok(parts)
    }

    /// Serves the directory of `config`, and shares the cache with the neighbours that it lists.
    pub(crate) fn follow_directory(&self, config: &Config) {
        self.directory.follow(config);
        self.cache.share(config, self.directory.neighbours(), &self.metrics.backends);
    }

    /// Makes a worker's proxy on its own thread, as its handler of HTTP/3 and as its service over TCP.
    pub(crate) fn proxies(&self, prepare: fn()) -> impl Fn(usize) -> (Proxy, Proxy) + Send + Sync + use<> {
        let workers = self.workers.clone();
        let runtimes = self.runtimes.clone();
        let cache = self.cache.clone();
        let streams = self.streams.clone();
        let directory = self.directory.published();
        let payments = self.payments.clone();
        let metrics = self.metrics.clone();
        move |worker| {
            prepare();
            runtimes.lock().push(Handle::current());
            if worker == 0 {
                let live = workers[worker].clone();
                tokio::task::spawn_local(
                    payments.clone().sweep(move || live.lock().routes.settling().into()),
                );
            }
            let proxy = Proxy::new(
                workers[worker].clone(),
                cache.for_worker(worker),
                streams.clone(),
                directory.clone(),
                payments.clone(),
                metrics.clone(),
            );
            (proxy.clone(), proxy)
        }
    }

    /// The HTTP/3 settings that new connections are sent.
    pub(crate) fn announcement(&self) -> Vec<(u64, u64)> {
        self.payments.settings(&self.directory.settings())
    }

    pub(crate) fn configure_server(&self, config: &Config) -> Builder {
        let settings = &config.settings;
        #[cfg_attr(not(feature = "qlog"), expect(unused_mut))]
        let mut protocol = settings.http3.protocol();
        #[cfg(feature = "qlog")]
        protocol.quic.qlog_dir.clone_from(&config.qlog_dir);
        let balancers = settings.proxy_protocol_from.clone();
        let mut builder = Server::builder(config.tls.clone())
            .workers(self.workers.len())
            .tcp(settings.tcp)
            .load_balancer_config(*settings.load_balancer_config)
            .proxy_protocol(move |peer| balancers.contains(peer))
            .protocol(protocol)
            .ailments(self.backends.ailments.clone())
            .extra_settings(self.announcement());
        if let Some(bytes) = settings.http3.connection_memory() {
            builder = builder.connection_memory(bytes);
        }
        if let Some(bytes) = settings.memory_budget() {
            builder = builder.memory_budget(bytes);
        }
        if let Some(id) = settings.edge_id {
            builder = builder.edge_id(id);
        }
        if let Some(network) = &config.network {
            builder = builder.on_network(network.clone(), config.listen);
        }
        builder
    }

    /// Call it before the process ends.
    pub(crate) async fn flush_spans(&self) {
        let spans = self.spans.lock().clone();
        if let Some((_, spans)) = spans {
            spans.flush().await;
        }
    }

    fn configure_spans(&self, config: &Config) -> Option<Spans> {
        let wanted = config.settings.otlp.as_ref().map(|otlp| otlp.as_ref());
        let mut current = self.spans.lock();
        if current.as_ref().map(|(settings, _)| settings) != wanted {
            *current = wanted.map(|settings| {
                let exporter = spans::exporter::build(&settings.endpoint.0, config.network.clone());
                let exporter = exporter.expect("the config's check has built one");
                (
                    settings.clone(),
                    Spans::start(exporter, settings.percent.0, self.metrics.spans_dropped.clone()),
                )
            });
        }
        current.as_ref().map(|(_, spans)| spans.clone())
    }

    /// Gives each worker its own routes and connections, over backends that all of them share.
    pub(crate) fn install_routes(&self, config: &Config) {
        let Self { workers, backends, rate_limits, disk, metrics, .. } = self;
        self.cache.set_routes(config);
        let backends = config.pools.iter().map(|(name, pool)| {
            (name.as_str(), backends.configure(name, pool, &metrics.backends, workers.len()))
        });
        let backends: BTreeMap<&str, Vec<_>> = backends.collect();
        let users = Vec::from_iter(config.routes.iter().map(|route| {
            Some(Arc::new(Users::new(
                self.key_rings.of(route.jwks.as_ref()?, config),
                route.settings.user.as_ref()?,
            )))
        }));
        let spans = self.configure_spans(config);
        for (index, worker) in workers.iter().enumerate() {
            let pools = backends.iter().map(|(&name, pools)| (name, pools[index].clone())).collect();
            let spool = Arc::new(Spool(disk.clone()));
            let live = Live {
                routes: Routes::new(config, &pools, &users, rate_limits, &spool, metrics),
                balancers: config.settings.forwarded_for_from.clone(),
                audience: Audience {
                    access_log: config.settings.access_log,
                    sends_id: config.settings.send_request_id,
                    spans: spans.clone(),
                },
            };
            let _old = std::mem::replace(&mut *worker.lock(), live);
        }
    }
}

async fn open_ledger(config: &Config, testimony: Option<Vec<Vec<u8>>>) -> Result<Ledger, StartError> {
    let witnesses = WitnessFolder::of_this_user();
    if witnesses.is_none() {
        tracing::warn!("this user has no state folder, so the edge keeps no witness; set LARKWIRE_WITNESS");
    }
    let start = larkwire_ledger::Start { witnesses, elder: testimony, is_unnamed: !config.names_ledger };
    Ok(Ledger::open_with(&config.ledger, ledger_options(config), &start).await?)
}

/// For a start that fails. A SQLite ledger that stays open would count as having ended uncleanly.
pub(crate) async fn leave_unused(ledger: &Ledger) {
    if ledger.is_available() {
        _ = ledger.close().await;
    }
}

pub(crate) fn ledger_options(config: &Config) -> larkwire_ledger::Options {
    let retention = *config.settings.key_retention;
    larkwire_ledger::Options { retention, max_response_bytes: MAX_STORED_BYTES, ..Default::default() }
}
