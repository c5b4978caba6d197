//! What a stream carries, which decides its turn on the link.

/// What a stream carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Class {
    /// The HTTP/3 control stream or the QPACK encoder stream. Other streams may wait on it, so it goes first.
    Control,
    /// The QPACK decoder stream. It goes first too, but as nothing waits on it, it lingers in the hope of
    /// sharing a packet.
    Feedback {
        /// It has news of inserts or of cancelled streams, and so lingers for milliseconds and not for seconds.
        pressing: bool,
    },
    /// A request or a response.
    Message {
        /// From 0 (most urgent) to 7, as in RFC 9218 section 4.1. `None` when the app gave no signal.
        urgency: Option<u8>,
        /// Whether part of the message is of use before the rest (RFC 9218 section 4.2).
        incremental: bool,
        /// The length of the body, where known.
        size: Option<u64>,
        /// It is one of many alike with no urgency, so however small it is, it gets fewer copies than a lone one.
        in_burst: bool,
    },
}

/// The longest body that counts as urgent when the app has not said so: about one packet.
const SMALL_BYTES: u64 = 1200;
/// The longest body that may pass the pacer and be copied, however urgent the app says it is.
const EXPRESS_BYTES: u64 = 8 * 1024;
/// The longest urgent body that may use credit which bulk data has to leave.
const AWAITED_BYTES: u64 = 64 * 1024;
/// How much longer than its body a message may be and still count as that short.
const HEAD_BYTES: u64 = 4 * 1024;
/// RFC 9218 section 4.1.
const DEFAULT_URGENCY: u8 = 3;
/// One more than the level of the least urgent bulk data.
pub(super) const LEVELS: usize = 3 + DEFAULT_URGENCY as usize + 8;

/// How a stream is treated now, given its class and what has been written to it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Rank {
    /// Lower goes first.
    pub(crate) level: u8,
    pub(crate) lane: Lane,
    pub(crate) care: Care,
    /// How many quarters of the credit that is kept for awaited messages it must leave to others.
    pub(crate) quarters_to_leave: u8,
}

/// Each lane has a part of the window, the send buffer and the peer's credit that later ones cannot take.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    Control,
    Express,
    Bulk,
}

/// How hard repair tries to get a frame through without a retransmission.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Care {
    Urgent,
    /// Cheap, and something waits on it: a download's request, or credit.
    Modest,
    /// Only sent again when its acknowledgement is overdue.
    Overdue,
    /// Only its retransmissions are copied, and only while the link has nothing else to carry.
    Bulk,
}

impl Class {
    pub(crate) const DEFAULT: Self =
        Self::Message { urgency: None, incremental: false, size: None, in_burst: false };

    /// `written` counts every byte of the stream, `head` those of its head, and `held` those not yet acknowledged.
    /// A stream of unknown length is judged by the last, so each event of an event stream is a small message.
    pub(crate) fn rank(self, written: u64, head: u64, held: u64) -> Rank {
        let rank = |level, lane, care| Rank {
            level,
            lane,
            care,
            quarters_to_leave: self.quarters_to_leave(lane, written.saturating_sub(head)),
        };
        let (urgency, size) = match self {
            Self::Control => return rank(0, Lane::Control, Care::Urgent),
            Self::Feedback { .. } => return rank(0, Lane::Control, Care::Overdue),
            Self::Message { urgency, size, .. } => (urgency.unwrap_or(DEFAULT_URGENCY).min(7), size),
        };
        let size = size.map_or(held, |size| size.max(written.saturating_sub(HEAD_BYTES)));
        let (small, is_bodiless) =
            (size <= SMALL_BYTES, size == 0 && matches!(self, Self::Message { size: Some(0), .. }));
        if urgency < DEFAULT_URGENCY && size <= EXPRESS_BYTES || urgency == DEFAULT_URGENCY && small {
            let in_burst = matches!(self, Self::Message { urgency: None, in_burst: true, .. });
            return rank(1 + urgency, Lane::Express, if in_burst { Care::Modest } else { Care::Urgent });
        }
        if is_bodiless {
            // A request's priority is its response's. The head alone costs bulk data next to nothing.
            return Rank { quarters_to_leave: 3, ..rank(2 + DEFAULT_URGENCY, Lane::Bulk, Care::Modest) };
        }
        rank(3 + DEFAULT_URGENCY + urgency, Lane::Bulk, if small { Care::Modest } else { Care::Bulk })
    }

    /// Credit comes back only when the peer's app reads. So a message that is express piece by piece, or marked
    /// as bulk however short, must not be able to take all that is kept.
    fn quarters_to_leave(self, lane: Lane, framed_body: u64) -> u8 {
        let Self::Message { urgency, size, .. } = self else { return 0 };
        let is_short = match (urgency, size) {
            (Some(DEFAULT_URGENCY..), _) => return 4,
            (Some(_), Some(size)) => size <= AWAITED_BYTES,
            (Some(_), None) => framed_body <= AWAITED_BYTES + HEAD_BYTES,
            (None, Some(size)) => size <= EXPRESS_BYTES,
            (None, None) => framed_body <= 2 * SMALL_BYTES,
        };
        match lane {
            Lane::Express if is_short || urgency.is_some() => 1,
            Lane::Express => 3,
            _ if is_short => 2,
            _ => 4,
        }
    }
}
