//! What has been seen of each address on this network.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::echo::Echo;
use crate::client::backoff::doubled;
use crate::probe::Load;

/// How long an edge that has failed is avoided, with its zone. It doubles from the first of these to the second.
const QUARANTINES: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(480)];

#[derive(Default)]
pub(super) struct Records(HashMap<SocketAddr, Health>);

#[derive(Clone, Copy, Default)]
pub(super) struct Health {
    /// Its round trip in milliseconds, less that of the first edge that was measured on this network.
    pub(super) distance: Option<i32>,
    pub(super) load: Option<Load>,
    /// When the last probe left that found it open.
    pub(super) open_at: Option<Instant>,
    /// The load that it told then.
    pub(super) open_load: Option<Load>,
    failures: u32,
    quarantine: Option<Quarantine>,
}

#[derive(Clone, Copy)]
struct Quarantine {
    fault: Fault,
    since: Instant,
    until: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fault {
    /// It fell silent, broke off or refused. Its zone may have gone with it.
    Failure,
    /// It said that it was going away.
    Farewell,
}

impl Records {
    pub(super) fn of(&self, address: SocketAddr) -> Health {
        self.0.get(&address).copied().unwrap_or_default()
    }

    pub(super) fn of_mut(&mut self, address: SocketAddr) -> &mut Health {
        self.0.entry(address).or_default()
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(SocketAddr) -> bool) {
        self.0.retain(|address, _| is_kept(*address));
    }

    pub(super) fn avoids_any(&self, now: Instant) -> bool {
        self.0.values().any(|health| health.is_avoided(now))
    }
}

impl Health {
    pub(super) fn is_avoided(&self, now: Instant) -> bool {
        self.quarantine.is_some_and(|quarantine| now < quarantine.until)
    }

    /// Whether it is avoided, or has said that it is of no use.
    pub(super) fn is_out(&self, now: Instant) -> bool {
        self.is_avoided(now) || self.load.is_some_and(Load::is_shut)
    }

    /// Whether nothing good has been heard of it since it was avoided.
    pub(super) fn is_doubted(&self) -> bool {
        self.quarantine.is_some_and(|quarantine| self.open_at < Some(quarantine.since))
    }

    /// When it failed, if it is still avoided for that.
    pub(super) fn failed_at(&self, now: Instant) -> Option<Instant> {
        match self.quarantine {
            Some(Quarantine { fault: Fault::Failure, since, until }) if now < until => Some(since),
            _ => None,
        }
    }

    /// Gives the end of the quarantine, if one begins.
    pub(super) fn avoid(&mut self, now: Instant, fault: Fault) -> Option<Instant> {
        if self.is_avoided(now) {
            return None;
        }
        let until = now + doubled(QUARANTINES, self.failures);
        self.failures += u32::from(fault == Fault::Failure);
        self.quarantine = Some(Quarantine { fault, since: now, until });
        Some(until)
    }

    pub(super) fn pardon(&mut self) {
        self.quarantine = None;
    }

    pub(super) fn on_echo(&mut self, echo: &Echo) {
        self.load = echo.load;
        if !echo.is_shut() {
            self.open_at = self.open_at.max(Some(echo.sent));
            self.open_load = echo.load;
            // A new process has the port.
            self.quarantine.take_if(|it| it.fault == Fault::Farewell && it.since <= echo.sent);
        }
    }
}
