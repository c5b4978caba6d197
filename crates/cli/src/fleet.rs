//! `larkwire fleet`: many phones in one process.

use std::fs::File;
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Context;
use larkwire::tls::ClientTls;
use larkwire_lab::fleet::{self, Fleet, Observation, Observer, Options, Progress, Target};
use larkwire_lab::history;
use larkwire_lab::map::Map;
use larkwire_lab::report::{Floor, Report, grouped};
use larkwire_lab::workload::{Class, WARM_UP};

use crate::process;
use crate::scenario::{Output, Scenario};

/// Open files that are kept back from the phones' sockets.
const SPARE_FILES: usize = 64;
/// An idle runtime takes this many.
const FILES_PER_THREAD: usize = 4;
/// More would use up the ephemeral ports that an edge on the same machine needs.
const MAX_SOCKETS: usize = 8192;
const BEHIND: &str =
    "The phones were short of CPU, which added to every wait. Use fewer phones or more cores.";
const CHANGED_HEADERS: &str = "An answer is also wrong if a header of its request was added or changed. If the edges \
    have `send_request_id` or `[otlp]`, give --edges-trace.";
const PROGRESS_PERIOD: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(
    after_help = "Exits with 1 if any request got a wrong answer or never ended, or if all of them failed."
)]
pub(crate) struct Args {
    /// The servers, of which each phone picks one
    #[arg(long, value_name = "ADDR", value_delimiter = ',', required_unless_present = "map")]
    edge: Vec<String>,
    /// Put the phones in the cities of this map, as `drill` writes it. With no --edge, each starts from two of its edges
    #[arg(long, value_name = "JSON")]
    map: Option<PathBuf>,
    /// The certificates to trust
    #[arg(long, value_name = "PEM")]
    ca: PathBuf,
    /// The name on the servers' certificate, and the host of every request
    #[arg(long, value_name = "NAME")]
    server_name: String,
    #[command(flatten)]
    output: Output,
    /// The time that phones have to connect beforehand [default: 5]
    #[arg(long, value_name = "S", conflicts_with = "cold")]
    warm_up_seconds: Option<u16>,
    /// How long a request waits for its response's head, and for a stalled body
    #[arg(long, value_name = "S", default_value_t = 75, value_parser = clap::value_parser!(u16).range(1..))]
    timeout: u16,
    /// Fail a request sooner, once nothing has answered for this long
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u16).range(1..))]
    silence_limit: Option<u16>,
    /// Record every request here, for `larkwire check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Record each ride and payment here, as a line of CSV: Unix time due in ms, wait in ms, class, whether it was
    /// answered, and the phone's edge at its start and at its end
    #[arg(long, value_name = "FILE")]
    waits: Option<PathBuf>,
    /// Record the tiles and all other requests there too
    #[arg(long, requires = "waits")]
    all_waits: bool,
    /// At the end, send every payment again from its handle, so that the history shows whether it is replayed
    #[arg(long, requires = "history")]
    audit: bool,
    /// Send these as payments, under keys that the client draws and can steer to a shard that works
    #[arg(long, value_name = "REQUESTS", num_args = 0..=1, require_equals = true, default_missing_value = "posts")]
    client_keys: Option<ClientKeys>,
    /// The edges have `send_request_id` or `[otlp]`. They may then add an `x-request-id` or a `traceparent` to a request
    /// that has none, and name a new parent in one that it has
    #[arg(long)]
    edges_trace: bool,
    /// Run light phones, which make the same load for under half of the CPU. They need a link, and use no client library
    #[arg(long, conflicts_with_all = ["map", "history", "waits", "client_keys", "second_link", "mint_ids", "warm_up_seconds"])]
    light: bool,
    /// How many threads run the phones [default: one for every 150, up to half of the cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The most sockets to open. Beyond that phones share them, which takes less CPU
    #[arg(long, value_name = "N", default_value_t = MAX_SOCKETS)]
    sockets: usize,
    /// Show progress on standard error [default: only on a terminal]
    #[arg(long)]
    progress: bool,
    #[command(flatten)]
    scenario: Scenario,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum ClientKeys {
    /// Each POST and PATCH
    Posts,
    /// Those of the class `payment`
    Payments,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let options = args.options()?;
    let show_progress = args.progress || std::io::IsTerminal::is_terminal(&std::io::stderr());
    let runtime = process::runtime()?;
    let mut report = runtime.block_on(watch(options, show_progress))?;

    let late =
        ["requests_started_late", "packets_sent_late"].iter().filter_map(|name| report.counters.get(*name));
    if late.sum::<u64>() * 100 > report.requests {
        tracing::warn!("{BEHIND}");
        report.notes.push(BEHIND.into());
    }
    if report.wrong > 0 && !args.edges_trace && !args.light {
        report.notes.push(CHANGED_HEADERS.into());
    }
    let code = args.output.show(&report)?;
    anyhow::ensure!(report.requests == 0 || report.failed < report.requests, "every request failed");
    Ok(code)
}

impl Args {
    fn options(&self) -> anyhow::Result<Options> {
        let tls = ClientTls::from_pem_file(&self.ca)?.with_key_log();
        let timeout = Duration::from_secs(self.timeout.into());
        let target = Target {
            edges: self.edge.clone(),
            server_name: self.server_name.clone(),
            tls,
            timeouts: larkwire::Timeouts { head: timeout, body_stall: timeout },
            silence_limit: self.silence_limit.map(|seconds| Duration::from_secs(seconds.into())),
        };
        let Scenario { standard, mint_ids, cold, ref link, .. } = self.scenario;
        let link_spec = link.spec_if_given();
        let second_link = self.scenario.second_link(link_spec.as_ref())?;
        // The seed decides the idempotency keys too, and a ledger would replay those of an earlier run.
        let workload = self.scenario.workload_from(link.seed.unwrap_or_else(rand::random))?;
        let warm_up = self.warm_up_seconds.map_or(WARM_UP, |seconds| Duration::from_secs(seconds.into()));
        let wanted = workload.phones().len().div_ceil(fleet::PHONES_PER_THREAD);
        let threads = self.threads.map_or(wanted.min(process::cores().div_ceil(2)), NonZeroUsize::get);
        process::raise_open_file_limit();
        let files = process::open_file_limit()?.saturating_sub(SPARE_FILES + threads * FILES_PER_THREAD);
        let history = self
            .history
            .as_deref()
            .map(|path| history::Writer::create(path, fleet::history_role(target.timeouts)));
        Ok(Options {
            link: link_spec.map(Arc::new),
            second_link,
            bulk_on_both: self.scenario.bulk_on_both,
            light: self.light,
            standard,
            mint_ids,
            edges_trace: self.edges_trace,
            warm_up: if cold { Duration::ZERO } else { warm_up },
            audit: self.audit,
            client_keys: match self.client_keys {
                None => |_| false,
                Some(ClientKeys::Posts) => |_| true,
                Some(ClientKeys::Payments) => |request| request.class == Class::Payment,
            },
            map: self.map.as_deref().map(Map::read).transpose()?.map(Arc::new),
            history: history.transpose()?.map(Arc::new),
            observer: self.waits.as_deref().map(|path| record_waits(path, self.all_waits)).transpose()?,
            threads,
            sockets: files.min(self.sockets),
            ..Options::new(target, workload)
        })
    }
}

fn record_waits(path: &Path, records_all: bool) -> anyhow::Result<Arc<Observer>> {
    let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
    Ok(Arc::new(move |seen: &Observation<'_>| {
        let (class, wait) = (seen.request.class, seen.due.elapsed());
        if records_all || class.is_interactive() {
            let due = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(wait).as_millis();
            let [first, last] = [seen.first_edge, seen.last_edge]
                .map(|edge| edge.map(|at| at.to_string()).unwrap_or_default());
            let line = format!(
                "{due},{},{class:?},{},{first},{last}\n",
                wait.as_millis(),
                seen.finished.is_confirmed()
            );
            if let Err(error) = (&file).write_all(line.to_lowercase().as_bytes()) {
                tracing::error!(%error, "cannot record a wait");
            }
        }
    }))
}

/// Runs the fleet to its end. The first Ctrl-C stops new requests, and the second gives up on the open ones.
async fn watch(options: Options, show_progress: bool) -> anyhow::Result<Report> {
    let mut interrupt = pin!(process::stop_signal()?);
    let mut interrupted = false;
    let mut workload = options.workload.clone();
    // A floor knows no distances.
    let link = if options.map.is_none() { options.link.clone() } else { None };
    let mut fleet = Fleet::start(options)?;
    let mut ticks = tokio::time::interval_at((fleet.epoch() + PROGRESS_PERIOD).into(), PROGRESS_PERIOD);
    loop {
        tokio::select! {
            report = fleet.report() => {
                return Ok(Report { floor: link.map(|link| Floor::of(&workload, &link)), ..report? });
            }
            () = &mut interrupt => {
                anyhow::ensure!(!interrupted, "interrupted with requests still open");
                eprintln!("Waiting for the open requests. Press Ctrl-C again to give up on them.");
                interrupted = true;
                interrupt.set(process::stop_signal()?);
                workload = workload.until(fleet.epoch().elapsed());
                fleet.stop();
            }
            _ = ticks.tick(), if show_progress => {
                let Progress { sent, answered, failed } = fleet.progress();
                let [answered, open, failed] = [answered, sent - answered - failed, failed].map(grouped);
                let seconds = Instant::now().duration_since(fleet.epoch()).as_secs();
                eprintln!("{seconds:>5} s {answered:>11} answered {open:>7} open {failed:>7} failed");
            }
        }
    }
}
