//! How a server tells a client that a request is likely to wait in vain.

use http::{HeaderName, HeaderValue};

/// The header of an interim response, which says that nothing behind the server answers. The request stays open.
pub const SICK: HeaderName = HeaderName::from_static("larkwire-sick");
/// The same header's value on a request over HTTP/2 that asks for that response.
pub const TELL: HeaderValue = HeaderValue::from_static("tell");
