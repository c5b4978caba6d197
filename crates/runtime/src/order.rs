//! The number by which a backend orders latest values, and the question for the server's time that it rests on.

use http::{HeaderName, HeaderValue, Method, Request};

use crate::payment::{QUERY, Query};

/// Request header: a newer value has a greater number. An edge passes it on to the backend.
pub const ORDER: HeaderName = HeaderName::from_static("larkwire-order");

/// The [`QUERY`] for the time. Larkwire's server answers it at any path, in place of its service.
pub const TIME_QUERY: HeaderValue = HeaderValue::from_static("time");

/// Response header: the server's clock, in microseconds since 1970.
pub const TIME: HeaderName = HeaderName::from_static("larkwire-time");

/// Whether `request` is the question for the time.
pub fn asks_for_time<B>(request: &Request<B>) -> bool {
    is_time_query(request.method(), |name| request.headers().get(name).map(HeaderValue::as_bytes))
}

/// The same, given a way to the request's first field of a name.
pub fn is_time_query<'a>(method: &Method, first: impl FnOnce(HeaderName) -> Option<&'a [u8]>) -> bool {
    method == Query::METHOD && first(QUERY) == Some(TIME_QUERY.as_bytes())
}
