//! What has happened in a run, and how a run ends.
//!
//! Each line has a *subject*, such as `purchase 7`. A failure prints the lines of its own subject, among those of the
//! [`WORLD`].

use std::backtrace::Backtrace;
use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::hash::Hasher;

use parking_lot::Mutex;
use rustc_hash::FxHasher;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{Layer, Registry};

use crate::kernel;

/// The subject of what may bear on any request: settings, faults and operators' commands.
pub(crate) const WORLD: &str = "";
/// Begins each line of output that gives a [`count`].
pub(crate) const COUNT: &str = "count ";

/// Adds a line to the story: `note!(subject, "format", ...)`.
macro_rules! note {
    ($subject:expr, $($text:tt)+) => { $crate::story::note(&$subject, format_args!($($text)+)) };
}

/// Fails the run unless a promise holds: `check!(subject, holds, "what is wrong if not", ...)`.
macro_rules! check {
    ($subject:expr, $holds:expr, $($text:tt)+) => {
        if !$holds {
            $crate::story::fail(&$subject, format_args!($($text)+))
        }
    };
}

static STORY: Mutex<Story> = Mutex::new(Story {
    lines: Vec::new(),
    counts: BTreeMap::new(),
    digest: FxHasher::with_seed(0),
    is_told_whole: false,
});

struct Story {
    /// Each after its subject.
    lines: Vec<(String, String)>,
    counts: BTreeMap<String, u64>,
    digest: FxHasher,
    is_told_whole: bool,
}

pub(crate) fn open(is_told_whole: bool, log: Option<Targets>, reader: impl Layer<Registry> + Send + Sync) {
    STORY.lock().is_told_whole = is_told_whole;
    let timer: fn(&mut Writer<'_>) -> fmt::Result = |writer| write!(writer, "{}", heading());
    let layer = tracing_subscriber::fmt::layer().with_ansi(false).with_timer(timer);
    tracing_subscriber::registry().with(reader).with(layer.with_filter(log.unwrap_or_default())).init();
    std::panic::set_hook(Box::new(|panic| {
        let frames = Backtrace::force_capture().to_string();
        for frame in frames
            .lines()
            .filter(|frame| frame.contains("larkwire") && !frame.contains("tokio::"))
            .skip(1)
            .take(12)
        {
            note!(WORLD, "in {}", frame.trim());
        }
        fail(WORLD, panic.to_string().replace('\n', " "))
    }));
}

fn heading() -> String {
    format!("{:8.3} {:<11}", kernel::elapsed().as_secs_f64(), kernel::current_name())
}

pub(crate) fn note(subject: &str, text: impl Display) {
    let line = format!("{} {subject}{}{text}", heading(), if subject == WORLD { "" } else { ": " });
    witness(line.as_bytes());
    let mut story = STORY.lock();
    if story.is_told_whole {
        println!("{line}");
    } else {
        story.lines.push((subject.into(), line));
    }
}

/// Counts something that a run has reached, so that `--counts` shows what the seeds cover.
pub(crate) fn count(what: impl Display) {
    *STORY.lock().counts.entry(what.to_string()).or_default() += 1;
}

/// Adds bytes and their time to the digest, by which two runs of a seed are compared.
pub(crate) fn witness(bytes: &[u8]) {
    let mut story = STORY.lock();
    story.digest.write_u128(kernel::elapsed().as_nanos());
    story.digest.write(bytes);
}

pub(crate) fn fail(subject: &str, what: impl Display) -> ! {
    for (about, line) in &STORY.lock().lines {
        if about == subject || about == WORLD {
            println!("{line}");
        }
    }
    println!("{} FAILED {subject}: {what}", heading());
    kernel::exit(1)
}

pub(crate) fn pass() -> ! {
    let story = STORY.lock();
    story.counts.iter().for_each(|(what, count)| println!("{COUNT}{count} {what}"));
    println!("{} passed, with the digest {:016x}", heading(), story.digest.finish());
    kernel::exit(0)
}
