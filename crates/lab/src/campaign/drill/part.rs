//! One server of a drill, which can be lost and started again.

use std::ffi::OsString;
use std::fs::File;
use std::io::Write;

use anyhow::Context;
use nix::sys::signal::Signal;

use crate::stage::{Process, Stage};

pub(super) struct Part {
    /// Also that of its log.
    pub(super) name: String,
    pub(super) job: Job,
    pub(super) region: usize,
    args: Vec<String>,
    process: Option<Process>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Job {
    /// With its place in the map.
    Edge {
        index: usize,
        zone: usize,
    },
    Backend {
        zone: usize,
    },
    Gatherer {
        zone: usize,
    },
    /// Carries what the edges of another region, or of its own, send to this region's ledger.
    Wire {
        from: usize,
    },
}

impl Part {
    /// Adds its command to commands.txt, from which the parts can be started on separate machines.
    pub(super) fn new(
        stage: &Stage,
        name: String,
        job: Job,
        region: usize,
        args: Vec<String>,
    ) -> anyhow::Result<Self> {
        note_command(stage, &args)?;
        Ok(Self { name, job, region, args, process: None })
    }

    pub(super) fn zone(&self) -> Option<usize> {
        match self.job {
            Job::Edge { zone, .. } | Job::Backend { zone } | Job::Gatherer { zone } => Some(zone),
            Job::Wire { .. } => None,
        }
    }

    pub(super) fn id(&self) -> Option<u32> {
        self.process.as_ref()?.id()
    }

    /// Starts a process with these further flags, and gives the one that it replaces.
    pub(super) async fn start(&mut self, stage: &Stage, more: &[&str]) -> anyhow::Result<Option<Process>> {
        let mut command = stage.command(&self.args);
        command.args(more).env_remove("LARKWIRE_LEDGER");
        if let Job::Backend { .. } = self.job {
            let mut history = OsString::from("--history=");
            history.push(stage.file(format!("{}-{}.jsonl", self.name, crate::history::unix_ms())));
            command.arg(history);
        }
        Ok(self.process.replace(stage.serve(&self.name, &mut command).await?))
    }

    pub(super) fn signal(&self, signal: Signal) -> anyhow::Result<()> {
        self.process.as_ref().context("it is not running")?.signal(signal).with_context(|| self.name.clone())
    }

    pub(super) async fn kill(&mut self) -> anyhow::Result<()> {
        self.check_alive()?;
        self.process.take().context("it is not running")?.kill().await
    }

    pub(super) fn check_alive(&mut self) -> anyhow::Result<()> {
        match self.process.as_mut().map(Process::status).transpose()?.flatten() {
            Some(status) => anyhow::bail!("{} ended unasked: {status}", self.name),
            None => Ok(()),
        }
    }
}

pub(super) fn note_command(stage: &Stage, args: &[String]) -> anyhow::Result<()> {
    let mut list = File::options().create(true).append(true).open(stage.file("commands.txt"))?;
    Ok(writeln!(list, "larkwire {}", shlex::try_join(args.iter().map(String::as_str))?)?)
}
