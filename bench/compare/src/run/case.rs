//! What the stacks are compared on.

use std::fs::File;
use std::io::BufWriter;
use std::path::Path;
use std::time::Duration;

use larkwire_lab::link::{Direction, LinkSpec};
use larkwire_lab::workload::{Class, Generator, Kind, Request, Workload};

use super::Args;

const BULK_BYTES: u64 = 20_000_000;
/// Enough that the 99th percentile is not one phone's luck.
const COLD_PHONES: u32 = 900;
const COLD_GAP: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Case {
    pub(super) name: &'static str,
    pub(super) link: &'static str,
    pub(super) traffic: Traffic,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Traffic {
    Workload {
        priority: bool,
    },
    /// Each phone connects and asks one small question.
    ColdStart,
    /// One phone moves [`BULK_BYTES`].
    Bulk(Direction),
}

pub(super) const ALL: [Case; 11] = [
    Case { name: "city", link: "city", traffic: Traffic::Workload { priority: true } },
    Case { name: "fading", link: "fading", traffic: Traffic::Workload { priority: true } },
    Case { name: "rural", link: "rural", traffic: Traffic::Workload { priority: true } },
    Case { name: "clean", link: "clean", traffic: Traffic::Workload { priority: true } },
    Case { name: "city-no-priority", link: "city", traffic: Traffic::Workload { priority: false } },
    Case { name: "fading-no-priority", link: "fading", traffic: Traffic::Workload { priority: false } },
    Case { name: "rural-no-priority", link: "rural", traffic: Traffic::Workload { priority: false } },
    Case { name: "clean-no-priority", link: "clean", traffic: Traffic::Workload { priority: false } },
    Case { name: "cold-start", link: "city", traffic: Traffic::ColdStart },
    Case { name: "download", link: "city", traffic: Traffic::Bulk(Direction::Down) },
    Case { name: "upload", link: "city", traffic: Traffic::Bulk(Direction::Up) },
];

impl Case {
    pub(super) fn named(name: &str) -> Result<Self, String> {
        let names = ALL.map(|case| case.name).join(", ");
        ALL.into_iter().find(|case| case.name == name).ok_or(format!("the cases are {names}"))
    }

    /// Writes the file that every stack replays for this seed.
    pub(super) fn write_workload(self, args: &Args, seed: u64, path: &Path) -> anyhow::Result<()> {
        let duration = Duration::from_secs(args.seconds);
        let rush_hour =
            |phones, duration| Workload::generated(Generator::new(Kind::RushHour, phones, duration, seed));
        let riders = rush_hour(COLD_PHONES, Duration::MAX);
        let first_ride = |phone| riders.requests(phone).find(|request| request.class == Class::Ride);
        let out = BufWriter::new(File::create(path)?);
        match self.traffic {
            Traffic::Workload { priority } => {
                let workload = match &args.workload {
                    Some(file) => Workload::read(file)?.first_phones(args.phones as usize).until(duration),
                    None => rush_hour(args.phones, duration),
                };
                if priority { workload } else { workload.without_priority() }.write(out)?;
            }
            Traffic::ColdStart => {
                let rides = (0..COLD_PHONES).filter_map(first_ride);
                Request::write_all(rides.map(|ride| Request { at: COLD_GAP * ride.phone, ..ride }), out)?;
            }
            Traffic::Bulk(direction) => {
                let (method, request_bytes, response_bytes) = match direction {
                    Direction::Down => (http::Method::GET, 0, BULK_BYTES),
                    Direction::Up => (http::Method::PUT, BULK_BYTES, 10),
                };
                let (path, at, class) =
                    (format!("/bytes/{response_bytes}").into(), Duration::ZERO, Class::Other);
                let transfer =
                    |ride| Request { method, path, at, class, request_bytes, response_bytes, ..ride };
                Request::write_all(first_ride(0).map(transfer), out)?;
            }
        }
        Ok(())
    }

    /// How long a peer's client waits for open requests after the last one has started.
    pub(super) fn patience(self) -> Duration {
        match self.traffic {
            Traffic::Bulk(direction) => fastest_transfer(direction).mul_f64(1.5) + Duration::from_secs(30),
            _ => Duration::from_secs(30),
        }
    }
}

/// The time that a bulk transfer would take if every byte that `city` delivers were a byte of the body.
pub(super) fn fastest_transfer(direction: Direction) -> Duration {
    let city = LinkSpec::city();
    Duration::from_secs_f64(BULK_BYTES as f64 / (city.rates.bytes_per_second(direction) * (1.0 - city.loss)))
}
