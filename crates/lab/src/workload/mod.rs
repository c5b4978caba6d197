//! What phones ask for and when: read from a file, or generated as it is needed.

mod body;
mod file;
mod generate;
mod headers;
mod ids;
mod line;
mod recorded;
mod request;
#[cfg(test)]
mod tests;
mod trips;

use std::sync::Arc;
use std::time::Duration;

pub use self::body::{Answer, BodyCheck, right_body};
pub use self::file::ReadError;
pub use self::generate::{Generator, Kind};
pub(crate) use self::headers::WALL_CLOCK_MS;
pub use self::ids::{IdForm, IdSwapper};
use self::recorded::Recorded;
pub use self::request::{Class, Request, SERVER_NAME, Start};
pub use self::trips::Apps;

/// The time that phones have to connect before the workload's clock starts, unless told otherwise.
pub const WARM_UP: Duration = Duration::from_secs(5);

/// The requests of many phones. Cloning is cheap.
#[derive(Debug, Clone)]
pub struct Workload {
    source: Source,
    max_phones: usize,
    end: Duration,
    priority: bool,
    share: Share,
    tiles_kept_percent: u8,
}

/// One of several parts into which a workload's phones are dealt, so that each can run in a process of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Share {
    /// From 1.
    number: u32,
    of: u32,
}

/// One phone's requests, in time order.
pub type Requests = Box<dyn Iterator<Item = Request> + Send>;

#[derive(Debug, Clone)]
enum Source {
    Recorded(Arc<Recorded>),
    Generated(Generator),
}

impl Workload {
    /// A built-in workload. It takes no memory: each phone's requests are made as they are asked for.
    pub fn generated(generator: Generator) -> Self {
        Self::new(Source::Generated(generator)).until(generator.duration)
    }

    /// Keeps the `count` lowest-numbered phones.
    pub fn first_phones(self, count: usize) -> Self {
        Self { max_phones: self.max_phones.min(count), ..self }
    }

    /// Keeps one share of those phones.
    pub fn share(self, share: Share) -> Self {
        Self { share, ..self }
    }

    /// Keeps this share of each phone's tiles, evenly spaced, and any that begins a stay.
    pub fn with_fewer_tiles(self, tiles_kept_percent: u8) -> Self {
        Self { tiles_kept_percent, ..self }
    }

    /// Keeps the requests that start before `end`.
    pub fn until(self, end: Duration) -> Self {
        Self { end: self.end.min(end), ..self }
    }

    /// Drops the `priority` header, which most apps do not send.
    pub fn without_priority(self) -> Self {
        Self { priority: false, ..self }
    }

    /// The phones' numbers, in ascending order. A file may leave gaps.
    pub fn phones(&self) -> Vec<u32> {
        let mut phones: Vec<u32> = match &self.source {
            Source::Recorded(recorded) => recorded.phones().take(self.max_phones).collect(),
            Source::Generated(generator) => (0..generator.phones).take(self.max_phones).collect(),
        };
        phones.retain(|&phone| self.share.has(phone));
        phones
    }

    /// A time by which every request has started.
    pub fn duration(&self) -> Duration {
        match &self.source {
            Source::Recorded(recorded) => recorded.last_start().min(self.end),
            Source::Generated(_) => self.end,
        }
    }

    /// The requests of one of [`phones`](Self::phones).
    pub fn requests(&self, phone: u32) -> Requests {
        let (end, priority) = (self.end, self.priority);
        let all: Requests = match &self.source {
            Source::Recorded(recorded) => Box::new(Arc::clone(recorded).requests(phone)),
            Source::Generated(generator) => generator.requests(phone),
        };
        let percent = u64::from(self.tiles_kept_percent);
        let mut tiles = u64::from(phone);
        let is_kept = move |request: &Request| {
            tiles += u64::from(request.class == Class::Tile);
            request.class != Class::Tile || request.start.is_some() || tiles * percent % 100 < percent
        };
        Box::new(all.take_while(move |request| request.at < end).filter(is_kept).map(move |mut request| {
            request.headers.retain(|(name, _)| priority || name != "priority");
            request
        }))
    }

    /// The right answer for `path`, or `None` if the workload has no such path.
    pub fn answer(&self, path: &[u8]) -> Option<Answer> {
        match &self.source {
            Source::Recorded(recorded) => recorded.answer(path),
            Source::Generated(_) => built_in_answer(path),
        }
    }

    /// Whether it is of whole trips: some request has a [`Start`]. No phone then connects ahead of its requests.
    pub fn has_stays(&self) -> bool {
        match &self.source {
            Source::Recorded(recorded) => recorded.has_stays(),
            Source::Generated(generator) => generator.kind == Kind::Trips,
        }
    }

    fn new(source: Source) -> Self {
        Self {
            source,
            max_phones: usize::MAX,
            end: Duration::MAX,
            priority: true,
            share: Share::ALL,
            tiles_kept_percent: 100,
        }
    }
}

impl Share {
    /// Every phone.
    pub const ALL: Self = Self { number: 1, of: 1 };

    /// By a hash, since a phone's number also decides its app, its city and when it begins.
    fn has(self, phone: u32) -> bool {
        xxhash_rust::xxh3::xxh3_64(&phone.to_be_bytes()) % u64::from(self.of) + 1 == u64::from(self.number)
    }
}

impl std::str::FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('/').map(|(number, of)| (number.parse(), of.parse())) {
            Some((Ok(number), Ok(of))) if (1..=of).contains(&number) => Ok(Self { number, of }),
            _ => Err("write which share of how many, such as 1/4 to 4/4"),
        }
    }
}

/// The right answer for a path of the built-in workloads, or for `/bytes/N`.
///
/// It follows from the path alone, so a backend can serve any seed and any number of phones.
pub fn built_in_answer(path: &[u8]) -> Option<Answer> {
    let path = str::from_utf8(path).ok()?;
    body::rush_hour_answer(path).or_else(|| trips::answer(path))
}
