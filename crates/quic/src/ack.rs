//! The packets that have arrived, and when and how to acknowledge them (RFC 9000 section 13.2).

use crate::coding::put_varint;
use crate::ecn::{EcnCodepoint, EcnCounts};
use crate::error::{TransportError, TransportErrorCode as Code, ensure};
use crate::frame::{self, Ack, AckFrequency, TIMESTAMP_MICROS};
use crate::path_id::PathId;
use crate::time::{Span, Time};

/// Our `max_ack_delay`, `min_ack_delay` and `ack_delay_exponent`. The first and last are the defaults.
pub(crate) const MAX_ACK_DELAY: Span = Span::from_millis(25);
pub(crate) const MIN_ACK_DELAY: Span = Span::from_millis(1);
const DELAY_EXPONENT: u32 = 3;
/// The longest that a peer can ask us to hold an acknowledgement.
const LONGEST_ACK_DELAY: Span = Span::from_millis(1 << 14);
/// The words of the window. A packet that over 960 others have overtaken is dropped as if it were a duplicate
/// (RFC 9000 section 12.3).
const WORDS: u64 = 16;
/// So that their count takes one byte, and a frame under 200.
const MAX_RANGES: u8 = 32;

/// One packet number space's.
#[derive(Debug)]
pub(crate) struct ReceivedPackets {
    path: PathId,
    /// One more than the largest number.
    next: u64,
    largest_at: Time,
    /// When an ACK frame must leave.
    due: Option<Time>,
    /// The ack-eliciting packets since the last one did.
    waiting: u64,
    /// That frame left alone and answered several packets. Were it lost, the peer would take them for a stall.
    is_worth_repeating: bool,
    /// `next` as of that frame, and when it left.
    reported: u64,
    reported_at: Time,
    /// The peer knows the fates of all below this, so they are left out (RFC 9000 section 13.2.4).
    floor: u64,
    /// A packet of ours whose acknowledgement would raise the floor, and to what.
    raiser: Option<(u64, u64)>,
    policy: Policy,
    /// One more than the last packet that was read and could not be kept. None below it is read any more.
    refused: u64,
    ecn: EcnCounts,
    /// The peer wants to know when its packets arrive.
    sends_timestamps: bool,
    /// Bit `n % 64` of word `n / 64 % WORDS` stands for packet `n`.
    window: [u64; WORDS as usize],
}

#[derive(Debug, Clone, Copy)]
struct Policy {
    next_sequence: u64,
    threshold: u64,
    max_delay: Span,
    reordering: u64,
}

/// A packet that has been processed.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Arrival {
    pub(crate) number: u64,
    /// How many numbers are missing just before it. `None` if it was overtaken.
    pub(crate) skipped: Option<u64>,
}

impl ReceivedPackets {
    /// With no `max_delay`, every ack-eliciting packet is acknowledged at once.
    pub(crate) fn new(max_delay: Span) -> Self {
        Self {
            path: PathId::FIRST,
            next: 0,
            largest_at: Time::START,
            due: None,
            waiting: 0,
            is_worth_repeating: false,
            reported: 0,
            reported_at: Time::START,
            floor: 0,
            raiser: None,
            refused: 0,
            policy: Policy { next_sequence: 0, threshold: 1, max_delay, reordering: 1 },
            ecn: EcnCounts::default(),
            sends_timestamps: false,
            window: [0; WORDS as usize],
        }
    }

    /// An empty record for another path, which acknowledges as the peer has asked this one to.
    pub(crate) fn sibling(&self, path: PathId) -> Self {
        Self { path, policy: self.policy, sends_timestamps: self.sends_timestamps, ..Self::new(Span::ZERO) }
    }

    pub(crate) fn send_timestamps(&mut self) {
        self.sends_timestamps = true;
    }

    /// The number that is most likely to come next.
    pub(crate) fn expected(&self) -> u64 {
        self.next
    }

    pub(crate) fn is_duplicate(&self, number: u64) -> bool {
        number < self.refused
            || number < self.next && (number < self.oldest() || self.word(number) >> (number % 64) & 1 == 1)
    }

    /// Takes in a packet that was processed only in part, and so must be neither acknowledged nor read again.
    pub(crate) fn refuse(&mut self, number: u64) {
        self.refused = number + 1;
    }

    /// Takes in a packet that is no duplicate, once all of its frames have been processed.
    pub(crate) fn insert(
        &mut self,
        now: Time,
        number: u64,
        eliciting: bool,
        ecn: Option<EcnCodepoint>,
    ) -> Arrival {
        let skipped = number.checked_sub(self.next);
        if skipped.is_some() {
            for word in (self.next.div_ceil(64)..=number / 64).take(WORDS as usize) {
                self.window[(word % WORDS) as usize] = 0;
            }
            (self.next, self.largest_at) = (number + 1, now);
        } else {
            self.floor = self.floor.min(number);
            self.raiser.take_if(|(_, floor)| number < *floor);
        }
        self.window[(number / 64 % WORDS) as usize] |= 1 << (number % 64);
        ecn.into_iter().for_each(|codepoint| self.ecn.add(codepoint));
        if eliciting {
            self.waiting += 1;
            let at_once = self.waiting > self.policy.threshold
                || ecn == Some(EcnCodepoint::Ce)
                || self.is_out_of_order(number);
            let due = if at_once { now } else { now + self.policy.max_delay };
            self.due = Some(self.due.map_or(due, |old| old.min(due)));
        }
        Arrival { number, skipped }
    }

    pub(crate) fn acknowledge_at_once(&mut self, now: Time) {
        self.due = Some(now);
    }

    pub(crate) fn on_ack_frequency(&mut self, frame: AckFrequency) -> Result<(), TransportError> {
        let max_delay = Span::from_micros(frame.max_delay_micros);
        let is_allowed = (MIN_ACK_DELAY..LONGEST_ACK_DELAY).contains(&max_delay);
        ensure(is_allowed, Code::PROTOCOL_VIOLATION, "the requested acknowledgement delay is out of range")?;
        let AckFrequency { sequence, threshold, reordering, .. } = frame;
        if sequence >= self.policy.next_sequence {
            self.policy = Policy { next_sequence: sequence + 1, threshold, max_delay, reordering };
        }
        Ok(())
    }

    /// When an ACK frame must leave. Until then it goes with any other frame.
    pub(crate) fn due(&self) -> Option<Time> {
        self.due
    }

    /// Whether a packet that leaves anyway should have an ACK frame.
    pub(crate) fn wants_a_ride(&self) -> bool {
        self.due.is_some() || self.is_worth_repeating
    }

    /// When the next leaves at the soonest, if they are to be as few as the promised delay allows.
    pub(crate) fn thinned_due(&self) -> Time {
        self.reported_at + self.policy.max_delay
    }

    /// Appends an ACK frame of at most `room` bytes, if there is anything to acknowledge and it fits.
    pub(crate) fn write(&self, now: Time, room: usize, out: &mut Vec<u8>) -> bool {
        let Some(largest) = self.next.checked_sub(1) else { return false };
        let start = out.len();
        if self.sends_timestamps {
            put_varint(frame::TIMESTAMP, out);
            put_varint((self.largest_at - Time::START).as_micros() / TIMESTAMP_MICROS, out);
        }
        let has_ecn = self.ecn != EcnCounts::default();
        if self.path == PathId::FIRST {
            out.push(if has_ecn { frame::ACK_ECN } else { frame::ACK } as u8);
        } else {
            out.push(if has_ecn { frame::PATH_ACK_ECN } else { frame::PATH_ACK } as u8);
            put_varint(self.path.into(), out);
        }
        put_varint(largest, out);
        put_varint((now - self.largest_at).as_micros() >> DELAY_EXPONENT, out);
        let count_at = out.len();
        out.push(0);
        let (lowest, mut top) = (self.floor.max(self.oldest()).min(largest), largest);
        loop {
            let missing = self.highest(false, lowest, top);
            put_varint(top - missing.map_or(lowest, |missing| missing + 1), out);
            let has_room = out[count_at] < MAX_RANGES && out.len() - start + 28 < room;
            let below =
                missing.filter(|_| has_room).and_then(|at| Some((at, self.highest(true, lowest, at)?)));
            let Some((missing, next_top)) = below else { break };
            put_varint(missing - next_top - 1, out);
            (top, out[count_at]) = (next_top, out[count_at] + 1);
        }
        if has_ecn {
            [self.ecn.ect0, self.ecn.ect1, self.ecn.ce].into_iter().for_each(|count| put_varint(count, out));
        }
        let fits = out.len() - start <= room;
        if !fits {
            out.truncate(start);
        }
        fits
    }

    /// What [`Self::write`] wrote has left in packet `number`, as a `bare` acknowledgement or with other frames.
    pub(crate) fn on_sent(&mut self, now: Time, number: u64, bare: bool) {
        self.is_worth_repeating = bare && self.waiting > 1;
        (self.due, self.waiting, self.reported, self.reported_at) = (None, 0, self.next, now);
        self.raiser.get_or_insert((number, self.next));
    }

    /// Takes in the peer's ACK frame.
    pub(crate) fn on_ack(&mut self, ack: &Ack<'_>) {
        if let Some((number, floor)) = self.raiser.take_if(|(number, _)| *number <= ack.largest)
            && ack.contains(number)
        {
            self.floor = floor;
        }
    }

    /// Whether packet `number` shows a loss that the peer has not heard of, or comes after it was reported missing
    /// (RFC 9000 section 13.2.1, with the threshold of draft-ietf-quic-ack-frequency section 6.2).
    fn is_out_of_order(&self, number: u64) -> bool {
        let reordering = self.policy.reordering;
        let Some(top) = (self.next - 1).checked_sub(reordering).filter(|_| reordering > 0) else {
            return false;
        };
        let lowest = self.reported.saturating_sub(reordering).max(self.oldest());
        (number <= top && (reordering == 1 || number < lowest)) || self.highest(false, lowest, top).is_some()
    }

    /// The highest number from `lowest` to `top` that has arrived, or that has not.
    fn highest(&self, arrived: bool, lowest: u64, mut top: u64) -> Option<u64> {
        while top >= lowest {
            let word = if arrived { self.word(top) } else { !self.word(top) };
            let below = word << (63 - top % 64);
            if below != 0 {
                return Some(top - u64::from(below.leading_zeros())).filter(|found| *found >= lowest);
            }
            top = (top / 64 * 64).checked_sub(1)?;
        }
        None
    }

    fn word(&self, number: u64) -> u64 {
        self.window[(number / 64 % WORDS) as usize]
    }

    /// The lowest number in the window.
    fn oldest(&self) -> u64 {
        self.next.div_ceil(64).saturating_sub(WORDS) * 64
    }
}
