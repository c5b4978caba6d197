//! Histories: what phones sent and received and what backends executed, and a checker for them.
//!
//! A history is a file with one JSON [`Event`] a line, written by one process. Only a conductor's history, which
//! says when faults struck, makes the checker compare the clocks of two processes.

mod account;
mod aims;
mod checker;
mod findings;
mod fingerprint;
mod rule;
mod seeded;
#[cfg(test)]
mod tests;
mod timeline;
mod tolls;

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use serde::{Deserialize, Serialize};

pub use self::aims::{Aim, Target};
pub use self::checker::{Checker, check_files};
pub use self::findings::{Findings, Payments};
pub use self::fingerprint::{EDGE_MAY_SET, Fingerprint, Fingerprinter, InvalidFingerprint, edge_may_set};
pub use self::rule::{Rule, Violation};
pub use self::seeded::seed_faults;
pub use self::timeline::{Blow, Doubt, Knocks, Moment, Peak, Reach, Repeat, Seen, Victim, unix_ms};
pub use self::tolls::{Toll, Waits};
use crate::map::Map;

/// The format that this build writes and reads.
pub const VERSION: u32 = 1;

/// One line of a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The first line.
    Begin {
        /// See [`VERSION`].
        version: u32,
        /// Who writes the rest.
        writer: Role,
    },
    /// The client accepted a request.
    Sent(Sent),
    /// That request ended.
    Ended(Ended),
    /// A backend executed a request.
    Executed(Executed),
    /// These phones have no emulated link.
    Wired,
    /// The run is of a whole fleet, laid out so. Its faults always leave an edge and a backend at work.
    Map(Map),
    /// Harm was done, and has been mended.
    Blow(Blow),
    /// A payment was left in doubt.
    Doubt(Doubt),
    /// Something with a limit was measured.
    Peak(Peak),
    /// An edge was dialled while it was taken over.
    Knocks(Knocks),
    /// A process crashed, the system did not recover, or a scene's own check failed.
    Mishap(String),
}

/// The kind of process that writes a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Writes [`Sent`] and [`Ended`], with the limits that its clients were given.
    Phones {
        /// The longest wait for a response head, retries included.
        head_limit_ms: u64,
        /// The longest time for which a response body may make no progress.
        stall_limit_ms: u64,
    },
    /// Writes [`Executed`].
    Backend,
    /// Strikes the faults, and writes [`Event::Map`] and the events after it.
    Conductor,
}

/// One call to the client. The client's own retries are inside it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sent {
    /// Numbers the calls of one history.
    pub id: u64,
    /// Time since the history began.
    pub at_ms: u64,
    /// The caller.
    pub phone: u32,
    /// What was sent.
    pub fingerprint: Fingerprint,
    /// The idempotency key, unless that is left to the client.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// How the call relates to earlier ones with the key.
    #[serde(default, skip_serializing_if = "is_default")]
    pub purpose: Purpose,
}

/// Why a call was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// A new request.
    #[default]
    First,
    /// A payment taken up again from its handle, so the outcome speaks for its earlier calls too.
    Resume,
    /// A confirmed payment sent again when all is well. It must be replayed.
    Audit,
}

/// The end of a call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ended {
    /// The [`Sent::id`].
    pub id: u64,
    /// The wait for the response head, or for the failure that came instead.
    pub head_ms: u64,
    /// The longest wait for more of the body.
    pub stall_ms: u64,
    /// How it ended.
    pub outcome: Outcome,
    /// The key that the client drew for it, the last if there were several.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drawn: Option<Drawn>,
    /// When and where it ran, if it is one of a workload's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seen: Option<Seen>,
}

/// A key that the client added to a call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Drawn {
    /// The key.
    pub key: String,
    /// What was sent, the key included.
    pub fingerprint: Fingerprint,
}

/// How a call ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// A whole response arrived.
    Response(Response),
    /// The client said that the request never ran, and why.
    NotProcessed(String),
    /// The client said that the request may have run, and why.
    Unknown(String),
    /// The caller gave up, or was killed.
    Cancelled,
}

/// What matters about a response.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Response {
    /// The HTTP status.
    pub status: u16,
    /// Whether the body was the right one for the request's path.
    pub right_body: bool,
    /// What the backend says that it received. Absent if the edge or another backend answered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub received: Option<Fingerprint>,
    /// The [`Executed::execution`] that this answers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub execution: Option<String>,
    /// Whether the edge marked it as a stored response.
    #[serde(default, skip_serializing_if = "is_default")]
    pub replayed: bool,
    /// Whether it is a tile from a shared cache, so that `received` describes another request.
    #[serde(default, skip_serializing_if = "is_default")]
    pub cached: bool,
}

/// A request that a backend read whole and acted on. It is written before the response is sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Executed {
    /// What arrived.
    pub fingerprint: Fingerprint,
    /// The idempotency key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// A random name for this execution of the key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub execution: Option<String>,
    /// What the app sent if the client added the key: see [`Fingerprinter::keyless`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keyless: Option<Fingerprint>,
    /// Whether it is a write that nobody may repeat: see [`may_run_twice`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub unrepeatable: bool,
}

/// A workload's request with this header is marked as safe to run late. It travels, so that the backend's history knows.
pub const SAFE_TO_RUN_LATE: &str = "x-safe-to-run-late";

/// Whether a request with no key may run twice: only a read may, and a PUT or DELETE that is marked.
pub fn may_run_twice(method: &http::Method, is_marked: bool) -> bool {
    method.is_safe() || (method.is_idempotent() && is_marked)
}

impl Executed {
    /// An execution of the request that `fingerprinter` has read whole.
    pub fn new(head: &http::request::Parts, fingerprinter: &Fingerprinter) -> Self {
        let key = key_of(&head.headers);
        Self {
            fingerprint: fingerprinter.finish(),
            execution: key.as_ref().map(|_| format!("{:016x}", rand::random::<u64>())),
            key,
            keyless: fingerprinter.keyless(),
            unrepeatable: !may_run_twice(&head.method, head.headers.contains_key(SAFE_TO_RUN_LATE)),
        }
    }
}

/// Writes one history, from any number of threads.
///
/// Each event is one unbuffered write, so a process that is killed loses none.
#[derive(Debug)]
pub struct Writer {
    file: File,
    began: Instant,
    next_id: AtomicU64,
    first_error: OnceLock<io::Error>,
}

impl Writer {
    /// Starts a history at `path`, replacing any that is there.
    pub fn create(path: &Path, writer: Role) -> anyhow::Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot write a history to {}", path.display()))?;
        let this =
            Self { file, began: Instant::now(), next_id: AtomicU64::new(0), first_error: OnceLock::new() };
        this.record(&Event::Begin { version: VERSION, writer });
        this.verify()?;
        Ok(this)
    }

    /// Records that a call begins, and returns its [`Sent::id`].
    pub fn sent(&self, phone: u32, fingerprint: Fingerprint, key: Option<String>, purpose: Purpose) -> u64 {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        self.record(&Event::Sent(Sent {
            id,
            at_ms: millis(self.began.elapsed()),
            phone,
            fingerprint,
            key,
            purpose,
        }));
        id
    }

    /// Appends an event. A failure to write is kept for [`Writer::verify`].
    pub fn record(&self, event: &Event) {
        let mut line = serde_json::to_vec(event).expect("an event has only string keys");
        line.push(b'\n');
        if let Err(error) = (&self.file).write_all(&line) {
            self.first_error.get_or_init(|| error);
        }
    }

    /// Fails if any event could not be written.
    pub fn verify(&self) -> anyhow::Result<()> {
        match self.first_error.get() {
            Some(error) => anyhow::bail!("the history is incomplete: {error}"),
            None => Ok(()),
        }
    }
}

/// A duration as histories hold it.
pub fn millis(duration: Duration) -> u64 {
    u64::try_from(duration.as_millis()).unwrap_or(u64::MAX)
}

/// An idempotency key as histories hold it. Different bytes give different text.
pub fn key_of(headers: &http::HeaderMap) -> Option<String> {
    Some(headers.get(larkwire::payment::KEY)?.as_bytes().escape_ascii().to_string())
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
