//! Sends frames again without waiting to hear that they were lost.
//!
//! A copy is an ordinary frame in a new packet. Every QUIC receiver discards stream bytes that it already
//! has (RFC 9000 section 2.2), and credit never shrinks, so the peer needs to know nothing of this.

use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes};
use noq_proto::StreamId;

use super::plan::Volley;
use crate::quic::class::Care;
use crate::quic::wire::frame::{PING, Piece};

/// How many frames, and how many of their bytes, are watched at once. Others rely on retransmission.
const MAX_WATCHED: usize = 256;
pub(in crate::quic) const MAX_WATCHED_BYTES: usize = 24 * 1024;
/// How often a frame whose acknowledgement is overdue is sent again, before it is left to noq.
const OVERDUE_COPIES: u8 = 2;
/// Copies due within this of each other share a packet.
const EARLY: Duration = Duration::from_millis(2);

/// Names a watched frame. Later frames have higher numbers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::quic) struct CopyId(u64);

/// The frames that are copied until one packet with them is acknowledged.
#[derive(Debug, Default)]
pub(in crate::quic) struct Copies {
    /// In order of `id`.
    watched: Vec<Watched>,
    bytes: usize,
    next_id: CopyId,
    /// No frame is due before this.
    due: Option<Instant>,
}

#[derive(Debug)]
struct Watched {
    id: CopyId,
    /// With a piece, `bytes` is its data. Without, it is a whole frame.
    piece: Option<Piece>,
    bytes: Bytes,
    care: Care,
    due: Instant,
    /// When the acknowledgement of the first packet is overdue.
    overdue: Instant,
    patience: Duration,
    volley: Volley,
    sent: u8,
}

/// How one frame is to be copied.
#[derive(Debug, Clone, Copy)]
pub(in crate::quic) struct Plan {
    pub(in crate::quic) care: Care,
    pub(in crate::quic) volley: Volley,
    /// How long an acknowledgement may take.
    pub(in crate::quic) patience: Duration,
}

impl Copies {
    pub(in crate::quic) fn prefetch(&self) {
        crate::cache::prefetch_ends(&self.watched);
    }

    /// Starts to watch a frame that has just been sent, if there is room.
    pub(in crate::quic) fn watch(
        &mut self,
        now: Instant,
        piece: Option<Piece>,
        bytes: &[u8],
        plan: Plan,
    ) -> Option<CopyId> {
        // The rest leave half of the room to urgent frames.
        let share = if plan.care == Care::Urgent { 1 } else { 2 };
        if self.watched.len() >= MAX_WATCHED / share || self.bytes + bytes.len() > MAX_WATCHED_BYTES / share {
            return None;
        }
        let Plan { care, volley, patience } = plan;
        let id = self.next_id;
        self.next_id.0 += 1;
        let bytes = Bytes::copy_from_slice(bytes);
        let mut watched =
            Watched { id, piece, bytes, care, due: now, overdue: now + patience, patience, volley, sent: 0 };
        if watched.schedule(now) {
            self.due = Some(self.due.map_or(watched.due, |due| due.min(watched.due)));
            self.bytes += watched.bytes.len();
            self.watched.push(watched);
        }
        Some(id)
    }

    /// Follows the end of a burst with a few PING frames, so that the loss of its last packets shows as a
    /// gap after one round trip, and not as a timeout after three.
    pub(in crate::quic) fn trail(&mut self, now: Instant, volley: Volley) {
        self.retain(|watched| watched.piece.is_some() || watched.bytes[..] != [PING]);
        self.watch(now, None, &[PING], Plan { care: Care::Bulk, volley, patience: Duration::from_secs(1) });
    }

    pub(in crate::quic) fn on_acked(&mut self, id: CopyId) {
        if let Ok(index) = self.watched.binary_search_by_key(&id, |watched| watched.id) {
            let watched = self.watched.remove(index);
            self.bytes -= watched.bytes.len();
            if self.due == Some(watched.due) {
                self.refresh();
            }
        }
    }

    /// Stops copying a stream. No STREAM frame may follow its reset (RFC 9000 section 3.3).
    pub(in crate::quic) fn forget(&mut self, stream: StreamId) {
        self.retain(|watched| watched.piece.is_none_or(|piece| piece.stream != stream));
    }

    pub(in crate::quic) fn due(&self) -> Option<Instant> {
        self.due
    }

    /// Picks the frames for one packet, the urgent ones first, and counts them as sent. A due frame that
    /// `allow` turns down, given its care and length, misses this copy. `gave_up` hears of each stream
    /// with a frame that has had its last one.
    pub(in crate::quic) fn pack(
        &mut self,
        now: Instant,
        room: usize,
        out: &mut Parcel,
        mut allow: impl FnMut(Care, usize) -> bool,
        mut gave_up: impl FnMut(StreamId),
    ) {
        for urgent in [true, false] {
            self.watched.retain_mut(|watched| {
                if watched.due > now + EARLY || (watched.care == Care::Urgent) != urgent {
                    return true;
                }
                let len = watched.frame_len();
                if len <= room && out.frames.len() + len > room {
                    return true;
                }
                if len <= room && allow(watched.care, len) {
                    watched.encode(out);
                }
                watched.sent += 1;
                let more = watched.schedule(now);
                if !more {
                    self.bytes -= watched.bytes.len();
                    watched.piece.inspect(|piece| gave_up(piece.stream));
                }
                more
            });
        }
        self.refresh();
    }

    fn retain(&mut self, keep: impl Fn(&Watched) -> bool) {
        let before = self.watched.len();
        self.watched.retain(keep);
        if self.watched.len() < before {
            self.bytes = self.watched.iter().map(|watched| watched.bytes.len()).sum();
            self.refresh();
        }
    }

    fn refresh(&mut self) {
        self.due = self.watched.iter().map(|watched| watched.due).min();
        if self.watched.is_empty() {
            self.watched.shrink_to_fit();
        }
    }
}

/// Frames that wait to be written over a placeholder.
#[derive(Debug, Default)]
pub(in crate::quic) struct Parcel {
    pub(in crate::quic) frames: Vec<u8>,
    pub(in crate::quic) ids: Vec<CopyId>,
}

impl Watched {
    /// Sets the time of the next copy. Returns false if there is none.
    fn schedule(&mut self, now: Instant) -> bool {
        if self.sent < self.volley.copies {
            self.due = (now + self.volley.gap(self.sent)).min(self.overdue);
            return true;
        }
        let late = self.sent - self.volley.copies;
        self.due =
            if late == 0 { self.overdue.max(now + self.patience / 8) } else { now + self.patience / 2 };
        late < OVERDUE_COPIES && self.care != Care::Bulk
    }

    fn frame_len(&self) -> usize {
        self.piece.map_or(self.bytes.len(), |piece| piece.frame_len())
    }

    fn encode(&self, out: &mut Parcel) {
        match self.piece {
            Some(piece) => piece.encode(&self.bytes, &mut out.frames),
            None => out.frames.put_slice(&self.bytes),
        }
        out.ids.push(self.id);
    }
}
