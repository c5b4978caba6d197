//! One run of one stack: a backend, the server, the link and the phones, each a process.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use larkwire_lab::link::RelayStats;
use larkwire_lab::report::{LinkBytes, Report};
use larkwire_lab::stage::{Process, Stage};
use larkwire_lab::workload::SERVER_NAME;
use serde::{Deserialize, Serialize};

use super::Args;
use super::case::{Case, Traffic};
use super::link::Capacity;
use super::stack::{Role, Stack};

#[derive(Clone, Copy)]
pub(super) struct Trial<'a> {
    pub(super) case: &'a Case,
    pub(super) stack: &'a Stack,
    pub(super) seed: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Outcome {
    pub(super) case: Case,
    pub(super) stack: String,
    pub(super) role: Role,
    pub(super) seed: u64,
    pub(super) report: Report,
    pub(super) link: RelayStats,
}

impl Trial<'_> {
    /// The file in `scratch` that it replays.
    pub(super) fn workload(&self, scratch: &Path) -> PathBuf {
        scratch.join(format!("{:?} {}.jsonl", self.case.traffic, self.seed))
    }

    /// Runs it on its workload in `scratch`.
    pub(super) async fn run(&self, args: &Args, scratch: &Path) -> anyhow::Result<Outcome> {
        let (Self { case, stack, seed }, workload) = (*self, self.workload(scratch));
        let folder = tempfile::tempdir_in(scratch)?;
        let new_stage = if case.traffic.has_stays() { Stage::with_long_chain } else { Stage::new };
        let stage = new_stage(args.larkwire.clone(), folder.path().into(), SERVER_NAME)?;
        let mut backend =
            stage.command(["backend", "--listen", "127.0.0.1:0", "--threads", "2", "--workload"]);
        let backend = stage.serve("backend", backend.arg(&workload)).await?;
        let mut server = stack.server(&stage, backend.address())?;
        let mut server = stage.serve("server", &mut server).await?;
        let mut link = stage.command(["link", "--listen", "127.0.0.1:0", "--workers", "1"]);
        link.args(case.link.flags(args.traces.as_deref().unwrap_or(scratch)));
        link.arg(format!("--to={}", server.address())).arg(format!("--seed={seed}"));
        let mut link = stage.serve("link", &mut link).await?;

        let mut client = stack.client(case.traffic)?;
        client.arg(format!("--edge={}", link.address())).args(["--json", "--server-name", SERVER_NAME]);
        client.arg("--ca").arg(stage.root()).arg("--workload").arg(&workload);
        client.args((case.traffic == Traffic::ColdStart).then_some("--cold"));
        let (json, log) = (stage.file("report.json"), stage.file("client.log"));
        // Its exit code says only what the report says better.
        Process::start(client.stdout(File::create(&json)?).stderr(File::create(&log)?))?.wait().await?;
        let Ok(mut report) = serde_json::from_slice::<Report>(&fs::read(json)?) else {
            anyhow::bail!("the client gave no report: {}", fs::read_to_string(log)?.trim());
        };
        anyhow::ensure!(
            report.trips.is_some() || !case.traffic.has_stays(),
            "this build's fleet is from before whole trips, and kept its connections"
        );

        link.terminate().await?;
        // An edge would wait for its phones to say goodbye. It is killed when it is dropped.
        let _ = tokio::time::timeout(Duration::from_secs(1), server.terminate()).await;
        let link: RelayStats = serde_json::from_str(&link.rest_of_output().await?)?;
        let second =
            (case.link.capacity == Capacity::Paired).then_some(link.up.second_bytes + link.down.second_bytes);
        report.link_bytes = LinkBytes { up: link.up.bytes, down: link.down.bytes, second };
        Ok(Outcome { case: case.clone(), stack: stack.name.clone(), role: stack.role, seed, report, link })
    }
}
