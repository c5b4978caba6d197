//! Lets a few interactive requests start when a connection's memory is already overdrawn.
//!
//! Responses can turn out to hold more than they were charged, and then stall. Rides must not wait for those.

use std::sync::Arc;

use larkwire_proto::{Connection, StreamId};

use super::allowance::RESERVE_BYTES;

/// The requests that have started with no room, since the connection last had some.
#[derive(Default)]
pub(super) struct Reserve(Vec<Seat>);

struct Seat {
    id: StreamId,
    bytes: usize,
    ticket: Ticket,
}

/// Keeps a seat while its request runs.
#[derive(Clone, Default)]
pub(super) struct Ticket(Arc<()>);

impl Reserve {
    /// Seats a request if it fits. One that is only guessed to be interactive leaves room for those that are.
    pub(super) fn seat(
        &mut self,
        h3: &Connection,
        id: StreamId,
        bytes: usize,
        is_guess: bool,
    ) -> Option<Ticket> {
        // A response can outlast its task, and a task its stream.
        self.0.retain(|seat| h3.is_open(seat.id) || Arc::strong_count(&seat.ticket.0) > 1);
        let taken: usize = self.0.iter().map(|seat| seat.bytes).sum();
        (taken + bytes <= RESERVE_BYTES && (!is_guess || taken < RESERVE_BYTES / 4)).then(|| {
            let ticket = Ticket::default();
            self.0.push(Seat { id, bytes, ticket: ticket.clone() });
            ticket
        })
    }

    /// The connection has room again, so all that is seated fits in its memory.
    pub(super) fn clear(&mut self) {
        self.0 = Vec::new();
    }
}
