//! One request's attempts at the backends of a pool.
//!
//! No connection ever sends a request again by itself. That is decided here, and for a request that may run only
//! once it takes proof that nothing ran.

use std::cell::Cell;
use std::future::pending;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::{Duration, Instant};

use http::{Response, StatusCode};
use larkwire::Body;
use larkwire::payment::KEY;
use larkwire::semantics;
use tokio::time::{sleep, timeout};

use super::connection::Connection;
use super::expect::Expect;
use super::health::{Backend, Health};
use super::pool::{Delivery, Pool};
use super::transport::SendError;
use super::upload::Upload;
use super::upstream::{PoolKey, Slot};
use super::{descriptors, relay};
use crate::config::RouteSettings;
use crate::head::Head;
use crate::progress::Progress;
use crate::refusal::Refusal;

/// How often a request is offered again after a connection turned it down unprocessed.
const MAX_TURNED_DOWN: usize = 4;
/// A late attempt is looked at again after a quarter of its age, within these bounds.
const LOOK_AGAIN: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));
/// The first look comes no later than this, since the backend may have been ejected.
const FIRST_LOOK: Duration = Duration::from_millis(250);
/// A hedge that takes this long too is given up, unless the first backend is out. It is most likely a long poll.
const HEDGE_LIMIT: Duration = Duration::from_secs(2);
/// Servers keep an idle connection for longer than this by default: gunicorn for 2 s, Node and uvicorn for 5 s.
const NO_IDLE_TIMEOUT_YET: Duration = Duration::from_secs(1);

pub(super) struct Call<'a> {
    pub(super) pool: &'a Pool,
    pub(super) head: &'a Head,
    pub(super) delivery: Delivery,
    pub(super) rules: &'a RouteSettings,
}

/// A request at one backend.
struct Attempt {
    slot: Slot,
    /// When it began to go out. Until then nothing can have run.
    sent: Cell<Option<Instant>>,
}

/// A response's head, and where its body will come from.
struct Answer(Response<()>, Connection, Slot);

/// How the wait for an attempt ended.
enum Waited {
    Ended(Result<Response<()>, SendError>),
    /// A hedge was answered first.
    Overtaken(Box<Answer>),
    /// The backend was ejected before anything was sent to it.
    Unsent,
    TimedOut,
}

impl Call<'_> {
    pub(super) async fn run(self, body: Body) -> Result<Response<Body>, Refusal> {
        let mut upload = Upload::new(body);
        let progress = upload.progress();
        let mut unreachable = Vec::new();
        let (mut turned_down, mut may_have_run) = (0, false);
        let answer = loop {
            let give_up = |refusal| Err(if may_have_run { Refusal::BACKEND_FAILED } else { refusal });
            let mut attempt = match self.pool.pick(self.head, self.delivery, &unreachable) {
                Ok(slot) => Attempt { slot, sent: Cell::new(None) },
                Err(refusal) => return give_up(refusal),
            };
            if self.head.upgrade.is_some() && attempt.slot.backend().dialer.url.http2 {
                return Err(Refusal::BAD_UPGRADE);
            }
            let copy = upload.copy().filter(|_| self.may_hedge());
            let mut connection = None;
            let waited = {
                let fresh = may_have_run || turned_down > 0;
                let mut exchange = pin!(self.exchange(&attempt, &mut upload, fresh, &mut connection));
                match timeout(self.first_look(), &mut exchange).await {
                    Ok(outcome) => Waited::Ended(outcome),
                    Err(_) => Box::pin(self.wait_long(exchange, &attempt, &progress, copy.as_ref())).await,
                }
            };
            let slot = &mut attempt.slot;
            match (waited, connection) {
                (Waited::Ended(Ok(response)), Some(connection)) => {
                    self.pool.hedges.on_answer(slot.answered(response.status()));
                    let answer = Answer(response, connection, attempt.slot);
                    break match copy.filter(|_| is_gateway_error(&answer.0)) {
                        Some(copy) => Box::pin(self.ask_another(answer, copy)).await,
                        None => answer,
                    };
                }
                (Waited::Overtaken(answer), _) => {
                    self.pool.hedges.on_answer(slot.overtaken());
                    break *answer;
                }
                (Waited::Ended(Err(SendError::Unconnected(error))), _)
                    if descriptors::is_shortage(&error) =>
                {
                    return give_up(Refusal::EDGE_BUSY);
                }
                (Waited::Ended(Err(SendError::Unconnected(error))), _) => {
                    slot.backend().mark_unreachable(&error);
                    unreachable.push(slot.backend().clone());
                }
                (Waited::Unsent, _) if turned_down < MAX_TURNED_DOWN => turned_down += 1,
                (Waited::Unsent, _) => return give_up(Refusal::BACKEND_DOWN),
                (Waited::Ended(Err(SendError::NotProcessed(body))), connection) => {
                    slot.retire(connection);
                    turned_down += 1;
                    if turned_down > MAX_TURNED_DOWN || !upload.rewind(body) {
                        return give_up(Refusal::BACKEND_BUSY);
                    }
                }
                (Waited::Ended(Err(SendError::Failed(error))), _) => {
                    // A client whose upload breaks off must not get a backend ejected.
                    if !progress.has_failed() {
                        slot.failed(&error);
                    }
                    if self.delivery != Delivery::Repeatable || may_have_run || !upload.rewind(None) {
                        return Err(Refusal::BACKEND_FAILED);
                    }
                    may_have_run = true;
                }
                (Waited::TimedOut, connection) => {
                    slot.retire(connection);
                    slot.failed(&"no response within head_timeout");
                    return Err(Refusal::BACKEND_TIMEOUT);
                }
                (Waited::Ended(Ok(_)), None) => unreachable!("a response comes on a connection"),
            }
        };
        let Answer(response, connection, slot) = answer;
        let (response, upload) = relay::response(response, connection, slot, self.head, progress, self.rules);
        if let Some(upload) = upload {
            upload.await.map_err(|_| Refusal::BACKEND_FAILED)?;
        }
        Ok(response)
    }

    /// Connects, sends the request once, and waits for the response's head.
    async fn exchange(
        &self,
        attempt: &Attempt,
        upload: &mut Upload,
        fresh: bool,
        connection: &mut Option<Connection>,
    ) -> Result<Response<()>, SendError> {
        let (head, backend) = (self.head, attempt.slot.backend());
        let only_once = self.delivery != Delivery::Repeatable;
        let keyed = self.delivery == Delivery::Keyed;
        // Without a key only a TLS handshake is worth saving, at the price of a field that the client did not send.
        let endpoint = (keyed || only_once && backend.dialer.url.tls)
            .then(|| backend.endpoint(head).filter(|_| !upload.is_empty()))
            .flatten();
        let expect = endpoint.map_or(Expect::No, |endpoint| backend.endpoints.expect(endpoint, self.rules));
        // A backend may close an idle HTTP/1.1 connection just as a request is written to it, which can look the same
        // as a crash while running it. Unless a held body rules that out, only a TLS handshake costs enough to risk it.
        let may_reuse = backend.dialer.url.tls || self.rules.backend_reads_body_first;
        let idle_limit = match expect {
            _ if fresh || head.upgrade.is_some() => Some(Duration::ZERO),
            _ if !only_once => None,
            Expect::Hold { .. } if may_reuse => Some(NO_IDLE_TIMEOUT_YET),
            _ => Some(Duration::ZERO),
        };
        let key = PoolKey { keyed, upload: upload.if_large() };
        let connection =
            connection.insert(attempt.slot.connect(idle_limit, &key).await.map_err(SendError::Unconnected)?);
        attempt.sent.set(Some(Instant::now()));
        let response = connection.send(head, upload.next(), expect).await?;
        if let Connection::Http1(connection) = connection {
            if let Some(endpoint) = endpoint.filter(|_| expect != Expect::No) {
                backend.endpoints.learn(endpoint, response.status(), connection.has_continued());
                if connection.waited_in_vain() {
                    backend.endpoints.forget(endpoint);
                }
                if response.status() == StatusCode::EXPECTATION_FAILED && !connection.has_continued() {
                    // RFC 9110 section 10.1.1
                    return Err(SendError::NotProcessed(None));
                }
            }
            // A request that needed a connection of its own leaves none behind, or idle ones would pile up.
            if only_once && !(may_reuse && connection.has_continued()) {
                connection.use_once();
            }
        }
        Ok(response)
    }

    fn may_hedge(&self) -> bool {
        self.pool.upstreams().len() > 1
            && self.rules.hedge
            && self.head.method.is_safe()
            && self.head.upgrade.is_none()
    }

    fn first_look(&self) -> Duration {
        self.pool.hedges.delay().min(FIRST_LOOK).min(self.rules.head_timeout())
    }

    /// Waits for an attempt that is late. Given a `copy` of the body, it may send a hedge meanwhile.
    async fn wait_long(
        &self,
        mut exchange: Pin<&mut impl Future<Output = Result<Response<()>, SendError>>>,
        attempt: &Attempt,
        progress: &Progress,
        copy: Option<&Upload>,
    ) -> Waited {
        let backend = attempt.slot.backend();
        let (is_stream, has_key) = {
            let fields = self.head.header_map();
            (
                semantics::asks_for_stream(&fields) && self.delivery != Delivery::Keyed,
                fields.contains_key(KEY),
            )
        };
        let copy = copy.filter(|_| !has_key);
        let (mut hedge, mut hedged_at) = (None, Instant::now());
        // One hedge for being late, and one more if the backend is then ejected.
        let (mut was_late, mut was_out) = (false, false);
        let mut moved = attempt.slot.started();
        loop {
            let now = Instant::now();
            let age = now - attempt.slot.started();
            let has_peer = self.pool.has_healthy_besides(backend);
            let is_out = backend.health() != Health::Up && has_peer;
            moved = if progress.take_moved() { now } else { moved.max(attempt.sent.get().unwrap_or(now)) };
            let limit = match is_stream && backend.health() <= Health::Ejected {
                true => self.rules.stream_head_timeout(),
                false => self.rules.head_timeout(),
            };
            let Some(left) = limit.checked_sub(now - moved) else { return Waited::TimedOut };
            if is_out && attempt.sent.get().is_none() && !attempt.slot.is_trial() {
                return Waited::Unsent;
            }
            if !is_out && now - hedged_at > HEDGE_LIMIT {
                hedge = None;
            }
            let is_late = age >= self.pool.hedges.delay();
            if let Some(copy) = copy.and_then(Upload::copy).filter(|_| hedge.is_none() && has_peer)
                && (is_out && !was_out || is_late && !was_late && self.pool.hedges.try_spend())
            {
                (hedge, hedged_at, was_out) = (Some(Box::pin(self.hedge(backend, copy))), now, is_out);
            }
            was_late |= is_late;

            let hedged = async {
                match &mut hedge {
                    Some(hedge) => hedge.await,
                    None => pending().await,
                }
            };
            tokio::select! {
                biased;
                outcome = &mut exchange => {
                    let is_bad = outcome.as_ref().map_or(true, is_gateway_error);
                    if let Some(hedge) = hedge.filter(|_| is_bad)
                        && let Ok(Some(answer)) = timeout(left, hedge).await
                    {
                        return Waited::Overtaken(Box::new(answer));
                    }
                    return Waited::Ended(outcome);
                }
                answer = hedged => match answer {
                    Some(answer) => return Waited::Overtaken(Box::new(answer)),
                    None => hedge = None,
                },
                () = sleep((age / 4).clamp(LOOK_AGAIN.0, LOOK_AGAIN.1).min(left)) => {}
            }
        }
    }

    /// Offers a safe request that got 502 or 503 to another backend, and keeps that answer if there is no better.
    async fn ask_another(&self, first: Answer, copy: Upload) -> Answer {
        let backend = first.2.backend();
        let is_allowed = self.pool.has_healthy_besides(backend)
            && !self.head.header_map().contains_key(KEY)
            && (backend.health() != Health::Up || self.pool.hedges.try_spend());
        match is_allowed {
            true => timeout(HEDGE_LIMIT, self.hedge(backend, copy)).await.ok().flatten().unwrap_or(first),
            false => first,
        }
    }

    /// One attempt at any backend but `first`. Only a good answer counts.
    async fn hedge(&self, first: &Arc<Backend>, mut upload: Upload) -> Option<Answer> {
        let slot = self.pool.pick_for_hedge(self.head, first)?;
        let (mut attempt, mut connection) = (Attempt { slot, sent: Cell::new(None) }, None);
        first.meter.hedges.inc();
        match self.exchange(&attempt, &mut upload, false, &mut connection).await {
            Ok(response) => {
                attempt.slot.answered(response.status());
                Some(Answer(response, connection?, attempt.slot))
                    .filter(|answer| !is_gateway_error(&answer.0))
            }
            Err(SendError::Failed(error)) => {
                attempt.slot.failed(&error);
                None
            }
            Err(_) => None,
        }
    }
}

/// Whether the status says that this backend cannot serve, and nothing of the request.
fn is_gateway_error(response: &Response<()>) -> bool {
    matches!(response.status(), StatusCode::BAD_GATEWAY | StatusCode::SERVICE_UNAVAILABLE)
}
