//! What the stacks are compared on.

use std::fmt::{self, Display};
use std::fs::File;
use std::io::BufWriter;
use std::path::Path;
use std::time::Duration;

use larkwire_lab::link::{Direction, LinkSpec};
use larkwire_lab::workload::{Apps, Class, Generator, Kind, Request, Workload};
use serde::{Deserialize, Serialize};

use super::Args;
use super::link::{Capacity, Faults, Link};

const BULK_BYTES: u64 = 20_000_000;
/// Enough that the 99th percentile is not one phone's luck.
const COLD_PHONES: u32 = 900;
const COLD_GAP: Duration = Duration::from_millis(10);
/// The links that the group `radio` has, where they exist: those calm enough for a few milliseconds to show.
const CALM_LINKS: [&str; 2] = ["city", "steady-city"];
/// The lab's links that the group `trips` has beside `city`.
const TRIP_LINKS: [&str; 2] = ["jittery", "distant"];

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Case {
    pub(super) link: Link,
    pub(super) traffic: Traffic,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Traffic {
    Workload {
        priority: bool,
    },
    /// Whole trips, with `priority` from every app or only from those that send it anyway.
    Trips {
        priority: bool,
    },
    /// Launches, returns and restarts alone, so many that their 99th percentiles are steady.
    Starts,
    /// The workload's interactive requests alone, without their headers: what the link itself costs them.
    Floor,
    /// Each phone connects and asks one small question.
    ColdStart,
    /// One phone fetches [`BULK_BYTES`].
    Download,
    /// One phone sends as many.
    Upload,
}

impl Case {
    /// The cases with these names or in these groups, and the floors that they are measured against.
    pub(super) fn select(names: &[String], links: &[Link]) -> anyhow::Result<Vec<Self>> {
        let all = Self::all(links);
        let is = |case: &Self, name: &str| case.to_string() == name || case.group() == Some(name);
        if let Some(name) = names.iter().find(|name| !all.iter().any(|case| is(case, name))) {
            let links: Vec<_> = links.iter().map(|link| &*link.name).collect();
            anyhow::bail!("there is no case {name}: see --help. The links are {}", links.join(", "));
        }
        let named = |case: &&Self| match names {
            [] => case.group().is_some(),
            _ => names.iter().any(|name| is(case, name)),
        };
        let chosen: Vec<_> = all.iter().filter(named).collect();
        let needed = |case: &&Self| chosen.iter().any(|it| it == case || it.floor().as_ref() == Some(case));
        Ok(all.iter().filter(needed).cloned().collect())
    }

    fn all(links: &[Link]) -> Vec<Self> {
        let mut cases = Vec::new();
        for link in links {
            for faults in [Faults::Usual, Faults::NoLoss, Faults::RadioDelays] {
                let workloads = [true, false].map(|priority| Traffic::Workload { priority });
                let floor = (faults != Faults::Usual).then_some(Traffic::Floor);
                let traffic = workloads.into_iter().chain(floor);
                cases.extend(traffic.map(|traffic| Self { link: link.with(faults), traffic }));
            }
            let trips = [(Faults::Usual, false), (Faults::Usual, true), (Faults::Tunnels, false)];
            cases.extend(trips.map(|(faults, priority)| Self {
                link: link.with(faults),
                traffic: Traffic::Trips { priority },
            }));
        }
        let city = links.iter().find(|link| link.name == "city").expect("it is one of the lab's");
        let others = [Traffic::Starts, Traffic::ColdStart, Traffic::Download, Traffic::Upload];
        cases.extend(others.map(|traffic| Self { link: city.clone(), traffic }));
        cases
    }

    /// A case in no group runs only if it is named, or is another's floor.
    fn group(&self) -> Option<&'static str> {
        match (self.traffic, self.link.capacity, self.link.faults) {
            (Traffic::Floor, ..) => None,
            (Traffic::Trips { priority: false }, Capacity::Paired, Faults::Usual) => Some("pairs"),
            (_, Capacity::Paired, _) => None,
            (Traffic::Trips { priority: false }, Capacity::Recorded, Faults::Usual) => Some("trips"),
            (Traffic::Trips { priority: false }, _, Faults::Usual)
                if TRIP_LINKS.contains(&&*self.link.name) =>
            {
                Some("trips")
            }
            (Traffic::Trips { .. } | Traffic::Starts, ..) => (self.link.name == "city").then_some("trips"),
            (Traffic::ColdStart | Traffic::Download | Traffic::Upload, ..) => Some("transfers"),
            (.., Faults::RadioDelays) => CALM_LINKS.contains(&&*self.link.name).then_some("radio"),
            (_, Capacity::Constant, faults) => (faults == Faults::Usual).then_some("constant"),
            (_, Capacity::Recorded, _) => Some("recorded"),
            (_, Capacity::Generated, _) => Some("generated"),
        }
    }

    /// The case whose interactive p99 is this one's floor.
    pub(super) fn floor(&self) -> Option<Self> {
        let faults = if self.link.faults == Faults::Usual { Faults::NoLoss } else { self.link.faults };
        let floor = Self { link: self.link.with(faults), traffic: Traffic::Floor };
        matches!(self.traffic, Traffic::Workload { .. }).then_some(floor)
    }
}

impl Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let link = &self.link.name;
        let faults = match (self.link.faults, self.traffic) {
            (Faults::Usual, _) | (Faults::NoLoss, Traffic::Floor) => "",
            (Faults::NoLoss, _) => "-no-loss",
            (Faults::RadioDelays, _) => "-radio",
            (Faults::Tunnels, _) => "-tunnels",
        };
        match self.traffic {
            Traffic::Workload { priority: true } => write!(f, "{link}{faults}"),
            Traffic::Workload { priority: false } => write!(f, "{link}{faults}-no-priority"),
            Traffic::Trips { priority: false } => write!(f, "{link}{faults}-trips"),
            Traffic::Trips { priority: true } => write!(f, "{link}{faults}-trips-priority"),
            Traffic::Starts => f.write_str("starts"),
            Traffic::Floor => write!(f, "{link}{faults}-floor"),
            Traffic::ColdStart => f.write_str("cold-start"),
            Traffic::Download => f.write_str("download"),
            Traffic::Upload => f.write_str("upload"),
        }
    }
}

impl Traffic {
    /// Writes the file that every stack replays for this seed.
    pub(super) fn write_workload(self, args: &Args, seed: u64, path: &Path) -> anyhow::Result<()> {
        let duration = Duration::from_secs(args.seconds);
        let rush_hour =
            |phones, duration| Workload::generated(Generator::new(Kind::RushHour, phones, duration, seed));
        let workload = || match &args.workload {
            Some(file) => {
                Workload::read(file).map(|all| all.first_phones(args.phones as usize).until(duration))
            }
            None => Ok(rush_hour(args.phones, duration)),
        };
        let trips = |apps, all_mark_priority| {
            let usual =
                Generator::new(Kind::Trips, args.phones, Duration::from_secs(args.trip_seconds), seed);
            Workload::generated(Generator { apps, all_mark_priority, ..usual })
        };
        let riders = rush_hour(COLD_PHONES, Duration::MAX);
        let first_ride = |phone| riders.requests(phone).find(|request| request.class == Class::Ride);
        let transfer = |method, request_bytes, response_bytes| {
            let (path, at, class) = (format!("/bytes/{response_bytes}").into(), Duration::ZERO, Class::Other);
            first_ride(0).map(|ride| Request {
                method,
                path,
                at,
                class,
                request_bytes,
                response_bytes,
                ..ride
            })
        };
        let out = BufWriter::new(File::create(path)?);
        match self {
            Self::Workload { priority: true } => workload()?.write(out)?,
            Self::Workload { priority: false } => workload()?.without_priority().write(out)?,
            Self::Trips { priority } => trips(args.apps, priority).write(out)?,
            Self::Starts => trips(Apps::Starts, false).write(out)?,
            Self::Floor => {
                let workload = workload()?;
                let all = workload.phones().into_iter().flat_map(|phone| workload.requests(phone));
                let mut small: Vec<_> = all.filter(|request| request.class.is_interactive()).collect();
                for request in &mut small {
                    request.headers.retain(|(name, _)| name == "idempotency-key");
                }
                small.sort_by_key(|request| request.at);
                workload.write_requests(small, out)?;
            }
            Self::ColdStart => {
                let rides = (0..COLD_PHONES).filter_map(first_ride);
                riders
                    .write_requests(rides.map(|ride| Request { at: COLD_GAP * ride.phone, ..ride }), out)?;
            }
            Self::Download => riders.write_requests(transfer(http::Method::GET, 0, BULK_BYTES), out)?,
            Self::Upload => riders.write_requests(transfer(http::Method::PUT, BULK_BYTES, 10), out)?,
        }
        Ok(())
    }

    /// Whether its phones come and go.
    pub(super) fn has_stays(self) -> bool {
        matches!(self, Self::Trips { .. } | Self::Starts)
    }

    /// How long a peer's client waits for open requests after the last one has started.
    pub(super) fn patience(self) -> Duration {
        self.fastest_transfer().unwrap_or_default().mul_f64(1.5) + Duration::from_secs(30)
    }

    /// The time that a bulk transfer would take if every byte that `city` delivers were a byte of the body.
    pub(super) fn fastest_transfer(self) -> Option<Duration> {
        let direction = match self {
            Self::Download => Direction::Down,
            Self::Upload => Direction::Up,
            _ => return None,
        };
        let city = LinkSpec::city();
        let rate = city.rates.bytes_per_second(direction) * (1.0 - city.loss);
        Some(Duration::from_secs_f64(BULK_BYTES as f64 / rate))
    }
}
