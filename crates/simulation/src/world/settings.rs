//! What a seed settles before anything runs, and the edge's file that follows from it.

use std::time::Duration;

use crate::draw::{below, one_in, pick, up_to};
use crate::world::caching::Caching;
use crate::world::net::Node;
use crate::world::users::KEY_FILE;
use crate::world::{gateway, sticky};

pub(crate) const SHARED_HOST: &str = "api.test";
/// Each of its users has keys of their own.
pub(crate) const PER_USER_HOST: &str = "users.test";
pub(crate) const SETTLE_PATH: &str = "/settle";

/// What holds for the whole fleet and the whole run. The backends really are as these say.
#[derive(Debug)]
pub(crate) struct Settings {
    pub(crate) phones: usize,
    pub(crate) backends: usize,
    pub(crate) shards: usize,
    /// The most that a packet takes from an edge to a backend.
    pub(crate) backend_distance: Duration,
    pub(crate) backend_scheme: &'static str,
    pub(crate) key_retention: Duration,
    /// Whether the shared host's payments and tiles have a `user`.
    pub(crate) checks_users: bool,
    pub(crate) backend_is_direct: bool,
    pub(crate) backend_deduplicates: bool,
    pub(crate) settling: Settling,
    pub(crate) caching: Caching,
    /// Whether routes have a [gateway]'s steps.
    pub(crate) has_steps: bool,
    /// Whether every edge has all backends in one [sticky] pool.
    pub(crate) is_sticky: bool,
    /// Its only faults are reloads, take-overs, renewals and rotations, which must fail nothing.
    pub(crate) is_gentle: bool,
}

/// Which edges have `settle_path`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Settling {
    /// The backends know nothing of it.
    Never,
    /// The backends keep the contract, and each start or reload turns the setting on or off.
    Sometimes,
    Always,
}

/// What one process of an edge keeps from its start to its end.
#[derive(Clone, Debug)]
pub(crate) struct Build {
    workers: usize,
    table_bytes: usize,
    blocked_streams: usize,
    is_standard: bool,
    memory_mib: usize,
    cache_kib: usize,
    drain_seconds: u64,
    secret_lines: &'static str,
}

/// What a reload may change.
#[derive(Debug)]
pub(crate) struct Rules {
    backends: Vec<usize>,
    has_health_path: bool,
    settles: bool,
    hedges: bool,
    reads_body_first: bool,
    head_seconds: u64,
    running_wait_millis: u64,
    /// The backend that has a pool of its own, and its percentage of the requests.
    canary: (usize, u32),
    requests_a_second: u32,
    /// With none, the limit is measured.
    max_waiting: Option<usize>,
    has_client_silence: bool,
    has_access_log: bool,
    steps: Option<u8>,
}

impl Settings {
    pub(crate) fn draw() -> Self {
        Self {
            phones: 2 + below(5),
            backends: 1 + below(3),
            shards: 1 + below(3),
            backend_distance: up_to(pick(&[1, 1, 30])),
            backend_scheme: pick(&["http", "h2c"]),
            key_retention: Duration::from_secs(pick(&[20, 86_400, 86_400, 86_400])),
            checks_users: one_in(2),
            backend_is_direct: one_in(3),
            backend_deduplicates: one_in(4),
            settling: pick(&[
                Settling::Never,
                Settling::Never,
                Settling::Sometimes,
                Settling::Always,
                Settling::Always,
            ]),
            caching: Caching::draw(),
            has_steps: one_in(2),
            is_sticky: one_in(4),
            is_gentle: one_in(10),
        }
    }

    pub(crate) fn checks_user_at(&self, host: &str) -> bool {
        self.checks_users || host == PER_USER_HOST
    }

    pub(crate) fn edge_file(&self, edge: usize, ledger: &str, build: &Build, rules: &Rules) -> String {
        let ledger = Vec::from_iter(ledger.lines());
        let Self { backend_scheme, backend_is_direct, backend_deduplicates, .. } = self;
        let Build {
            workers,
            table_bytes,
            blocked_streams,
            is_standard,
            memory_mib,
            cache_kib,
            drain_seconds,
            secret_lines,
        } = build;
        let Rules {
            hedges,
            reads_body_first,
            head_seconds,
            running_wait_millis,
            requests_a_second,
            max_waiting,
            ..
        } = rules;
        let listen = Node::Edge(edge).address();
        let retention = self.key_retention.as_secs();
        let url = |backend: &usize| format!("{backend_scheme}://{}", Node::Backend(*backend).address());
        let backends = Vec::from_iter(rules.backends.iter().map(url));
        let line_if = |is_on: bool, line: &str| if is_on { line.to_owned() } else { String::new() };
        let health_path = line_if(rules.has_health_path, "health_path = '/health'");
        let sticky = line_if(self.is_sticky, sticky::POOL_LINES);
        let reports = line_if(rules.has_access_log, "access_log = true\nmetrics_header = 'x-call'");
        let settle_path = line_if(rules.settles, &format!("settle_path = '{SETTLE_PATH}'"));
        let user = format!(
            "user = {{ jwks = '../{KEY_FILE}', any_audience = true{} }}",
            gateway::claim_header(rules.steps)
        );
        let user = |host| line_if(self.checks_user_at(host), &user);
        let [root_steps, tile_steps, payment_steps] =
            ["", "/tiles", "/payments"].map(|path| gateway::route_lines(rules.steps, path));
        let gateway = gateway::tables(rules.steps, SHARED_HOST);
        let client_silence = line_if(rules.has_client_silence, "client_silence = '4s'");
        let max_waiting = max_waiting.map(|most| format!("max_waiting = {most}")).unwrap_or_default();
        let purge_list = self.caching.top_lines();
        let caching = self.caching.route_lines(edge);
        let canary = url(&rules.canary.0);
        let every_route = format!(
            "pool = 'main'
            head_timeout = '{head_seconds}s'
            {client_silence}
            rate_limit = {{ requests = {requests_a_second}, per = '1s', by = 'connection' }}
            canary = [{{ pool = 'canary', percent = {}, shares_keys = true }}]",
            rules.canary.1
        );
        let payments = |host| {
            format!(
                "[[route]]
                host = '{host}'
                path = '/payments'
                {every_route}
                {payment_steps}
                require_key = true
                refused_statuses = [401]
                caller_headers = ['authorization']
                running_wait = '{running_wait_millis}ms'
                backend_reads_body_first = {reads_body_first}
                backend_is_direct = {backend_is_direct}
                backend_deduplicates = {backend_deduplicates}
                {settle_path}
                {}",
                user(host)
            )
        };
        format!(
            "listen = '{listen}'
            cert = '../cert.pem'
            key = '../key.pem'
            {secret_lines}
            {reports}
            edge_id = {edge}
            ledger = {ledger:?}
            key_retention = '{retention}s'
            workers = {workers}
            memory_budget = '{memory_mib}MiB'
            cache_budget = '{cache_kib}KiB'
            spool_dir = '.'
            spool_budget = '16MiB'
            drain_timeout = '{drain_seconds}s'
            {purge_list}
            [http3]
            table_bytes = {table_bytes}
            blocked_streams = {blocked_streams}
            standard = {is_standard}
            [pool.main]
            backends = {backends:?}
            {max_waiting}
            {health_path}
            {sticky}
            [pool.canary]
            backends = ['{canary}']
            [[route]]
            host = '{SHARED_HOST}'
            {root_steps}
            hedge = {hedges}
            {every_route}
            [[route]]
            host = '{SHARED_HOST}'
            path = '/tiles'
            {tile_steps}
            {caching}
            hedge = {hedges}
            {every_route}
            {}
            {}
            {}
            {gateway}",
            user(SHARED_HOST),
            payments(SHARED_HOST),
            payments(PER_USER_HOST),
        )
    }
}

impl Build {
    pub(crate) fn draw(secret_lines: &'static str) -> Self {
        Self {
            secret_lines,
            workers: pick(&[1, 1, 2, 3]),
            table_bytes: pick(&[0, 512, 4096, 16_384, 16_384]),
            blocked_streams: pick(&[0, 2, 16, 512]),
            is_standard: one_in(4),
            memory_mib: pick(&[4, 12, 64, 1024]),
            cache_kib: pick(&[1024, 65_536]),
            drain_seconds: pick(&[2, 10, 30]),
        }
    }

    pub(crate) fn blocked_streams(&self) -> usize {
        self.blocked_streams
    }

    pub(crate) fn decoder_memory_bound(&self) -> usize {
        let mut protocol = larkwire_h3::Config::server();
        protocol.headers.table_bytes = self.table_bytes;
        protocol.headers.blocked_streams = self.blocked_streams;
        protocol.decoder_memory_bound()
    }
}

impl Rules {
    pub(crate) fn draw(settings: &Settings) -> Self {
        let surely = below(settings.backends);
        Self {
            backends: (0..settings.backends)
                .filter(|backend| settings.is_sticky || *backend == surely || !one_in(4))
                .collect(),
            has_health_path: one_in(2),
            settles: match settings.settling {
                Settling::Never => false,
                Settling::Sometimes => one_in(2),
                Settling::Always => true,
            },
            hedges: one_in(2),
            reads_body_first: one_in(2),
            head_seconds: pick(&[3, 10, 60]),
            running_wait_millis: pick(&[100, 5000]),
            canary: (below(settings.backends), if settings.is_sticky { 0 } else { pick(&[0, 0, 30]) }),
            requests_a_second: pick(&[2, 1000, 1000, 1000]),
            steps: settings.has_steps.then(|| pick(&[1, 2])),
            has_client_silence: one_in(3),
            has_access_log: one_in(2),
            max_waiting: pick(&[Some(4), None, None]),
        }
    }
}
