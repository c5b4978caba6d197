//! What is compared of a payment's body, to tell a retry from another request.

use bytes::Bytes;
use http_body_util::BodyExt;
use ring::digest::{Context, Digest, SHA256};

use crate::refusal::Refusal;
use crate::whole::Whole;

/// A body up to this long is compared by its meaning. A longer one must have the same bytes.
pub(super) const MAX_BODY_BYTES: usize = 256 * 1024;

/// All of a body of at most [`MAX_BODY_BYTES`].
pub(super) async fn bytes(body: &Whole) -> Result<Bytes, Refusal> {
    body.open().bytes(MAX_BODY_BYTES).await.map_err(|_| Refusal::NO_ROOM)
}

/// It reads a piece at a time, so other requests take their turns in between.
pub(super) async fn sha256(body: &Whole) -> Result<Digest, Refusal> {
    let mut body = body.open();
    let mut context = Context::new(&SHA256);
    while let Some(frame) = body.frame().await {
        if let Some(data) = frame.map_err(|_| Refusal::NO_ROOM)?.data_ref() {
            context.update(data);
        }
    }
    Ok(context.finish())
}
