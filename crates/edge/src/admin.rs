//! Metrics, health, readiness and purges, over plain HTTP on the admin address.

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use http::header::{AUTHORIZATION, CONNECTION, CONTENT_TYPE};
use http::{HeaderValue, Method, Request, Response, StatusCode};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::net::sockopt::set_socket_reuseport;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::backend::Health;
use crate::cache::{Scope, is_prefix, purged_host};
use crate::log::Log;
use crate::metrics::Snapshot;
use crate::running::Running;

const PURGE_FORM: &str =
    "send POST /purge?prefix=/PATH, with no wildcard, and add &host=NAME for one host alone\n";
const PURGE_AGAIN: &str =
    "not purged: another edge has taken over, and has not confirmed it. Send it again on a new connection\n";
const PASS_ON_LIMIT: Duration = Duration::from_secs(10);
const PURGE_CREDENTIAL: &str = "send `authorization: Bearer TOKEN` with the token in `purge_token_file`, or if none is set purge over loopback\n";

/// Keeps the old edge's listener, unless another address is `wanted`.
///
/// If that address covers the old one, the old listener comes second. It gets its connections for as long as it is open.
pub(crate) async fn listen(
    wanted: SocketAddr,
    inherited: Option<std::net::TcpListener>,
) -> io::Result<(TcpListener, Option<TcpListener>)> {
    let Some(inherited) = inherited else { return Ok((TcpListener::bind(wanted).await?, None)) };
    let inherited = TcpListener::from_std(inherited)?;
    let held = inherited.local_addr()?;
    if held.ip() == wanted.ip() && [0, held.port()].contains(&wanted.port()) {
        return Ok((inherited, None));
    }
    match TcpListener::bind(wanted).await {
        Err(error) if error.kind() == io::ErrorKind::AddrInUse && held.port() == wanted.port() => {}
        bound => return Ok((bound?, None)),
    }
    // The port is shared only for this moment, or an unrelated edge could join it and take some of the purges.
    set_socket_reuseport(&inherited, true)?;
    let listener = bind_beside(wanted);
    set_socket_reuseport(&inherited, false)?;
    Ok((listener?, wanted.ip().is_unspecified().then_some(inherited)))
}

fn bind_beside(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_reuseport(true)?;
    socket.bind(address)?;
    let listener = socket.listen(1024)?;
    set_socket_reuseport(&listener, false)?;
    Ok(listener)
}

/// Accepts `until` then, and goes on serving the connections that it has.
pub(crate) async fn serve(listener: Arc<TcpListener>, edge: Arc<Running>, until: CancellationToken) {
    let mut connections = JoinSet::new();
    while let Some(accepted) = until.run_until_cancelled(listener.accept()).await {
        let Ok((stream, peer)) = accepted else {
            // Most likely the process is out of file descriptors, so trying again at once would spin.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let edge = edge.clone();
        let Ok(here) = stream.local_addr() else { continue };
        let service = service_fn(move |request| respond(request, peer.ip(), here, edge.clone()));
        connections.spawn(
            http1::Builder::new().timer(TokioTimer::new()).serve_connection(TokioIo::new(stream), service),
        );
        while connections.try_join_next().is_some() {}
    }
    drop(listener);
    while connections.join_next().await.is_some() {}
}

async fn respond(
    request: Request<Incoming>,
    peer: IpAddr,
    here: SocketAddr,
    edge: Arc<Running>,
) -> Result<Response<String>, Infallible> {
    let (status, text) = match request.uri().path() {
        "/metrics" => (StatusCode::OK, metrics(&edge).await),
        "/health" => (StatusCode::OK, "alive\n".into()),
        // The ledger and the backends take no part. Every edge shares them, so their outage would take
        // the whole fleet out of the load balancer, and with it the traffic that still works.
        "/ready" if edge.is_stopping() => (StatusCode::SERVICE_UNAVAILABLE, "draining\n".into()),
        "/ready" => (StatusCode::OK, "ready\n".into()),
        "/purge" if request.method() != Method::POST => (StatusCode::METHOD_NOT_ALLOWED, PURGE_FORM.into()),
        "/purge" if !edge.purgers.lock().admit(peer, request.headers()) => {
            (StatusCode::FORBIDDEN, PURGE_CREDENTIAL.into())
        }
        "/purge" => match purge_scope(request.uri().query().unwrap_or_default()) {
            Some(scope) => match edge.parts.cache.purge(scope).await {
                Some(count) => (StatusCode::OK, format!("purged {count}\n")),
                None => match timeout(PASS_ON_LIMIT, pass_on(&request, here)).await {
                    Ok(Some(answer)) => (StatusCode::OK, answer),
                    _ => (StatusCode::SERVICE_UNAVAILABLE, PURGE_AGAIN.into()),
                },
            },
            None => (StatusCode::BAD_REQUEST, PURGE_FORM.into()),
        },
        _ => (StatusCode::NOT_FOUND, "try /metrics, /health, /ready or /purge\n".into()),
    };
    let mut response = Response::new(text);
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(prometheus::TEXT_FORMAT));
    if edge.yielded.is_cancelled() {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    Ok(response)
}

/// Repeats a purge at the address that it came to, where the new edge listens now. Gives that edge's confirmation.
async fn pass_on(purge: &Request<Incoming>, address: SocketAddr) -> Option<String> {
    let mut request = format!("POST {} HTTP/1.0\r\n", purge.uri().path_and_query()?);
    if let Some(credential) = purge.headers().get(AUTHORIZATION) {
        request += &format!("authorization: {}\r\n", credential.to_str().ok()?);
    }
    let mut stream = TcpStream::connect(address).await.ok()?;
    stream.write_all((request + "\r\n").as_bytes()).await.ok()?;
    let mut answer = String::new();
    stream.take(1024).read_to_string(&mut answer).await.ok()?;
    let (_, body) = answer.split_once("\r\n\r\n")?;
    body.starts_with("purged ").then(|| body.into())
}

fn purge_scope(query: &str) -> Option<Scope> {
    let mut scope = Scope { host: None, prefix: Vec::new() };
    for pair in query.split('&') {
        let (name, value) = pair.split_once('=')?;
        let value: Vec<u8> = percent_encoding::percent_decode_str(value).collect();
        match name {
            "prefix" if scope.prefix.is_empty() => scope.prefix = value,
            "host" if scope.host.is_none() => {
                scope.host = Some(purged_host(str::from_utf8(&value).ok()?).ok()?)
            }
            _ => return None,
        }
    }
    is_prefix(&scope.prefix).then_some(scope)
}

async fn metrics(edge: &Running) -> String {
    let snapshot = Snapshot::default();
    let ledger = &edge.parts.payments.ledger;
    let is_up = edge.parts.payments.terms.is_paying();
    snapshot.gauge("larkwire_ledger_up", "Whether no payment is refused for the ledger's sake", is_up.into());
    let shards =
        snapshot.gauges("larkwire_ledger_shard_up", "Whether one shard of the ledger commits", &["shard"]);
    for (shard, is_up) in ledger.shards_available().into_iter().enumerate() {
        shards.with_label_values(&[shard.to_string()]).set(is_up.into());
    }
    let lag = ledger.clock_lag().as_secs_f64();
    snapshot.gauge("larkwire_ledger_clock_lag_seconds", "How long the ledger's clock has stood still", lag);
    snapshot.gauge("larkwire_draining", "Whether the edge is stopping", edge.is_stopping().into());
    let started = edge.started.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
    snapshot.gauge("larkwire_start_timestamp_seconds", "When this process began to serve", started);
    if let Some(identity) = ledger.identity() {
        let info = snapshot.gauges("larkwire_ledger_info", "The ledger's identity", &["id"]);
        info.with_label_values(&[format!("{identity:016x}")]).set(1);
    }
    // A scrape matters most when the ledger is stuck, so it does not wait for long.
    if let Some(count) = ledger.latest_count_in_doubt(Duration::from_secs(1)).await {
        snapshot.gauge(
            "larkwire_payments_in_doubt",
            "Keys in the whole ledger that await their backend's word or an operator",
            count as f64,
        );
    }
    snapshot.counter("larkwire_log_lines_dropped_total", "Lines that the log did not take", Log::dropped());
    snapshot.gauge("larkwire_spool_bytes", "What bodies take on disk", edge.parts.disk.used() as f64);
    snapshot.gauge(
        "larkwire_spool_budget_bytes",
        "The most that they may take",
        edge.parts.disk.budget() as f64,
    );
    edge.parts.payments.terms.report_settling(&snapshot);
    edge.parts.cache.report(&snapshot);
    edge.parts.key_rings.report(&snapshot);
    edge.parts.directory.report(&snapshot);
    snapshot.add_setup(&edge.setup.lock());
    snapshot.add_transport(&edge.server.stats());
    read_workers(edge, &snapshot);
    edge.parts.metrics.render(&snapshot)
}

fn read_workers(edge: &Running, snapshot: &Snapshot) {
    let gauges = |name, help| snapshot.gauges(name, help, &["pool", "backend"]);
    let up = gauges("larkwire_backend_up", "Whether a backend is in its pool");
    let waiting = gauges("larkwire_backend_waiting", "Requests with no response head yet");
    let open = gauges("larkwire_backend_open", "Requests whose response has not ended");
    for live in &edge.parts.workers {
        let routes: Vec<_> = live.lock().routes.iter().cloned().collect();
        routes.iter().for_each(|route| route.meter.flush());
    }
    let members = snapshot.gauges(
        "larkwire_pool_backends",
        "Backends that a pool's list, file and names give",
        &["pool"],
    );
    let failing = snapshot.gauges(
        "larkwire_pool_lookups_failing",
        "Names and files whose last good answer is in use",
        &["pool"],
    );
    for pool in edge.parts.backends.rosters() {
        let present = pool.members();
        members.with_label_values(&[&pool.name]).set(present.len() as i64);
        failing.with_label_values(&[&pool.name]).set(pool.failing_sources() as i64);
        for backend in present.iter().map(|member| &member.backend) {
            up.with_label_values(&[&pool.name, &backend.name]).set((backend.health() == Health::Up).into());
        }
        for upstream in present.iter().chain(&pool.leavers()).flat_map(|member| &member.upstreams) {
            let labels = [&pool.name, &upstream.backend.name];
            upstream.flush_counts();
            waiting.with_label_values(&labels).add(upstream.waiting() as i64);
            open.with_label_values(&labels).add(upstream.open() as i64);
        }
    }
}
