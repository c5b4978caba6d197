//! Writes the response to one HTTP/3 request.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use bytes::Bytes;
use http::{Response, StatusCode};
use larkwire_h3::quic::Receipt;
use larkwire_h3::{Field, SendError};
use larkwire_runtime::driver::Sender;
use larkwire_runtime::{BoxError, own_answers, semantics};

use super::admission::Resources;
use super::batching::Errand;
use super::memory::Hold;
use super::{Peer, ResponseHead};

/// The way to answer an HTTP/3 request. Dropped before the response's end, it resets the stream: the outcome is unknown.
pub struct Responder {
    pub(super) sender: Sender,
    pub(super) hold: Hold,
    pub(super) resources: Arc<Resources>,
    pub(super) answers_head: bool,
    pub(super) arrived: Instant,
    pub(super) _errand: Option<Errand>,
}

/// What follows a response's head.
#[derive(Debug)]
pub enum Content {
    /// All of the body. It is not copied before it is sealed in packets.
    Whole(Bytes),
    /// A body that will be given to [`Responder::poll_body`].
    Coming {
        /// If that is known.
        length: Option<u64>,
    },
}

impl Content {
    /// For a body that has yet to be polled.
    pub fn of(body: &impl http_body::Body) -> Self {
        let length = body.size_hint().exact();
        if body.is_end_stream() && length.is_none_or(|length| length == 0) {
            Self::Whole(Bytes::new())
        } else {
            Self::Coming { length }
        }
    }
}

impl Responder {
    /// Runs `work` until it ends, or the client cancels or goes. A request that was reset on arrival does none of it.
    pub async fn unless_cancelled<F: Future>(&self, mut work: Pin<&mut F>) -> Option<F::Output> {
        poll_fn(|cx| match self.sender.poll_stopped(cx) {
            Poll::Ready(()) => Poll::Ready(None),
            Poll::Pending => work.as_mut().poll(cx).map(Some),
        })
        .await
    }

    /// Sends a response, and says whether its body is still to be [sent](Self::poll_body).
    ///
    /// The head gets a `content-length` if it has none and that is known. The body is left out if HTTP allows none.
    pub fn respond(&mut self, mut head: ResponseHead, content: Content) -> bool {
        if head.status().is_informational() {
            tracing::warn!(status = %head.status(), "a service's final response cannot be a 1xx");
            return false;
        }
        if let Some((name, value)) = self.resources.warning() {
            head.push(Field::new(name.to_string(), value));
        }
        let timeouts = head.timeouts;
        let sent = match self.try_to_respond(head, content) {
            Err(SendError::TooLarge) => {
                tracing::warn!("a service's response has a larger head than its client takes");
                let (head, text) = own_answers::head_too_large().into_parts();
                let mut head = ResponseHead::from(&head);
                head.timeouts = timeouts;
                self.try_to_respond(head, Content::Whole(text))
            }
            sent => sent,
        };
        match sent {
            Ok(is_coming) => is_coming,
            Err(SendError::Closed) => false,
            Err(error) => {
                tracing::warn!(%error, "a service's response cannot be sent");
                false
            }
        }
    }

    /// Sends `body` as fast as the client takes it. Ready once it has all been queued, or cannot be.
    pub fn poll_body<B>(&mut self, cx: &mut Context<'_>, body: Pin<&mut B>) -> Poll<()>
    where
        B: http_body::Body<Data = Bytes, Error: Into<BoxError>>,
    {
        self.settle();
        let sent = self.sender.poll_body(cx, body);
        self.settle();
        sent
    }

    /// Tells `receipt` when the client has acknowledged the response's last byte, counted from the request's
    /// [arrival](super::RequestHead::arrived), or that it never will. That wakes no task. Call it once, before
    /// [`respond`](Self::respond) or straight after.
    pub fn on_delivered(&self, receipt: Arc<dyn Receipt>) {
        let (session, id) = self.sender.session();
        let mut state = session.lock();
        if state.wrecked {
            return receipt.given_up();
        }
        state.h3.quic_mut().follow(id, self.arrived, receipt);
    }

    /// Vouches that the request was not processed. The client gets `H3_REQUEST_REJECTED`.
    pub fn reject(mut self) {
        self.sender.reject();
    }

    pub(super) fn refuse_as_unreadable(self, peer: Peer) {
        self.resources.tally.count_unreadable(peer, StatusCode::BAD_REQUEST);
        self.answer_for_service(own_answers::unreadable(StatusCode::BAD_REQUEST));
    }

    pub(super) fn answer_for_service(mut self, response: Response<()>) {
        let _ = self.try_to_respond((&response.into_parts().0).into(), Content::Whole(Bytes::new()));
    }

    fn try_to_respond(&mut self, mut head: ResponseHead, content: Content) -> Result<bool, SendError> {
        let (length, whole) = match content {
            _ if semantics::is_bodiless(self.answers_head, head.status()) => (None, Some(Bytes::new())),
            Content::Whole(body) => (Some(body.len() as u64), Some(body)),
            Content::Coming { length } => (length, None),
        };
        // A known length lets both ends put small messages first.
        if let Some(length) = length
            && !head.has_length()
        {
            head.push(Field::new("content-length", length.to_string()));
        }
        let is_whole = whole.is_some();
        let is_bare = whole.as_ref().is_some_and(Bytes::is_empty);
        let account = self.hold.account();
        self.sender.send_response(is_whole, |h3, now, id| {
            if let Some(timeouts) = head.timeouts {
                h3.set_timeouts(now, id, timeouts);
            }
            match head.parts() {
                (Some(prepared), added) => h3.send_prepared_response(now, id, prepared, added, is_bare)?,
                (None, fields) => h3.send_response(now, id, fields, is_bare)?,
            }
            if let Some(body) = whole
                && !is_bare
            {
                account.settle(h3);
                h3.send_body(now, id, body, true)?;
                account.settle(h3);
            }
            Ok(())
        })?;
        Ok(!is_whole)
    }

    /// Many responses can be written between two visits to their connections, and each must see what the others took.
    fn settle(&self) {
        self.hold.account().settle(&mut self.sender.session().0.lock().h3);
    }
}

impl std::fmt::Debug for Responder {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Responder").finish_non_exhaustive()
    }
}
