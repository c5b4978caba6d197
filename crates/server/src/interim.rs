//! 1xx responses.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};

use http::{HeaderMap, HeaderValue, Response, StatusCode};
use larkwire_h3::StreamId;
use larkwire_runtime::driver::Session;
use larkwire_runtime::sickness::{SICK, TELL};
use parking_lot::Mutex;

use super::ResponseHead;

/// Further 1xx responses to one request are left out, since flow control does not hold them back.
const MOST_OVER_HTTP2: usize = 8;

/// A request extension that sends 1xx responses, such as 103 Early Hints. HTTP/1.1 requests have none.
#[derive(Clone)]
pub struct Interim(Stream);

#[derive(Clone)]
enum Stream {
    Http3(Weak<Session>, StreamId),
    Http2 { queue: Weak<Mutex<Waiting>>, asks_about_sickness: bool },
}

/// The 1xx responses of one HTTP/2 request, on their way to its task. Nearly all requests have none.
#[derive(Default)]
pub(super) struct Queue(Arc<Mutex<Waiting>>);

#[derive(Default)]
struct Waiting {
    heads: VecDeque<Response<()>>,
    taken: usize,
    task: Option<Waker>,
}

impl Queue {
    pub(super) fn is_empty(&self) -> bool {
        self.0.lock().heads.is_empty()
    }

    pub(super) fn poll_next(&self, cx: &Context<'_>) -> Poll<Response<()>> {
        let mut waiting = self.0.lock();
        if let Some(head) = waiting.heads.pop_front() {
            return Poll::Ready(head);
        }
        waiting.task.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
        Poll::Pending
    }
}

impl Waiting {
    fn push(&mut self, head: Response<()>) -> bool {
        if self.taken == MOST_OVER_HTTP2 {
            return false;
        }
        self.taken += 1;
        self.heads.push_back(head);
        self.task.iter().for_each(Waker::wake_by_ref);
        true
    }
}

impl Interim {
    pub(super) fn http3(session: Weak<Session>, id: StreamId) -> Self {
        Self(Stream::Http3(session, id))
    }

    pub(super) fn http2(queue: &Queue, request: &HeaderMap) -> Self {
        Self(Stream::Http2 {
            queue: Arc::downgrade(&queue.0),
            asks_about_sickness: request.get(SICK) == Some(&TELL),
        })
    }

    /// Says that nothing behind the server answers, so that Larkwire's client tries a read at another edge too.
    ///
    /// Over HTTP/2 the request must have asked for it, since some older clients take a 102 for the final response.
    pub fn say_sick(&self) {
        if matches!(self.0, Stream::Http3(..) | Stream::Http2 { asks_about_sickness: true, .. }) {
            let mut notice = Response::new(());
            *notice.status_mut() = StatusCode::PROCESSING;
            notice.headers_mut().insert(SICK, HeaderValue::from_static("?1"));
            self.send(notice);
        }
    }

    /// Sends `response` if it is a 1xx, the final response has not begun, and the client is keeping up.
    pub fn send(&self, response: Response<()>) {
        let is_sent = match &self.0 {
            _ if !response.status().is_informational() => false,
            Stream::Http2 { queue, .. } => queue.upgrade().is_some_and(|queue| queue.lock().push(response)),
            Stream::Http3(session, id) => session.upgrade().is_some_and(|session| {
                let mut head = ResponseHead::from(&response.into_parts().0);
                session.update(|state, now| state.h3.send_response(now, *id, head.edit(), false)).is_ok()
            }),
        };
        if !is_sent {
            tracing::debug!("an interim response was left out");
        }
    }
}

impl std::fmt::Debug for Interim {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Interim").finish_non_exhaustive()
    }
}
