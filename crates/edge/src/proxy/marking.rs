//! Which responses get an [end mark](end_mark).

use http::header::ACCEPT_ENCODING;
use http::request::Parts;
use http::{HeaderMap, Response, Version};
use larkwire::{Body, end_mark};

use crate::head::Head;
use crate::payments::coding::{applied, is_accepted};

pub(super) enum Marking {
    Unasked,
    /// It goes to an HTTP/1.0 peer, which cannot see a cut, and may store the part.
    Unframed,
    /// With the phone's own `accept-encoding`. A proxy could not undo any other coding under the mark.
    Asked(Box<HeaderMap>),
}

impl Marking {
    pub(super) fn of(request: &Parts, is_asked: bool) -> Self {
        if is_asked {
            let lines = request.headers.get_all(end_mark::CODINGS).iter();
            Self::Asked(Box::new(lines.map(|line| (ACCEPT_ENCODING, line.clone())).collect()))
        } else if request.version == Version::HTTP_10 {
            Self::Unframed
        } else {
            Self::Unasked
        }
    }

    /// Offers the backend no coding that only a proxy has asked for. It adds none, since caches file the answer under
    /// the proxy's list.
    pub(super) fn prepare(&self, head: &mut Head) {
        let Self::Asked(phone) = self else { return };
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

    pub(super) fn apply(&self, mut response: Response<Body>) -> Response<Body> {
        match self {
            Self::Asked(phone) if applied(response.headers()).iter().all(|it| is_accepted(phone, it)) => {
                return end_mark::add(response);
            }
            Self::Unframed => end_mark::keep_apart(&mut response),
            Self::Asked(_) | Self::Unasked => {}
        }
        response
    }
}
