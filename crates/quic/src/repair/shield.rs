//! Parity for an urgent message of several packets, sent right behind it and ahead of bulk data.
//!
//! A copy mends the loss of one packet, and a row of parity that of any. So a message of 25 packets takes about a dozen
//! more, where copies would take a hundred. journal/urgency.md has the figures.

use super::Conditions;
use super::budget::CopyBudget;
use super::losses::Losses;
use super::parity::protect;
use crate::frame::{Content, Role, SentFrame};
use crate::recovery::SentPackets;
use crate::scheduler::Care;
use crate::stream_id::StreamId;

/// Only so many of a message's last packets are covered.
const MOST_PACKETS: usize = 64;
const MOST_ROWS: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Shield {
    /// A message whose last packet has just left.
    pub(super) ended: Option<StreamId>,
    /// PARITY frames that wait for their turn, the first at the end.
    pub(super) frames: Vec<Vec<u8>>,
    /// Packets before this one have had their parity.
    covered: u64,
}

impl Shield {
    /// Makes the parity for the message that has ended, as far as `budget` allows.
    pub(super) fn raise(&mut self, sent: &SentPackets, budget: &mut CopyBudget, link: Conditions<'_>) {
        let Some(id) = self.ended.take() else { return };
        let losses = link.losses();
        let first = self.covered.max(sent.next_number().saturating_sub(super::MAX_BLOCK_PACKETS as u64));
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
        let mut wanted = rows(losses, sources.len());
        let most = link.affordable_copies(Care::Urgent);
        if most < 10 { wanted = wanted.min((f64::from(most) * (crate::knob!("ERR", 1) + sources.len() as f64 * crate::knob!("ERRN", 0.1))) as usize); }
        let rows = (0..wanted).take_while(|_| budget.spend(width, false)).count();
        if rows > 0 {
            let frames = protect(&sources, rows, usize::from(link.mtu) - super::PACKET_OVERHEAD);
            self.frames.splice(..0, frames.into_iter().rev());
        }
    }
}

fn rows(mut losses: Losses, packets: usize) -> usize {
    if losses.rate == 0.0 {
        if losses.packets >= crate::knob!("BLINDP", 60) { return 0; }
        losses.rate = crate::knob!("BLIND", 0.05);
    }
    losses.rate = losses.rate.min(crate::knob!("RCAP", 0.5));
    if losses.rate == 0.0 { return 0 }
    // One long run.
    let runs = packets as f64 * losses.rate * (1.0 - losses.again);
    let run = (crate::knob!("TOL", 0.005) / runs).log(losses.again.clamp(0.1, 0.7)).max(0.0);
    ((packets as f64 * losses.rate * crate::knob!("MEAN", 1.5) + run).ceil() as usize).min(MOST_ROWS)
}
