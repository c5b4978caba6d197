//! The last phase: every answer, whoever made it, is dated, counted and logged here.

use std::sync::Arc;
use std::time::Instant;

use http::request::Parts;
use http::{Method, Response, Uri};
use http_body::Body as _;
use larkwire::payment::{STAMP, Verdict};
use larkwire::server::Peer;
use larkwire::whole_writes::{FLAG, OVER, STREAM, UPLOAD};
use larkwire::{Body, Timeouts};

use crate::head::{Flow, Head};
use crate::headers;
use crate::metrics::Metrics;
use crate::payments::Payments;
use crate::refusal::{Answer, Refusal};
use crate::routes::Route;

/// What is kept of a request until it is answered.
pub(super) struct Visit {
    started: Instant,
    route: Option<Arc<Route>>,
    /// How a write crossed the edge, which its client is told.
    write: Option<Flow>,
    logged: Option<Box<(Peer, Method, Uri)>>,
}

impl Visit {
    pub(super) fn begin(route: Option<Arc<Route>>) -> Self {
        Self { started: Instant::now(), route, write: None, logged: None }
    }

    /// Notes how the request will cross the edge.
    pub(super) fn forward(&mut self, head: &Head) {
        if !head.method.is_safe() {
            self.write = Some(head.flow);
        }
    }

    /// Gives it a line in the access log.
    pub(super) fn log(&mut self, peer: Peer, request: &Parts) {
        self.logged = Some(Box::new((peer, request.method.clone(), request.uri.clone())));
    }

    pub(super) fn finish(&self, answer: Answer, payments: &Payments, metrics: &Metrics) -> Response<Body> {
        let reason = answer.as_ref().err().map(|refusal| refusal.reason);
        let mut response = answer.unwrap_or_else(|refusal| refuse(refusal, payments, metrics));
        headers::date(response.headers_mut());
        if reason.is_none() {
            response.headers_mut().extend(self.write.map(|flow| match flow {
                Flow::Whole => (UPLOAD, OVER),
                Flow::Stream => (STREAM, FLAG),
            }));
        }
        let status = response.status();
        let waited = self.started.elapsed();
        if let Some(route) = &self.route {
            route.meter.record(status, waited);
            let timeouts =
                Timeouts { head: route.rules.head_timeout(), body_stall: *route.rules.body_timeout };
            response.extensions_mut().get_or_insert(timeouts);
        }
        if let Some((peer, method, uri)) = self.logged.as_deref() {
            // The query is left out, as it often holds a token.
            tracing::info!(
                target: "access",
                peer = %peer.addr,
                protocol = ?peer.protocol,
                method = method.as_str(),
                host = uri.host(),
                path = uri.path(),
                status = status.as_u16(),
                verdict = Verdict::from_headers(response.headers()).map(Verdict::as_str),
                reason,
                bytes = response.body().size_hint().exact(),
                head_us = waited.as_micros() as u64,
            );
        }
        response
    }
}

fn refuse(refusal: Refusal, payments: &Payments, metrics: &Metrics) -> Response<Body> {
    metrics.refused(refusal);
    let mut response = Response::from(refusal);
    if refusal.verdict == Verdict::Stale
        && let Some(stamp) = payments.stamp()
    {
        response.headers_mut().insert(STAMP, stamp.into());
    } else if refusal == Refusal::LEDGER_DOWN {
        payments.add_slots(response.headers_mut());
    }
    response
}
