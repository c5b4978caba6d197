//! Bounds the memory of keyed requests, which have to be read whole.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::rc::Rc;

use larkwire::Body;
use larkwire::server::Hold;

use crate::buffer::{Buffer, SMALL_BODY_BYTES};
use crate::head::Head;
use crate::refusal::Refusal;

const MAX_BODY_BYTES: usize = 256 * 1024;
const BYTES_PER_CONNECTION: usize = 2 * MAX_BODY_BYTES;
const BYTES_PER_WORKER: usize = 64 * 1024 * 1024;

/// One worker's account. Small bodies are free, since the limit on streams already bounds them.
#[derive(Default)]
pub(crate) struct Budget {
    total: Cell<usize>,
    by_peer: RefCell<HashMap<SocketAddr, usize>>,
}

/// Bytes that return to the budget on drop.
pub(crate) struct Charge {
    budget: Rc<Budget>,
    peer: SocketAddr,
    bytes: usize,
    /// The same bytes, in the connection's allowance.
    holds: Vec<Hold>,
}

impl Budget {
    /// Reads a whole body, paying ahead in steps that double.
    pub(crate) async fn read(
        self: &Rc<Self>,
        body: Body,
        peer: SocketAddr,
        head: &Head,
    ) -> Result<(Buffer, Charge), Refusal> {
        let mut buffer = Buffer::new(body);
        let mut charge = Charge { budget: self.clone(), peer, bytes: 0, holds: Vec::new() };
        let most = head.length.unwrap_or(u64::MAX).min(MAX_BODY_BYTES as u64) as usize;
        let mut limit = SMALL_BODY_BYTES;
        loop {
            buffer.fill(limit).await.map_err(|_| Refusal::BAD_BODY)?;
            if buffer.is_whole() {
                return Ok((buffer, charge));
            }
            if buffer.data.len() > MAX_BODY_BYTES {
                return Err(Refusal::TOO_LARGE);
            }
            limit = buffer.data.len().next_power_of_two().max(2 * limit).min(most.max(buffer.data.len()));
            let more = limit - charge.bytes;
            charge.raise_to(limit)?;
            if let Some(allowance) = &head.allowance {
                charge.holds.push(allowance.reserve(more).await.ok_or(Refusal::EDGE_BUSY)?);
            }
            // The piece that passes the limit must not double the buffer.
            buffer.data.reserve_exact(limit + SMALL_BODY_BYTES - buffer.data.len());
        }
    }
}

impl Charge {
    fn raise_to(&mut self, bytes: usize) -> Result<(), Refusal> {
        let more = bytes - self.bytes;
        let total = self.budget.total.get() + more;
        let mut by_peer = self.budget.by_peer.borrow_mut();
        let of_peer = by_peer.get(&self.peer).unwrap_or(&0) + more;
        if total > BYTES_PER_WORKER || of_peer > BYTES_PER_CONNECTION {
            return Err(Refusal::EDGE_BUSY);
        }
        by_peer.insert(self.peer, of_peer);
        self.budget.total.set(total);
        self.bytes = bytes;
        Ok(())
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.budget.total.update(|total| total - self.bytes);
        let mut by_peer = self.budget.by_peer.borrow_mut();
        if let Some(left) = by_peer.remove(&self.peer).map(|held| held - self.bytes).filter(|&left| left > 0)
        {
            by_peer.insert(self.peer, left);
        }
    }
}
