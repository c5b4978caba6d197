//! Judges a QUIC link that answers by what it carries.
//!
//! A path can pass pings and drop what matters, by its size, or police UDP to a trickle. The first shows as losses with
//! no progress. The second cannot be told from a slow link, until TCP has been tried beside it.

use std::time::{Duration, Instant};

use super::action::{Direction, LinkId};
use super::board::Board;
use super::vitals::Traffic;

const PERIOD: Duration = Duration::from_millis(500);
/// So many periods make a finding, and so many quiet ones end the watch.
const PERIODS: usize = 6;
/// Bytes a second. Less is a stall or a quiet stream, and more is worth keeping repair for.
const SLOW: std::ops::Range<f64> = 4_000.0..80_000.0;
/// A period in which fewer bytes arrive has had no full packet.
const FULL_PACKET: u64 = 1000;
pub(super) const MOST_SCRAPS: u64 = 6 * FULL_PACKET;

pub(super) enum Finding {
    /// Full packets of ours are lost again and again, and only short ones arrive.
    Stuck,
    /// Bytes have trickled steadily, at best so many a second.
    Slow(Direction, f64),
    /// The server's packets are lost with no progress. Their size is not known, so chance could explain it.
    Starved,
}

/// Runs from a request until the link has been quiet for a while, so an open stream keeps no timer going.
#[derive(Default)]
pub(super) struct Watch {
    period: Option<(Instant, Traffic)>,
    quiet_periods: usize,
    up: Flow,
    down: Flow,
}

/// The last periods, in one direction.
#[derive(Default)]
struct Flow {
    /// The rates of those that were slow, in a row.
    slow: Vec<f64>,
    /// How many have had losses, since a full packet arrived.
    starved: usize,
}

impl Watch {
    pub(super) fn advance(&mut self, board: &mut Board, link: LinkId) -> Option<Finding> {
        let vitals = board.vitals(link);
        if board.was_used(link) {
            self.quiet_periods = 0;
            self.period.get_or_insert((board.now, vitals.traffic));
        }
        let (began, before) = self.period?;
        if !board.is_due(began + PERIOD) {
            return None;
        }
        let after = vitals.traffic;
        let length = board.now - began;
        // Silence is for a suspicion to judge, and the losses of a tunnel say nothing of the path.
        if length > 2 * PERIOD {
            self.up = Flow::default();
            self.down = Flow::default();
        } else {
            let up = after.acknowledged_bytes - before.acknowledged_bytes;
            let lost = after.lost_bytes - before.lost_bytes;
            // Scraps of retransmissions can pass where full packets do not. A trickle amid greater losses is no progress.
            let progress = if up < lost.min(MOST_SCRAPS) { 0 } else { up };
            self.up.note(progress, progress >= FULL_PACKET, lost >= FULL_PACKET, length);
            // With less than a period's worth waiting behind what is on its way, the app sets the pace, and TCP would
            // be no faster.
            let on_its_way = up as f64 * vitals.hearing.rtt.div_duration_f64(length);
            if after.backlog_bytes < up + on_its_way as u64 {
                self.up.slow.clear();
            }
            let down = after.received_bytes - before.received_bytes;
            let missed = after.missed_packets - before.missed_packets;
            // Short packets add up. They are scraps if over two packets were missed for each full one that they amount to.
            let is_scraps = down < MOST_SCRAPS.min(missed * FULL_PACKET / 2);
            self.down.note(down, down >= FULL_PACKET && !is_scraps, missed > 0, length);
        }
        if !vitals.has_open_reads {
            self.down = Flow::default();
        }
        let is_quiet = after.lost_bytes == before.lost_bytes
            && after.missed_packets == before.missed_packets
            && after.acknowledged_bytes + after.received_bytes
                < before.acknowledged_bytes + before.received_bytes + FULL_PACKET;
        self.quiet_periods = if is_quiet { self.quiet_periods + 1 } else { 0 };
        let finding = self.down.finding(Direction::Down).or_else(|| self.up.finding(Direction::Up));
        if vitals.open_requests == 0 || self.quiet_periods == PERIODS {
            *self = Self::default();
            return None;
        }
        if finding.is_some() {
            *self = Self::default();
        }
        self.period = Some((board.now, after));
        board.wake(board.now + PERIOD);
        finding
    }
}

impl Flow {
    fn note(&mut self, bytes: u64, has_progressed: bool, has_lost: bool, length: Duration) {
        let rate = bytes as f64 / length.as_secs_f64();
        if SLOW.contains(&rate) {
            self.slow.push(rate);
        } else {
            self.slow.clear();
        }
        // Chance loses a packet now and then, and not in period after period.
        self.starved = match (has_progressed, has_lost) {
            (true, _) => 0,
            (false, true) => self.starved + 1,
            (false, false) => self.starved.saturating_sub(1),
        };
    }

    fn finding(&self, direction: Direction) -> Option<Finding> {
        if self.starved >= PERIODS {
            return Some(if direction == Direction::Up { Finding::Stuck } else { Finding::Starved });
        }
        // The first may hold a policer's burst.
        let best = self.slow.iter().skip(1).copied().fold(0.0, f64::max);
        (self.slow.len() >= PERIODS).then_some(Finding::Slow(direction, best))
    }
}
