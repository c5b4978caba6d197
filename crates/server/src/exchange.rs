//! Hands an HTTP/3 request to its worker's handler.

use std::sync::Arc;

use http::Method;
use http::header::HeaderValue;
use larkwire_runtime::{Body, order, own_answers};

use super::admission::Resources;
use super::admitted::Exchange;
use super::request_head::ControlData;
use super::{Allowance, Handler, Interim, RequestHead, Responder, UploadLimit};

impl Exchange {
    /// Begins the request while it is still in the processor's cache, and returns what is left to do for it.
    pub(super) fn start<H: Handler>(
        self,
        handler: &H,
        resources: &Arc<Resources>,
    ) -> Option<impl Future<Output = ()> + use<H>> {
        let Self { head, peer, arrived, receiver, responder: admitted } = self;
        let mut responder = Responder {
            sender: admitted.sender,
            hold: admitted.hold,
            resources: resources.clone(),
            answers_head: false,
            _errand: resources.errands.begin(head.profile),
            arrived,
        };
        let Ok(ControlData { method, uri, raw_target }) = ControlData::read(&head.fields) else {
            responder.refuse_as_unreadable(peer);
            return None;
        };
        let value = |name: &str| head.fields.iter().find(|it| it.name == name).map(|it| &it.value);
        if order::is_time_query(&method, |name| value(name.as_str()).map(|query| &query[..])) {
            responder.answer_for_service(own_answers::time());
            return None;
        }
        responder.answers_head = method == Method::HEAD;
        let (session, id) = responder.sender.session();
        let upload_limit = receiver.as_ref().map(|_| UploadLimit(Arc::downgrade(session), id));
        let body = receiver.map_or_else(Body::empty, |receiver| {
            let length =
                value("content-length").and_then(|it| HeaderValue::from_maybe_shared(it.clone()).ok());
            receiver.into_body(length.as_ref())
        });
        let head = RequestHead {
            software: (!method.is_safe()).then_some(admitted.software),
            allowance: Allowance::new(&responder.hold, head.profile, Some((Arc::downgrade(session), id))),
            interim: Some(Interim::http3(Arc::downgrade(session), id)),
            early: admitted.early,
            upgrade: None,
            fields: head.fields,
            method,
            uri,
            raw_target,
            peer,
            arrived,
            upload_limit,
        };
        handler.handle(head, body, responder)
    }
}
