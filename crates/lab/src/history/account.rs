//! Sets what phones saw against the faults that were struck: each failure and each doubt needs a cause.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use rustc_hash::FxHashMap;

use super::{Blow, Doubt, Moment, Outcome, Reach, Repeat, Rule, Seen, Violation};
use crate::map::Map;
use crate::workload::Class;

/// All that the histories say about times and places.
#[derive(Default)]
pub(super) struct Account {
    pub(super) sightings: Vec<Sighting>,
    /// Few sightings have one, so they are kept apart.
    pub(super) moments: Vec<(Moment, Sighting)>,
    pub(super) blows: Vec<Blow>,
    pub(super) doubts: Vec<Doubt>,
    /// A run that has one always leaves an edge and a backend at work.
    pub(super) map: Option<Map>,
    by_key: FxHashMap<String, Sighting>,
    edges: FxHashMap<SocketAddr, Edge>,
}

/// Stands for an address, in an eighth of its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Edge(u32);

/// What is kept of a [`Seen`]. There can be tens of millions.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    pub(super) due_ms: u64,
    pub(super) ended_ms: u64,
    pub(super) phone: u32,
    pub(super) from: Option<Edge>,
    pub(super) to: Option<Edge>,
    pub(super) class: Class,
    pub(super) repeat: Repeat,
    pub(super) end: End,
    pub(super) is_small: bool,
    pub(super) is_late: bool,
    /// Its phone has no emulated link.
    pub(super) is_wired: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum End {
    Answered,
    Cancelled,
    NotProcessed,
    /// It may have run: the client said so, or it got a status of 400 or more.
    Unknown,
    /// Its response had begun.
    Cut,
}

impl Account {
    pub(super) fn see(
        &mut self,
        seen: &Seen,
        phone: u32,
        is_wired: bool,
        key: Option<&str>,
        outcome: &Outcome,
    ) {
        let sighting = Sighting {
            due_ms: seen.due_ms,
            ended_ms: seen.due_ms.saturating_add(seen.wait_ms),
            phone,
            from: seen.from.map(|address| self.intern(address)),
            to: seen.to.map(|address| self.intern(address)),
            class: seen.class,
            repeat: seen.repeat,
            end: match outcome {
                Outcome::Response(response) if response.status < 400 => End::Answered,
                Outcome::Cancelled => End::Cancelled,
                Outcome::NotProcessed(_) => End::NotProcessed,
                Outcome::Unknown(_) if seen.cut => End::Cut,
                Outcome::Response(_) | Outcome::Unknown(_) => End::Unknown,
            },
            is_small: seen.class.is_interactive() && !seen.large,
            is_late: seen.late,
            is_wired,
        };
        self.sightings.push(sighting);
        self.moments.extend(seen.moment.map(|moment| (moment, sighting)));
        self.by_key.extend(key.map(|key| (key.to_owned(), sighting)));
    }

    /// The edge at `address`, if any phone was on it.
    pub(super) fn edge(&self, address: SocketAddr) -> Option<Edge> {
        self.edges.get(&address).copied()
    }

    /// The likeliest cause of a doubt: a blow that could reach its edge while it ran, the nearest first.
    pub(super) fn cause_of(&self, doubt: &Doubt) -> Option<&Blow> {
        let explains = |blow: &&Blow| {
            let struck_its_edge = blow.edges.iter().any(|victim| victim.pid == doubt.pid);
            match (self.by_key.get(&doubt.key), blow.reach) {
                (Some(seen), Reach::Edges) => struck_its_edge && seen.meets(blow),
                (Some(seen), Reach::Shared | Reach::Ledger) => seen.meets(blow),
                // A key that its client has swapped for another can be left behind only by an edge that was struck.
                (None, Reach::Edges | Reach::Shared) => struck_its_edge,
                _ => false,
            }
        };
        self.blows.iter().filter(explains).min_by_key(|blow| blow.reach)
    }

    pub(super) fn violations(&self) -> Vec<Violation> {
        let needless = self.doubts.iter().filter(|doubt| self.cause_of(doubt).is_none());
        let doubts = needless.map(|Doubt { key, pid }| Violation {
            rule: Rule::DoubtHasCause,
            detail: format!(
                "key {key} is in doubt, but no fault struck its edge, process {pid}, while it ran"
            ),
        });
        let mut failures = BTreeMap::<&str, Vec<&Sighting>>::new();
        for seen in self.sightings.iter().filter(|seen| seen.has_failed()) {
            let met: Vec<_> = self.blows.iter().filter(|blow| seen.meets(blow)).collect();
            match met.first() {
                _ if met.iter().any(|blow| self.may_fail(seen, blow)) => {}
                Some(blow) => failures.entry(&blow.fault).or_default().push(seen),
                None if self.map.is_some() => failures.entry("no fault").or_default().push(seen),
                None => {}
            }
        }
        let failures = failures.into_iter().map(|(fault, failed)| {
            let Sighting { phone, due_ms, .. } = failed[0];
            let count = failed.len();
            let detail =
                format!("{count} failed under {fault}, such as phone {phone}'s that was due at {due_ms}");
            Violation { rule: Rule::FailureHasCause, detail }
        });
        doubts.chain(failures).collect()
    }

    fn may_fail(&self, seen: &Sighting, blow: &Blow) -> bool {
        match blow.reach {
            // Half a response with no validator cannot be finished elsewhere.
            Reach::Edges | Reach::Shared if self.map.is_some() => {
                seen.repeat != Repeat::Free || seen.end == End::Cut
            }
            Reach::Edges | Reach::Shared => true,
            Reach::Ledger | Reach::Outage => seen.class == Class::Payment,
            Reach::Planned | Reach::Release | Reach::Calm => false,
        }
    }

    fn intern(&mut self, address: SocketAddr) -> Edge {
        let next = Edge(self.edges.len() as u32);
        *self.edges.entry(address).or_insert(next)
    }
}

impl Sighting {
    /// Whether it was open at any time from the blow until that was mended.
    pub(super) fn meets(&self, blow: &Blow) -> bool {
        self.ended_ms >= blow.struck_ms && self.due_ms <= blow.mended_ms
    }

    pub(super) fn has_failed(&self) -> bool {
        !matches!(self.end, End::Answered | End::Cancelled)
    }

    /// The time from `start_ms` to its answer. A failure is slower than any answer.
    pub(super) fn wait_from(&self, start_ms: u64) -> u64 {
        if self.has_failed() { u64::MAX } else { self.ended_ms.saturating_sub(start_ms) }
    }

    pub(super) fn wait_ms(&self) -> u64 {
        self.wait_from(self.due_ms)
    }
}
