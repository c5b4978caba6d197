//! What the encoder knows about the decoder (RFC 9204 sections 2.1.1, 2.1.2 and 2.1.4).

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::risk::Risk;
use crate::index::InsertCount;
use crate::wire::instruction::DecoderInstruction;
use crate::{Fault, Hints, Limits, StreamId};

/// The most unacknowledged blocks that an encoder tracks. Further blocks leave the dynamic table
/// alone, so a peer that never acknowledges costs bytes and not memory.
pub const MAX_OPEN_SECTIONS: usize = 1024;

const IDLE_SECTIONS: usize = 4;
const REMEMBERED_CANCELLATIONS: usize = 255;

/// The blocks and inserts that the decoder has not acknowledged. `P` says what a block pins.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Outstanding<P> {
    /// In the order sent, which is nearly the order acknowledged.
    sections: VecDeque<Open<P>>,
    /// Each stream that could be blocked, once, with the count that frees it.
    at_risk: Vec<(StreamId, InsertCount)>,
    /// The highest cancelled streams, in order. A cancellation can overtake the STOP_SENDING that
    /// goes with it, and a block encoded in between would never be acknowledged.
    cancelled: VecDeque<StreamId>,
    /// The highest that has left that list. Any stream up to it may be cancelled, and is treated so.
    forgotten: Option<StreamId>,
    known_received: InsertCount,
}

#[derive(Debug, Serialize, Deserialize)]
struct Open<P> {
    stream: StreamId,
    required: InsertCount,
    pins: P,
}

impl<P> Default for Outstanding<P> {
    fn default() -> Self {
        Self {
            sections: VecDeque::new(),
            at_risk: Vec::new(),
            cancelled: VecDeque::new(),
            forgotten: None,
            known_received: InsertCount::ZERO,
        }
    }
}

impl<P> Outstanding<P> {
    /// The same knowledge for another kind of block, before any has used the table.
    pub(crate) fn restart<Q>(self) -> Outstanding<Q> {
        Outstanding { cancelled: self.cancelled, forgotten: self.forgotten, ..Outstanding::default() }
    }

    pub(crate) fn known_received(&self) -> InsertCount {
        self.known_received
    }

    pub(crate) fn len(&self) -> usize {
        self.sections.len()
    }

    /// Whether a block on `stream` may refer to the dynamic table at all.
    fn can_open(&self, stream: StreamId) -> bool {
        let may_be_cancelled =
            Some(stream) <= self.forgotten || self.cancelled.binary_search(&stream).is_ok();
        self.len() < MAX_OPEN_SECTIONS && !may_be_cancelled
    }

    /// How many more streams may risk blocking under `limit`, counting `stream` if it already does.
    pub(crate) fn blocking_room(&self, stream: StreamId, limit: usize) -> usize {
        limit.saturating_sub(self.at_risk.iter().filter(|&&(risky, _)| risky != stream).count())
    }

    /// The situation of a block that is about to be encoded, after `inserts` inserts.
    pub(crate) fn risk(&self, stream: StreamId, inserts: InsertCount, peer: &Limits, hints: Hints) -> Risk {
        Risk {
            known_received: self.known_received,
            earlier: inserts,
            room: if self.can_open(stream) { self.blocking_room(stream, peer.blocked_streams) } else { 0 },
            open_sections: self.len(),
            interactive: hints.interactive,
        }
    }

    /// How many of `inserts` a block on `stream` is allowed to depend on.
    pub(crate) fn reach(&self, stream: StreamId, inserts: InsertCount, peer: &Limits) -> InsertCount {
        if !self.can_open(stream) {
            InsertCount::ZERO
        } else if inserts > self.known_received && self.blocking_room(stream, peer.blocked_streams) > 0 {
            inserts
        } else {
            self.known_received
        }
    }

    pub(crate) fn pins(&self) -> impl Iterator<Item = &P> {
        self.sections.iter().map(|section| &section.pins)
    }

    /// Records a block that refers to the dynamic table.
    pub(crate) fn open(&mut self, stream: StreamId, required: InsertCount, pins: P) {
        self.sections.push_back(Open { stream, required, pins });
        if required > self.known_received {
            match self.at_risk.iter_mut().find(|(risky, _)| *risky == stream) {
                Some((_, count)) => *count = required.max(*count),
                None => self.at_risk.push((stream, required)),
            }
        }
    }

    /// Applies an instruction from a decoder that has been sent `inserts` inserts (section 4.4).
    pub(crate) fn apply(
        &mut self,
        instruction: DecoderInstruction,
        inserts: InsertCount,
    ) -> Result<(), Fault> {
        match instruction {
            DecoderInstruction::SectionAcknowledgment(stream) => {
                let at = self.sections.iter().position(|section| section.stream == stream);
                let section = at.and_then(|at| self.sections.remove(at));
                self.received(section.ok_or(Fault::UnexpectedAcknowledgment)?.required);
            }
            DecoderInstruction::StreamCancellation(stream) => {
                self.sections.retain(|section| section.stream != stream);
                self.at_risk.retain(|&(risky, _)| risky != stream);
                if let Err(at) = self.cancelled.binary_search(&stream) {
                    self.cancelled.insert(at, stream);
                }
                if self.cancelled.len() > REMEMBERED_CANCELLATIONS {
                    self.forgotten = self.forgotten.max(self.cancelled.pop_front());
                }
            }
            DecoderInstruction::InsertCountIncrement(increment) => {
                if increment == 0 || increment > inserts.0 - self.known_received.0 {
                    return Err(Fault::BadIncrement);
                }
                self.received(InsertCount(self.known_received.0 + increment));
            }
        }
        // An idle connection should not keep the room of its largest burst.
        if self.sections.is_empty() {
            self.sections.shrink_to(IDLE_SECTIONS);
            self.at_risk.shrink_to(IDLE_SECTIONS);
        }
        Ok(())
    }

    fn received(&mut self, count: InsertCount) {
        if count > self.known_received {
            self.known_received = count;
            self.at_risk.retain(|&(_, required)| required > count);
        }
    }
}
