//! One request, from a client's side.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Instant;

use http::request::Parts;
use http::{Method, Response, StatusCode, header};
use http_body::Body as _;
use larkwire_proto::{Field, HeaderBytes, SendError, Timeouts};

use super::Connection;
use crate::driver::{self, Phase, Receiver, Sender, State};
use crate::{Body, Error, ErrorKind, Outcome, message};

/// A request whose head has been written to a stream.
struct Started {
    receiver: Receiver,
    /// Present while some of the body is still to be sent.
    sender: Option<Sender>,
    header_bytes: HeaderBytes,
}

impl Connection {
    /// [`send`](Self::send), for a caller that keeps the head for another attempt.
    pub(crate) async fn exchange(
        &self,
        head: &Parts,
        body: Body,
        timeouts: Timeouts,
    ) -> Result<Response<Body>, Error> {
        let is_head = head.method == Method::HEAD;
        let (mut receiver, header_bytes) = self.start(head, body, timeouts).await?;
        let head = poll_fn(|cx| receiver.poll_head(cx)).await?;
        let mut response = message::response(head.fields).map_err(Error::unrepresentable)?;
        response.extensions_mut().insert(header_bytes);
        // These declare the length of a body that they do not carry (RFC 9110 section 8.6).
        let bodiless = is_head || response.status() == StatusCode::NOT_MODIFIED;
        let body = receiver.into_body(response.headers().get(header::CONTENT_LENGTH).filter(|_| !bodiless));
        Ok(response.map(|()| body))
    }

    /// Waits for a stream, writes the head to it, and sets the body going.
    async fn start(
        &self,
        head: &Parts,
        body: Body,
        timeouts: Timeouts,
    ) -> Result<(Receiver, HeaderBytes), Error> {
        let fields = message::request_fields(head, body.size_hint().exact())
            .map_err(|cause| Error::new(Outcome::NotProcessed, ErrorKind::InvalidRequest, cause))?;
        let content = body.as_bytes().cloned().or_else(|| body.is_end_stream().then(Default::default));

        let accepted = driver::now();
        let started = loop {
            let changed = self.0.control.status.notified();
            let waited = driver::now() - accepted;
            let left = Timeouts { head: timeouts.head.saturating_sub(waited), ..timeouts };
            match self
                .0
                .session
                .update(|state, now| self.try_start(state, now, &fields, left, content.as_ref()))?
            {
                Some(started) => break started,
                // Boxed, so that only those who wait pay for the timer's size.
                None => Box::pin(tokio::time::timeout(left.head, changed))
                    .await
                    .map_err(|_| SendError::Blocked)?,
            }
        };
        if let Some(mut sender) = started.sender {
            // An upload goes on while the caller reads the response, so it needs a task of its own.
            self.0.runtime.spawn(async move {
                let mut body = pin!(body);
                poll_fn(|cx| sender.poll_body(cx, body.as_mut())).await;
            });
        }
        Ok((started.receiver, started.header_bytes))
    }

    /// Gives `None` while the server has no room. `content` is the whole body, if that is in memory.
    fn try_start(
        &self,
        state: &mut State,
        now: Instant,
        fields: &[Field],
        timeouts: Timeouts,
        content: Option<&bytes::Bytes>,
    ) -> Result<Option<Started>, Error> {
        if let Phase::Closed(error) = &state.phase {
            return Err(error.clone().into());
        }
        let end = content.is_some_and(|content| content.is_empty());
        let sent = match state.h3.send_request(now, fields, timeouts, end) {
            Err(SendError::Blocked) => return Ok(None),
            sent => sent?,
        };
        // Written before the driver can run, a small body shares the head's packet.
        let end = end
            || content.is_some_and(|content| state.h3.send_body(now, sent.id, content.clone(), true).is_ok());
        Ok(Some(Started {
            receiver: Receiver::new(&self.0.session, state, sent.id),
            sender: (!end).then(|| Sender::new(&self.0.session, state, sent.id)),
            header_bytes: sent.header_bytes,
        }))
    }
}
