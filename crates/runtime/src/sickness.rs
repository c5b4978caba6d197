//! How a server tells a client that a request is likely to wait in vain.

use http::HeaderName;

/// The header of an interim response, which says that nothing behind the server answers. The request stays open.
pub const SICK: HeaderName = HeaderName::from_static("larkwire-sick");
