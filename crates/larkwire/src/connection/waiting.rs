//! Gives requests their streams, in the order in which they asked.
//!
//! The connection's task starts those that wait. Were they only woken to try for themselves, a newcomer could take
//! the room first, and one that nobody polls could hold up the rest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use larkwire_h3::{Field, Guess, HeaderBytes, Intent, SendError, Timeouts};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::driver::{self, Phase, Receiver, Sender, Session};
use crate::{Error, ErrorKind, Outcome};

/// The requests for which the server has no room yet. Its lock is taken before the session's.
#[derive(Default)]
pub(super) struct Waiting(Mutex<Queue>);

pub(super) struct Unsent {
    pub(super) fields: Vec<Field>,
    /// The whole body, if that is in memory.
    pub(super) content: Option<Bytes>,
    pub(super) timeouts: Timeouts,
    pub(super) accepted: Instant,
    pub(super) guess: Option<Guess>,
}

/// A request whose head has been written to a stream.
pub(super) struct Started {
    pub(super) receiver: Receiver,
    /// Present while some of the body is still to be sent.
    pub(super) sender: Option<Sender>,
    pub(super) header_bytes: HeaderBytes,
}

#[derive(Default)]
struct Queue {
    /// By ticket.
    waiters: BTreeMap<u64, (Unsent, oneshot::Sender<Result<Started, Error>>)>,
    tickets: u64,
    refusals: Refusals,
}

/// The run of new requests that have found no stream, with no pause among them.
#[derive(Default)]
struct Refusals {
    last: Option<Instant>,
    count: u32,
}

/// Dropping it leaves the queue.
struct Place<'a> {
    waiting: &'a Waiting,
    ticket: u64,
}

impl Waiting {
    /// Waits for a stream, until the head's deadline, and writes the head to it.
    pub(super) async fn start(&self, session: &Arc<Session>, request: Unsent) -> Result<Started, Error> {
        let limit = request.timeouts.head;
        let (place, mut started) = {
            let mut queue = self.0.lock();
            // There may be room that the task has yet to hear of. Once the first is refused, this one passes only
            // by taking a stream that is kept for its kind.
            while queue.waiters.keys().next().copied().is_some_and(|first| queue.try_start(session, first)) {}
            if let Some(started) = request.try_start(session) {
                return started;
            }
            if queue.refusals.is_one_of_few(request.accepted)
                && let Some(started) =
                    request.try_start_as(session, Intent { guess: request.guess, is_alone: true })
            {
                return started;
            }
            let (reply, started) = oneshot::channel();
            queue.tickets += 1;
            let ticket = queue.tickets;
            queue.waiters.insert(ticket, (request, reply));
            (Place { waiting: self, ticket }, started)
        };
        // Boxed, so that only those who wait pay for the timer's size.
        let reply = match Box::pin(timeout(limit, &mut started)).await {
            Ok(reply) => reply,
            Err(_) if place.leave() => return Err(SendError::Blocked.into()),
            // It was started just now, so it may run.
            Err(_) => started.await,
        };
        reply.map_err(|lost| Error::new(Outcome::OutcomeUnknown, ErrorKind::ConnectionLost, lost))?
    }

    /// Starts each request that there is room for, or fails them all if the connection takes no more.
    pub(super) fn admit(&self, session: &Arc<Session>) {
        let mut queue = self.0.lock();
        for ticket in Vec::from_iter(queue.waiters.keys().copied()) {
            queue.try_start(session, ticket);
        }
    }
}

impl Queue {
    /// Returns whether the request has left the queue.
    fn try_start(&mut self, session: &Arc<Session>, ticket: u64) -> bool {
        let (request, _) = &self.waiters[&ticket];
        // Sent past its deadline, it could only end in doubt.
        let is_late = driver::now() - request.accepted >= request.timeouts.head;
        let started = if is_late { Some(Err(SendError::Blocked.into())) } else { request.try_start(session) };
        let Some(started) = started else { return false };
        if let Some((_, reply)) = self.waiters.remove(&ticket) {
            _ = reply.send(started);
        }
        true
    }
}

impl Refusals {
    const PAUSE: Duration = Duration::from_millis(15);
    /// A screen's API calls start together.
    const FEW: u32 = 4;

    /// Counts one more.
    fn is_one_of_few(&mut self, now: Instant) -> bool {
        let goes_on = self.last.replace(now).is_some_and(|last| now < last + Self::PAUSE);
        self.count = if goes_on { self.count.saturating_add(1) } else { 1 };
        self.count <= Self::FEW
    }
}

impl Unsent {
    /// Gives `None` while the server has no room.
    fn try_start(&self, session: &Arc<Session>) -> Option<Result<Started, Error>> {
        self.try_start_as(session, Intent { guess: self.guess, is_alone: false })
    }

    fn try_start_as(&self, session: &Arc<Session>, intent: Intent) -> Option<Result<Started, Error>> {
        session.update(|state, now| {
            if let Phase::Closed(error) = &state.phase {
                return Some(Err(error.clone().into()));
            }
            state.h3.set_time(UNIX_EPOCH.elapsed().unwrap_or_default());
            let head = self.timeouts.head.saturating_sub(now - self.accepted);
            let end = self.content.as_ref().is_some_and(Bytes::is_empty);
            let sent = match state.h3.start_request(
                now,
                &self.fields,
                Timeouts { head, ..self.timeouts },
                end,
                intent,
            ) {
                Ok(sent) => sent,
                Err(SendError::Blocked) => return None,
                Err(error) => return Some(Err(error.into())),
            };
            // Written before the driver can run, a small body shares the head's packet.
            let end = end
                || self
                    .content
                    .clone()
                    .is_some_and(|content| state.h3.send_body(now, sent.id, content, true).is_ok());
            Some(Ok(Started {
                receiver: Receiver::new(session, state, sent.id),
                sender: (!end).then(|| Sender::new(session, state, sent.id)),
                header_bytes: sent.header_bytes,
            }))
        })
    }
}

impl Place<'_> {
    /// Returns whether the request was still waiting.
    fn leave(&self) -> bool {
        self.waiting.0.lock().waiters.remove(&self.ticket).is_some()
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.leave();
    }
}
