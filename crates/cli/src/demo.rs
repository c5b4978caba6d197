//! `larkwire demo`: the whole system on this machine, each node in a process of its own.
//!
//! The same phones then run again on standard HTTP/3, or with one path, so that the figures have something to stand
//! beside.

use std::ffi::OsString;
use std::num::NonZeroU32;
use std::path::Path;
use std::process::{ExitCode, Stdio};
use std::time::Duration;

use anyhow::Context;
use clap::ValueEnum;
use larkwire_lab::backend::SETTLE_PATH;
use larkwire_lab::history::{self, Findings, millis};
use larkwire_lab::link::{LinkSpec, Preset, Radio, RelayStats};
use larkwire_lab::report::{Marker, Report, grouped, wait_text};
use larkwire_lab::stage::{Process, Stage};
use larkwire_lab::workload::{SERVER_NAME, WARM_UP};

use crate::process;
use crate::scenario::Output;

const EDGES: usize = 3;
const ANY_PORT: &str = "127.0.0.1:0";
const WI_FI: [&str; 4] = ["--rtt-ms=40", "--loss-percent=1", "--up-kbit=5000", "--down-kbit=20000"];
/// Longer than any demo.
const FOR_GOOD_MS: u32 = 86_400_000;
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
    /// The link that each phone is on [default: city]
    #[arg(long, value_name = "NAME")]
    link: Option<Preset>,
    /// Give it a radio's changing capacity [default: steady, unless --link is given]
    #[arg(long, value_name = "KIND")]
    radio: Option<Radio>,
    /// Kill one of the edges halfway through
    #[arg(long)]
    kill_edge: bool,
    /// Start the phones on Wi-Fi too, and have them walk out of it halfway through
    #[arg(long, conflicts_with = "standard")]
    walk_out: bool,
    /// Run only on standard HTTP/3: no compact blocks and no repair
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

/// One run of the phones.
struct Run {
    stage: Stage,
    phones: Phones,
    ledger: OsString,
    /// Decides the requests and the links.
    seed: u64,
}

/// What the phones of a run do without.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phones {
    Whole,
    Standard,
    /// Their system moves them to cellular 3 s after Wi-Fi has gone.
    OnePath,
}

impl Phones {
    /// The run's key in the JSON report, and its heading.
    fn names(self) -> (&'static str, &'static str) {
        match self {
            Self::Whole => ("larkwire", "Larkwire"),
            Self::Standard => ("standard", "No repair or compact blocks"),
            Self::OnePath => ("one_path", "One network at a time"),
        }
    }
}

/// The processes of a run.
#[derive(Default)]
struct Cast {
    backend: Option<Process>,
    edges: Vec<Process>,
    links: Vec<Process>,
    phones: Option<Process>,
}

impl Args {
    fn link(&self) -> Preset {
        self.link.unwrap_or(Preset::City)
    }

    fn compared_with(&self) -> Phones {
        if self.walk_out { Phones::OnePath } else { Phones::Standard }
    }

    fn halfway(&self) -> Duration {
        Duration::from_secs(self.seconds.get().into()) / 2
    }

    /// The flags of each phone's cellular link.
    fn link_flags(&self) -> Vec<String> {
        let radio = self.radio().map(|radio| format!("--radio={}", name(radio)));
        [format!("--link={}", name(self.link()))].into_iter().chain(radio).collect()
    }

    fn radio(&self) -> Option<Radio> {
        self.radio.or(self.link.is_none().then_some(Radio::Steady))
    }
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let folder = tempfile::Builder::new()
        .prefix("larkwire-demo-")
        .tempdir()
        .context("cannot make a folder to work in")?;
    let results = process::runtime()?.block_on(async {
        let interrupt = process::stop_signal()?;
        let mut cast = Cast::default();
        let results = tokio::select! {
            results = perform_all(&args, folder.path(), &mut cast) => results.map(Some),
            () = interrupt => Ok(None),
        };
        cast.end().await?;
        results
    })?;
    let Some(results) = results else { return Ok(INTERRUPTED.into()) };

    eprintln!();
    let ((report, findings), standard) = (&results[0], results.get(1));
    let (key, heading) = args.compared_with().names();
    let mut text = findings.to_string();
    if let Some((standard, findings)) = standard {
        if !findings.violations.is_empty() {
            text += &format!("\n{heading}:\n{findings}");
        }
        text += &side_by_side(report, standard, heading);
    }
    let code = args.output.show_beside(report, standard.map(|(report, _)| (key, report)))?;
    if args.output.json {
        eprint!("{text}");
    } else {
        process::print(text)?;
    }
    let is_sound = |(report, findings): &(Report, Findings)| {
        findings.violations.is_empty() && report.wrong + report.unfinished == 0
    };
    Ok(if results.iter().all(is_sound) { code } else { ExitCode::FAILURE })
}

fn side_by_side(larkwire: &Report, standard: &Report, heading: &str) -> String {
    type Cell = fn(&Report) -> String;
    let lines: [(&str, Cell); 7] = [
        ("Rides and payments, median ms", |report| wait_text(report.interactive_ms.p50)),
        ("Rides and payments, p99 ms", |report| wait_text(report.interactive_ms.p99)),
        ("Map tiles, median ms", |report| wait_text(report.tile_ms.p50)),
        ("Map tiles, p99 ms", |report| wait_text(report.tile_ms.p99)),
        ("Failed requests", |report| grouped(report.failed)),
        ("Header bytes, median", |report| grouped(report.header_bytes.median)),
        ("MB on the links", |report| {
            format!("{:.1}", (report.link_bytes.up + report.link_bytes.down) as f64 / 1e6)
        }),
    ];
    let line = |name: &str, ours: &str, theirs: &str| format!("{name:<34}{ours:>10}{theirs:>32}\n");
    let heading = line("The same phones on the same links", Phones::Whole.names().1, heading);
    let body = lines.map(|(name, cell)| line(&format!("  {name}"), &cell(larkwire), &cell(standard)));
    format!("\n{heading}{}", body.concat())
}

/// The run that was asked for, and then the one to compare it with. They take turns, so neither slows the other.
async fn perform_all(args: &Args, folder: &Path, cast: &mut Cast) -> anyhow::Result<Vec<(Report, Findings)>> {
    let seed = rand::random();
    // Each run has its own ledger, or the second one's payments would be answered from the first one's.
    let run = |name: &str, phones, ledger: Option<OsString>| {
        let stage = Stage::new(std::env::current_exe()?, folder.join(name), SERVER_NAME)?;
        let ledger = ledger.unwrap_or_else(|| stage.file("ledger.db").into());
        anyhow::Ok(Run { stage, phones, ledger, seed })
    };
    let first = if args.standard { Phones::Standard } else { Phones::Whole };
    let mut results = vec![perform(args, &run("first", first, args.ledger.clone())?, cast).await?];
    if !args.standard {
        cast.end().await?;
        eprintln!("\nNow the same phones again, with {}.", args.compared_with().names().1.to_lowercase());
        results.push(perform(args, &run("second", args.compared_with(), None)?, cast).await?);
    }
    Ok(results)
}

impl Cast {
    async fn end(&mut self) -> anyhow::Result<()> {
        let Self { backend, edges, links, phones } = std::mem::take(self);
        for mut process in phones.into_iter().chain(links).chain(edges).chain(backend) {
            process.kill().await?;
        }
        Ok(())
    }
}

/// Makes one run. Every process that it starts goes into `cast`, for the caller to end.
async fn perform(args: &Args, run: &Run, cast: &mut Cast) -> anyhow::Result<(Report, Findings)> {
    let stage = &run.stage;
    let histories = [stage.file("backend.jsonl"), stage.file("phones.jsonl")];
    start_servers(args, run, &histories[0], cast).await?;

    let entrances = if args.walk_out { &cast.edges } else { &cast.links };
    let links: Vec<_> = entrances.iter().map(|link| link.address().to_string()).collect();
    let mut command =
        stage.command(["fleet", "--json", "--progress", "--audit", "--server-name", SERVER_NAME]);
    command.args(["--edge", &links.join(","), "--phones", &args.phones.to_string()]);
    command.args(["--seconds", &args.seconds.to_string(), "--seed", &run.seed.to_string()]);
    command.arg("--ca").arg(stage.certificate()).arg("--history").arg(&histories[1]);
    command
        .args((run.phones == Phones::Standard).then_some("--standard"))
        .args(args.mint_ids.then_some("--mint-ids"));
    let LinkSpec { rtt, loss, .. } = args.link().spec();
    let mut about_links =
        format!("A round trip takes {rtt:?}, and {:.0}% of packets are lost each way.", loss * 100.0);
    if let Some(radio) = args.radio() {
        about_links += &format!(" Capacity rises and falls as on a `{}` radio.", name(radio));
    }
    let halfway = args.halfway();
    if args.walk_out {
        // The phones play their own links, as they must know when their system changes network.
        command.args(WI_FI).arg(format!("--outage={}:{FOR_GOOD_MS}", halfway.as_millis()));
        command.arg(format!("--second-link={}", args.link_flags().join(" ")));
        command.args((run.phones == Phones::OnePath).then_some("--second-path=handover"));
        about_links = format!(
            "They start on Wi-Fi, which goes silent after {halfway:?}. Cellular is worse. {about_links}"
        );
    }
    eprintln!("Connecting {} phones. {about_links}", args.phones);
    let phones = cast.phones.insert(Process::start(command.stdout(Stdio::piped()))?);

    let mut markers = Vec::new();
    if args.kill_edge {
        tokio::time::sleep(WARM_UP + halfway).await;
        cast.edges[EDGES - 1].kill().await?;
        eprintln!("Killed edge {EDGES}");
        markers.push(Marker { at_ms: millis(halfway), label: format!("edge {EDGES} was killed") });
    }
    let report = serde_json::from_str::<Report>(&phones.rest_of_output().await?);
    let mut report = report.ok().context("the phones ended with no report")?;
    report.markers.extend(markers);

    // The phones cannot count what was lost on its way to them.
    if !cast.links.is_empty() {
        report.link_bytes.down = 0;
    }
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

async fn start_servers(args: &Args, run: &Run, history: &Path, cast: &mut Cast) -> anyhow::Result<()> {
    let (Run { stage, ledger, seed, .. }, link) = (run, name(args.link()));
    let mut command = stage.command(["backend", "--listen", ANY_PORT, "--history"]);
    let backend = cast.backend.insert(stage.serve("backend", command.arg(history)).await?).address();
    eprintln!("Started a backend on {backend}");
    let init = stage.command(["ledger", "init", "--ledger"]).arg(ledger).output().await?;
    anyhow::ensure!(init.status.success(), "{}", String::from_utf8_lossy(&init.stderr).trim());
    for number in 1..=EDGES {
        let mut command = stage.edge(ANY_PORT, backend, ledger);
        command.args(["--refused-statuses", "none", "--hedge", "--settle-path", SETTLE_PATH]);
        let edge = stage.serve(&format!("edge-{number}"), command.args(["--workers", "2"])).await?;
        let address = edge.address().to_string();
        cast.edges.push(edge);
        if args.walk_out {
            eprintln!("Started edge {number} on {address}");
            continue;
        }
        let mut command = stage.command(["link", "--listen", ANY_PORT, "--to", &address]);
        // With one seed, a phone's radio is the same whichever edge it talks to.
        command.args(args.link_flags()).args(["--seed", &seed.to_string()]);
        cast.links.push(stage.serve(&format!("link-{number}"), &mut command).await?);
        eprintln!("Started edge {number} on {address}, behind `{link}` links");
    }
    Ok(())
}

fn name(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("none is hidden").get_name().into()
}
