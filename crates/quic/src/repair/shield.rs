//! Parity for an urgent message that is too long to copy, sent right behind it and ahead of bulk data.
//!
//! A copy mends the loss of one packet, and a row of parity that of any. So a message of 25 packets takes about a dozen
//! more, where copies would take a hundred. journal/urgency.md has the figures.

use super::Conditions;
use super::budget::CopyBudget;
use super::losses::Losses;
use super::parity::{MAX_BLOCK_PACKETS, protect};
use crate::frame::{Content, Role, SentFrame};
use crate::recovery::SentPackets;
use crate::scheduler::Care;
use crate::stream_id::StreamId;

/// Only so many of a message's last packets are covered.
const MOST_PACKETS: usize = 64;
const MOST_ROWS: usize = 16;
const RARE: f64 = 0.005;

#[derive(Debug, Default)]
pub(super) struct Shield {
    /// A message whose last packet has just left.
    pub(super) ended: Option<StreamId>,
    /// PARITY frames that wait for their turn, the first at the end.
    pub(super) frames: Vec<Vec<u8>>,
    /// The last message that had parity, and the next packet's number then. It may have only paused.
    covered: Option<(StreamId, u64)>,
}

impl Shield {
    /// Makes the parity for the message that has ended, as far as `budget` allows.
    #[inline]
    pub(super) fn raise(&mut self, sent: &SentPackets, budget: &mut CopyBudget, link: Conditions<'_>) {
        let Some(id) = self.ended.take() else { return };
        let losses = link.losses();
        if losses.rate == 0.0 {
            return;
        }
        let mut first = sent.next_number().saturating_sub(MAX_BLOCK_PACKETS as u64);
        if let Some((last, covered)) = self.covered.replace((id, sent.next_number()))
            && last == id
        {
            first = first.max(covered);
        }
        let is_its_own = |frame: &SentFrame| {
            frame.role == Role::First(Care::Shielded)
                && matches!(frame.content, Content::Stream(range) if range.stream == id)
        };
        let recent = sent.in_flight().rev().take_while(|packet| packet.number >= first);
        let packets = recent.filter(|packet| sent.frames_of(packet).any(is_its_own)).take(MOST_PACKETS);
        let mut sources: Vec<_> = packets.filter_map(|packet| super::source(sent, packet, link)).collect();
        sources.reverse();

        budget.refill(link.now, link.controller.rate());
        let width = sources.iter().map(|(_, frames)| frames.len()).max().unwrap_or(0);
        let affordable = usize::from(link.affordable_copies(Care::Urgent)) * (1 + sources.len() / 10);
        let wanted = rows(losses, sources.len()).min(affordable);
        let rows = (0..wanted).take_while(|_| budget.spend(width, false)).count();
        if rows > 0 {
            let frames = protect(&sources, rows, usize::from(link.mtu) - super::PACKET_OVERHEAD);
            self.frames.splice(..0, frames.into_iter().rev());
        }
    }
}

/// Enough for half as many losses again as are expected, and for the longest run that is not rare.
fn rows(losses: Losses, packets: usize) -> usize {
    let expected = packets as f64 * losses.rate;
    let runs = expected * (1.0 - losses.again);
    let longest_run = (RARE / runs).log(losses.again.clamp(0.1, 0.7)).max(0.0);
    ((1.5 * expected + longest_run).round() as usize).min(MOST_ROWS)
}
