//! The HTTP/1.1 connections that stand in for one that carries many requests.

use std::sync::{Arc, Weak};
use std::time::Duration;

use http::header::{CONTENT_LENGTH, HOST};
use http::{HeaderValue, Method, Request, Uri};
use http_body_util::BodyExt;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::errors::{from_hyper, from_unsent, unsent};
use super::flushes::{self, Flushes, Waiter};
use super::liveness::OpenRequest;
use super::{Answer, Dialer, Stream};
use crate::client::moment::Moment;
use crate::rewritten::Rewritten;
use crate::{Body, Error, ErrorKind, semantics};

/// How many idle connections are kept.
const MAX_IDLE: usize = 8;
/// hyper sets room aside for the most fields that it is to take, for each response.
const MAX_FIELDS: usize = 8192;
/// A write takes no connection that has rested for longer. Its server may have closed it, unseen by a process that was
/// suspended or with the news still on its way, and the write would end in doubt.
const LONGEST_REST: Duration = Duration::from_secs(1);

type Connection = (SendRequest<Body>, Weak<Waiter>);

pub(super) struct Http1 {
    /// Each with the start of its rest, and the latest last.
    idle: Arc<Mutex<Vec<(Connection, Moment)>>>,
}

impl Http1 {
    pub(super) async fn start(stream: Stream, dialer: &Dialer) -> Result<Self, Error> {
        Ok(Self { idle: Arc::new(Mutex::new(vec![(handshake(stream, dialer).await?, Moment::now())])) })
    }

    /// Waits for a connection that can take a request.
    pub(super) async fn place(&self, is_read: bool, dialer: &Dialer) -> Result<Connection, Error> {
        let reused = {
            let mut idle = self.idle.lock();
            idle.retain(|((sender, _), _)| !sender.is_closed());
            idle.pop_if(|(_, rested)| is_read || rested.elapsed() <= LONGEST_REST)
        };
        let (mut sender, waiter) = match reused {
            Some((reused, _)) => reused,
            None => {
                handshake(dialer.dial(None).await.inspect_err(|_| dialer.going_away.cancel())?, dialer)
                    .await?
            }
        };
        sender.ready().await.map_err(|error| unsent(ErrorKind::ConnectionLost, error))?;
        Ok((sender, waiter))
    }

    pub(super) async fn exchange(
        &self,
        (mut sender, waiter): Connection,
        mut request: Request<Body>,
        open: OpenRequest,
    ) -> Result<Answer, Error> {
        to_origin_form(&mut request);
        let is_head = request.method() == Method::HEAD;
        let (tell, written) = oneshot::channel();
        let request = request.map(|body| flushes::tell_when_written(body, waiter.clone(), tell));
        let response = sender.try_send_request(request).await.map_err(from_unsent)?;
        // gunicorn sends a body all the same, which the next request would take for its response.
        let body_may_stray = semantics::is_bodiless(is_head, response.status())
            && response.headers().get(CONTENT_LENGTH).and_then(semantics::number) != Some(0);
        let idle = Arc::downgrade(&self.idle);
        tokio::spawn(async move {
            // It is ready again once the request has been written, and the response read, to their ends.
            if let (Ok(()), Some(idle)) = (sender.ready().await, idle.upgrade())
                && !body_may_stray
            {
                let mut idle = idle.lock();
                if idle.len() == MAX_IDLE {
                    idle.remove(0);
                }
                idle.push(((sender, waiter), Moment::now()));
            }
            drop(open);
        });
        // A server that declines the rest by closing cannot be told from one that failed. The kernel sends what it has.
        let delivered = Box::pin(async move { written.await.is_ok() });
        Ok((response.map(|body| Body::new(body.map_err(from_hyper))), delivered))
    }
}

async fn handshake(stream: Stream, dialer: &Dialer) -> Result<Connection, Error> {
    let flushes = Flushes::default();
    let waiter = Arc::downgrade(&flushes.0);
    let started = http1::Builder::new()
        .max_headers(dialer.most_fields.min(MAX_FIELDS))
        .handshake(TokioIo::new(Rewritten::new(stream, flushes)))
        .await;
    let (sender, connection) = started.map_err(|error| unsent(ErrorKind::Connect, error))?;
    tokio::spawn(dialer.closing.clone().run_until_cancelled_owned(connection));
    Ok((sender, waiter))
}

/// Moves the authority from the URI to `Host` (RFC 9112 section 3.2.1).
fn to_origin_form(request: &mut Request<Body>) {
    let uri = std::mem::take(request.uri_mut()).into_parts();
    if let Some(host) = uri.authority.and_then(|authority| HeaderValue::from_str(authority.as_str()).ok()) {
        request.headers_mut().insert(HOST, host);
    }
    *request.uri_mut() = uri.path_and_query.map(Uri::from).unwrap_or_default();
}
