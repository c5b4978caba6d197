//! How soon and how often a failed attempt is followed by another.

use std::net::SocketAddr;
use std::time::Duration;

use super::event::Setback;
use super::remedy::Remedy;
use crate::ErrorKind;
use crate::client::backoff::doubled;

/// How many connections may fail under one request. It could be the request that brings them down.
const MAX_LOST_LINKS: usize = 8;
/// How many times a request may be turned away before the app is told.
const MAX_REFUSALS: u32 = 4;
/// The mean pause after a refusal doubles from the first of these to the second.
const REFUSAL_PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(2)];

/// One request's failures so far.
#[derive(Default)]
#[cfg_attr(test, derive(Clone, Debug, PartialEq, Eq, Hash))]
pub(super) struct Pace {
    lost_links: usize,
    /// A bad network can silence any number of connections to these, through no fault of the request.
    silent_edges: Vec<SocketAddr>,
    refusals: u32,
    ledger_waits: u32,
    requeues: usize,
}

impl Pace {
    pub(super) fn has_been_refused(&self) -> bool {
        self.refusals > 0
    }

    /// A wait in line takes as long as several pauses.
    pub(super) fn on_wait_in_line(&mut self) {
        self.refusals += 1;
    }

    /// Counts a failure, and returns how long to pause, or `None` to give up.
    pub(super) fn pause_after(
        &mut self,
        setback: Setback,
        is_patient: bool,
        jitter: f64,
    ) -> Option<Duration> {
        let grown = |times| doubled(REFUSAL_PAUSES, times).mul_f64(jitter);
        let at_least = match setback.remedy {
            Remedy::None => return None,
            Remedy::Resend => {
                if setback.kind != ErrorKind::Silent {
                    self.lost_links += 1;
                } else if !self.silent_edges.contains(&setback.edge.address) {
                    self.silent_edges.push(setback.edge.address);
                }
                let has_links_left = self.lost_links + self.silent_edges.len() <= MAX_LOST_LINKS;
                return has_links_left.then_some(Duration::ZERO);
            }
            Remedy::Requeue => {
                self.requeues += 1;
                if self.requeues <= MAX_LOST_LINKS {
                    return Some(Duration::ZERO);
                }
                return Some(grown((self.requeues / MAX_LOST_LINKS - 1) as u32));
            }
            Remedy::AskAgain(at_least) => return Some(at_least + grown(0)),
            Remedy::AwaitLedger(at_least) => {
                self.ledger_waits += 1;
                return Some(at_least + grown(self.ledger_waits - 1));
            }
            Remedy::BackOff(at_least) => at_least,
            Remedy::Shed => Duration::ZERO,
        };
        let pause = at_least + grown(self.refusals);
        self.refusals += 1;
        (self.refusals <= MAX_REFUSALS || is_patient).then_some(pause)
    }
}
