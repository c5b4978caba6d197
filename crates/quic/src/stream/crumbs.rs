//! Keeps a response alive while it waits for its turn.
//!
//! Short messages go one after another, so on a slow link the last of a burst would send nothing for longer than its
//! client allows. One that has sent nothing for a whole round gets a *crumb*: its head, and a few bytes more.

use super::Streams;
use crate::packet_builder::PacketBuilder;
use crate::stream_id::StreamId;
use crate::time::{Span, Time};

/// No response goes without a byte for more than two of these.
const ROUND: Span = Span::from_secs(10);
/// More than a DATA frame's header.
const CRUMB_BYTES: u64 = 32;

#[derive(Debug, Default)]
pub(super) struct Crumbs {
    next_round: Option<Time>,
    /// The streams that have the data for theirs.
    pub(super) ready: Vec<StreamId>,
}

impl Streams {
    /// Needs no timer, since a link that is busy with other streams keeps calling.
    pub(crate) fn hand_out_crumbs(&mut self, now: Time) {
        if self.schedule.crumbs.next_round > Some(now) {
            return;
        }
        self.schedule.crumbs = Crumbs { next_round: Some(now + ROUND), ready: Vec::new() };
        if !self.has_waiting() {
            return;
        }
        let mut waiting = self.schedule.queue.streams();
        waiting.extend(self.writers.blocked());
        waiting.sort_unstable();
        waiting.dedup();
        for id in waiting {
            let Some(stream) = self.table.send_mut(id) else { continue };
            if std::mem::replace(&mut stream.has_waited, true) {
                let head = stream.head.saturating_sub(stream.buffer.sent);
                stream.crumb = (head + CRUMB_BYTES).try_into().unwrap_or(u16::MAX);
                self.writers.on_crumb();
                self.enqueue(id);
            }
        }
    }

    /// Gives `None` if the packet is full.
    pub(super) fn put_crumb(&mut self, id: StreamId, packet: &mut PacketBuilder<'_>) -> Option<()> {
        match self.table.send(id) {
            Some(stream) if stream.crumb > 0 && stream.turn.is_some() => {
                self.put_new(id, stream.crumb.into(), packet)?;
            }
            _ => _ = self.schedule.crumbs.ready.pop(),
        }
        Some(())
    }
}
