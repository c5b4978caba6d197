//! `larkwire edge`.

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::pin::pin;
use std::process::ExitCode;

use anyhow::Context;
use larkwire_edge::{Alarm, BackendUrl, Call, Config, Edge, Flags};
use larkwire_ledger::operator::Claimant;
use tokio::signal::unix::{SignalKind, signal};

use crate::process::{self, StopSignals, raise_open_file_limit};
use crate::values::address;
use crate::{allocator, container, supervisor};

#[derive(clap::Args)]
#[command(
    after_help = "SIGHUP reloads certificates and routes. SIGTERM drains, and a second one stops at once."
)]
pub(crate) struct Args {
    /// A TOML file, in place of the flags below
    #[arg(long, value_name = "FILE", conflicts_with_all = ["listen", "backend", "cert", "key", "workers", "admin", "refused_statuses", "settle_path", "hedge", "cache", "cache_budget"])]
    config: Option<PathBuf>,
    /// The address for HTTP/3, and for HTTP/2 and HTTP/1.1 over TLS
    #[arg(long, value_name = "ADDR", value_parser = address, required_unless_present = "config")]
    listen: Option<SocketAddr>,
    /// http://HOST:PORT or https://, or h2c:// or h2:// for HTTP/2. Repeat it for a pool
    #[arg(long, value_name = "URL", required_unless_present = "config")]
    backend: Vec<BackendUrl>,
    /// The certificate chain
    #[arg(long, value_name = "PEM", required_unless_present = "config")]
    cert: Option<PathBuf>,
    /// The private key
    #[arg(long, value_name = "PEM", required_unless_present = "config")]
    key: Option<PathBuf>,
    /// Where idempotency keys are kept. Repeat it for each shard. It overrides the config file [default: a SQLite
    /// file in the user's state folder]
    #[arg(long, value_name = "FILE_OR_POSTGRES_URL", env = "LARKWIRE_LEDGER", hide_env_values = true)]
    ledger: Vec<String>,
    /// The fleet's edges, one a line as `HOST[:PORT] CITY [ZONE [REGION]]`, from which clients learn their nearest. The
    /// file is watched. It overrides the config file
    #[arg(long, value_name = "FILE")]
    directory: Option<PathBuf>,
    /// This edge's own address in the directory, whose line gives it its zone and region [default: that of --listen]
    #[arg(long, value_name = "HOST[:PORT]", env = "LARKWIRE_LISTED_AS")]
    listed_as: Option<String>,
    /// This edge's zone, as ledger servers name theirs in `larkwire.zone`. Clients then draw keys whose shard is led
    /// from another. It overrides the config file
    #[arg(long, value_name = "NAME", env = "LARKWIRE_ZONE")]
    zone: Option<String>,
    /// This edge's region, as ledger servers name theirs in `larkwire.region`. Clients then draw keys whose shard is
    /// in it. It overrides the config file
    #[arg(long, value_name = "NAME", env = "LARKWIRE_REGION")]
    region: Option<String>,
    /// Threads that serve requests [default: one for each core]
    #[arg(long, value_name = "N")]
    workers: Option<NonZeroU16>,
    /// The address for /metrics, /health, /ready and /purge [default: a free port on loopback]
    #[arg(long, value_name = "ADDR", value_parser = address)]
    admin: Option<SocketAddr>,
    /// The statuses that the backend gives only before it acts, such as 401,429, or `none`. They free a payment's key,
    /// and any other is stored as its result [default: none]
    #[arg(long, value_name = "STATUSES", value_parser = statuses)]
    refused_statuses: Option<Statuses>,
    /// Where the backend is asked about a payment that has no result, such as /settle. Every handler of payments must
    /// keep the table of attempts that docs/reference/settling.md describes
    #[arg(long, value_name = "PATH")]
    settle_path: Option<String>,
    /// States that reads have no effects. A late one may then go to a second backend too, and early data runs at once
    #[arg(long)]
    hedge: bool,
    /// Caches responses that are marked `public` or have `s-maxage` under this path, such as /tiles. It can be repeated
    #[arg(long, value_name = "PREFIX")]
    cache: Vec<String>,
    /// The cache's memory, such as 2GiB [default: an eighth of the machine's]
    #[arg(long, value_name = "SIZE", requires = "cache")]
    cache_budget: Option<String>,
    /// Checks the settings and the files that they name, and exits
    #[arg(long)]
    check: bool,
    /// With --check, says which route this URL takes, what its backend gets and which guards it must pass
    #[arg(long, value_name = "URL", requires = "check")]
    route: Vec<String>,
    /// Takes the ports of the edge that runs on the same address, which finishes its open work and exits
    #[arg(long)]
    take_over: bool,
    /// Has the edge that runs on the same address reload. If its program has changed, or a setting that no reload
    /// applies, a new edge takes over in the background. Then it exits
    #[arg(long, conflicts_with_all = ["check", "take_over"])]
    reload: bool,
}

#[derive(Clone)]
struct Statuses(Vec<u16>);

fn statuses(text: &str) -> Result<Statuses, &'static str> {
    if matches!(text.trim(), "" | "none") {
        return Ok(Statuses(Vec::new()));
    }
    let codes: Result<_, _> = text.split(',').map(|code| code.trim().parse()).collect();
    codes.map(Statuses).map_err(|_| "write statuses with commas between them, such as 401,429, or `none`")
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    if args.reload {
        let reloaded = args.load().and_then(|config| crate::reload::run(&config, args.launch()?));
        if reloaded.is_err() {
            process::runtime()?.block_on(args.alarm()?.raise());
        }
        return reloaded;
    }
    let config = args.load()?;
    if args.check {
        Edge::check(&config)?;
        process::print("the configuration is valid\n")?;
        process::print(config.lost_settings())?;
        for url in &args.route {
            process::print(&config.explain(url)?)?;
        }
        return Ok(ExitCode::SUCCESS);
    }
    if container::is_first_process() {
        return process::runtime()?.block_on(container::keep_alive(&config));
    }
    raise_open_file_limit();
    process::runtime()?.block_on(serve(&args, config))
}

async fn serve(args: &Args, config: Config) -> anyhow::Result<ExitCode> {
    let mut stop = StopSignals::listen()?;
    let mut hangup = signal(SignalKind::hangup())?;
    let own_launch = args.launch().ok();
    let edge = if args.take_over {
        tokio::select! {
            edge = Edge::take_over(config, allocator::prepare_worker) => edge?,
            () = stop.nth(1) => anyhow::bail!("stopped before it had taken over"),
        }
    } else {
        Edge::start_with(config, allocator::prepare_worker).await?
    };
    process::announce(format_args!("{} admin {}", edge.local_addr(), edge.admin_addr()));
    tracing::info!("the ledger knows this edge as {:016x}", Claimant::this_process().id());
    let alarm = args.alarm()?;
    let mut heeding = pin!(edge.heed(&alarm));
    let mut reporting = pin!(supervisor::report(&edge));
    loop {
        tokio::select! {
            biased;
            never = &mut reporting => match never {},
            () = stop.nth(1) => break,
            never = &mut heeding => match never {},
            _ = hangup.recv() => {
                if reload(args, &edge) == Ok(false) {
                    edge.note_failed_reload();
                    tracing::error!("not reloaded: SIGHUP starts no new edge, so run `larkwire edge --reload`");
                }
            }
            call = edge.next_call() => match call {
                Call::Leave => break,
                Call::Reload { launch, answer } => {
                    _ = answer.send(if own_launch == Some(launch) { reload(args, &edge) } else { Ok(false) });
                }
            },
        }
    }
    tracing::info!("draining");
    tokio::select! {
        () = edge.drain() => Ok(ExitCode::SUCCESS),
        never = reporting => match never {},
        () = stop.nth(2) => {
            edge.cut_requests().await;
            anyhow::bail!("stopped before the drain ended, so payments in flight may be in doubt")
        }
    }
}

/// Says whether the new settings have taken effect, or need a new edge.
fn reload(args: &Args, edge: &Edge) -> Result<bool, String> {
    let reloaded =
        args.load().inspect_err(|_| edge.note_failed_reload()).and_then(|config| Ok(edge.reload(&config)?));
    match &reloaded {
        Ok(pending) if pending.is_empty() => tracing::info!("reloaded"),
        Ok(pending) => tracing::warn!(?pending, "some settings need a new edge, so this one changes none"),
        Err(error) => tracing::error!(%error, "not reloaded: the old settings stay"),
    }
    reloaded.map(|pending| pending.is_empty()).map_err(|error| error.to_string())
}

impl Args {
    fn launch(&self) -> std::io::Result<Vec<u8>> {
        let files = [&self.config, &self.cert, &self.key, &self.directory];
        crate::reload::launch(files.into_iter().filter_map(Option::as_deref))
    }

    fn alarm(&self) -> anyhow::Result<Alarm> {
        match &self.config {
            Some(path) => Ok(Alarm::of_file(path)?),
            None => Ok(Alarm::of_flags(self.listen.context("--listen is missing")?)),
        }
    }

    fn load(&self) -> anyhow::Result<Config> {
        let ledger = larkwire_ledger::join_locations(&self.ledger);
        let config = match &self.config {
            Some(path) => Config::load(path, ledger),
            None => Config::from_flags(Flags {
                listen: self.listen.context("--listen is missing")?,
                backends: self.backend.clone(),
                cert: self.cert.clone().context("--cert is missing")?,
                key: self.key.clone().context("--key is missing")?,
                ledger,
                workers: self.workers,
                admin: self.admin,
                refused_statuses: self.refused_statuses.clone().map(|statuses| statuses.0),
                settle_path: self.settle_path.clone(),
                hedge: self.hedge,
                cache: self.cache.clone(),
                cache_budget: self.cache_budget.clone(),
            }),
        };
        let config = config?.with_directory(self.directory.as_deref(), self.listed_as.as_deref())?;
        Ok(config.in_zone(self.zone.clone()).in_region(self.region.clone()))
    }
}
