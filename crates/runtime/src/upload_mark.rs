//! How an edge tells a client that its backend has been sent a whole upload. See docs/protocol.md.

use bytes::{BufMut, Bytes};
use http::{HeaderName, HeaderValue};

/// On a request it is [`TELL`]. On a response it is [`OVER`], or else the body has pieces and a mark, and this is its
/// `content-length` or [`UNSIZED`].
pub const UPLOAD: HeaderName = HeaderName::from_static("larkwire-upload");
/// The client wants to know.
pub const TELL: HeaderValue = HeaderValue::from_static("tell");
/// The upload was over before the response began.
pub const OVER: HeaderValue = HeaderValue::from_static("over");
/// The backend has stated no length.
pub const UNSIZED: HeaderValue = HeaderValue::from_static("unsized");

/// What has come of a response while its upload goes on, behind its length. No data at all is the mark.
pub fn piece(data: &[u8]) -> Bytes {
    let mut piece = Vec::with_capacity(8 + data.len());
    piece.put_u64(data.len() as u64);
    piece.put_slice(data);
    piece.into()
}
