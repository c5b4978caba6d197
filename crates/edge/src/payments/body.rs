//! Reads the body of a keyed request, which has to be held whole.

use larkwire::Body;
use larkwire::server::Hold;

use crate::buffer::{Buffer, SMALL_BODY_BYTES};
use crate::head::Head;
use crate::refusal::Refusal;

pub(super) const MAX_BODY_BYTES: usize = 256 * 1024;

/// Reads a whole body, and charges its connection ahead in steps that double. A small one is paid for already.
pub(crate) async fn read_body(body: Body, head: &Head) -> Result<(Buffer, Vec<Hold>), Refusal> {
    let (mut buffer, mut holds) = (Buffer::new(body), Vec::new());
    let most = head.length.unwrap_or(u64::MAX).min(MAX_BODY_BYTES as u64) as usize;
    let mut limit = SMALL_BODY_BYTES;
    loop {
        buffer.fill(limit).await.map_err(|_| Refusal::BAD_BODY)?;
        if buffer.is_whole() {
            return Ok((buffer, holds));
        }
        if buffer.data.len() > MAX_BODY_BYTES {
            return Err(Refusal::TOO_LARGE);
        }
        let paid = limit;
        limit = buffer.data.len().next_power_of_two().max(2 * limit).min(most.max(buffer.data.len()));
        if let Some(allowance) = &head.allowance {
            holds.push(allowance.reserve(limit - paid).await.ok_or(Refusal::EDGE_BUSY)?);
        }
        // The piece that passes the limit must not double the buffer.
        buffer.data.reserve_exact(limit + SMALL_BODY_BYTES - buffer.data.len());
    }
}
