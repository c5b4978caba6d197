//! The access log: one line for each request, when it ends in any way.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::{Method, StatusCode, Uri};
use http_body::{Body as _, Frame, SizeHint};
use larkwire_runtime::payment::{VERDICT, Verdict};
use larkwire_runtime::{Body, Error, message};
use larkwire_server::{Allowance, Peer, Protocol, RequestHead};

use crate::fields::Fields;
use crate::outgoing::Outgoing;
use crate::trail::Trail;

/// It is written when it is dropped.
pub(super) struct Line {
    started: Instant,
    peer: Peer,
    allowance: Allowance,
    method: Method,
    uri: Uri,
    trace_id: Option<String>,
    pub(super) trail: Trail,
    head: Option<ResponseHead>,
    bytes: u64,
    end: End,
}

struct ResponseHead {
    status: StatusCode,
    verdict: Option<Verdict>,
    reason: Option<&'static str>,
    waited: Duration,
}

#[derive(Clone, Copy)]
enum End {
    Whole,
    /// The backend's response broke off.
    Cut,
    /// The client cancelled the request, stopped reading or went away, or else the edge closed its connection.
    Abandoned,
}

struct Logged {
    body: Body,
    line: Box<Line>,
}

impl Line {
    pub(super) fn begin(peer: Peer, request: &RequestHead) -> Box<Self> {
        Box::new(Self {
            started: Instant::now(),
            peer,
            allowance: request.allowance.clone(),
            method: request.method.clone(),
            uri: request.uri.clone(),
            trace_id: request.fields.first_value("traceparent").and_then(trace_id),
            trail: Trail::default(),
            head: None,
            bytes: 0,
            end: End::Abandoned,
        })
    }

    /// The line lasts for as long as the response's body. `reason` is that of a refusal.
    pub(super) fn follow(mut self: Box<Self>, response: Outgoing, reason: Option<&'static str>) -> Outgoing {
        let verdicts =
            message::header_map_of(response.head.fields().filter(|it| it.name == VERDICT.as_str()));
        let verdict = verdicts.ok().and_then(|verdicts| Verdict::from_headers(&verdicts));
        let status = response.head.status();
        self.head = Some(ResponseHead { status, verdict, reason, waited: self.started.elapsed() });
        if response.body.is_end_stream() || self.method == Method::HEAD {
            self.end = End::Whole;
            return response;
        }
        // HTTP/3 takes such a body with its head.
        if let Some(whole) = response.body.as_bytes()
            && self.peer.protocol == Protocol::Http3
        {
            self.bytes = whole.len() as u64;
            self.end = End::Whole;
            return response;
        }
        response.map_body(|body| Body::new(Logged { body, line: self }))
    }
}

/// Of W3C Trace Context: the 32 digits after the version.
fn trace_id(traceparent: &[u8]) -> Option<String> {
    let id = str::from_utf8(traceparent).ok()?.split('-').nth(1)?;
    (id.len() == 32 && id.bytes().all(|byte| byte.is_ascii_hexdigit())).then(|| id.into())
}

impl Drop for Line {
    fn drop(&mut self) {
        let head = self.head.as_ref();
        // The query is left out, as it often holds a token.
        tracing::info!(
            target: "access",
            peer = %self.peer.addr,
            protocol = ?self.peer.protocol,
            method = self.method.as_str(),
            host = self.uri.host(),
            path = self.uri.path(),
            trace_id = self.trace_id.as_deref(),
            backend = self.trail.backend().as_deref(),
            status = head.map(|head| head.status.as_u16()),
            verdict = head.and_then(|head| head.verdict).map(Verdict::as_str),
            reason = head.and_then(|head| head.reason),
            bytes = self.bytes,
            head_us = head.map(|head| head.waited.as_micros() as u64),
            whole_us = self.started.elapsed().as_micros() as u64,
            end = match self.end {
                End::Whole => "whole",
                End::Cut => "cut",
                End::Abandoned if self.allowance.is_cut_off() => "closed",
                End::Abandoned => "abandoned",
            },
        );
    }
}

impl http_body::Body for Logged {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx));
        if let Some(Ok(frame)) = &frame {
            self.line.bytes += frame.data_ref().map_or(0, |data| data.len() as u64);
        }
        match (&frame, self.line.end) {
            (Some(Err(_)), _) | (_, End::Cut) => self.line.end = End::Cut,
            // A sender that knows the length may ask for no more.
            (Some(Ok(_)), _) if !self.body.is_end_stream() && self.body.size_hint().exact() != Some(0) => {}
            _ => self.line.end = End::Whole,
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
