//! Sends requests to backends.
//!
//! A [`Backend`] is one server, and all workers share what is known of its health. Each worker reaches it
//! through a [`Lane`] of its own, with its own connections and limits. A [`Pool`] picks among lanes.
//!
//! No connection ever sends a request again by itself. For a payment that decision belongs in [`Pool::send`].

mod connection;
mod health;
mod http1;
mod http2;
mod lane;
mod relay;
mod transport;
mod upload;
mod watch;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use http::Response;
use larkwire::Body;
use larkwire_proto::Priority;

use self::connection::Connection;
use self::health::Backend;
pub(crate) use self::health::Health;
pub(crate) use self::lane::Lane;
use self::lane::{Company, Slot};
use self::transport::SendError;
use self::upload::Upload;
pub(crate) use self::watch::start;
use crate::config::RouteSettings;
use crate::head::Head;
use crate::refusal::Refusal;

/// How often a request is offered again after a connection turned it down unprocessed.
const MAX_TURNED_DOWN: usize = 4;

/// One worker's view of a group of backends that can stand in for each other.
pub(crate) struct Pool {
    pub(crate) name: String,
    lanes: Vec<Arc<Lane>>,
    turn: AtomicUsize,
}

/// Whether a request may be sent again after it may have reached a backend.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Delivery {
    /// Yes, once, if its body is in memory.
    Repeatable,
    /// Never.
    AtMostOnce,
    /// Never, and a failure leaves its key in doubt. So it shares a connection only with its like: a backend may
    /// end an HTTP/2 connection over any request on it, as over too many cancellations.
    Keyed,
}

impl Pool {
    pub(crate) fn new(name: &str, lanes: Vec<Arc<Lane>>) -> Self {
        Self { name: name.into(), lanes, turn: AtomicUsize::new(0) }
    }

    /// Forwards a cleaned request and returns the cleaned response. Dropping either cancels it.
    ///
    /// An error's verdict is `Unavailable` only if the request provably reached no backend.
    pub(crate) async fn send(
        &self,
        head: &Head,
        body: Body,
        delivery: Delivery,
        rules: &RouteSettings,
    ) -> Result<Response<Body>, Refusal> {
        let mut upload = Upload::new(body);
        let mut unreachable = Vec::new();
        let mut turned_down = 0;
        let mut may_have_run = false;
        let only_once = delivery != Delivery::Repeatable;
        let refusal = loop {
            let slot = match self.pick(head, delivery, &unreachable) {
                Ok(slot) => slot,
                Err(refusal) => break refusal,
            };
            // A backend may close an idle HTTP/1.1 connection just as a request is written to it, which
            // looks the same as a crash while running it. A new connection has no such race.
            let fresh = only_once || may_have_run || turned_down > 0;
            let backend = slot.backend();
            let company = Company { keyed: delivery == Delivery::Keyed, upload: upload.if_large() };
            let mut connection = match slot.connect(fresh, &company).await {
                Ok(connection) => connection,
                Err(error) => {
                    backend.mark_unreachable(&error);
                    unreachable.push(backend.clone());
                    continue;
                }
            };
            // A request that took a connection of its own leaves none behind, or idle ones would pile up.
            if only_once && let Connection::Http1(connection) = &mut connection {
                connection.use_once();
            }
            let (body, progress) = upload.next();
            let outcome = progress.timeout(*rules.head_timeout, pin!(connection.send(head, body))).await;
            if matches!(outcome, None | Some(Err(SendError::NotProcessed(_)))) {
                slot.retire(&connection);
            }
            match outcome {
                Some(Ok(response)) => {
                    return Ok(relay::response(response, connection, slot, head.allowance.as_ref(), rules));
                }
                Some(Err(SendError::NotProcessed(body))) => {
                    turned_down += 1;
                    if turned_down > MAX_TURNED_DOWN || !upload.rewind(body) {
                        break Refusal::BACKEND_BUSY;
                    }
                }
                Some(Err(SendError::Failed(error))) => {
                    backend.suspect(&error);
                    if only_once || may_have_run || !upload.rewind(None) {
                        return Err(Refusal::BACKEND_FAILED);
                    }
                    may_have_run = true;
                }
                None => {
                    backend.suspect(&"no response within head_timeout");
                    return Err(Refusal::BACKEND_TIMEOUT);
                }
            }
        };
        Err(if may_have_run { Refusal::BACKEND_FAILED } else { refusal })
    }

    pub(crate) fn lanes(&self) -> &[Arc<Lane>] {
        &self.lanes
    }

    /// Takes a slot at the healthiest backend with the fewest requests waiting, in turn among equals.
    ///
    /// Sick backends are a last resort when there is no other kind, so the first to return is used at once.
    fn pick(&self, head: &Head, delivery: Delivery, skip: &[Arc<Backend>]) -> Result<Slot, Refusal> {
        let (after, from) = self.lanes.split_at(self.turn.fetch_add(1, Relaxed) % self.lanes.len());
        let usable = from.iter().chain(after).filter(|lane| {
            // A refused connection is harmless, but a paused backend would leave a payment in doubt.
            (delivery == Delivery::Repeatable || lane.backend.health() != Health::Failing)
                && !skip.iter().any(|backend| Arc::ptr_eq(backend, &lane.backend))
        });
        let lane = usable.min_by_key(|lane| (lane.backend.health(), lane.is_full(), lane.waiting()));
        let can_wait = || delivery == Delivery::Repeatable && is_background(head);
        lane.ok_or(Refusal::BACKEND_DOWN)?.admit(can_wait).ok_or(Refusal::BACKEND_BUSY)
    }
}

/// Whether the request is less urgent than the default (RFC 9218 section 4.1).
fn is_background(head: &Head) -> bool {
    Priority::from_lines(head.header_map().get_all("priority")).urgency > Some(3)
}
