//! A backend for HTTP/1.1 and h2c that writes down each request and its answer before it sends the answer.

use std::collections::HashMap;
use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::{HeaderValue, Request, Response, Version};
use http_body::Frame;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use hyper_util::server::graceful::GracefulShutdown;
use larkwire::{Body, BoxError};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

use crate::attempts::Attempts;
use crate::files::Versions;
use crate::mailbox;
use crate::record::{fields, now, sha256};

const PIECE: usize = 4000;
/// How long after an early answer the body is read.
const LATE: Duration = Duration::from_millis(1500);

const EVENT_BYTES: usize = 2000;

static IS_SLOW: AtomicBool = AtomicBool::new(false);

/// Serves until SIGTERM, and then finishes what it has begun. After SIGUSR1 it takes five times as long, and 100 ms more.
/// `window` is that of each HTTP/2 stream. With `attempts`, payments keep the contract of settling.
pub(crate) async fn serve(
    address: &str,
    record: &str,
    window: u32,
    attempts: Option<Attempts>,
) -> Result<(), BoxError> {
    let attempts = attempts.map(Arc::new);
    let record = Arc::new(File::options().create(true).append(true).open(record)?);
    let mut stop = signal(SignalKind::terminate())?;
    let mut slow_down = signal(SignalKind::user_defined1())?;
    let listener = TcpListener::bind(address).await?;
    let open = GracefulShutdown::new();
    loop {
        let socket = tokio::select! {
            accepted = listener.accept() => accepted?.0,
            _ = stop.recv() => break,
            _ = slow_down.recv() => {
                IS_SLOW.store(true, Relaxed);
                continue;
            }
        };
        socket.set_nodelay(true).ok();
        let record = record.clone();
        let attempts = attempts.clone();
        let service =
            hyper::service::service_fn(move |request| answer(request, record.clone(), attempts.clone()));
        let mut builder = auto::Builder::new(TokioExecutor::new());
        builder.http2().initial_stream_window_size(window);
        tokio::spawn(open.watch(builder.serve_connection(TokioIo::new(socket), service).into_owned()));
    }
    drop(listener);
    open.shutdown().await;
    Ok(())
}

/// Lines with the same `run` add to each other.
fn write(mut record: &File, line: &Value) -> std::io::Result<()> {
    record.write_all(format!("{line}\n").as_bytes())
}

/// The header `x-plan` says what to do: see `Plan` in `checks/audit/record.py`.
/// With `x-cache-control`, the response has that `cache-control`, varies by language, sets no cookie
/// and has a type that an edge may compress. With `x-file`, it has versions.
async fn answer(
    request: Request<Incoming>,
    record: Arc<File>,
    attempts: Option<Arc<Attempts>>,
) -> Result<Response<Body>, BoxError> {
    let (head, body) = request.into_parts();
    if head.uri.path().contains("/offers/") {
        return mailbox::offers(head.uri.path(), &head.headers);
    }
    if let Some(attempts) = &attempts
        && head.uri.path().ends_with("/settle")
    {
        return attempts.settle(&head.headers);
    }
    let Some(plan) = head.headers.get("x-plan") else { return Ok(Response::new(Body::empty())) };
    let plan: HashMap<String, u64> = serde_json::from_slice(plan.as_bytes())?;
    let (received, unread) = match plan["eager"] {
        0 => (Some(sha256(&body.collect().await?.to_bytes())), None),
        _ => (None, Some(body)),
    };

    let mut hasher = DefaultHasher::new();
    head.headers.get("x-call").hash(&mut hasher);
    let file = head.headers.get("x-file").map(|it| serde_json::from_slice::<Versions>(it.as_bytes()));
    let file = file.transpose()?;
    file.as_ref().map(Versions::current).hash(&mut hasher);
    let (call, run) = (hasher.finish(), rand::random::<u64>());
    let mut body = vec![0; plan["size"] as usize];
    let (same, fresh) = body.split_at_mut(plan["same"].min(plan["size"]) as usize);
    StdRng::seed_from_u64(call).fill_bytes(same);
    StdRng::seed_from_u64(run).fill_bytes(fresh);
    // A take-over may end a read's event stream after any whole event.
    let mut whole_events = Vec::new();
    if plan["events"] == 1 && head.method == http::Method::GET {
        for event in body.chunks_exact_mut(EVENT_BYTES) {
            event.iter_mut().for_each(|byte| *byte = b'a' + *byte % 26);
            event[EVENT_BYTES - 2..].fill(b'\n');
        }
        whole_events.extend((0..body.len()).step_by(EVENT_BYTES).map(|end| sha256(&body[..end])));
    }

    let refused = head.headers.get("authorization").is_some_and(|token| token == "Bearer expired");
    let mut response = Response::builder()
        .status(if refused { 401 } else { plan["status"] as u16 })
        .header(
            "content-type",
            if plan["events"] == 1 { "text/event-stream" } else { "application/octet-stream" },
        )
        .header("set-cookie", format!("a={call:x}; Path=/"))
        .header("set-cookie", format!("b={}", call % 7))
        .header("x-raw", HeaderValue::from_bytes(&[b'<', 0x80 | call as u8, b'\t', b'>'])?)
        .header("x-empty", "")
        .header("etag", format!("\"{:020}\"", call / 3));
    if plan["named"] == 1 {
        response = response.header("x-run", format!("{run:016X}"));
    }
    if (300..400).contains(&plan["status"]) {
        response = response.header("location", format!("/receipts/{call:x}"));
    }
    let unframed = plan["unframed"] == 1 && !refused && head.version == Version::HTTP_11;
    if unframed {
        response = response.version(Version::HTTP_10);
    } else if plan["chunked"] == 0 {
        response = response.header("content-length", body.len());
    }
    let mut response = response.body(())?;
    if let Some(control) = head.headers.get("x-cache-control") {
        let headers = response.headers_mut();
        headers.remove("set-cookie");
        headers.insert("content-type", HeaderValue::from_static("application/x-protobuf"));
        headers.insert("cache-control", control.clone());
        headers.insert("vary", HeaderValue::from_static("accept-language"));
    }
    if let Some(file) = file {
        file.cut(&head.headers, &mut response, &mut body)?;
    }

    let text = |name| head.headers.get(name).and_then(|value| value.to_str().ok());
    let mut line = json!({
        "run": run, "at": now(), "host": head.uri.host().or(text("host")), "unframed": unframed,
        "call": text("x-call"), "send": text("x-attempt"), "key": text("idempotency-key"), "refused": refused,
        "method": head.method.as_str(), "target": head.uri.path_and_query().map(|target| target.as_str()),
        "headers": fields(&head.headers), "body": received, "broken": plan["broken"] == 1,
        "whole_events": whole_events,
        "answer": { "status": response.status().as_u16(), "headers": fields(response.headers()), "body": sha256(&body) },
    });
    match (attempts, text("larkwire-attempt")) {
        (Some(attempts), Some(attempt)) if !refused => {
            // Until its row is in, a question voids the attempt.
            sleep(Duration::from_millis(plan["wait"])).await;
            line["at"] = now().into();
            line["finished"] = now().into();
            line["saved"] = hex::encode(&body).into();
            if !attempts.insert(attempt, &format!("{line}\n"))? {
                return Ok(Response::builder().status(409).body(Body::empty())?);
            }
            response.headers_mut().insert("larkwire-result", attempt.parse()?);
        }
        _ => write(&record, &line)?,
    }

    let wait = plan["wait"] + if run % 4 == 0 { plan["straggle"] } else { 0 };
    sleep(Duration::from_millis(if IS_SLOW.load(Relaxed) { 5 * wait + 100 } else { wait })).await;
    match (unread, plan["eager"]) {
        (Some(body), 2) => _ = body.collect().await?,
        (Some(body), 3) => _ = tokio::spawn(read_late(body, run, record.clone())),
        _ => {}
    }
    let mut pieces: Vec<Result<_, BoxError>> =
        body.chunks(PIECE).map(|piece| Ok(Frame::data(Bytes::copy_from_slice(piece)))).collect();
    if plan["broken"] == 1 {
        pieces.truncate(pieces.len() / 2);
        pieces.push(Err("broken off, as planned".into()));
    }
    let gap = Duration::from_millis(plan["gap"]);
    let (count, is_keyed) = (pieces.len(), text("idempotency-key").is_some());
    let paced = stream::iter(pieces).enumerate().then(move |(index, piece)| {
        let record = record.clone();
        async move {
            if !gap.is_zero() {
                sleep(gap).await;
            }
            if is_keyed && index + 1 == count && piece.is_ok() {
                write(&record, &json!({ "run": run, "finished": now() }))?;
            }
            piece
        }
    });
    Ok(response.map(|()| Body::new(http_body_util::StreamBody::new(paced))))
}

async fn read_late(body: Incoming, run: u64, record: Arc<File>) -> Result<(), BoxError> {
    sleep(LATE).await;
    let body = sha256(&body.collect().await?.to_bytes());
    Ok(write(&record, &json!({ "run": run, "body": body }))?)
}
