//! A response as its client will get it. It has this one form for HTTP/3 and TCP, whoever made it.

use std::sync::Arc;

use http::{Response, StatusCode};
use larkwire_runtime::Body;
use larkwire_server::{Content, Receipt, Responder, ResponseHead};

use crate::answered::Answered;
use crate::backend::{Reply, ReplyBody, UploadAtRisk};
use crate::cache_outcome::Outcome;
use crate::headers;
use crate::refusal::Refusal;

/// What a client is told.
pub(crate) type Told = Result<Outgoing, Refusal>;

/// It has a date.
pub(crate) struct Outgoing {
    pub(crate) head: ResponseHead,
    pub(crate) body: Body,
    /// See [`UploadAtRisk`].
    pub(crate) is_upload_at_risk: bool,
    /// How the cache dealt with its request, if that was a read on a cached route.
    pub(crate) cache: Option<Outcome>,
    /// Over HTTP/3 this is told when the client has all of it.
    pub(crate) receipt: Option<Arc<dyn Receipt>>,
}

impl Outgoing {
    pub(crate) fn new(head: ResponseHead, body: impl Into<Body>) -> Self {
        Self { head, body: body.into(), is_upload_at_risk: false, cache: None, receipt: None }
    }

    pub(crate) fn map_body(self, change: impl FnOnce(Body) -> Body) -> Self {
        Self { body: change(self.body), ..self }
    }

    /// Over HTTP/3. A body in memory is written with its head, and any other is returned.
    pub(crate) fn send(self, responder: &mut Responder) -> Option<Body> {
        let Self { head, body, receipt, .. } = self;
        if let Some(receipt) = receipt {
            responder.on_delivered(receipt);
        }
        let content = match body.as_bytes() {
            Some(whole) => Content::Whole(whole.clone()),
            None => Content::of(&body),
        };
        responder.respond(head, content).then_some(body)
    }

    pub(crate) fn into_response(self) -> Response<Body> {
        match self.head.to_response() {
            Ok(head) => head.map(|()| self.body),
            Err(_) => Refusal::BACKEND_FAILED.into(),
        }
    }
}

impl Answered for Outgoing {
    fn status(&self) -> StatusCode {
        self.head.status()
    }

    fn body_mut(&mut self) -> &mut Body {
        &mut self.body
    }
}

impl From<Reply> for Outgoing {
    fn from(reply: Reply) -> Self {
        let mut head = ResponseHead::new(reply.status, reply.fields);
        match reply.body {
            ReplyBody::Whole(bytes) => Self::new(head, bytes),
            ReplyBody::Coming(download) => {
                head.timeouts = Some(download.timeouts());
                Self {
                    is_upload_at_risk: download.puts_upload_at_risk(),
                    ..Self::new(head, download.into_body())
                }
            }
        }
    }
}

impl From<Response<Body>> for Outgoing {
    fn from(mut response: Response<Body>) -> Self {
        headers::date(response.headers_mut());
        let (head, body) = response.into_parts();
        Self {
            is_upload_at_risk: head.extensions.get::<UploadAtRisk>().is_some(),
            ..Self::new((&head).into(), body)
        }
    }
}
