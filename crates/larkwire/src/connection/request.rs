//! One request, from a client's side.

use std::future::poll_fn;
use std::pin::pin;

use http::request::Parts;
use http::{Method, Response, StatusCode, header};
use http_body::Body as _;
use larkwire_h3::{HeaderBytes, Timeouts};

use super::task::Shared;
use super::waiting::Unsent;
use crate::controls::Controls;
use crate::delivery::Delivery;
use crate::driver::{self, Receiver};
use crate::{Body, Error, ErrorKind, Outcome, message};

impl Shared {
    pub(super) async fn exchange(
        &self,
        head: &Parts,
        controls: &Controls,
        body: Body,
        timeouts: Timeouts,
    ) -> Result<Response<Body>, Error> {
        let owes_delivery = Delivery::is_owed_for(&body);
        let (receiver, header_bytes) = self.open_stream(head, controls, body, timeouts).await?;
        response(receiver, header_bytes, head, controls, owes_delivery, timeouts).await
    }

    /// Waits for a stream, writes the head to it, and sets the body going.
    async fn open_stream(
        &self,
        head: &Parts,
        controls: &Controls,
        body: Body,
        timeouts: Timeouts,
    ) -> Result<(Receiver, HeaderBytes), Error> {
        let fields = message::request_fields(head, body.size_hint().exact())
            .map_err(|cause| Error::new(Outcome::NotProcessed, ErrorKind::InvalidRequest, cause))?;
        let content = body.as_bytes().cloned().or_else(|| body.is_end_stream().then(Default::default));

        let request = Unsent { fields, content, timeouts, accepted: driver::now(), guess: controls.guess };
        let started = self.control.waiting.start(&self.session, request).await?;
        if let Some(progress) = &controls.progress {
            let (session, id) = started.receiver.session();
            self.control.uploads.follow(&session.lock().h3, id, progress.clone());
        }
        if let Some(mut sender) = started.sender {
            // An upload goes on while the caller reads the response, so it needs a task of its own.
            self.runtime.spawn(async move {
                let mut body = pin!(body);
                poll_fn(|cx| sender.poll_body(cx, body.as_mut())).await;
            });
        }
        Ok((started.receiver, started.header_bytes))
    }
}

/// Waits for the response to a request whose head has been written.
pub(super) async fn response(
    mut receiver: Receiver,
    header_bytes: HeaderBytes,
    head: &Parts,
    controls: &Controls,
    owes_delivery: bool,
    timeouts: Timeouts,
) -> Result<Response<Body>, Error> {
    let is_head = head.method == Method::HEAD;
    if let Some(urgency) = &controls.urgency {
        urgency.follow(&receiver);
    }
    if let Some((limit, on_silence)) = controls.silence() {
        limit.follow_stream(&receiver, on_silence);
    }
    let head = poll_fn(|cx| {
        let head = receiver.poll_head(cx);
        if let Some(notice) = &controls.sick_notice
            && head.is_pending()
            && receiver.take_sick_notice()
        {
            notice.notify_one();
        }
        head
    })
    .await?;
    let mut response = message::response(head.fields).map_err(Error::unrepresentable)?;
    if let Some(timeouts) = controls.timeouts_after(response.headers(), timeouts) {
        receiver.set_timeouts(timeouts);
    }
    response.extensions_mut().insert(header_bytes);
    if owes_delivery {
        response.extensions_mut().insert(receiver.delivery());
    }
    if controls.is_untimed {
        response.extensions_mut().insert(receiver.lift_limit());
    }
    // These declare the length of a body that they do not carry (RFC 9110 section 8.6).
    let bodiless = is_head || response.status() == StatusCode::NOT_MODIFIED;
    let body = receiver.into_body(response.headers().get(header::CONTENT_LENGTH).filter(|_| !bodiless));
    Ok(response.map(|()| body))
}
