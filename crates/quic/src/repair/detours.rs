//! Copies urgent frames to a second path, until a packet with them is acknowledged on either.

use super::copies::frame_len;
use crate::config::SecondPath;
use crate::frame::{Content, Control, Role, SentFrame, StreamRange};
use crate::packet_builder::PacketBuilder;
use crate::scheduler::Care;
use crate::stream::Streams;
use crate::time::{Span, Time};

/// How many frames are watched at once. Others move only when their path fails.
const MAX_WATCHED: usize = 128;
/// The most data in one copy, which then fits a packet on any path.
const MAX_PIECE_BYTES: u16 = 1024;
/// How many copies a late frame gets. The first few are close together, as the second path loses packets too, and
/// each of the rest follows when the last is overdue.
const LATE_COPIES: u8 = 4;
const CLOSE_COPIES: u8 = 2;
const CLOSE_GAP: Span = Span::from_millis(25);

#[derive(Debug, Default)]
pub(crate) struct Detours {
    watched: Vec<Detour>,
}

#[derive(Debug)]
struct Detour {
    content: Content,
    next: Step,
    due: Time,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Step {
    /// The copy that [`SecondPath::Always`] sends with the original.
    Beside { late_at: Time },
    /// A copy of a frame that is late, after so many others.
    Late { sent: u8 },
}

impl Detours {
    pub(crate) fn due(&self) -> Option<Time> {
        self.watched.iter().map(|detour| detour.due).min()
    }

    /// Takes in a frame that has just left, and whose acknowledgement is late at `late_at`.
    pub(crate) fn on_sent(&mut self, now: Time, frame: &SentFrame, late_at: Time, policy: SecondPath) {
        let (Role::First(care) | Role::Retransmission(care)) = frame.role else { return };
        let when_late = |content| Detour { content, next: Step::Late { sent: 0 }, due: late_at };
        match frame.content {
            Content::Stream(range) if care == Care::Urgent => {
                for content in pieces(range).map(Content::Stream) {
                    self.watch(match policy {
                        SecondPath::Always => Detour { content, next: Step::Beside { late_at }, due: now },
                        SecondPath::WhenLate => when_late(content),
                    });
                }
            }
            // The peer cannot answer on a path until it has one of our IDs for it.
            Content::Control(Control::NewConnectionId(_, 0)) => self.watch(when_late(frame.content)),
            _ => {}
        }
    }

    /// The first path is known to be late, so no frame waits to find that out for itself.
    pub(crate) fn hurry(&mut self, now: Time) {
        for detour in self.watched.iter_mut().filter(|detour| detour.next == Step::Late { sent: 0 }) {
            detour.due = detour.due.min(now);
        }
    }

    pub(crate) fn forget(&mut self, content: Content) {
        self.watched.retain(|detour| detour.content != content);
    }

    pub(crate) fn forget_delivered(&mut self, streams: &Streams) {
        self.watched.retain(|detour| match detour.content {
            Content::Stream(range) => streams.is_unacked(range),
            _ => true,
        });
        if self.watched.is_empty() {
            self.watched.shrink_to(4);
        }
    }

    /// Has `write` append the frames that are due, and leaves a byte of room. It returns false for one that has
    /// nothing to say any more. `ack_timeout` is that of the packet's path.
    pub(crate) fn put(
        &mut self,
        now: Time,
        ack_timeout: Span,
        packet: &mut PacketBuilder<'_>,
        mut write: impl FnMut(Content, &mut Vec<u8>) -> bool,
    ) {
        self.watched.retain_mut(|detour| {
            if detour.due > now || !packet.fits(frame_len(detour.content) + 1) {
                return true;
            }
            if !write(detour.content, packet.out) {
                return false;
            }
            packet.record(detour.content, Role::Copy);
            detour.schedule(now, ack_timeout)
        });
    }

    fn watch(&mut self, detour: Detour) {
        if self.watched.len() < MAX_WATCHED && !self.watched.iter().any(|it| it.content == detour.content) {
            self.watched.push(detour);
        }
    }
}

impl Detour {
    /// Sets the time of the next copy. Returns false if there is none.
    fn schedule(&mut self, now: Time, ack_timeout: Span) -> bool {
        let sent = match self.next {
            Step::Beside { late_at } => {
                self.due = late_at;
                0
            }
            Step::Late { sent } => {
                let is_close = sent + 1 < CLOSE_COPIES;
                self.due = now + if is_close { CLOSE_GAP } else { ack_timeout };
                sent + 1
            }
        };
        self.next = Step::Late { sent };
        sent < LATE_COPIES
    }
}

fn pieces(range: StreamRange) -> impl Iterator<Item = StreamRange> {
    (0..range.len.max(1)).step_by(MAX_PIECE_BYTES.into()).map(move |start| {
        let len = (range.len - start).min(MAX_PIECE_BYTES);
        let fin = range.fin && start + len == range.len;
        StreamRange { offset: range.offset + u64::from(start), len, fin, ..range }
    })
}
