//! What each kind of fault cost, in time and in requests. It depends on the machine, so no rule judges it.

use std::collections::BTreeMap;
use std::fmt;

use rustc_hash::FxHashSet;
use serde::Serialize;

use super::account::{Account, End, Sighting};
use super::{Blow, Repeat};
use crate::workload::Class;

/// The cost of all blows with one name, over the requests that were open during them.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Toll {
    /// The name.
    pub fault: String,
    /// How many requests there were.
    pub requests: u64,
    /// Those that the phones began late, for want of CPU.
    pub late: u64,
    /// Those that failed, each timed from the blow, or from its start if that was later.
    pub failed: Waits,
    /// Of those, the writes with no key that may have run.
    pub unknown_writes: u64,
    /// The payments that it left in doubt.
    pub doubts: u64,
    /// Rides and payments with responses of up to 3 kB.
    pub small: Waits,
    /// Requests that may be repeated, and whose phone left a struck edge while they were open.
    pub caught: Waits,
    /// The same, less the time that they had waited before the blow.
    pub caught_since_blow: Waits,
    /// The small ones among those, from when they were due.
    pub caught_small: Waits,
    /// New payments with keys that the client draws.
    pub drawn_keys: Waits,
    /// New payments with the app's keys.
    pub own_keys: Waits,
    /// For each of `drawn_keys`, the time until it or a later one from the same city was confirmed.
    pub standstill: Waits,
}

/// A distribution of waits, in which `u64::MAX` stands for a failure.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Waits {
    /// How many.
    pub count: usize,
    /// The median.
    pub p50_ms: u64,
    /// The 99th percentile.
    pub p99_ms: u64,
    /// The longest.
    pub max_ms: u64,
}

/// One for each name, in the order in which they first struck.
pub(super) fn tolls(account: &Account) -> Vec<Toll> {
    let mut named = FxHashSet::default();
    let names = account.blows.iter().map(|blow| &blow.fault).filter(|&name| named.insert(name));
    names.map(|name| Toll::new(account, name)).collect()
}

impl Toll {
    fn new(account: &Account, fault: &str) -> Self {
        let blows = || account.blows.iter().filter(|blow| blow.fault == fault);
        let during = |blow| {
            account.sightings.iter().filter(move |seen| seen.meets(blow)).map(move |seen| (blow, seen))
        };
        let met: Vec<(&Blow, &Sighting)> = blows().flat_map(during).collect();
        let has_left = |&&(blow, seen): &&(&Blow, &Sighting)| {
            seen.repeat == Repeat::Free
                && seen.from.is_some()
                && seen.from != seen.to
                && blow.edges.iter().any(|victim| account.edge(victim.address) == seen.from)
        };
        let caught: Vec<_> = met.iter().filter(has_left).collect();
        let new_payments = |repeat| {
            let new = met.iter().filter(|(blow, seen)| is_new_payment(seen, blow, repeat));
            Waits::of(new.map(|(_, seen)| seen.wait_ms()))
        };
        let count = |is_counted: fn(&Sighting) -> bool| {
            met.iter().filter(|(_, seen)| is_counted(seen)).count() as u64
        };
        let failed = met.iter().filter(|(_, seen)| seen.has_failed());
        let causes = account.doubts.iter().filter_map(|doubt| account.cause_of(doubt));
        Self {
            fault: fault.to_owned(),
            requests: met.len() as u64,
            late: count(|seen| seen.is_late),
            failed: Waits::of(failed.map(|(blow, seen)| seen.ended_ms - seen.due_ms.max(blow.struck_ms))),
            unknown_writes: count(|seen| {
                seen.repeat == Repeat::Never && matches!(seen.end, End::Unknown | End::Cut)
            }),
            doubts: causes.filter(|blow| blow.fault == fault).count() as u64,
            small: Waits::of(met.iter().filter(|(_, seen)| seen.is_small).map(|(_, seen)| seen.wait_ms())),
            caught: Waits::of(caught.iter().map(|(_, seen)| seen.wait_ms())),
            caught_since_blow: Waits::of(
                caught.iter().map(|(blow, seen)| seen.wait_from(seen.due_ms.max(blow.struck_ms))),
            ),
            caught_small: Waits::of(
                caught.iter().filter(|(_, seen)| seen.is_small).map(|(_, seen)| seen.wait_ms()),
            ),
            drawn_keys: new_payments(Repeat::DrawnKey),
            own_keys: new_payments(Repeat::OwnKey),
            standstill: Waits::of(blows().flat_map(|blow| standstills(account, blow))),
        }
    }
}

fn is_new_payment(seen: &Sighting, blow: &Blow, repeat: Repeat) -> bool {
    seen.class == Class::Payment && seen.repeat == repeat && seen.due_ms >= blow.struck_ms
}

/// A gap between confirmations would also count the time in which nobody paid, and one working city would hide the rest.
fn standstills(account: &Account, blow: &Blow) -> Vec<u64> {
    let mut new: Vec<_> =
        account.sightings.iter().filter(|seen| is_new_payment(seen, blow, Repeat::DrawnKey)).collect();
    new.sort_by_key(|seen| seen.due_ms);
    let mut next_paid_ms = BTreeMap::new();
    let mut waits = Vec::new();
    for seen in new.into_iter().rev() {
        let city = account.map.as_ref().map(|map| map.city_of_phone(seen.phone));
        if seen.end == End::Answered {
            let earliest = next_paid_ms.entry(city).or_insert(seen.ended_ms);
            *earliest = seen.ended_ms.min(*earliest);
        }
        if seen.meets(blow) {
            waits.push(next_paid_ms.get(&city).map_or(u64::MAX, |paid_ms| paid_ms - seen.due_ms));
        }
    }
    waits
}

impl Waits {
    /// Sums these up. With none, every figure is zero.
    pub fn of(waits_ms: impl IntoIterator<Item = u64>) -> Self {
        let mut waits: Vec<_> = waits_ms.into_iter().collect();
        waits.sort_unstable();
        let Some(&max_ms) = waits.last() else { return Self::default() };
        let at = |percent: usize| waits[(waits.len() * percent).div_ceil(100) - 1];
        Self { count: waits.len(), p50_ms: at(50), p99_ms: at(99), max_ms }
    }

    fn text(&self, figure_ms: u64) -> String {
        match figure_ms {
            _ if self.count == 0 => "-".into(),
            u64::MAX => "failed".into(),
            ms => ms.to_string(),
        }
    }
}

pub(super) fn write_table(f: &mut fmt::Formatter<'_>, tolls: &[Toll]) -> fmt::Result {
    let mut row = |name: &str, cells: &[String]| {
        write!(f, "{name:<24}")?;
        cells.iter().try_for_each(|cell| write!(f, "{cell:>9}"))?;
        writeln!(f)
    };
    let above = ["", "begun", "", "unknown", "", "small", "caught", "caught", "drawn", "own key", "longest"];
    let below =
        ["requests", "late", "failed", "writes", "doubts", "p99", "small", "p99", "key p99", "p99", "stop"];
    row("", &above.map(String::from))?;
    row("Waits are in ms", &below.map(String::from))?;
    for toll in tolls {
        let p99 = |waits: Waits| waits.text(waits.p99_ms);
        let cells = [
            toll.requests.to_string(),
            toll.late.to_string(),
            toll.failed.count.to_string(),
            toll.unknown_writes.to_string(),
            toll.doubts.to_string(),
            p99(toll.small),
            toll.caught_small.count.to_string(),
            p99(toll.caught_small),
            p99(toll.drawn_keys),
            p99(toll.own_keys),
            toll.standstill.text(toll.standstill.max_ms),
        ];
        row(&toll.fault, &cells)?;
    }
    Ok(())
}
