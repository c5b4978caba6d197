//! Chooses the stream data for a packet at the moment that it leaves, the most urgent first.

use std::ops::Range;

use super::Streams;
use super::send::SendStream;
use crate::frame::{Content, Role, StreamControl, StreamRange};
use crate::packet_builder::PacketBuilder;
use crate::scheduler::{Care, Class, Lane, Place, Queue, Waves};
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
    /// [`Class::Feedback`] streams with data, and when they stop waiting.
    lingering: Vec<StreamId>,
    linger_until: Option<Time>,
    pub(super) waves: Waves,
}

impl Schedule {
    pub(super) fn rest(&mut self) {
        self.queue.rest();
        self.lingering.shrink_to_fit();
    }

    pub(super) fn linger(&mut self, id: StreamId) {
        if !self.lingering.contains(&id) {
            self.lingering.push(id);
        }
    }
}

impl Streams {
    pub(crate) fn has_waiting(&self) -> bool {
        !self.schedule.queue.is_empty()
    }

    /// Whether what is first in line may pass the pacer.
    pub(crate) fn has_urgent(&self) -> bool {
        let first = self.schedule.queue.next(u64::MAX / 4).and_then(|next| self.table.send(next.id));
        first.is_some_and(|stream| stream.rank.lane != Lane::Bulk)
    }

    /// Whether nobody is taken to be waiting for what is first in line.
    pub(crate) fn is_bulk_next(&self) -> bool {
        let first = self.schedule.queue.next(u64::MAX / 4).and_then(|next| self.table.send(next.id));
        first.is_some_and(|stream| stream.rank.care == Care::Bulk)
    }

    /// Whether all has been sent that a message is known to have.
    pub(crate) fn has_run_dry(&self, id: StreamId) -> bool {
        let Some(stream) = self.table.send(id) else { return false };
        let may_pause = matches!(stream.class, Class::Message { size: None, .. }) && !stream.is_blocked;
        stream.buffer.queued() == 0 && (stream.buffer.is_finished() || may_pause)
    }

    /// Whether more waits than will have left by the time a first copy is due.
    pub(crate) fn is_busy(&self) -> bool {
        let first = || self.table.send(self.schedule.queue.next(u64::MAX / 4)?.id);
        self.schedule.queue.len() > 1 || first().is_some_and(|stream| stream.buffer.queued() > 8 * 1024)
    }

    /// Whether more than `bytes` wait that have never been sent. So many streams count as more, however short.
    pub(crate) fn has_backlog_over(&self, bytes: u64) -> bool {
        const MANY_STREAMS: usize = 64;
        let mut sum = 0;
        self.schedule.queue.with_new_data().enumerate().any(|(count, id)| {
            sum += self.table.send(id).map_or(0, |stream| stream.buffer.queued());
            sum > bytes || count >= MANY_STREAMS
        })
    }

    pub(crate) fn linger_until(&self) -> Option<Time> {
        self.schedule.linger_until
    }

    /// Lets lingering streams go, if they have waited long enough or another packet is about to leave.
    #[inline]
    pub(crate) fn release_lingering(&mut self, now: Time, can_coalesce: impl FnOnce(&Self) -> bool) {
        if self.schedule.lingering.is_empty() {
            return;
        }
        let pressing = self.schedule.lingering.iter().filter_map(|id| self.table.send(*id)).any(|stream| {
            stream.class == Class::Feedback { pressing: true } || stream.buffer.queued() > FEW_FEEDBACK_BYTES
        });
        let latest = now + if pressing { LINGER } else { LONG_LINGER };
        let until = self.schedule.linger_until.map_or(latest, |until| until.min(latest));
        self.schedule.linger_until = (until > now && !can_coalesce(self)).then_some(until);
        while let Some(id) = self.schedule.lingering.pop_if(|_| self.schedule.linger_until.is_none()) {
            self.enqueue(id);
        }
    }

    /// Fills a packet. Without `bulk`, only with what may pass the pacer.
    #[inline]
    pub(crate) fn fill(&mut self, packet: &mut PacketBuilder<'_>, bulk: bool) {
        while let Some(next) = self.schedule.queue.next(packet.capacity() as u64) {
            let stream = self.table.send(next.id).expect("a stream leaves the queue before the table");
            if !bulk && !next.owed && stream.rank.lane == Lane::Bulk {
                return;
            }
            let level = stream.rank.level;
            let sent = if next.is_retransmission {
                self.put_lost(next.id, packet)
            } else {
                self.put_new(next.id, packet)
            };
            let Some(bytes) = sent else { return };
            self.schedule.queue.on_served(level, bytes.into(), next.owed);
        }
    }

    pub(crate) fn on_lost(&mut self, range: StreamRange) {
        if let Some(stream) = self.table.send_mut(range.stream).filter(|stream| stream.lacks(range)) {
            stream.lost.insert(range.span());
            self.enqueue(range.stream);
        }
    }

    /// Whether any of `range` is still to be delivered. Nothing is, once its stream is reset (RFC 9000 section 3.3).
    pub(crate) fn is_unacked(&self, range: StreamRange) -> bool {
        self.table.send(range.stream).is_some_and(|stream| stream.lacks(range))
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

    /// Gives a stream the places in line that it should have.
    pub(super) fn enqueue(&mut self, id: StreamId) {
        let (Some(stream), queue) = (self.table.send_mut(id), &mut self.schedule.queue) else { return };
        if stream.retransmission.is_none() && !stream.lost.is_empty() {
            stream.retransmission = Some(queue.push(id, stream.rank.level, Some(Place::RETRANSMISSION), 0));
        }
        if stream.turn.is_none()
            && !stream.buffer.unsent().is_empty()
            && !self.schedule.lingering.contains(&id)
        {
            let bytes = stream.turn_bytes();
            let place = (stream.buffer.sent < bytes).then(|| stream.first_place());
            stream.turn = Some(queue.push(id, stream.rank.level, place, bytes));
        }
    }

    /// Returns the bytes of data written, or `None` if the packet is full.
    fn put_lost(&mut self, id: StreamId, packet: &mut PacketBuilder<'_>) -> Option<u16> {
        let stream = self.table.send_mut(id)?;
        let (mut lost, mut bytes) = (stream.lost.first()?, 0);
        // A copy may have arrived meanwhile.
        if let Some(span) = stream.buffer.unacked_in(lost.clone()) {
            let sent = put_frame(packet, id, stream, span, Role::Retransmission)?;
            (lost.end, bytes) = (sent.span().end, sent.len);
        }
        stream.lost.remove_below(lost.end);
        if let Some(turn) = stream.retransmission.take_if(|_| stream.lost.is_empty()) {
            self.schedule.queue.remove(id, turn);
        }
        Some(bytes)
    }

    /// Returns the bytes of data written, or `None` if the packet is full.
    #[inline]
    fn put_new(&mut self, id: StreamId, packet: &mut PacketBuilder<'_>) -> Option<u16> {
        let stream = self.table.send_mut(id)?;
        let (mut turn, mut span) = (stream.turn?, stream.buffer.unsent());
        span.end = span.end.min(span.start + turn.bytes.max(packet.room() as u64));
        let sent = put_frame(packet, id, stream, span, Role::First)?;
        stream.buffer.sent = sent.span().end;
        turn.bytes = turn.bytes.saturating_sub(sent.len.into());
        self.writers.on_room();
        let is_sent = stream.buffer.unsent().is_empty();
        stream.turn = Some(turn).filter(|turn| turn.bytes > 0 && !is_sent);
        if is_sent && stream.is_blocked {
            // RFC 9000 section 4.1. Each is sent only if its limit is the cause.
            self.control.push(StreamControl::StreamDataBlocked(id));
            self.control.push(StreamControl::DataBlocked);
        }
        if stream.turn.is_none() {
            self.schedule.queue.remove(id, turn);
            if !is_sent {
                self.rerank(id, 0);
                self.enqueue(id);
            }
        }
        Some(sent.len)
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
