//! Sends logs, panics and the last error to standard error, through a queue that never blocks.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write};
use std::time::Duration;

use larkwire_edge::Log;
use tracing::level_filters::LevelFilter;
use tracing::{Level, Metadata};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::MakeWriter;

/// How logs are written. They go to standard error, and `RUST_LOG` picks the level.
#[derive(clap::Args)]
pub(crate) struct Logging {
    /// The form of log lines on standard error (RUST_LOG sets the level)
    #[arg(
        long,
        global = true,
        value_enum,
        default_value_t,
        env = "LARKWIRE_LOG_FORMAT",
        display_order = 900
    )]
    log_format: LogFormat,
}

#[derive(Clone, Copy, Default, clap::ValueEnum)]
enum LogFormat {
    #[default]
    Text,
    Json,
}

struct ByLevel;

impl Logging {
    /// Makes this the logger of the whole process.
    pub(crate) fn install(&self) {
        let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
        let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(ByLevel);
        match self.log_format {
            LogFormat::Text => logger.with_ansi(io::stderr().is_terminal()).init(),
            LogFormat::Json => logger.json().init(),
        }
        std::panic::set_hook(Box::new(|panic| {
            let trace = Backtrace::capture();
            let trace = (trace.status() == BacktraceStatus::Captured).then(|| trace.to_string());
            say(&format!("larkwire: {panic}\n{}", trace.unwrap_or_default()));
            // The process may be about to end. If it is not, its other requests are waiting.
            Log::drain(Duration::from_millis(100));
        }));
    }
}

/// Reports why a command failed, if it did, and lets the last lines out.
pub(crate) fn finish(error: Option<&anyhow::Error>) {
    if let Some(error) = error {
        say(&format!("larkwire: {error:#}\n"));
    }
    Log::drain(Duration::from_secs(2));
}

fn say(lines: &str) {
    Log::Important.write_all(lines.as_bytes()).expect("the queue never fails");
}

impl MakeWriter<'_> for ByLevel {
    type Writer = Log;

    fn make_writer(&self) -> Log {
        Log::Important
    }

    fn make_writer_for(&self, event: &Metadata<'_>) -> Log {
        if *event.level() <= Level::WARN { Log::Important } else { Log::Routine }
    }
}
