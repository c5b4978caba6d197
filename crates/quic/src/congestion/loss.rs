//! Tells the radio's loss from loss that the sender causes.

use super::{Load, Sent};

/// Estimates follow about this many of the latest packets.
const MEMORY: f64 = 1000.0;
/// The log-likelihood ratio at which the test says congestion: odds of 400 to 1.
const EVIDENCE: f64 = 6.0;
/// More loss in a round trip than this, over the radio's, in this many runs, is no fade.
const FLOOD_SHARE: f64 = 0.3;
const FADE_RUNS: f64 = 6.0;
/// No radio that is of any use loses more than this share for long. An outage does, but in fewer runs than this.
const SWAMPED_SHARE: f64 = 0.5;
const SWAMPED_RUNS: f64 = 3.0;
/// So can a few fades at the start of a connection, but they take fewer packets than this.
const SWAMPED_PACKETS: f64 = 80.0;

/// How the link loses packets.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct LossCount {
    pub(crate) packets: f64,
    pub(crate) lost: f64,
    /// Runs of consecutive losses.
    pub(crate) runs: f64,
}

impl LossCount {
    pub(crate) fn add(&mut self, packets: f64, lost: f64, runs: f64) {
        let keep = (MEMORY / (self.packets + packets)).min(1.0);
        self.packets = (self.packets + packets) * keep;
        self.lost = (self.lost + lost) * keep;
        self.runs = (self.runs + runs) * keep;
    }
}

/// Watches for more loss than the radio explains, which is all that a policer or a shallow buffer shows.
///
/// It counts runs of losses, not losses: a fade takes one long run, whereas a full buffer takes many short
/// ones. The radio's rate of runs is learned from gentle packets, which cannot have caused congestion. A
/// cumulative sum test (Page, 1954) then weighs each packet's fate for that rate against a higher one.
#[derive(Debug, Default)]
pub(super) struct LossTest {
    pub(super) all: LossCount,
    pub(super) gentle: LossCount,
    /// Packets sent under a new ceiling. They count as gentle once it has proved low enough.
    on_trial: LossCount,
    /// The `total_bytes` of the packet that was lost last.
    last_lost: Option<u64>,
    run: u32,
    /// The round trip under way, and the share lost in the one before.
    round: LossCount,
    last_round_share: f64,
    /// The log-likelihood ratio in favour of congestion.
    evidence: f64,
}

impl LossTest {
    pub(super) fn on_acked(&mut self, sent: &Sent) {
        self.count(sent, 0.0, 0.0);
        if self.evidence > 0.0 {
            let (radio, congested) = self.hypotheses();
            self.evidence = (self.evidence + ((1.0 - congested) / (1.0 - radio)).ln()).max(0.0);
        }
    }

    /// Returns whether the evidence now says congestion.
    pub(super) fn on_lost(&mut self, sent: &Sent) -> bool {
        let starts_run =
            self.last_lost.replace(sent.total_bytes) != Some(sent.total_bytes - u64::from(sent.size));
        self.run = if starts_run { 1 } else { self.run + 1 };
        self.count(sent, 1.0, f64::from(u8::from(starts_run)));
        if starts_run {
            let (radio, congested) = self.hypotheses();
            self.evidence += (congested / radio).ln();
        }
        self.evidence > EVIDENCE || self.is_flooding()
    }

    /// The share lost of late, for whatever reason.
    pub(super) fn share(&self) -> f64 {
        self.all.lost / self.all.packets.max(1.0)
    }

    /// The share lost in the round trip under way.
    pub(super) fn round_share(&self) -> f64 {
        self.round.lost / self.round.packets.max(1.0)
    }

    pub(super) fn end_round(&mut self) {
        self.last_round_share = self.round_share();
        self.round = LossCount::default();
    }

    /// Whether the last loss was part of a run too long for a full buffer to have caused.
    pub(super) fn in_fade(&self) -> bool {
        self.run > if self.round.runs < FADE_RUNS { 8 } else { 32 } && !self.is_swamped()
    }

    /// Whether the link takes only a small part of what is sent. A slow policer then drops runs as long as any fade's.
    pub(super) fn is_swamped(&self) -> bool {
        self.share() > SWAMPED_SHARE && self.all.runs >= SWAMPED_RUNS && self.all.lost >= SWAMPED_PACKETS
    }

    /// The share of packets that the radio loses, at the least.
    pub(super) fn radio_share(&self) -> f64 {
        self.gentle.lost / (self.gentle.packets + 200.0)
    }

    pub(super) fn end_trial(&mut self, was_gentle: bool) {
        let trial = std::mem::take(&mut self.on_trial);
        if was_gentle {
            self.gentle.add(trial.packets, trial.lost, trial.runs);
        }
    }

    pub(super) fn forget_evidence(&mut self) {
        (self.evidence, self.round, self.last_round_share) = (0.0, LossCount::default(), 0.0);
    }

    /// Far above the link's rate a full buffer takes long runs too, and too few for the test. Unlike a fade
    /// it takes several in a round trip, or goes on into the next.
    fn is_flooding(&self) -> bool {
        // A download has few gentle packets, so what was lost before this round trip counts as usual too.
        let usual = (self.all.lost - self.round.lost) / (self.all.packets + 200.0);
        let share = FLOOD_SHARE + self.radio_share().max(usual).min(0.2);
        let heavy = self.round.lost >= 16.0 && self.round.lost > share * self.round.packets;
        let goes_on = self.round.runs >= 3.0 && self.last_round_share > share + 0.1;
        heavy && (self.round.runs >= FADE_RUNS || goes_on || self.is_swamped())
    }

    fn count(&mut self, sent: &Sent, lost: f64, runs: f64) {
        self.all.add(1.0, lost, runs);
        self.round.add(1.0, lost, runs);
        match sent.load {
            Load::Light => self.gentle.add(1.0, lost, runs),
            Load::UnderCeiling => self.on_trial.add(1.0, lost, runs),
            Load::Full => {}
        }
    }

    /// The chance that a run starts after a delivered packet: on the radio alone, and under congestion.
    fn hypotheses(&self) -> (f64, f64) {
        // Until gentle packets say otherwise, assume a poor radio, so that a first burst is not slowed.
        const PRIOR: (f64, f64) = (0.07, 40.0);
        let trials = self.gentle.packets - self.gentle.lost + self.gentle.runs;
        let radio = (self.gentle.runs + PRIOR.0 * PRIOR.1) / (trials + PRIOR.1);
        // Few packets give a rough estimate, so give the radio the benefit of the doubt.
        let radio = (radio + 1.5 * (radio / (trials + PRIOR.1)).sqrt()).clamp(0.01, 0.25);
        (radio, 1.5 * radio + 0.05)
    }
}
