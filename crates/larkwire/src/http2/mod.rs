//! Bodies on HTTP/2 streams, for the client and the server alike.

pub(crate) mod receive;
mod send;

pub use self::send::send_http2_body;
