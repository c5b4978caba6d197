//! One phone: it sends a workload's request on the real client, checks the answer and writes both to the history.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::header::{AGE, CACHE_CONTROL, SERVER};
use http::uri::Authority;
use http::{HeaderMap, HeaderValue};
use http_body_util::BodyExt;
use larkwire::client::{Client, Keyed, SafeToRunLate};
use larkwire::payment::{self, Handle, Verdict};
use larkwire::{Body, Error, Field, HeaderBytes, HeaderList};

use crate::backend::{EXECUTION, RECEIVED, SHAREABLE};
use crate::history::{
    self, Drawn, Ended, Event, Fingerprint, Moment, Outcome, Purpose, Repeat, Response, Seen, Writer, millis,
};
use crate::report::Ending;
use crate::workload::Request;

/// A request that starts this long after it was due shows that the fleet itself is short of CPU.
pub(super) const LATE: Duration = Duration::from_millis(50);
const SMALL_RESPONSE_BYTES: u64 = 3_000;

/// A client, and the name under which a history knows it.
#[derive(Clone, Debug)]
pub struct Phone {
    /// The caller's number in the history.
    pub number: u32,
    /// The client that it sends on.
    pub client: Client,
    /// The host in every request's URI.
    pub authority: Authority,
    /// Where it records its calls.
    pub history: Option<Arc<Writer>>,
}

/// How a call treats a payment's handle.
#[derive(Clone, Copy, Debug)]
pub enum Handling<'a> {
    /// Leave it to the client.
    None,
    /// Mark the request as a payment, and leave its key and handle to the client.
    Keyed,
    /// Take the handle before sending, as an app does that means to survive its own crash.
    Take,
    /// Send again under this handle.
    Again(&'a Handle, Purpose),
}

/// A call that has ended.
#[derive(Debug)]
pub struct Finished {
    /// How, in the history's terms.
    pub outcome: Outcome,
    /// What was sent.
    pub fingerprint: Fingerprint,
    /// The edge's own word, if the response had one.
    pub verdict: Option<Verdict>,
    /// What the request's headers cost, if it was answered.
    pub header_bytes: Option<HeaderBytes>,
    /// The handle that [`Handling::Take`] took, or else the one that the call ended with.
    pub handle: Option<Handle>,
}

/// A request's place in its workload.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    pub(super) due: Instant,
    pub(super) moment: Option<Moment>,
}

/// The longest waits of one call.
struct Stopwatch {
    last: Instant,
    head: Option<Duration>,
    stall: Duration,
}

impl Phone {
    /// Sends `request` and reads its whole response, unless its time to be cancelled comes first.
    pub async fn call(&self, request: &Request, handling: Handling<'_>) -> Finished {
        self.call_in_turn(request, handling, None).await
    }

    /// The same. With a turn, the history also has when and where it ran.
    pub(super) async fn call_in_turn(
        &self,
        request: &Request,
        handling: Handling<'_>,
        turn: Option<Turn>,
    ) -> Finished {
        let begun =
            self.history.as_ref().and(turn).map(|turn| (turn.due, self.begin(request, handling, turn)));
        let mut message = self.message(request);
        if matches!(handling, Handling::Keyed) {
            message.extensions_mut().insert(Keyed);
        }
        let body = message.body().as_bytes().map_or(&[][..], |bytes| bytes);
        let fingerprint = Fingerprint::of(message.method(), message.uri(), message.headers(), body);
        let purpose = if let Handling::Again(_, purpose) = handling { purpose } else { Purpose::First };
        let key = history::key_of(message.headers());
        // A request with no key may get one from the client, which the backend's fingerprint then covers.
        let may_get_key = key.is_none() && !request.method.is_safe();
        let with_key =
            |handle: &Handle| may_get_key.then(|| under(handle, &request.to_http(self.authority.clone())));
        let (fingerprint, key) = match handling {
            Handling::Again(handle, _) if let Some(drawn) = with_key(handle) => {
                (drawn.fingerprint, Some(drawn.key))
            }
            _ => (fingerprint, key),
        };
        let entry = self.history.as_ref().map(|log| (log, log.sent(self.number, fingerprint, key, purpose)));

        let mut finished = Finished {
            outcome: Outcome::Cancelled,
            fingerprint,
            verdict: None,
            header_bytes: None,
            handle: None,
        };
        let mut watch = Stopwatch { last: Instant::now(), head: None, stall: Duration::ZERO };
        let mut used = None;
        let exchange = async {
            if matches!(handling, Handling::Take) {
                finished.handle = Some(self.client.prepare(&mut message).await?);
                // Preparing is a call of its own, with its own deadline.
                watch.last = Instant::now();
            }
            let response = match handling {
                Handling::Again(handle, _) => self.client.resume(handle, message).await?,
                Handling::None | Handling::Keyed | Handling::Take => self.client.send(message).await?,
            };
            used = response.extensions().get::<Handle>().cloned();
            finished.read(request, response, &mut watch).await
        };
        let ended = match request.cancel_after {
            Some(after) => tokio::time::timeout(after, exchange).await.ok(),
            None => Some(exchange.await),
        };
        let cut = watch.head.is_some() && matches!(ended, Some(Err(_)));
        finished.outcome = match ended {
            None => Outcome::Cancelled,
            Some(Ok(response)) => Outcome::Response(response),
            Some(Err(error)) => {
                watch.lap();
                used = error.handle().cloned();
                match error.outcome() {
                    larkwire::Outcome::NotProcessed => Outcome::NotProcessed(error.to_string()),
                    larkwire::Outcome::OutcomeUnknown => Outcome::Unknown(error.to_string()),
                }
            }
        };
        finished.handle = finished.handle.or(used);
        let drawn =
            finished.handle.as_ref().filter(|_| !matches!(handling, Handling::Again(..))).and_then(with_key);
        finished.fingerprint = drawn.as_ref().map_or(fingerprint, |drawn| drawn.fingerprint);
        if let Some((log, id)) = entry {
            let (head_ms, stall_ms) = (millis(watch.head.unwrap_or_default()), millis(watch.stall));
            log.record(&Event::Ended(Ended {
                id,
                head_ms,
                stall_ms,
                outcome: finished.outcome.clone(),
                drawn,
                seen: begun.map(|(due, seen)| Seen {
                    wait_ms: millis(due.elapsed()),
                    cut,
                    to: self.edge(),
                    ..seen
                }),
            }));
        }
        finished
    }

    fn begin(&self, request: &Request, handling: Handling<'_>, turn: Turn) -> Seen {
        let delay = turn.due.elapsed();
        let is_marked = request.header(history::SAFE_TO_RUN_LATE).is_some();
        Seen {
            due_ms: history::unix_ms().saturating_sub(millis(delay)),
            wait_ms: 0,
            class: request.class,
            repeat: match handling {
                Handling::Keyed => Repeat::DrawnKey,
                _ if request.header(payment::KEY.as_str()).is_some() => Repeat::OwnKey,
                _ if history::may_run_twice(&request.method, is_marked) => Repeat::Free,
                _ => Repeat::Never,
            },
            large: request.response_bytes > SMALL_RESPONSE_BYTES,
            late: delay > LATE,
            cut: false,
            from: self.edge(),
            to: None,
            moment: turn.moment,
        }
    }

    /// The edge that it is connected to.
    pub fn edge(&self) -> Option<SocketAddr> {
        self.client.connection().map(|connection| connection.remote_addr())
    }

    fn message(&self, request: &Request) -> http::Request<Body> {
        let mut message = request.to_http(self.authority.clone()).map(Body::from);
        if message.headers().contains_key(history::SAFE_TO_RUN_LATE) {
            message.extensions_mut().insert(SafeToRunLate);
        }
        // A map keeps the order of the list unless a name repeats.
        if message.headers().keys_len() < request.headers.len() {
            let fields = request.headers.iter().map(|(name, value)| Field::new(name.clone(), value.clone()));
            message.extensions_mut().insert(HeaderList(fields.collect()));
        }
        message
    }
}

/// Whether a response is a tile that a shared cache may have served. Any other must answer the very request.
///
/// A cache states a hit's `age` (RFC 9111 section 4). nginx does not, so its name is enough.
pub fn may_be_cached(response: &HeaderMap) -> bool {
    let is_nginx = response.get(SERVER).is_some_and(|name| name.as_bytes().starts_with(b"nginx"));
    response.get(CACHE_CONTROL).is_some_and(|marks| marks == SHAREABLE)
        && (response.contains_key(AGE) || is_nginx)
}

/// The request as it leaves the client under `handle`.
fn under(handle: &Handle, request: &http::Request<Bytes>) -> Drawn {
    let mut headers = request.headers().clone();
    headers.insert(payment::KEY, handle.key().clone());
    Drawn {
        key: history::key_of(&headers).unwrap_or_default(),
        fingerprint: Fingerprint::of(request.method(), request.uri(), &headers, request.body()),
    }
}

impl Finished {
    /// How the report counts this call, which took `wait` from when it was due.
    pub fn ending(&self, wait: Duration) -> Ending {
        match &self.outcome {
            Outcome::Response(Response { status: status @ 400.., .. }) => {
                Ending::Failed(match self.verdict {
                    Some(verdict) => format!("status {status} ({})", verdict.as_str()),
                    None => format!("status {status}"),
                })
            }
            Outcome::Response(response) => {
                // A replay or a cached tile describes an earlier request, whose headers are not known here.
                let intact = response.replayed
                    || response.cached
                    || response.received.is_none_or(|seen| seen == self.fingerprint);
                if response.right_body && intact { Ending::Answered(wait) } else { Ending::Wrong }
            }
            Outcome::NotProcessed(why) | Outcome::Unknown(why) => Ending::Failed(why.clone()),
            Outcome::Cancelled => Ending::Cancelled(wait),
        }
    }

    /// Whether the backend's own answer arrived.
    pub fn is_confirmed(&self) -> bool {
        matches!(&self.outcome, Outcome::Response(response) if response.status < 400)
    }

    async fn read(
        &mut self,
        request: &Request,
        response: http::Response<Body>,
        watch: &mut Stopwatch,
    ) -> Result<Response, Error> {
        watch.lap();
        let (head, mut body) = response.into_parts();
        self.verdict = Verdict::from_headers(&head.headers);
        self.header_bytes = head.extensions.get().copied();

        let mut check = request.body_check();
        while let Some(frame) = body.frame().await {
            if let Some(piece) = frame?.data_ref() {
                check.push(piece);
            }
            watch.lap();
        }
        let text = |name| {
            head.headers.get(name).map(|value: &HeaderValue| String::from_utf8_lossy(value.as_bytes()))
        };
        let received = text(RECEIVED).map(|text| text.parse::<Fingerprint>());
        Ok(Response {
            status: head.status.as_u16(),
            // A fingerprint that cannot be read was damaged on the way back.
            right_body: check.is_right() && !matches!(received, Some(Err(_))),
            cached: may_be_cached(&head.headers)
                && matches!(received, Some(Ok(seen)) if seen != self.fingerprint),
            received: received.and_then(Result::ok),
            execution: text(EXECUTION).map(Into::into),
            replayed: self.verdict == Some(Verdict::Replayed),
        })
    }
}

impl Stopwatch {
    /// The first lap is the wait for the head, and the rest are waits for the body.
    fn lap(&mut self) {
        let now = Instant::now();
        let lap = now - std::mem::replace(&mut self.last, now);
        match self.head {
            None => self.head = Some(lap),
            Some(_) => self.stall = self.stall.max(lap),
        }
    }
}
