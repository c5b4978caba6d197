//! A content coding by which a response with no length shows its own end.
//!
//! Some HTTP proxies turn a broken body into one that ends cleanly, and many drop trailers, so the mark is in the content.
//! Each piece follows its length, in four bytes, and a length of 0 is the mark. As it is a coding, proxies do not compress
//! it, and they are told not to store it. The reasons are in journal/end-marks.md.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::header::{ACCEPT_ENCODING, CACHE_CONTROL, CONTENT_ENCODING, CONTENT_LENGTH, VARY};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Response, StatusCode};
use http_body::{Body as _, Frame};

use crate::whole_writes::FLAG;
use crate::{Body, Error, ErrorKind, Outcome, semantics};

const NAME: &str = "larkwire-end";

/// What a coded response's `cache-control` ends with. The name tells it from the backend's own words.
const HANDS_OFF: &str = "no-store, no-transform, larkwire-end";

/// What it ends with if the response has a length.
const AS_IT_IS: &str = "no-transform, larkwire-length";

/// Request header: the client's own `accept-encoding`, which proxies rewrite.
pub const CODINGS: HeaderName = HeaderName::from_static("larkwire-codings");

/// Request header: this client may be behind a proxy, and reads the coding of the same name.
pub const WANTED: HeaderName = HeaderName::from_static(NAME);

/// On a 206: its range was cut before the coding was applied.
const CODED_LAST: HeaderName = HeaderName::from_static(NAME);

const LENGTH_BYTES: usize = size_of::<u32>();

type Next = Option<Result<Frame<Bytes>, Error>>;

/// Whether `request` can ask for the mark.
pub fn suits(request: &Parts) -> bool {
    !matches!(request.method, Method::HEAD | Method::CONNECT)
}

/// Whether a proxy has answered a `range` from the coded bytes, which makes the answer useless.
pub fn is_range_of_coded_bytes<B>(response: &Response<B>) -> bool {
    let headers = response.headers();
    response.status() == StatusCode::PARTIAL_CONTENT
        && !headers.contains_key(CODED_LAST)
        && headers.get_all(CONTENT_ENCODING).iter().flat_map(items).any(is_ours)
}

/// Applies the coding, unless `response` shows its end by gRPC's status, or by a length, which proxies are made to keep.
pub fn add(mut response: Response<Body>) -> Response<Body> {
    keep_apart(&mut response);
    if relies_on_length(&response) {
        forbid_recoding(response.headers_mut());
    }
    if !needs_mark(&response) {
        return response;
    }
    let headers = response.headers_mut();
    append(headers, CONTENT_ENCODING, NAME);
    append(headers, CACHE_CONTROL, HANDS_OFF);
    overrule_fields_for_proxies(headers);
    if response.status() == StatusCode::PARTIAL_CONTENT {
        response.headers_mut().insert(CODED_LAST, FLAG);
    }
    response.map(marked)
}

/// Undoes [`add`], if it was done. The body then fails if it ends before its mark.
pub fn require(mut response: Response<Body>) -> Result<Response<Body>, Error> {
    allow_recoding(response.headers_mut());
    let mut codings = response.headers().get_all(CONTENT_ENCODING).iter().flat_map(items);
    if !codings.any(is_ours) {
        let is_named = response.headers().get_all(VARY).iter().flat_map(items).any(is_ours);
        if is_named && response.status() == StatusCode::NOT_MODIFIED {
            *response.headers_mut() = without_the_coding(response.headers());
        }
        return Ok(response);
    }
    if codings.next().is_some() {
        return Err(broken(
            "a proxy has encoded a response that had a `content-encoding`: have it leave those be",
        ));
    }
    *response.headers_mut() = without_the_coding(response.headers());
    if semantics::is_bodiless(false, response.status()) {
        return Ok(response);
    }
    Ok(response.map(checked))
}

/// A proxy that compresses a body drops its length, and can end the gzip of a part as cleanly as that of the whole.
/// Not all of them heed `no-transform`, but they leave a body that names a coding.
fn forbid_recoding(headers: &mut HeaderMap) {
    headers.entry(CONTENT_ENCODING).or_insert(HeaderValue::from_static("identity"));
    append(headers, CACHE_CONTROL, AS_IT_IS);
}

/// Undoes [`forbid_recoding`], if it was done.
fn allow_recoding(headers: &mut HeaderMap) {
    if !headers.get_all(CACHE_CONTROL).iter().any(|line| line.as_bytes().ends_with(AS_IT_IS.as_bytes())) {
        return;
    }
    for (name, value) in &std::mem::take(headers) {
        if name == CACHE_CONTROL
            && let Some(own) = value.as_bytes().strip_suffix(AS_IT_IS.as_bytes())
        {
            if let Some(own) = own.strip_suffix(b", ") {
                headers.append(name, joined([own].into_iter()));
            }
        } else if name != CONTENT_ENCODING || value != "identity" {
            headers.append(name, value.clone());
        }
    }
}

/// Some caches heed a field of their own in place of `cache-control`. Removing it could lift a backend's ban on storing.
fn overrule_fields_for_proxies(headers: &mut HeaderMap) {
    let bans = headers.keys().filter_map(|name| match name.as_str() {
        "x-accel-expires" => Some((name.clone(), "0")),
        "surrogate-control" | "edge-control" => Some((name.clone(), "no-store")),
        // RFC 9213 names its fields so.
        other => other.ends_with("-cache-control").then(|| (name.clone(), "no-store")),
    });
    for (name, ban) in bans.collect::<Vec<_>>() {
        headers.insert(name, HeaderValue::from_static(ban));
    }
}

fn marked(source: Body) -> Body {
    Body::new(Marked { source, data: Bytes::new(), due: None, is_marked: false })
}

fn checked(source: Body) -> Body {
    Body::new(Checked { source, data: Bytes::new(), place: Place::START })
}

/// It leaves one line, since some proxies read no more.
fn append(headers: &mut HeaderMap, list: HeaderName, words: &str) {
    let lines = headers.get_all(&list).iter().map(HeaderValue::as_bytes).filter(|line| !line.is_empty());
    let line = joined(lines.chain([words.as_bytes()]));
    headers.insert(list, line);
}

/// Has a request ask for the mark.
pub fn ask(request: &mut HeaderMap) {
    request.insert(WANTED, FLAG);
    let codings = joined(request.get_all(ACCEPT_ENCODING).iter().flat_map(items));
    if !codings.is_empty() {
        request.insert(CODINGS, codings);
    }
}

/// Tells caches that a response which could have the coding depends on [`WANTED`] and [`CODINGS`].
pub fn keep_apart(response: &mut Response<Body>) {
    // A 304's `vary` replaces the stored one, so it must neither lose the names nor have only those.
    let replaces_vary =
        response.status() == StatusCode::NOT_MODIFIED && response.headers().contains_key(VARY);
    // Some caches know a `*` only where it stands alone.
    let varies_by_all = response.headers().get_all(VARY).iter().any(|line| line == "*");
    if (replaces_vary || needs_mark(response)) && !varies_by_all {
        append(response.headers_mut(), VARY, NAME);
        append(response.headers_mut(), VARY, CODINGS.as_str());
    }
}

/// Whether nothing but the mark could show that `response` is whole.
pub fn needs_mark(response: &Response<Body>) -> bool {
    can_be_cut_unseen(response) && !has_length(response)
}

/// Whether nothing but its length shows that `response` is whole.
pub fn relies_on_length(response: &Response<Body>) -> bool {
    can_be_cut_unseen(response) && has_length(response) && !response.body().is_end_stream()
}

fn can_be_cut_unseen(response: &Response<Body>) -> bool {
    let status = response.status();
    !(status.is_informational()
        || semantics::is_bodiless(false, status)
        || semantics::is_grpc(response.headers()))
}

fn has_length(response: &Response<Body>) -> bool {
    response.body().size_hint().exact().is_some() || response.headers().contains_key(CONTENT_LENGTH)
}

fn without_the_coding(headers: &HeaderMap) -> HeaderMap {
    let mut plain = HeaderMap::new();
    for (name, value) in headers {
        if name == CACHE_CONTROL
            && let Some(own) = value.as_bytes().strip_suffix(HANDS_OFF.as_bytes())
        {
            if let Some(own) = own.strip_suffix(b", ") {
                plain.append(name, joined([own].into_iter()));
            }
        } else if (name == CONTENT_ENCODING || name == VARY) && items(value).any(is_ours) {
            let is_added = |item: &[u8]| is_ours(item) || item.eq_ignore_ascii_case(CODINGS.as_ref());
            let others = joined(items(value).filter(|item| !is_added(item)));
            if !others.is_empty() {
                plain.append(name, others);
            }
        } else if name != CONTENT_LENGTH && name != CODED_LAST {
            plain.append(name, value.clone());
        }
    }
    plain
}

fn items(line: &HeaderValue) -> std::vec::IntoIter<&[u8]> {
    let items = line.as_bytes().split(|&byte| byte == b',').map(<[u8]>::trim_ascii);
    items.filter(|item| !item.is_empty()).collect::<Vec<_>>().into_iter()
}

fn joined<'a>(items: impl Iterator<Item = &'a [u8]>) -> HeaderValue {
    HeaderValue::from_bytes(&items.collect::<Vec<_>>().join(&b", "[..])).expect("parts of values make one")
}

fn is_ours(item: &[u8]) -> bool {
    item.eq_ignore_ascii_case(NAME.as_bytes())
}

fn broken(cause: &'static str) -> Error {
    Error::new(Outcome::OutcomeUnknown, ErrorKind::Reset, cause)
}

struct Marked {
    source: Body,
    /// What `source` has given, and no length has announced.
    data: Bytes,
    /// What follows the last length.
    due: Option<Frame<Bytes>>,
    is_marked: bool,
}

impl http_body::Body for Marked {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Next> {
        if self.due.is_some() || self.is_marked {
            return Poll::Ready(self.due.take().map(Ok));
        }
        while self.data.is_empty() && !self.is_marked {
            match ready!(Pin::new(&mut self.source).poll_frame(cx)?).map(Frame::into_data) {
                Some(Ok(data)) => self.data = data,
                Some(Err(trailers)) => {
                    self.due = Some(trailers);
                    self.is_marked = true;
                }
                None => self.is_marked = true,
            }
        }
        let length = u32::try_from(self.data.len()).unwrap_or(u32::MAX);
        if length > 0 {
            self.due = Some(Frame::data(self.data.split_to(length as usize)));
        }
        Poll::Ready(Some(Ok(Frame::data(Bytes::copy_from_slice(&length.to_be_bytes())))))
    }
}

struct Checked {
    source: Body,
    /// What `source` has given, and has yet to be decoded.
    data: Bytes,
    place: Place,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    InLength { bytes_read: usize, value: usize },
    InPiece { left: usize },
    PastMark,
}

impl Place {
    const START: Self = Self::InLength { bytes_read: 0, value: 0 };
}

impl http_body::Body for Checked {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Next> {
        let Self { source, data, place } = &mut *self;
        loop {
            while data.is_empty() {
                match ready!(Pin::new(&mut *source).poll_frame(cx)?).map(Frame::into_data) {
                    Some(Ok(more)) => *data = more,
                    _ if *place != Place::PastMark => {
                        return Poll::Ready(Some(Err(broken("the body was cut short behind a proxy"))));
                    }
                    Some(Err(trailers)) => return Poll::Ready(Some(Ok(trailers))),
                    None => return Poll::Ready(None),
                }
            }
            match *place {
                Place::InLength { bytes_read, value } => {
                    let value = value << 8 | usize::from(data.split_to(1)[0]);
                    *place = match (bytes_read + 1, value) {
                        (LENGTH_BYTES, 0) => Place::PastMark,
                        (LENGTH_BYTES, left) => Place::InPiece { left },
                        (bytes_read, value) => Place::InLength { bytes_read, value },
                    };
                }
                Place::InPiece { left } => {
                    let piece = data.split_to(left.min(data.len()));
                    let left = left - piece.len();
                    *place = if left == 0 { Place::START } else { Place::InPiece { left } };
                    return Poll::Ready(Some(Ok(Frame::data(piece))));
                }
                Place::PastMark => {
                    return Poll::Ready(Some(Err(broken("a proxy has added to the response's body"))));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use http_body_util::BodyExt;

    use super::*;

    struct Frames(VecDeque<Frame<Bytes>>);

    impl http_body::Body for Frames {
        type Data = Bytes;
        type Error = Error;

        fn poll_frame(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Next> {
            Poll::Ready(self.0.pop_front().map(Ok))
        }
    }

    fn in_pieces(data: &[u8], size: usize) -> Frames {
        Frames(data.chunks(size).map(|piece| Frame::data(Bytes::copy_from_slice(piece))).collect())
    }

    #[tokio::test]
    async fn only_the_whole_passes_however_a_proxy_splits_it() {
        let text = [0; 300];
        let plain = Response::builder().header(CONTENT_ENCODING, "gzip").header(VARY, "accept, origin");
        let plain = plain.body(Body::new(in_pieces(&text, 256))).unwrap();
        let headers = plain.headers().clone();
        let (head, coded) = add(plain).into_parts();
        let coded = coded.bytes(999).await.unwrap();
        let longer = [&coded[..], &[0]].concat();
        for (length, size) in (0..=longer.len()).flat_map(|length| [1, 3, 999].map(|size| (length, size))) {
            let mut relayed =
                Response::from_parts(head.clone(), Body::new(in_pieces(&longer[..length], size)));
            relayed.headers_mut().insert(CONTENT_LENGTH, length.into());
            let response = require(relayed).unwrap();
            assert_eq!(response.headers(), &headers);
            let read = response.into_body().bytes(999).await.ok();
            assert_eq!(read.as_deref(), (length == coded.len()).then_some(&text[..]), "{length} by {size}");
        }
    }

    #[tokio::test]
    async fn an_empty_piece_is_no_end_and_trailers_stay() {
        let trailers = HeaderMap::from_iter([(VARY, HeaderValue::from_static("x"))]);
        let frames = [Frame::data(Bytes::new()), Frame::data("a".into()), Frame::trailers(trailers.clone())];
        let response = require(add(Response::new(Body::new(Frames(frames.into()))))).unwrap();
        let read = response.into_body().collect().await.unwrap();
        assert_eq!(read.trailers(), Some(&trailers));
        assert_eq!(read.to_bytes(), "a");
    }
}
