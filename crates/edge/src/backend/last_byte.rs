//! Holds back the last byte of a body until the body has ended well.
//!
//! To an HTTP/1.1 client that byte is the end, and nothing that follows can tell it of a failure.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body::{Frame, SizeHint};
use larkwire::{Body, Error};

pub(super) struct LastByte {
    /// `None` once it has ended.
    body: Option<Body>,
    /// How many bytes have yet to be passed on.
    owed: u64,
    held: Bytes,
    /// They follow that byte, for a client that gets the body in chunks.
    trailers: Option<Frame<Bytes>>,
}

impl LastByte {
    pub(super) fn hold(body: Body, length: u64) -> Body {
        Body::new(Self { body: Some(body), owed: length, held: Bytes::new(), trailers: None })
    }
}

impl http_body::Body for LastByte {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let this = self.get_mut();
        while let Some(body) = &mut this.body {
            let mut data = match ready!(Pin::new(body).poll_frame(cx)).transpose()? {
                Some(frame) => frame.into_data().unwrap_or_else(|trailers| {
                    this.trailers = Some(trailers);
                    Bytes::new()
                }),
                None => {
                    this.body = None;
                    std::mem::take(&mut this.held)
                }
            };
            if this.body.is_some() && !data.is_empty() && data.len() as u64 == this.owed {
                this.held = data.split_off(data.len() - 1);
            }
            if !data.is_empty() {
                this.owed = this.owed.saturating_sub(data.len() as u64);
                return Poll::Ready(Some(Ok(Frame::data(data))));
            }
        }
        Poll::Ready(this.trailers.take().map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_none() && self.trailers.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.owed)
    }
}
