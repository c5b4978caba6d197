//! Applies a route's `methods` to the method that a body names, before a backend can have that field.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::Method;
use http_body::{Frame, SizeHint};
use larkwire_runtime::{Body, BoxError};

use crate::config::Methods;
use crate::form::{Form, Overridden};
use crate::head::Head;
use crate::refusal::Refusal;
use crate::routes::Route;

pub(crate) struct FormGuard {
    form: Form,
    lists: Vec<Methods>,
    /// What is left of the declared length. A backend needs no other sign of the body's end.
    unread: Option<u64>,
}

/// A stream that breaks off before a field that the guard refuses is whole.
struct Guarded {
    body: Body,
    guard: FormGuard,
}

impl FormGuard {
    /// Frameworks take a method from the body of a POST alone.
    pub(crate) fn of(head: &Head, route: &Route) -> Result<Option<Self>, Refusal> {
        let lists = || route.gates.iter().filter_map(|gate| gate.methods.as_ref());
        if head.method != Method::POST || lists().next().is_none() {
            return Ok(None);
        }
        let types = Vec::from_iter(head.values(b"content-type"));
        let is_coded = head.values(b"content-encoding").any(|it| !it.eq_ignore_ascii_case(b"identity"));
        let form = Form::of(&types, is_coded).map_err(|Overridden| Refusal::UNCLEAR_FORM)?;
        Ok(form.map(|form| Self { form, lists: lists().cloned().collect(), unread: head.length }))
    }

    /// Reads the body's next piece. `None` stands for its end.
    pub(crate) fn read(&mut self, data: Option<&[u8]>) -> Result<(), Refusal> {
        let allows = |name: &str| self.lists.iter().all(|list| list.has_override(name));
        if let Some(data) = data {
            self.form.read(data, &allows).map_err(|Overridden| Refusal::WRONG_METHOD)?;
            self.unread = self.unread.map(|unread| unread.saturating_sub(data.len() as u64));
        }
        if data.is_none() || self.unread == Some(0) {
            self.form.end(&allows).map_err(|Overridden| Refusal::WRONG_METHOD)?;
        }
        Ok(())
    }

    pub(crate) fn watch(self, body: Body) -> Body {
        Body::new(Guarded { body, guard: self })
    }
}

impl http_body::Body for Guarded {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let Self { body, guard } = self.get_mut();
        let frame = ready!(Pin::new(&mut *body).poll_frame(cx)).transpose()?;
        let data = frame.as_ref().and_then(Frame::data_ref);
        guard.read(data.map(|data| &data[..])).map_err(|refusal| refusal.describe())?;
        if body.is_end_stream() {
            guard.read(None).map_err(|refusal| refusal.describe())?;
        }
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
