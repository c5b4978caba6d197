//! How a server says that a write's success means that its body has arrived, and how either end says that it does not.
//! See docs/reference/protocol.md.

use http::{HeaderMap, HeaderName, HeaderValue};

use crate::semantics;

/// On a response it is [`OVER`].
pub const UPLOAD: HeaderName = HeaderName::from_static("larkwire-upload");
/// The backend has been sent the whole body or has declined the rest, and dropping the response loses none of it.
pub const OVER: HeaderValue = HeaderValue::from_static("over");

/// With [`FLAG`], on a request or a response, it declares a stream.
pub const STREAM: HeaderName = HeaderName::from_static("larkwire-stream");
/// True (RFC 9651 section 3.3.6).
pub const FLAG: HeaderValue = HeaderValue::from_static("?1");

/// Whether these fields declare a stream, by their type or by the flag.
pub fn declares_stream(fields: &HeaderMap) -> bool {
    semantics::is_stream(fields) || is_flagged(fields)
}

/// Whether these fields have the flag that declares a stream.
pub fn is_flagged(fields: &HeaderMap) -> bool {
    fields.get(STREAM).is_some_and(|value| value == FLAG)
}
