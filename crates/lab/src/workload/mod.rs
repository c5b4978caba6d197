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

use std::sync::Arc;
use std::time::Duration;

pub use self::body::{BodyCheck, built_in_response_bytes, right_body};
pub use self::file::ReadError;
pub use self::generate::{Generator, Kind};
pub use self::ids::{IdForm, IdSwapper};
use self::recorded::Recorded;
pub use self::request::{Class, Request, SERVER_NAME};

/// The time that phones have to connect before the workload's clock starts, unless told otherwise.
pub const WARM_UP: Duration = Duration::from_secs(5);

/// The requests of many phones. Cloning is cheap.
#[derive(Debug, Clone)]
pub struct Workload {
    source: Source,
    max_phones: usize,
    end: Duration,
    priority: bool,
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
        match &self.source {
            Source::Recorded(recorded) => recorded.phones().take(self.max_phones).collect(),
            Source::Generated(generator) => (0..generator.phones).take(self.max_phones).collect(),
        }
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
        Box::new(all.take_while(move |request| request.at < end).map(move |mut request| {
            request.headers.retain(|(name, _)| priority || name != "priority");
            request
        }))
    }

    /// The length of the right response body for `path`, or `None` if the workload has no such path.
    pub fn response_bytes(&self, path: &[u8]) -> Option<u64> {
        match &self.source {
            Source::Recorded(recorded) => recorded.response_bytes(path),
            Source::Generated(_) => built_in_response_bytes(path),
        }
    }

    fn new(source: Source) -> Self {
        Self { source, max_phones: usize::MAX, end: Duration::MAX, priority: true }
    }
}
