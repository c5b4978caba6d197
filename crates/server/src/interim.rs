//! 1xx responses.

use std::sync::Weak;

use http::{HeaderMap, HeaderValue, Response, StatusCode};
use larkwire_h3::StreamId;
use larkwire_runtime::driver::Session;
use larkwire_runtime::sickness::{SICK, TELL};
use tokio::sync::mpsc;

use super::ResponseHead;

/// A request extension that sends 1xx responses, such as 103 Early Hints. HTTP/1.1 requests have none.
#[derive(Clone)]
pub struct Interim(Stream);

#[derive(Clone)]
enum Stream {
    Http3(Weak<Session>, StreamId),
    Http2 { queue: mpsc::Sender<Response<()>>, asks_about_sickness: bool },
}

impl Interim {
    pub(super) fn http3(session: Weak<Session>, id: StreamId) -> Self {
        Self(Stream::Http3(session, id))
    }

    pub(super) fn http2(queue: mpsc::Sender<Response<()>>, request: &HeaderMap) -> Self {
        Self(Stream::Http2 { queue, asks_about_sickness: request.get(SICK) == Some(&TELL) })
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
            Stream::Http2 { queue, .. } => queue.try_send(response).is_ok(),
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
