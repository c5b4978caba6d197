//! `larkwire backend`: the demo backend.

use std::future::pending;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::pin::pin;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use larkwire_lab::backend::{self, Attempts, Backend};
use larkwire_lab::history::{self, Role};
use larkwire_lab::workload::Workload;
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::{process, values};

/// How long open requests get after SIGTERM.
const DRAIN_LIMIT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(
    after_help = "GET /_backend/executions answers with how often each idempotency key was executed.\n\
    POST /settle answers an edge that has `--settle-path /settle`.\n\
    SIGTERM lets open requests finish. After SIGUSR1 every request gets 503, until SIGUSR2."
)]
pub(crate) struct Args {
    /// Where to serve HTTP/1.1 and cleartext HTTP/2
    #[arg(long, value_name = "ADDR", value_parser = values::address)]
    listen: SocketAddr,
    /// Take the sizes of responses from this workload [default: those of the built-in workloads]
    #[arg(long, value_name = "FILE")]
    workload: Option<PathBuf>,
    /// Record every execution here, for `larkwire check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Keep the table of attempts in this file, which several backends on one machine can share [default: in memory]
    #[arg(long, value_name = "FILE")]
    attempts: Option<PathBuf>,
    /// Keep no table of attempts, so that a payment which is forwarded twice runs twice, and `larkwire check` sees that
    #[arg(long, conflicts_with = "attempts")]
    plain: bool,
    /// How long a request with an idempotency key takes
    #[arg(long, value_name = "MS", default_value_t = 0)]
    payment_ms: u32,
    /// How long every request waits first, as at a distant origin
    #[arg(long, value_name = "MS", default_value_t = 0)]
    delay_ms: u32,
    /// How many threads serve [default: one a core, up to 4]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    process::raise_open_file_limit();
    let workload = args.workload.as_deref().map(Workload::read).transpose()?;
    let payment_time = Duration::from_millis(args.payment_ms.into());
    let threads = args.threads.map_or(process::cores().min(4), NonZeroUsize::get);
    // Threads that stole each other's work would spend a fifth of their time on waking each other.
    let runtimes = (0..threads).map(start_thread).collect::<io::Result<_>>()?;
    process::runtime()?.block_on(async {
        let mut stop = pin!(process::stop_signal()?);
        let (mut refuse, mut resume) =
            (signal(SignalKind::user_defined1())?, signal(SignalKind::user_defined2())?);
        let listener =
            backend::listen(args.listen).with_context(|| format!("cannot listen on {}", args.listen))?;
        let history = args.history.map(|path| history::Writer::create(&path, Role::Backend)).transpose()?;
        let mut backend = Backend::new(workload, history)
            .with_payment_time(payment_time)
            .with_delay(Duration::from_millis(args.delay_ms.into()));
        if !args.plain {
            let shared = args.attempts.as_deref().map(Attempts::shared).transpose()?;
            backend = backend.with_attempts(shared.unwrap_or_default());
        }
        let backend = Arc::new(backend);
        process::announce(listener.local_addr()?);
        let draining = CancellationToken::new();
        let serving = tokio::spawn(backend.clone().serve(listener, runtimes, draining.clone()));
        loop {
            tokio::select! {
                () = &mut stop => break,
                _ = refuse.recv() => backend.set_refusing(true),
                _ = resume.recv() => backend.set_refusing(false),
            }
        }
        draining.cancel();
        let _ = timeout(DRAIN_LIMIT, serving).await;
        let (keys, repeats) = backend.keys_and_repeats()?;
        tracing::info!("executed {keys} keys, {repeats} of them more than once");
        Ok(ExitCode::SUCCESS)
    })
}

/// A runtime on a thread of its own, for the life of the process.
fn start_thread(number: usize) -> io::Result<Handle> {
    let runtime = process::runtime()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new()
        .name(format!("backend-{number}"))
        .spawn(move || runtime.block_on(pending::<()>()))?;
    Ok(handle)
}
