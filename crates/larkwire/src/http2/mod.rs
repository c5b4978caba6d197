//! Bodies and header blocks on HTTP/2 streams, for the client and the server alike.

#![cfg_attr(not(feature = "server"), expect(unreachable_pub, reason = "the server exports them"))]

mod never_indexed;
pub(crate) mod receive;
pub(crate) mod sections;
pub(crate) mod send;

pub use self::{never_indexed::mark_never_indexed, sections::check_http2_sections, send::send_http2_body};
