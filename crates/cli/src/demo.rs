//! `larkwire demo`: the whole system on this machine, each node in a process of its own.

use std::ffi::OsString;
use std::num::NonZeroU32;
use std::path::Path;
use std::process::{ExitCode, Stdio};
use std::time::Duration;

use anyhow::Context;
use clap::ValueEnum;
use larkwire_lab::history::{self, Findings, millis};
use larkwire_lab::link::{LinkSpec, Preset, RelayStats};
use larkwire_lab::report::{Marker, Report};
use larkwire_lab::stage::{Process, Stage};
use larkwire_lab::workload::{SERVER_NAME, WARM_UP};

use crate::process;
use crate::scenario::Output;

const EDGES: usize = 3;
const ANY_PORT: &str = "127.0.0.1:0";
/// What a shell reports for a command that Ctrl-C ended.
const INTERRUPTED: u8 = 130;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// How many phones
    #[arg(long, value_name = "N", default_value = "300")]
    phones: NonZeroU32,
    /// For how long they start requests
    #[arg(long, value_name = "S", default_value = "20")]
    seconds: NonZeroU32,
    /// The link that each phone is on
    #[arg(long, value_name = "NAME", default_value = "city")]
    link: Preset,
    /// Kill one of the edges halfway through
    #[arg(long)]
    kill_edge: bool,
    /// Keep to standard HTTP/3: no compact blocks and no repair
    #[arg(long)]
    standard: bool,
    /// Swap the phones' request and trace IDs for minted ones
    #[arg(long)]
    mint_ids: bool,
    /// The edges' ledger [default: a SQLite file that is removed afterwards]
    #[arg(long, value_name = "FILE_OR_POSTGRES_URL")]
    ledger: Option<OsString>,
    #[command(flatten)]
    output: Output,
}

/// The processes of the demo.
#[derive(Default)]
struct Cast {
    backend: Option<Process>,
    edges: Vec<Process>,
    links: Vec<Process>,
    phones: Option<Process>,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let folder = tempfile::Builder::new()
        .prefix("larkwire-demo-")
        .tempdir()
        .context("cannot make a folder to work in")?;
    let stage = Stage::new(std::env::current_exe()?, folder.path().into(), SERVER_NAME)?;
    let runtime = process::runtime()?;
    let result = runtime.block_on(async {
        let interrupt = process::stop_signal()?;
        let mut cast = Cast::default();
        let result = tokio::select! {
            result = perform(&args, &stage, &mut cast) => result.map(Some),
            () = interrupt => Ok(None),
        };
        let Cast { backend, edges, links, phones } = cast;
        for mut process in phones.into_iter().chain(links).chain(edges).chain(backend) {
            process.kill().await?;
        }
        result
    })?;
    let Some((report, findings)) = result else { return Ok(INTERRUPTED.into()) };

    eprintln!();
    let code = args.output.show(&report)?;
    if args.output.json {
        eprint!("{findings}");
    } else {
        process::print(&findings)?;
    }
    Ok(if findings.violations.is_empty() { code } else { ExitCode::FAILURE })
}

/// Runs the demo. Every process that it starts goes into `cast`, for the caller to end.
async fn perform(args: &Args, stage: &Stage, cast: &mut Cast) -> anyhow::Result<(Report, Findings)> {
    let histories = [stage.file("backend.jsonl"), stage.file("phones.jsonl")];
    start_servers(args, stage, &histories[0], cast).await?;

    let links: Vec<_> = cast.links.iter().map(|link| link.address().to_string()).collect();
    let mut command =
        stage.command(["fleet", "--json", "--progress", "--audit", "--server-name", SERVER_NAME]);
    command.args(["--edge", &links.join(","), "--phones", &args.phones.to_string()]);
    command.args(["--seconds", &args.seconds.to_string()]);
    command.arg("--ca").arg(stage.certificate()).arg("--history").arg(&histories[1]);
    command.args(args.standard.then_some("--standard")).args(args.mint_ids.then_some("--mint-ids"));
    let LinkSpec { rtt, loss, .. } = args.link.spec();
    let about_links =
        format!("A round trip takes {rtt:?}, and {:.0}% of packets are lost each way.", loss * 100.0);
    eprintln!("Connecting {} phones. {about_links}", args.phones);
    let phones = cast.phones.insert(Process::start(command.stdout(Stdio::piped()))?);

    let mut markers = Vec::new();
    if args.kill_edge {
        let halfway = Duration::from_secs(args.seconds.get().into()) / 2;
        tokio::time::sleep(WARM_UP + halfway).await;
        cast.edges[EDGES - 1].kill().await?;
        eprintln!("Killed edge {EDGES}");
        markers.push(Marker { at_ms: millis(halfway), label: format!("edge {EDGES} was killed") });
    }
    let report = serde_json::from_str::<Report>(&phones.rest_of_output().await?);
    let mut report = report.ok().context("the phones ended with no report")?;
    report.markers.extend(markers);

    // The phones cannot count what was lost on its way to them.
    report.link_bytes.down = 0;
    for link in &mut cast.links {
        link.terminate().await?;
        report.link_bytes.down +=
            serde_json::from_str::<RelayStats>(&link.rest_of_output().await?)?.down.bytes;
    }
    let findings = history::check_files(&histories)?;
    if let Some(payments) = &mut report.payments {
        payments.executed = Some(findings.payments.executed);
        payments.executed_twice = Some(findings.payments.executed_twice);
    }
    let (count, seconds, broken) = (args.phones, args.seconds, findings.violations.len());
    report.notes.insert(0, format!("{count} phones used {EDGES} edges for {seconds} s. {about_links}"));
    report
        .notes
        .insert(1, format!("The histories of the phones and the backend show {broken} broken promises."));
    Ok((report, findings))
}

async fn start_servers(args: &Args, stage: &Stage, history: &Path, cast: &mut Cast) -> anyhow::Result<()> {
    let preset = args.link.to_possible_value().context("the link has no name")?;
    let ledger = args.ledger.clone().unwrap_or_else(|| stage.file("ledger.db").into());
    let mut command = stage.command(["backend", "--listen", ANY_PORT, "--history"]);
    let backend = cast.backend.insert(stage.serve("backend", command.arg(history)).await?).address();
    eprintln!("Started a backend on {backend}");
    for number in 1..=EDGES {
        let mut command = stage.edge(ANY_PORT, backend, &ledger);
        let edge = stage.serve(&format!("edge-{number}"), command.args(["--workers", "2"])).await?;
        let address = edge.address().to_string();
        cast.edges.push(edge);
        let mut command = stage.command(["link", "--listen", ANY_PORT, "--to", &address]);
        command.args(["--link", preset.get_name(), "--seed", &number.to_string()]);
        cast.links.push(stage.serve(&format!("link-{number}"), &mut command).await?);
        eprintln!("Started edge {number} on {address}, behind `{}` links", preset.get_name());
    }
    Ok(())
}
