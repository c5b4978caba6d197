//! A request at one backend: it gets a connection, is sent once, and ends in one [`Outcome`].

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use futures_util::future::BoxFuture;
use http::StatusCode;

use super::condition::Health;
use super::connection::{Connection, Unprocessed};
use super::delivery::Delivery;
use super::expect::Expect;
use super::health::Backend;
use super::lanes::{Company, Lane, Sharing};
use super::order::Order;
use super::outcome::Outcome;
use super::response_head::ResponseHead;
use super::retry::Before;
use super::reuse::{Leftover, Reuse, Takes, Terms};
use super::transport::SendError;
use super::upload::{Content, Upload};
use super::upstream::{Connect, Slot};
use super::{descriptors, http2};
use crate::head::Flow;

pub(super) struct Attempt {
    pub(super) slot: Slot,
    link: Link,
    terms: Terms,
    /// What a login or an upgrade leaves on a connection must reach no other client, whether or not it succeeds.
    is_private: bool,
    /// Its connection was open already, so the backend may just have closed it as idle.
    pub(super) is_on_kept: bool,
    /// When it began to go out. Until then nothing can have run.
    sent: Option<Instant>,
}

enum Link {
    Opening(BoxFuture<'static, io::Result<Connection>>),
    Open(Connection),
}

/// A response's head, and where its body will come from.
pub(super) struct Answer {
    pub(super) head: ResponseHead,
    pub(super) connection: Connection,
    pub(super) slot: Slot,
}

impl Attempt {
    /// Takes a connection that the request may use, or begins to open one.
    pub(super) fn new(order: &Order<'_>, slot: Slot, upload: &Upload, before: Before) -> Self {
        let Order { head, delivery, rules, .. } = *order;
        let backend = slot.backend();
        let only_once = delivery.harmless().is_none();
        let expect =
            if only_once && upload.content() != Content::Empty { backend.expect(rules) } else { Expect::No };
        let is_private = head.upgrade.is_some() || head.logs_in_connection();
        // Only a new connection shows that a backend which was out is back.
        let is_alone = is_private || only_once && backend.health() > Health::Ejected;
        let leftover = if backend.is_http2() { Leftover::Nothing } else { upload.leftover() };
        let terms = Terms { delivery, expect, leftover };
        let takes = if before != Before::Nothing || is_alone {
            Takes::New
        } else {
            terms.takes(backend.probing.skips_bodies())
        };
        let may_cost_connection =
            || before == Before::Breakage || delivery == Delivery::Keyed || http2::is_large(head);
        let sharing = match is_alone {
            true => Sharing::Never,
            false if backend.is_http2() && may_cost_connection() => Sharing::InTurn,
            false => Sharing::AtOnce,
        };
        let company = Company { lane: lane(order), upload: upload.if_large(), sharing };
        let link = match slot.connect(takes, company) {
            Connect::Ready(connection) => Link::Open(connection),
            Connect::Opening(opening) => Link::Opening(opening),
        };
        let is_on_kept = matches!(link, Link::Open(_));
        Self { slot, link, terms, is_private, is_on_kept, sent: None }
    }

    pub(super) fn backend(&self) -> &Arc<Backend> {
        self.slot.backend()
    }

    pub(super) fn sent(&self) -> Option<Instant> {
        self.sent
    }

    pub(super) fn connection(&self) -> Option<&Connection> {
        match &self.link {
            Link::Opening(_) => None,
            Link::Open(connection) => Some(connection),
        }
    }

    /// It has no time limit of its own, beyond that of connecting.
    pub(super) fn poll(
        &mut self,
        cx: &mut Context<'_>,
        now: Instant,
        order: &Order<'_>,
        upload: &mut Upload,
    ) -> Poll<Outcome> {
        let connection = loop {
            match &mut self.link {
                Link::Open(connection) => break connection,
                Link::Opening(opening) => match ready!(opening.as_mut().poll(cx)) {
                    Ok(connection) => self.link = Link::Open(connection),
                    Err(error) if descriptors::is_shortage(&error) => {
                        return Poll::Ready(Outcome::NoDescriptor);
                    }
                    Err(error) => return Poll::Ready(Outcome::Unreachable(error)),
                },
            }
        };
        let head = order.head;
        let mut started = Ok(());
        if self.sent.is_none() {
            if !ready!(upload.poll_may_leave(cx)) {
                return Poll::Ready(Outcome::Withheld);
            }
            self.sent = Some(now);
            let backend = self.slot.backend();
            head.note_backend(&backend.name);
            backend.note_host(head, None);
            started = connection.start(cx, head, upload.next(), self.terms.expect);
        }
        let ended = match started {
            Ok(()) => ready!(connection.poll_head(cx, head)),
            Err(error) => Err(error),
        };
        self.learn(order, ended.as_ref().ok().map(|response| response.status));
        Poll::Ready(match ended {
            Ok(response) => Outcome::Answered(response),
            Err(SendError::NotProcessed(proof)) => Outcome::TurnedDown(proof),
            Err(SendError::Failed(_)) if upload.progress().has_failed() => Outcome::UploadFailed,
            Err(SendError::Failed(error)) => Outcome::Broken(error),
        })
    }

    /// Tells the backend's books how it ended.
    pub(super) fn report(&mut self, now: Instant, outcome: &Outcome) {
        match outcome {
            Outcome::Answered(response) => self.slot.answered(now, response.status),
            Outcome::Unreachable(error) => self.backend().mark_unreachable(error),
            Outcome::TurnedDown(Unprocessed::Handshake(error)) => self.backend().mark_unreachable(error),
            Outcome::TurnedDown(_) => self.slot.retire(self.connection()),
            Outcome::Broken(error) => self.slot.failed(error),
            Outcome::TimedOut => {
                self.slot.retire(self.connection());
                self.slot.failed(&"no response within head_timeout");
            }
            // These are no fault of the backend's.
            Outcome::NoDescriptor
            | Outcome::Withheld
            | Outcome::Unsent
            | Outcome::UploadFailed
            | Outcome::Starved => {}
        }
    }

    pub(super) fn into_answer(self, head: ResponseHead) -> Answer {
        let Link::Open(connection) = self.link else { unreachable!("a response comes on a connection") };
        Answer { head, connection, slot: self.slot }
    }

    /// Notes what a request that was sent, and got this `status`, says of its backend and its connection.
    fn learn(&mut self, order: &Order<'_>, status: Option<StatusCode>) {
        let backend = self.slot.backend();
        backend.note_host(order.head, status);
        // The backend may yet come to the body that it had no use for, and end the connection over it.
        if order.delivery == Delivery::Keyed && status.is_some_and(|status| !status.is_success()) {
            self.slot.retire(self.connection());
        }
        if let Link::Open(Connection::Http1(connection)) = &mut self.link {
            let reaction = connection.reaction(status);
            if let Some(reaction) = reaction {
                backend.habit.learn(reaction);
            }
            connection.reuse = match status {
                Some(_) if !self.is_private => self.terms.reuse(reaction),
                _ => Reuse::Never,
            };
        }
    }
}

fn lane(&Order { head, delivery, .. }: &Order<'_>) -> Lane {
    match (delivery, head.flow) {
        (Delivery::Keyed, _) => Lane::Payments,
        (Delivery::Repeatable(_), _) => Lane::Reads,
        _ if head.has_safe_methods() => Lane::Reads,
        (_, Flow::Stream) => Lane::Streams,
        (_, Flow::Whole) => Lane::Writes,
    }
}
