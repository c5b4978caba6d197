//! Sends frames again without waiting to hear that they were lost.
//!
//! A copy is an ordinary frame in a new packet. Every QUIC receiver discards stream bytes that it already
//! has (RFC 9000 section 2.2), and credit never shrinks, so the peer needs to know nothing of this.

use super::plan::Volley;
use crate::frame::{self, Content, Control, PathControl, Role, StreamControl};
use crate::packet_builder::PacketBuilder;
use crate::scheduler::Care;
use crate::stream::Streams;
use crate::time::{Span, Time, earliest};

/// How many frames are watched at once. Others rely on retransmission.
const MAX_WATCHED: usize = 256;
/// How often a frame whose acknowledgement is overdue is sent again, before it is left to loss detection.
const OVERDUE_COPIES: u8 = 2;
/// Copies due within this of each other share a packet.
const EARLY: Span = Span::from_millis(2);

/// The frames that are copied until one packet with them is acknowledged.
#[derive(Debug, Default)]
pub(super) struct Copies {
    /// No frame is due before this.
    due: Option<Time>,
    watched: Vec<Watched>,
}

#[derive(Debug)]
struct Watched {
    content: Content,
    plan: Plan,
    due: Time,
    /// When its first packet left.
    since: Time,
    sent: u8,
}

/// How one frame is to be copied.
#[derive(Debug, Clone, Copy)]
pub(super) struct Plan {
    pub(super) care: Care,
    pub(super) volley: Volley,
    /// How long an acknowledgement may take.
    pub(super) ack_timeout: Span,
    /// How many copies leave together, each time that it is overdue.
    pub(super) overdue_group: u8,
}

impl Copies {
    pub(super) fn due(&self) -> Option<Time> {
        self.due
    }

    pub(super) fn rest(&mut self) {
        self.watched.shrink_to_fit();
    }

    /// Starts to watch a frame that has just been sent, if there is room.
    pub(super) fn watch(&mut self, now: Time, content: Content, plan: Plan) {
        if content.is_credit() {
            // The new limit includes the old.
            self.forget(content);
        }
        // The rest leave half of the room to urgent frames.
        let has_room = self.watched.len() < MAX_WATCHED / if plan.care == Care::Urgent { 1 } else { 2 };
        let mut watched = Watched { content, plan, due: now, since: now, sent: 0 };
        if has_room && watched.schedule(now) {
            self.due = earliest(self.due, Some(watched.due));
            self.watched.push(watched);
        }
    }

    /// Whether a frame that overlaps `content` is being watched.
    pub(super) fn covers(&self, content: Content) -> bool {
        self.watched.iter().any(|watched| match (watched.content, content) {
            (Content::Stream(a), Content::Stream(b)) => a.stream == b.stream && a.span().contains(&b.offset),
            (a, b) => a == b,
        })
    }

    /// A range that was acknowledged in other pieces is found out when it is next due.
    pub(super) fn on_acked(&mut self, content: Content, sent_at: Time) {
        // Credit that left earlier was for a lower limit.
        self.remove(|watched| {
            watched.content == content && (watched.since <= sent_at || !content.is_credit())
        });
    }

    pub(super) fn forget(&mut self, content: Content) {
        self.remove(|watched| watched.content == content);
    }

    fn remove(&mut self, is_it: impl Fn(&Watched) -> bool) {
        if let Some(index) = self.watched.iter().position(is_it)
            && Some(self.watched.remove(index).due) == self.due
        {
            self.refresh();
        }
    }

    /// Writes the frames that are due, the urgent ones first, and leaves a byte of room. One that `allow` turns
    /// down, given its care, its length and whether its acknowledgement is overdue, misses this copy.
    pub(super) fn put(
        &mut self,
        now: Time,
        streams: &mut Streams,
        packet: &mut PacketBuilder<'_>,
        mut allow: impl FnMut(Care, usize, bool) -> bool,
    ) {
        for urgent in [true, false] {
            self.watched.retain_mut(|watched| {
                let Watched { content, plan: Plan { care, .. }, due, .. } = *watched;
                if due > now + EARLY || (care == Care::Urgent) != urgent {
                    return true;
                }
                if matches!(content, Content::Stream(range) if !streams.is_unacked(range)) {
                    return false;
                }
                let fits = packet.fits(frame_len(content) + 1);
                if !fits && !packet.is_empty() {
                    return true;
                }
                if fits && allow(care, frame_len(content), watched.sent >= watched.plan.volley.copies) {
                    if !put_frame(content, streams, packet.out) {
                        return false;
                    }
                    packet.record(content, Role::Copy);
                }
                watched.sent += 1;
                watched.schedule(now)
            });
        }
        self.refresh();
    }

    fn refresh(&mut self) {
        self.due = self.watched.iter().map(|watched| watched.due).min();
        if self.watched.is_empty() {
            self.watched.shrink_to(4);
        }
    }
}

impl Watched {
    /// Sets the time of the next copy. Returns false if there is none.
    fn schedule(&mut self, now: Time) -> bool {
        let Plan { care, volley, ack_timeout, overdue_group } = self.plan;
        let overdue = self.since + ack_timeout;
        if self.sent < volley.copies {
            self.due = (now + volley.gap(self.sent)).min(overdue);
            return true;
        }
        let late = self.sent - volley.copies;
        self.due = match late {
            0 => overdue.max(now + ack_timeout / 8),
            _ if late.is_multiple_of(overdue_group) => now + ack_timeout / 2,
            _ => now,
        };
        late < OVERDUE_COPIES * overdue_group && care != Care::Bulk
    }
}

/// The most that a copy takes.
pub(super) fn frame_len(content: Content) -> usize {
    match content {
        Content::Stream(range) => range.frame_len(),
        Content::StreamControl(_) => StreamControl::MAX_BYTES,
        Content::Control(Control::Path(_)) => PathControl::MAX_BYTES,
        Content::Control(Control::NewConnectionId(..)) => Control::MAX_BYTES,
        _ => 1,
    }
}

/// Returns false if the frame has nothing to say any more.
fn put_frame(content: Content, streams: &mut Streams, out: &mut Vec<u8>) -> bool {
    match content {
        Content::Stream(range) => return streams.put_again(range, out),
        Content::StreamControl(control) => return streams.put_control(control, out),
        Content::Control(Control::HandshakeDone) => out.push(frame::HANDSHAKE_DONE as u8),
        Content::Control(Control::Path(control)) => control.put(out),
        Content::Ping => out.push(frame::PING as u8),
        Content::Control(_) | Content::Crypto { .. } => return false,
    }
    true
}
