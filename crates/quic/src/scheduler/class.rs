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
        /// It is one of many alike with no urgency, so it goes behind lone messages and gets less repair.
        in_burst: bool,
    },
}

/// The longest body that is express although no one is taken to be waiting for it: about one packet.
const SMALL_BYTES: u64 = 1200;
/// The longest body that may pass the pacer, however urgent it is.
const EXPRESS_BYTES: u64 = 8 * 1024;
/// The longest urgent body that may use credit which bulk data has to leave.
const AWAITED_BYTES: u64 = 64 * 1024;
/// How much of a lone message with no urgency goes ahead of bursts. The rest is a download, and takes its share behind them.
const LEAD_BYTES: u64 = 128 * 1024;
/// How much longer than its body a message may be and still count as that short.
const HEAD_BYTES: u64 = 4 * 1024;
/// RFC 9218 section 4.1.
const DEFAULT_URGENCY: u8 = 3;

/// The levels, in order. After the control streams come express messages, by urgency up to the default.
const EXPRESS: u8 = 1;
/// Heads with no body, of any lesser urgency.
const HEADS: u8 = EXPRESS + DEFAULT_URGENCY + 1;
/// Longer messages, by urgency up to the default.
const URGENT: u8 = HEADS + 1;
/// The first [`LEAD_BYTES`] of lone messages with no urgency.
const LEADS: u8 = URGENT + DEFAULT_URGENCY;
/// Bursts, and messages that state the default urgency.
const USUAL: u8 = LEADS + 1;
/// What follows a lead. The lesser urgencies come after it.
const DOWNLOADS: u8 = USUAL + 1;
pub(super) const LEVELS: usize = (DOWNLOADS + 8 - DEFAULT_URGENCY) as usize;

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

/// How far a stream has got, in bytes.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Progress {
    pub(crate) written: u64,
    /// The part of that which is its head.
    pub(crate) head: u64,
    pub(crate) sent: u64,
    /// Where its latest message begins, if it has shown itself to be a [series](super::Series).
    pub(crate) message_start: Option<u64>,
    /// Written, and not yet acknowledged.
    pub(crate) held: u64,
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
    /// Part of an urgent message that is too long to copy. Parity follows it, and its retransmissions are copied.
    Shielded,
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

    /// The same, for a message that has turned out to be one of many alike.
    #[must_use]
    pub fn in_burst(mut self) -> Self {
        if let Self::Message { in_burst, .. } = &mut self {
            *in_burst = true;
        }
        self
    }

    /// Whether someone is said or taken to be waiting for it.
    pub(crate) fn is_awaited(self) -> bool {
        match self {
            Self::Message { urgency: Some(urgency), .. } => urgency < DEFAULT_URGENCY,
            Self::Message { urgency: None, in_burst, .. } => !in_burst,
            Self::Control | Self::Feedback { .. } => false,
        }
    }

    /// Whether it would go ahead of bursts for seeming to be alone, and not for being small.
    pub(super) fn leads_on_a_guess(self) -> bool {
        matches!(self, Self::Message { urgency: None, in_burst: false, size: Some(size), .. } if size > SMALL_BYTES)
    }

    /// A stream of unknown length is judged by what it holds, so each event of an event stream is a small message.
    pub(crate) fn rank(self, Progress { written, head, sent, message_start, held }: Progress) -> Rank {
        let rank = |level, lane, care| Rank {
            level,
            lane,
            care,
            quarters_to_leave: self.quarters_to_leave(lane, written.saturating_sub(head)),
        };
        let (stated, length) = match self {
            Self::Control => return rank(0, Lane::Control, Care::Urgent),
            Self::Feedback { .. } => return rank(0, Lane::Control, Care::Overdue),
            Self::Message { urgency, size, .. } => (urgency, size),
        };
        let urgency = stated.unwrap_or(DEFAULT_URGENCY).min(7);
        let size = length.map_or(held, |length| length.max(written.saturating_sub(HEAD_BYTES)));
        // A message of a series is judged by itself, and not by the stream's past or by those that were opened with it.
        let (sent, is_awaited) = match (message_start, length) {
            (Some(start), None) => (sent.saturating_sub(start), stated.is_none() || self.is_awaited()),
            _ => (sent, self.is_awaited()),
        };
        if is_awaited {
            if size <= EXPRESS_BYTES {
                return rank(EXPRESS + urgency, Lane::Express, Care::Urgent);
            }
            let level = match stated {
                Some(_) => URGENT + urgency,
                None if sent < LEAD_BYTES => LEADS,
                None => DOWNLOADS,
            };
            return rank(
                level,
                Lane::Bulk,
                if size.max(sent) < LEAD_BYTES { Care::Shielded } else { Care::Bulk },
            );
        }
        let is_small = size <= SMALL_BYTES;
        match (stated, length) {
            (Some(DEFAULT_URGENCY), _) if is_small => rank(EXPRESS + urgency, Lane::Express, Care::Urgent),
            (None, Some(_)) if is_small => rank(EXPRESS + urgency, Lane::Express, Care::Modest),
            // A request's priority is its response's. The head alone costs bulk data next to nothing.
            (_, Some(0)) if size == 0 => {
                Rank { quarters_to_leave: 3, ..rank(HEADS, Lane::Bulk, Care::Modest) }
            }
            _ => {
                let level =
                    if urgency == DEFAULT_URGENCY { USUAL } else { DOWNLOADS + urgency - DEFAULT_URGENCY };
                rank(level, Lane::Bulk, if is_small { Care::Modest } else { Care::Bulk })
            }
        }
    }

    /// Credit comes back only when the peer's app reads. So a message that is express piece by piece, or marked
    /// as bulk however short, must not be able to take all that is kept.
    fn quarters_to_leave(self, lane: Lane, framed_body: u64) -> u8 {
        let Self::Message { urgency, size, in_burst, .. } = self else { return 0 };
        let is_short = match (urgency, size) {
            (Some(DEFAULT_URGENCY..), _) => return 4,
            (None, None) if in_burst => return 4,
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
