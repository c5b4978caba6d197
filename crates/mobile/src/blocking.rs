//! Waits that park the caller's thread, for the OkHttp interceptor, whose callers cannot suspend.
//!
//! An async call crosses the boundary five times and wakes two threads. Each of these crosses once, and gives all that
//! is known by then. Each gives up after `wait_ms`, having changed nothing, so that the caller can see an interrupt.
//! The figures are in journal/okhttp-cost.md.

use futures_util::FutureExt;

use crate::runtime::block_for;
use crate::{BypassProxy, Call, Client, Head, Header, Metrics, Peer, Request, RequestError};

/// For the bindings' own use: the start of a response.
#[derive(uniffi::Record)]
pub struct ResponseStart {
    /// The status and headers.
    pub head: Head,
    /// The figures so far.
    pub metrics: Option<Metrics>,
}

/// For the bindings' own use: more of a response's body.
#[derive(uniffi::Record)]
pub struct ResponsePiece {
    /// There are none only at the end.
    pub bytes: Option<Vec<u8>>,
    /// It is there if the body is known to end with these bytes.
    pub end: Option<ResponseEnd>,
}

/// For the bindings' own use: the end of a whole response.
#[derive(uniffi::Record)]
pub struct ResponseEnd {
    /// The trailers.
    pub trailers: Vec<Header>,
    /// The final figures.
    pub metrics: Option<Metrics>,
}

#[uniffi::export]
impl Call {
    /// For the bindings' own use: `head`, or nothing after `wait_ms`.
    pub fn head_within(&self, wait_ms: i64) -> Result<Option<ResponseStart>, RequestError> {
        let head = block_for(wait_ms, self.wait_for_head()).transpose()?;
        Ok(head.map(|head| ResponseStart { head, metrics: self.metrics() }))
    }

    /// For the bindings' own use: `read`, or nothing after `wait_ms`. Bytes are handed out only once.
    pub fn read_within(&self, offset: i64, wait_ms: i64) -> Result<Option<ResponsePiece>, RequestError> {
        let Some(bytes) = block_for(wait_ms, self.wait_for_chunk(offset)).transpose()? else {
            return Ok(None);
        };
        let has_ended = match &bytes {
            // This also has the next chunk made ready while the app copies this one.
            Some(bytes) => {
                matches!(self.wait_for_chunk(offset + bytes.len() as i64).now_or_never(), Some(Ok(None)))
            }
            None => true,
        };
        let end = has_ended.then(|| ResponseEnd { trailers: self.trailers(), metrics: self.metrics() });
        Ok(Some(ResponsePiece { bytes, end }))
    }

    /// For the bindings' own use: `write`. It has taken nothing if it gives false, which it does after `wait_ms`.
    pub fn write_within(&self, bytes: Vec<u8>, wait_ms: i64) -> Result<bool, RequestError> {
        Ok(block_for(wait_ms, self.wait_to_write(bytes)).transpose()?.is_some())
    }
}

#[uniffi::export]
impl Client {
    /// For the bindings' own use: what `peer` would give, if that needs no wait.
    pub fn connected_peer(&self, request: Request) -> Result<Option<Peer>, RequestError> {
        // This dials nothing, and the request itself will ask about a proxy.
        let (head, _) = request.into_http(BypassProxy(true))?.into_parts();
        Ok(self.for_request()?.connected_peer(&head).map(Peer::from))
    }
}
