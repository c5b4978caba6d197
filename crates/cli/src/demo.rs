//! `larkwire demo`: the whole system on this machine, each node in a process of its own.

use std::ffi::OsString;
use std::fs::{self, File};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use larkwire_lab::history::{self, Findings, millis};
use larkwire_lab::link::Preset;
use larkwire_lab::report::{Marker, Report};
use larkwire_lab::stage::{Process, Stage};

use crate::process;
use crate::scenario::Output;

const EDGES: usize = 3;
const SERVER_NAME: &str = "api.larkspur.example";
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

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let folder = tempfile::Builder::new()
        .prefix("larkwire-demo-")
        .tempdir()
        .context("cannot make a folder to work in")?;
    let stage = Stage::new(std::env::current_exe()?, PathBuf::from(folder.path()), SERVER_NAME)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        let interrupt = process::stop_signal()?;
        let mut cast = Vec::new();
        let result = tokio::select! {
            result = perform(&args, &stage, &mut cast) => result.map(Some),
            () = interrupt => Ok(None),
        };
        for process in &mut cast {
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
        print!("{findings}");
    }
    Ok(if findings.violations.is_empty() { code } else { ExitCode::FAILURE })
}

/// Runs the demo. Every process that it starts goes into `cast`, for the caller to end.
async fn perform(args: &Args, stage: &Stage, cast: &mut Vec<Process>) -> anyhow::Result<(Report, Findings)> {
    let link_name = clap::ValueEnum::to_possible_value(&args.link).context("the link has no name")?;
    let histories = [stage.file("backend.jsonl"), stage.file("phones.jsonl")];
    let ledger = args.ledger.clone().unwrap_or_else(|| stage.file("ledger.sqlite").into());
    let mut serve = async |name: &str, command: &mut tokio::process::Command| {
        let server = stage.serve(name, command).await?;
        let address = server.address();
        eprintln!("Started {name} on {address}");
        cast.push(server);
        anyhow::Ok((address, cast.len() - 1))
    };

    let mut command = stage.command(["backend", "--listen", ANY_PORT, "--history"]);
    let (backend, _) = serve("the backend", command.arg(&histories[0])).await?;
    let (mut links, mut last_edge) = (Vec::new(), 0);
    for number in 1..=EDGES {
        let mut command = stage.edge(ANY_PORT, backend, &ledger);
        let edge;
        (edge, last_edge) = serve(&format!("edge {number}"), command.args(["--workers", "2"])).await?;
        let mut command = stage.command(["link", "--listen", ANY_PORT, "--link", link_name.get_name()]);
        command.args(["--seed", &number.to_string(), "--to", &edge.to_string()]);
        links.push(serve(&format!("the links to edge {number}"), &mut command).await?.0.to_string());
    }

    let about_link = link_name.get_help().map(ToString::to_string).unwrap_or_default();
    eprintln!("Connecting {} phones, each on a `{}` link. {about_link}.", args.phones, link_name.get_name());
    let mut command =
        stage.command(["fleet", "--json", "--progress", "--audit", "--server-name", SERVER_NAME]);
    command.args(["--edge", &links.join(","), "--phones", &args.phones.to_string()]);
    command.args(["--seconds", &args.seconds.to_string()]);
    command.arg("--ca").arg(stage.certificate()).arg("--history").arg(&histories[1]);
    command.args(args.standard.then_some("--standard")).args(args.mint_ids.then_some("--mint-ids"));
    let report_file = stage.file("report.json");
    cast.push(Process::start(command.stdout(File::create(&report_file)?))?);

    let mut markers = Vec::new();
    if args.kill_edge {
        let halfway = Duration::from_secs(args.seconds.get().into()) / 2;
        tokio::time::sleep(larkwire_lab::fleet::WARM_UP + halfway).await;
        cast[last_edge].kill().await?;
        eprintln!("Killed edge {EDGES}");
        markers.push(Marker { at_ms: millis(halfway), label: format!("edge {EDGES} was killed") });
    }
    let status = cast.last_mut().expect("the phones were pushed above").wait().await?;

    let report = serde_json::from_slice::<Report>(&fs::read(report_file)?);
    let mut report = report.ok().with_context(|| format!("the phones gave no report ({status})"))?;
    let findings = history::check_files(&histories)?;
    report.markers.extend(markers);
    if let Some(payments) = &mut report.payments {
        payments.executed = Some(findings.payments.executed);
        payments.executed_twice = Some(findings.payments.executed_twice);
    }
    Ok((report, findings))
}
