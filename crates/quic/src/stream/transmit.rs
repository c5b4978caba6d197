//! Chooses the stream data for a packet at the moment that it leaves, the most urgent first.

use std::collections::VecDeque;
use std::ops::Range;

use super::Streams;
use super::send::SendStream;
use crate::frame::{Content, Role, StreamControl, StreamRange};
use crate::packet_builder::PacketBuilder;
use crate::scheduler::{Care, Class, Lane, Queue, Waves};
use crate::stream_id::StreamId;
use crate::time::{Span, Time};

/// How long [`Class::Feedback`] waits for a packet to share.
const LINGER: Span = Span::from_millis(20);
/// That for a few acknowledgements of blocks, which only let the peer evict entries. They go with the next
/// request at the latest, so its response can count on them. The radio is still awake by then.
const LONG_LINGER: Span = Span::from_secs(3);
const FEW_FEEDBACK_BYTES: u64 = 16;
/// Bulk data is not cut into frames shorter than this.
const LEAST_BULK_BYTES: usize = 32;
/// A frame that may be copied leaves room for its length, a longer packet number and a PING.
const COPY_MARGIN: usize = 6;

#[derive(Debug, Default)]
pub(super) struct Schedule {
    pub(super) queue: Queue,
    /// What must be sent again: urgent, and bulk. Each goes before new data of its kind.
    lost: [VecDeque<StreamRange>; 2],
    /// [`Class::Feedback`] streams with data, and when they stop waiting.
    lingering: Vec<StreamId>,
    linger_until: Option<Time>,
    pub(super) waves: Waves,
}

impl Schedule {
    pub(super) fn linger(&mut self, id: StreamId) {
        if !self.lingering.contains(&id) {
            self.lingering.push(id);
        }
    }

    pub(super) fn shrink(&mut self) {
        self.queue.shrink();
        self.lost.iter_mut().for_each(|lost| lost.shrink_to(0));
    }
}

impl Streams {
    pub(crate) fn has_waiting(&self) -> bool {
        !self.schedule.queue.is_empty() || self.schedule.lost.iter().any(|lost| !lost.is_empty())
    }

    /// Whether what is first in line may pass the pacer.
    pub(crate) fn has_urgent(&self) -> bool {
        let first = self.schedule.queue.next(u64::MAX / 4).and_then(|next| self.table.send(next.id));
        !self.schedule.lost[0].is_empty() || first.is_some_and(|stream| stream.rank.lane != Lane::Bulk)
    }

    /// Whether more waits than will have left by the time a first copy is due.
    pub(crate) fn is_busy(&self) -> bool {
        let first = || self.table.send(self.schedule.queue.next(u64::MAX / 4)?.id);
        self.schedule.queue.len() > 1 || first().is_some_and(|stream| stream.buffer.queued() > 8 * 1024)
    }

    pub(crate) fn linger_until(&self) -> Option<Time> {
        self.schedule.linger_until
    }

    /// Lets lingering streams go, if they have waited long enough or another packet is about to leave.
    #[inline]
    pub(crate) fn release_lingering(&mut self, now: Time, has_company: impl FnOnce(&Self) -> bool) {
        if self.schedule.lingering.is_empty() {
            return;
        }
        let pressing = self.schedule.lingering.iter().filter_map(|id| self.table.send(*id)).any(|stream| {
            stream.class == Class::Feedback { pressing: true } || stream.buffer.queued() > FEW_FEEDBACK_BYTES
        });
        let latest = now + if pressing { LINGER } else { LONG_LINGER };
        let until = self.schedule.linger_until.map_or(latest, |until| until.min(latest));
        self.schedule.linger_until = (until > now && !has_company(self)).then_some(until);
        while let Some(id) = self.schedule.lingering.pop_if(|_| self.schedule.linger_until.is_none()) {
            self.enqueue(id);
        }
    }

    /// Fills a packet. Without `bulk`, only with what may pass the pacer.
    #[inline]
    pub(crate) fn fill(&mut self, packet: &mut PacketBuilder<'_>, bulk: bool) {
        if self.put_lost(packet, 0) && self.put_new(packet, false) && bulk && self.put_lost(packet, 1) {
            self.put_new(packet, true);
        }
    }

    pub(crate) fn on_lost(&mut self, range: StreamRange) {
        if let Some(stream) = self.unacked(range) {
            let bulk = stream.rank.lane == Lane::Bulk;
            self.schedule.lost[usize::from(bulk)].push_back(range);
        }
    }

    /// Whether any of `range` is still to be delivered. Nothing is, once its stream is reset (RFC 9000 section 3.3).
    pub(crate) fn is_unacked(&self, range: StreamRange) -> bool {
        self.unacked(range).is_some()
    }

    /// Appends the STREAM frame of a range that was sent before, if its bytes are still held.
    pub(crate) fn put_again(&self, range: StreamRange, out: &mut Vec<u8>) -> bool {
        let stream = self.table.send(range.stream).filter(|stream| stream.reset_code.is_none());
        let Some(stream) = stream.filter(|stream| stream.buffer.still_holds(range.offset)) else {
            return false;
        };
        range.put_header(true, out);
        stream.buffer.copy_to(range.offset, range.len.into(), out);
        true
    }

    pub(super) fn enqueue(&mut self, id: StreamId) {
        let is_due = |stream: &&mut SendStream| stream.turn.is_none() && !stream.buffer.unsent().is_empty();
        let stream = self.table.send_mut(id).filter(is_due);
        let Some(stream) = stream.filter(|_| !self.schedule.lingering.contains(&id)) else { return };
        let bytes = stream.turn_bytes();
        let place = (stream.buffer.sent < bytes).then(|| stream.first_place());
        stream.turn = Some(self.schedule.queue.push(id, stream.rank.level, place, bytes));
    }

    fn unacked(&self, range: StreamRange) -> Option<&SendStream> {
        let stream = self.table.send(range.stream).filter(|stream| stream.reset_code.is_none());
        stream.filter(|stream| stream.buffer.unacked_in(range.span()).is_some())
    }

    /// Returns false if the packet is full.
    #[inline]
    fn put_lost(&mut self, packet: &mut PacketBuilder<'_>, list: usize) -> bool {
        while let Some(&range) = self.schedule.lost[list].front() {
            let stream = self.unacked(range);
            let mut end = range.span().end;
            if let Some((stream, span)) =
                stream.and_then(|it| Some((it, it.buffer.unacked_in(range.span())?)))
            {
                let Some(sent) = put_frame(packet, range.stream, stream, span, Role::Retransmission) else {
                    return false;
                };
                end = sent.span().end;
            }
            if end < range.span().end {
                self.schedule.lost[list][0] =
                    StreamRange { offset: end, len: (range.end() - end) as u16, ..range };
            } else {
                self.schedule.lost[list].pop_front();
            }
        }
        true
    }

    /// Returns false if the packet is full.
    #[inline]
    fn put_new(&mut self, packet: &mut PacketBuilder<'_>, bulk: bool) -> bool {
        while let Some(next) = self.schedule.queue.next(packet.capacity() as u64) {
            let stream = self.table.send_mut(next.id).expect("a stream leaves the queue before the table");
            if !bulk && !next.owed && stream.rank.lane == Lane::Bulk {
                break;
            }
            let mut turn = stream.turn.expect("queued streams have a turn");
            let mut span = stream.buffer.unsent();
            span.end = span.end.min(span.start + turn.bytes.max(packet.room() as u64));
            let Some(sent) = put_frame(packet, next.id, stream, span, Role::First) else { return false };
            stream.buffer.sent = sent.span().end;
            turn.bytes = turn.bytes.saturating_sub(sent.len.into());
            self.schedule.queue.on_served(stream.rank.level, sent.len.into(), next.owed);
            self.writers.on_room();
            let is_sent = stream.buffer.unsent().is_empty();
            stream.turn = Some(turn).filter(|turn| turn.bytes > 0 && !is_sent);
            if is_sent && stream.is_blocked {
                // RFC 9000 section 4.1. Each is sent only if its limit is the cause.
                self.control.push(StreamControl::StreamDataBlocked(next.id));
                self.control.push(StreamControl::DataBlocked);
            }
            if stream.turn.is_none() {
                self.schedule.queue.remove(next.id, turn);
                self.enqueue(next.id);
            }
        }
        true
    }
}

/// Writes as much of `span` as fits, unless that is too little to be worth a frame.
#[inline]
fn put_frame(
    packet: &mut PacketBuilder<'_>,
    id: StreamId,
    stream: &SendStream,
    span: Range<u64>,
    role: fn(Care) -> Role,
) -> Option<StreamRange> {
    let (header, care) = (StreamRange::header_len(id, span.start), stream.rank.care);
    let wanted = (span.end.min(stream.buffer.written()) - span.start).min(u16::MAX.into()) as usize;
    // An urgent message that fits in one packet is not cut in two, which would double its chance of loss.
    let least = if stream.rank.lane == Lane::Bulk { LEAST_BULK_BYTES } else { packet.capacity() / 2 };
    if !packet.fits(header + COPY_MARGIN + wanted.min(least.max(1))) {
        return None;
    }
    let room = packet.room() - header;
    let fills = care == Care::Bulk && wanted >= room;
    let len = if fills { room } else { wanted.min(room - if care == Care::Bulk { 2 } else { COPY_MARGIN }) };
    let fin = span.end > stream.buffer.written() && span.start + len as u64 == stream.buffer.written();
    let range = StreamRange { stream: id, offset: span.start, len: len as u16, fin };
    range.put_header(!fills, packet.out);
    stream.buffer.copy_to(range.offset, len, packet.out);
    packet.record(Content::Stream(range), role(care));
    Some(range)
}
