//! Follows a request to its end, whatever that is, and then has its [`Record`] written.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http::Method;
use http_body::{Body as _, Frame, SizeHint};
use larkwire_runtime::driver::now;
use larkwire_runtime::payment::{VERDICT, Verdict};
use larkwire_runtime::{Body, Error, message};
use larkwire_server::{Allowance, Hold, Peer, Protocol, Receipt, RequestHead};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::admission;
use crate::fields::Fields;
use crate::head::Head;
use crate::outgoing::Outgoing;
use crate::record::{Answered, Delivery, End, Record};
use crate::routes::Route;
use crate::spans::{Spans, Traced};
use crate::trace_context::{TRACEPARENT, TraceParent};
use crate::trail::Trail;

const REQUEST_ID: &str = "x-request-id";
const LONGEST_ID: usize = 128;
/// A host and path of up to this are within what a stream's own state is taken to hold.
const SHORT_TEXT: usize = 256;

/// Who is told of requests.
#[derive(Default)]
pub(crate) struct Audience {
    pub(crate) access_log: bool,
    /// Whether backends are given each request's ID.
    pub(crate) sends_id: bool,
    pub(crate) spans: Option<Spans>,
}

/// The edge's part in a request. Dropping it ends that.
pub(super) struct Line {
    entry: Arc<Entry>,
    allowance: Allowance,
    trail: Trail,
    sends_id: bool,
    bytes: u64,
    end: End,
}

/// It is written once both its [`Line`] and the response's stream have let go of it.
struct Entry(Mutex<Option<Unwritten>>);

struct Unwritten {
    record: Record,
    is_logged: bool,
    traced: Option<Traced>,
    /// The metrics' own receipt.
    series: Option<Arc<dyn Receipt>>,
    /// A record outlasts its request's own memory, for as long as its client withholds the acknowledgement.
    _memory: Option<Hold>,
}

struct Logged {
    body: Body,
    line: Box<Line>,
}

impl Audience {
    pub(super) fn is_empty(&self) -> bool {
        !self.access_log && !self.sends_id && self.spans.is_none()
    }
}

impl Line {
    /// Gives none for a request that is not to be logged, traced or named.
    pub(super) fn begin(
        audience: &Audience,
        peer: Peer,
        request: &RequestHead,
        route: Option<&Route>,
    ) -> Option<Box<Self>> {
        let parent = request.fields.only(TRACEPARENT).and_then(TraceParent::read);
        let traced = audience.spans.as_ref().and_then(|spans| spans.sample(parent));
        if !audience.access_log && !audience.sends_id && traced.is_none() {
            return None;
        }
        let record = Record {
            id: request_id(request),
            trace_id: traced.as_ref().map(Traced::for_backend).or(parent).map(|parent| parent.trace_id),
            route: if traced.is_some() { route.map(|route| route.rules.name()) } else { None },
            peer: peer.addr,
            protocol: peer.protocol,
            method: request.method.clone(),
            host: request.uri.host().map(str::to_owned),
            path: request.uri.path().to_owned(),
            arrived: request.arrived,
            queued: now().saturating_duration_since(request.arrived),
            walked: Default::default(),
            head: None,
            bytes: 0,
            whole: Duration::ZERO,
            end: End::Abandoned,
            delivery: None,
        };
        let text = record.path.len() + record.host.as_ref().map_or(0, String::len);
        let _memory = (text > SHORT_TEXT).then(|| request.allowance.count(text));
        let unwritten = Unwritten { record, is_logged: audience.access_log, traced, series: None, _memory };
        Some(Box::new(Self {
            entry: Arc::new(Entry(Some(unwritten).into())),
            allowance: request.allowance.clone(),
            trail: Trail::default(),
            sends_id: audience.sends_id,
            bytes: 0,
            end: End::Abandoned,
        }))
    }

    /// Has the request's steps noted, and lets its backend know it by the same ID, and in the same trace. A header that
    /// the `route` sets or removes stays so.
    pub(super) fn forward(&self, head: &mut Head, route: &Route) {
        let is_free = |name| admission::barred_headers(&route.gates).all(|edited| edited.as_str() != name);
        head.trail = Some(self.trail.clone());
        let entry = self.entry.lock();
        if self.sends_id && head.values(REQUEST_ID.as_bytes()).next().is_none() && is_free(REQUEST_ID) {
            head.set(REQUEST_ID, entry.record.id.clone());
        }
        if let Some(traced) = &entry.traced
            && is_free(TRACEPARENT)
        {
            head.set(TRACEPARENT, traced.for_backend().to_string());
        }
    }

    /// The line lasts for as long as the response's body. `reason` is that of a refusal.
    pub(super) fn follow(
        mut self: Box<Self>,
        mut response: Outgoing,
        reason: Option<&'static str>,
    ) -> Outgoing {
        let verdicts =
            message::header_map_of(response.head.fields().filter(|it| it.name == VERDICT.as_str()));
        let mut entry = self.entry.lock();
        let Unwritten { record, series, .. } = &mut *entry;
        record.head = Some(Answered {
            status: response.head.status(),
            verdict: verdicts.ok().and_then(|verdicts| Verdict::from_headers(&verdicts)),
            reason,
            cache: response.cache.map(|outcome| outcome.label()),
            waited: now().saturating_duration_since(record.arrived),
        });
        let is_http3 = record.protocol == Protocol::Http3;
        let is_bodiless = response.body.is_end_stream() || record.method == Method::HEAD;
        if is_http3 {
            *series = response.receipt.replace(self.entry.clone());
        }
        drop(entry);
        if is_bodiless {
            self.end = End::Whole;
            return response;
        }
        // HTTP/3 takes such a body with its head.
        if is_http3 && let Some(whole) = response.body.as_bytes() {
            self.bytes = whole.len() as u64;
            self.end = End::Whole;
            return response;
        }
        response.map_body(|body| Body::new(Logged { body, line: self }))
    }
}

/// The client's own, if it has sent a plain one, so that its log and its backend's have the same. Otherwise a new one.
fn request_id(request: &RequestHead) -> String {
    let is_plain = |id: &&[u8]| (1..=LONGEST_ID).contains(&id.len()) && id.iter().all(u8::is_ascii_graphic);
    match request.fields.only(REQUEST_ID).map(<[u8]>::trim_ascii).filter(is_plain) {
        Some(id) => String::from_utf8_lossy(id).into_owned(),
        None => format!("{:032x}", rand::random::<u128>()),
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        let now = now();
        let record = &mut self.entry.lock().record;
        record.walked = self.trail.until(now);
        record.bytes = self.bytes;
        record.whole = now.saturating_duration_since(record.arrived);
        record.end =
            if self.end == End::Abandoned && self.allowance.is_cut_off() { End::Closed } else { self.end };
    }
}

impl Entry {
    fn lock(&self) -> MappedMutexGuard<'_, Unwritten> {
        MutexGuard::map(self.0.lock(), |entry| entry.as_mut().expect("only its drop takes it"))
    }
}

impl Receipt for Entry {
    fn delivered(&self, took: Duration, rtt: Duration) {
        let mut entry = self.lock();
        entry.record.delivery = Some(Delivery { took, rtt });
        if let Some(series) = &entry.series {
            series.delivered(took, rtt);
        }
    }

    fn given_up(&self) {
        if let Some(series) = &self.lock().series {
            series.given_up();
        }
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let Unwritten { record, is_logged, traced, .. } =
            self.0.get_mut().take().expect("only this takes it");
        if is_logged {
            record.log();
        }
        if let Some(traced) = traced {
            traced.end(record);
        }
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
