//! Which responses get an [end mark](end_mark).

use http::header::{ACCEPT_ENCODING, CONTENT_LENGTH};
use http::request::Parts;
use http::{HeaderMap, HeaderValue, Response, StatusCode, Version};
use http_body_util::{BodyStream, StreamBody};
use larkwire::{Body, end_mark};

use super::route::values;
use crate::head::Head;
use crate::payments::coding::{applied, is_accepted};

pub(super) enum Marking {
    Unasked,
    /// It goes to an HTTP/1.0 peer, which cannot see a cut, and may store the part.
    Unframed,
    Asked(Box<Offers>),
}

/// The `accept-encoding` of each. A proxy cannot undo a coding that is under the mark.
pub(super) struct Offers {
    phone: HeaderMap,
    proxy: HeaderMap,
}

impl Offers {
    /// Whether a proxy would undo `response`'s gzip, having asked for that itself. It would drop the length.
    fn would_lose_its_length(&self, response: &Response<Body>) -> bool {
        end_mark::relies_on_length(response)
            && response.status() != StatusCode::PARTIAL_CONTENT
            && applied(response.headers()) == [b"gzip"]
            && is_accepted(&self.proxy, b"gzip")
            && !is_accepted(&self.phone, b"gzip")
    }
}

impl Marking {
    pub(super) fn of(request: &Parts) -> Self {
        if values(request, &end_mark::WANTED).next().is_some() {
            let offer = |name| {
                let lines = values(request, &name).flat_map(HeaderValue::from_bytes);
                lines.map(|line| (ACCEPT_ENCODING, line)).collect()
            };
            Self::Asked(Box::new(Offers { phone: offer(end_mark::CODINGS), proxy: offer(ACCEPT_ENCODING) }))
        } else if request.version == Version::HTTP_10 {
            Self::Unframed
        } else {
            Self::Unasked
        }
    }

    /// Offers the backend no coding that only a proxy has asked for. It adds none, since caches file the answer under
    /// the proxy's list.
    pub(super) fn prepare(&self, head: &mut Head) {
        let Self::Asked(offers) = self else { return };
        let phone = &offers.phone;
        let offers = head.values(b"accept-encoding").flat_map(|line| line.split(|&byte| byte == b','));
        let (kept, dropped): (Vec<_>, Vec<_>) = offers.map(<[u8]>::trim_ascii).partition(|offer| {
            let coding = offer.split(|&byte| byte == b';').next().unwrap_or_default().trim_ascii();
            is_accepted(phone, coding)
                || crate::headers::list(phone, ACCEPT_ENCODING).any(|own| own == *offer)
        });
        if !dropped.is_empty() {
            let line = if kept.is_empty() { b"identity".to_vec() } else { kept.join(&b", "[..]) };
            head.replace(&ACCEPT_ENCODING, &line);
        }
    }

    /// The app gets the backend's own bytes, of which its validators, digests and ranges speak.
    pub(super) fn apply(&self, mut response: Response<Body>) -> Response<Body> {
        match self {
            Self::Asked(offers) if offers.would_lose_its_length(&response) => {
                response.headers_mut().remove(CONTENT_LENGTH);
                return end_mark::add(response.map(|body| Body::new(StreamBody::new(BodyStream::new(body)))));
            }
            Self::Asked(_) => return end_mark::add(response),
            Self::Unframed => end_mark::keep_apart(&mut response),
            Self::Unasked => {}
        }
        response
    }
}
