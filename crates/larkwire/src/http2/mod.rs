//! Bodies on HTTP/2 streams, for the client and the server alike.

pub(crate) mod receive;
mod send;

#[cfg_attr(not(feature = "server"), expect(unreachable_pub, reason = "the server exports it"))]
pub use self::send::send_http2_body;
