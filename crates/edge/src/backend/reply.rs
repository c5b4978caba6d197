//! A backend's response, cleaned for its client.
//!
//! A backend may answer before it has read the request. A success then waits until the request has been written, and a
//! write's until it has ended (`early`). If the request is a declared stream only the success's end waits, and the two
//! directions run side by side.

use futures_util::future::BoxFuture;
use http::{Method, Response, StatusCode};
use larkwire_h3::{Field, Timeouts};
use larkwire_runtime::{Body, semantics};
use larkwire_server::{Protocol, Software};

use super::attempt::Answer;
use super::connection::Connection;
use super::delivery::Delivery;
use super::download::{Download, Length, Plan, ReplyBody, Rest};
use super::early::Early;
use super::order::Order;
use super::response_head::{Audience, ResponseHead};
use super::transport::{Ending, Reach};
use super::tunnel;
use super::upload::{Content, Source};
use super::upstream::Afterwards;
use crate::head::Flow;
use crate::headers::Removed;
use crate::progress::Progress;
use crate::refusal::Refusal;

pub(crate) struct Reply {
    pub(crate) status: StatusCode,
    /// Cleaned, dated, and ready for HTTP/3: `:status` is first. They share no memory with the body.
    pub(crate) fields: Vec<Field>,
    pub(crate) body: ReplyBody,
    pub(crate) ending: Ending,
    /// An earlier copy of the request broke off, and may have run.
    pub(crate) is_repeat: bool,
    /// Only a payment's has one.
    source: Option<Source>,
}

/// A [`Reply`] in the types of the `http` crate.
pub(crate) struct Relayed {
    pub(crate) response: Response<Body>,
    pub(crate) ending: Ending,
    pub(crate) is_repeat: bool,
    pub(crate) source: Option<Source>,
}

/// Marks a success whose upload may yet be lost. Nothing shows that a handler has read a body, and its server
/// discards what it has not when the exchange is cut. Only the response's end rules that out.
#[derive(Clone)]
pub(crate) struct UploadAtRisk;

/// A request that a backend has answered.
pub(super) struct Answered<'a> {
    pub(super) order: &'a Order<'a>,
    pub(super) content: Content,
    pub(super) progress: Progress,
    pub(super) is_repeat: bool,
}

pub(super) enum Relaying {
    Now(Result<Reply, Refusal>),
    Later(BoxFuture<'static, Result<Reply, Refusal>>),
}

impl Reply {
    pub(crate) fn into_response(self) -> Response<Body> {
        let mut head = ResponseHead { status: self.status, fields: self.fields }.to_response();
        match self.body {
            ReplyBody::Whole(bytes) => head.map(|()| bytes.into()),
            ReplyBody::Coming(download) => {
                head.extensions_mut().insert(download.timeouts());
                if download.puts_upload_at_risk() {
                    head.extensions_mut().insert(UploadAtRisk);
                }
                head.map(|()| download.into_body())
            }
        }
    }

    fn new(head: ResponseHead, body: ReplyBody, ending: Ending, is_repeat: bool) -> Self {
        Self { status: head.status, fields: head.fields, body, ending, is_repeat, source: None }
    }
}

impl From<Reply> for Relayed {
    fn from(mut reply: Reply) -> Self {
        let source = reply.source.take();
        Self { ending: reply.ending, is_repeat: reply.is_repeat, source, response: reply.into_response() }
    }
}

impl Answered<'_> {
    pub(super) fn relay(self, answer: Answer) -> Relaying {
        let Order { head: request, delivery, .. } = *self.order;
        let Answer { mut head, mut connection, slot } = answer;
        let audience = if delivery == Delivery::Keyed { Audience::Payments } else { Audience::Client };
        let removed = head.clean(audience);
        // Before a payment's response is stored, so that each replay is the same.
        head.date();
        let plan = self.plan(&head, removed);
        if head.status == StatusCode::SWITCHING_PROTOCOLS {
            return Relaying::Now(self.tunnel(Answer { head, connection, slot }, plan));
        }
        if plan.length == Length::Withheld {
            head.remove("content-length");
        }
        let ending = connection.ending();
        let is_repeat = self.is_repeat;
        let source = (delivery == Delivery::Keyed).then(|| Source(slot.backend().clone()));
        // With no body to follow, the head is the response's end.
        let head_is_success = self.content != Content::Stream
            || semantics::is_bodiless(request.method == Method::HEAD, head.status);
        let awaits_upload = plan.rest == Rest::Awaited && head_is_success && connection.is_uploading();
        let awaits_end = self.awaits_end(&head, &plan) && !connection.has_ended();
        if !awaits_upload && !awaits_end {
            let body = Download::begin(connection, slot, Body::empty(), plan);
            return Relaying::Now(Ok(Reply { source, ..Reply::new(head, body, ending, is_repeat) }));
        }
        let share = self.order.share();
        let client = request.software.unwrap_or(Software::Other);
        Relaying::Later(Box::pin(async move {
            let mut early = match awaits_upload {
                true => {
                    Early::while_writing(&mut connection, &plan.progress, share, plan.body_timeout).await?
                }
                false => Early::new(share),
            };
            if awaits_end {
                early.read_on(&mut connection, plan.body_timeout, client).await?;
            }
            let body = Download::after(early, connection, slot, plan);
            Ok(Reply { source, ..Reply::new(head, body, ending, is_repeat) })
        }))
    }

    /// Whether the response's head would tell a client of a success while the backend may yet lose the upload.
    fn awaits_end(&self, response: &ResponseHead, plan: &Plan) -> bool {
        let Order { head: request, delivery, .. } = *self.order;
        delivery == Delivery::AtMostOnce
            && request.flow == Flow::Whole
            && matches!(plan.afterwards, Afterwards::MayReadBody(_))
            && !semantics::is_event_stream_type(response.content_type())
    }

    fn plan(&self, response: &ResponseHead, removed: Removed) -> Plan {
        let Order { head: request, rules, delivery, .. } = *self.order;
        let rest = self.rest(response.status);
        let body_timeout = *rules.body_timeout;
        let media_type = response.content_type();
        let is_stream =
            response.status == StatusCode::SWITCHING_PROTOCOLS || semantics::is_stream_type(media_type);
        // A gRPC response ends with its handler's status, and some gRPC servers never close a connection themselves.
        let afterwards =
            if rest == Rest::Dropped || self.content == Content::Empty || semantics::is_grpc_type(media_type)
            {
                Afterwards::Nothing
            } else {
                Afterwards::MayReadBody(body_timeout)
            };
        let is_http1 = request.peer.is_some_and(|peer| peer.protocol == Protocol::Http1);
        let is_withheld = is_http1 && self.content == Content::Stream && rest == Rest::Awaited;
        Plan {
            length: if is_withheld { Length::Withheld } else { Length::Stated },
            removed,
            rest,
            afterwards,
            outlasts_client: delivery == Delivery::Keyed,
            progress: self.progress.clone(),
            body_timeout,
            timeouts: Timeouts {
                head: rules.head_timeout(),
                body_stall: if is_stream { *rules.stream_timeout } else { body_timeout },
            },
            reach: Reach::of(request, delivery),
        }
    }

    fn rest(&self, status: StatusCode) -> Rest {
        if !semantics::is_success(status) {
            Rest::Dropped
        } else if self.content == Content::Stream && semantics::is_grpc(&self.order.head.header_map()) {
            Rest::Sent
        } else {
            Rest::Awaited
        }
    }

    fn tunnel(&self, Answer { mut head, connection, slot }: Answer, plan: Plan) -> Result<Reply, Refusal> {
        let (Connection::Http1(connection), Some(upgrade)) = (connection, &self.order.head.upgrade) else {
            return Err(Refusal::BACKEND_FAILED);
        };
        head.fields.extend([Field::new("connection", "upgrade"), Field::new("upgrade", "websocket")]);
        let body = tunnel::open(*connection, slot, upgrade.incoming(), self.order.rules);
        Ok(Reply::new(head, Download::of_tunnel(body, plan), Ending::ByClose, self.is_repeat))
    }
}
