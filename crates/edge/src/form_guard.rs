//! Applies a route's `methods` to the method that a body names, before a backend can have that field.

use std::io::Write;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use flate2::write::MultiGzDecoder;
use http::Method;
use http_body::{Frame, SizeHint};
use larkwire_runtime::{Body, BoxError};

use crate::config::Methods;
use crate::form::{Allows, Form, Overridden};
use crate::head::Head;
use crate::refusal::Refusal;
use crate::routes::Route;

/// A gzipped form may unpack to this much, and beyond that to so many times its length. That bounds the work on it.
const FREE_BYTES: usize = 1 << 20;
const MOST_RATIO: usize = 100;
/// It unpacks to about 64 KiB at the most.
const STEP_BYTES: usize = 64;

pub(crate) struct FormGuard {
    /// The body as it comes, since some backends ignore its coding.
    form: Form,
    gzipped: Option<Box<Gzipped>>,
    lists: Vec<Methods>,
    /// What is left of the declared length. A backend needs no other sign of the body's end.
    unread: Option<u64>,
}

/// The body as a backend that unpacks it gets it.
struct Gzipped {
    form: Form,
    /// `None` once the body has proved to be no gzip.
    decoder: Option<MultiGzDecoder<Vec<u8>>>,
    allowance: usize,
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
        let codings = head.values(b"content-encoding").filter(|it| !it.eq_ignore_ascii_case(b"identity"));
        let codings = Vec::from_iter(codings);
        let is_gzipped = matches!(codings[..], [only] if only.eq_ignore_ascii_case(b"gzip"));
        let is_unreadable = !codings.is_empty() && !is_gzipped;
        let begin = || Form::of(&types, is_unreadable).map_err(|Overridden| Refusal::UNCLEAR_FORM);
        let Some(form) = begin()? else { return Ok(None) };
        let gzipped = if is_gzipped { begin()? } else { None }.map(|form| {
            Box::new(Gzipped { form, decoder: Some(MultiGzDecoder::new(Vec::new())), allowance: FREE_BYTES })
        });
        Ok(Some(Self { form, gzipped, lists: lists().cloned().collect(), unread: head.length }))
    }

    /// Reads the body's next piece. `None` stands for its end.
    pub(crate) fn read(&mut self, data: Option<&[u8]>) -> Result<(), Refusal> {
        let allows = |name: &str| self.lists.iter().all(|list| list.has_override(name));
        if let Some(data) = data {
            self.form.read(data, &allows).map_err(|Overridden| Refusal::WRONG_METHOD)?;
            if let Some(gzipped) = &mut self.gzipped {
                gzipped.read(data, &allows)?;
            }
            self.unread = self.unread.map(|unread| unread.saturating_sub(data.len() as u64));
        }
        if data.is_none() || self.unread == Some(0) {
            let unpacked = self.gzipped.as_mut().map(|gzipped| &mut gzipped.form);
            for form in [&mut self.form].into_iter().chain(unpacked) {
                form.end(&allows).map_err(|Overridden| Refusal::WRONG_METHOD)?;
            }
        }
        Ok(())
    }

    pub(crate) fn watch(self, body: Body) -> Body {
        Body::new(Guarded { body, guard: self })
    }
}

impl Gzipped {
    fn read(&mut self, data: &[u8], allows: Allows<'_>) -> Result<(), Refusal> {
        self.allowance = self.allowance.saturating_add(data.len().saturating_mul(MOST_RATIO));
        for step in data.chunks(STEP_BYTES) {
            let Some(decoder) = &mut self.decoder else { break };
            let is_gzip = decoder.write_all(step).and(decoder.flush()).is_ok();
            let text = std::mem::take(decoder.get_mut());
            self.allowance = self.allowance.checked_sub(text.len()).ok_or(Refusal::UNCLEAR_FORM)?;
            self.form.read(&text, allows).map_err(|Overridden| Refusal::WRONG_METHOD)?;
            if !is_gzip {
                self.decoder = None;
            }
        }
        Ok(())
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
