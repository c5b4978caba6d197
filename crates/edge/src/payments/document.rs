//! Tells whether a JSON body that only a close has ended is whole. Its copy waits in the spool until that close.

use bytes::Bytes;
use http_body_util::BodyExt;
use serde::de::IgnoredAny;

use super::turns::Lane;
use crate::coding;
use crate::spool::{Share, Tape};

/// The most that is kept of JSON that only a close ends, and that it or a stored gRPC-Web body is decoded to.
pub(super) const MAX_INSPECTED_BYTES: usize = 4 << 20;

pub(super) struct Document {
    tape: Tape,
    /// What has come since the spool ran out of room. To drop it would leave a payment in doubt that has its result.
    overflow: Option<Vec<u8>>,
}

impl Document {
    pub(super) fn new(share: Share) -> Self {
        Self { tape: Tape::backlog(share), overflow: None }
    }

    pub(super) async fn push(&mut self, piece: Bytes) {
        match &mut self.overflow {
            Some(overflow) => overflow.extend_from_slice(&piece),
            None if self.tape.push(piece).await.is_err() => self.overflow = Some(Vec::new()),
            None => {}
        }
    }

    /// The memory that the tape does not count by itself.
    pub(super) fn held_bytes(&self) -> usize {
        self.overflow.as_ref().map_or(0, Vec::capacity)
    }

    /// It is read back only in a lane, which bounds how many are in memory at once.
    pub(super) async fn proves_whole(mut self, codings: Vec<Vec<u8>>, lane: Lane) -> bool {
        let Ok(taped) = self.tape.take().into_body(None).collect().await else { return false };
        let overflow = self.overflow.unwrap_or_default();
        let check = move || {
            let mut data = Vec::from(taped.to_bytes());
            data.extend(overflow);
            is_one_json_document(&codings, data.into())
        };
        lane.run(check).await.unwrap_or(false)
    }
}

/// An object or an array shows its own end, which no part of one does.
fn is_one_json_document(codings: &[Vec<u8>], data: Bytes) -> bool {
    let text = coding::decode(codings, data, MAX_INSPECTED_BYTES).unwrap_or_default();
    matches!(text.trim_ascii_start(), [b'{' | b'[', ..])
        && serde_json::from_slice::<IgnoredAny>(&text).is_ok()
}
