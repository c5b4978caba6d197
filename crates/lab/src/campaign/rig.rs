//! The system under test: three edges and two backends as processes, and the means to hurt and mend them.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use larkwire::tls::ClientTls;
use nix::sys::signal::Signal;
use tokio::process::Command;

use super::Options;
use super::gate::{self, Gatehouse};
use super::store::Store;
use super::waiting::within;
use crate::backend::Backend;
use crate::fleet::{Cuts, Target};
use crate::history::{Role, Writer};
use crate::link::{Direction, Wire};
use crate::stage::{Process, Stage};
use crate::workload::SERVER_NAME;

pub(super) const EDGES: usize = 3;
pub(super) const BACKENDS: usize = 2;
/// It is below the ephemeral range, so nothing takes it while its server is down.
const PORT: u16 = 4433;
/// With an instant backend, a fault would seldom find one of the load's payments between claim and stored response.
const PAYMENT_MS: &str = "100";

pub(super) struct Rig {
    pub(super) stage: Stage,
    pub(super) edges: Vec<Edge>,
    pub(super) backends: Vec<Node>,
    pub(super) gatehouse: Arc<Gatehouse>,
    pub(super) store: Store,
    /// Between the load's phones and the edges.
    pub(super) cuts: Arc<Cuts>,
    /// Every history written so far.
    pub(super) histories: Vec<PathBuf>,
    pub(super) target: Target,
    faketime: Option<PathBuf>,
}

/// A server that keeps its address when it is restarted.
pub(super) struct Node {
    pub(super) address: SocketAddr,
    process: Option<Process>,
}

pub(super) struct Edge {
    pub(super) node: Node,
    /// Its way to the ledger.
    pub(super) relay: Wire,
    /// How far off its clock is when it next starts.
    pub(super) clock_hours: i32,
}

impl Rig {
    pub(super) async fn start(options: &Options, will_grow: bool) -> anyhow::Result<Self> {
        let stage = Stage::new(options.program.clone(), options.folder.clone(), SERVER_NAME)?;
        let store = Store::start(&options.ledger, &options.folder, will_grow).await?;
        let mut edges = Vec::new();
        for index in 0..EDGES {
            edges.push(Edge { node: Node::new(index), relay: Wire::start(), clock_hours: 0 });
        }
        let history = stage.file("gatehouse.jsonl");
        let mut rig = Self {
            gatehouse: Gatehouse::start(Backend::new(None, Some(Writer::create(&history, Role::Backend)?)))?,
            target: Target {
                timeouts: larkwire::Timeouts::default(),
                silence_limit: options.silence_limit,
                edges: edges.iter().map(|edge| edge.node.address.to_string()).collect(),
                server_name: SERVER_NAME.into(),
                tls: ClientTls::from_pem_file(stage.certificate())?,
            },
            backends: (EDGES..EDGES + BACKENDS).map(Node::new).collect(),
            cuts: Arc::default(),
            histories: vec![history],
            faketime: options.faketime.clone(),
            stage,
            edges,
            store,
        };
        rig.mend().await?;
        Ok(rig)
    }

    /// Heals every cut, wakes what is frozen and starts what is dead.
    pub(super) async fn mend(&mut self) -> anyhow::Result<()> {
        for index in 0..BACKENDS {
            if !self.backends[index].wake()? {
                self.start_backend(index).await?;
            }
        }
        for index in 0..EDGES {
            self.cuts.heal(self.edges[index].node.address);
            self.edges[index].relay.set_cut(&[]);
            if !self.edges[index].node.wake()? {
                self.start_edge(index).await?;
            }
        }
        Ok(())
    }

    /// Loses what is sent to (`Up`) or by (`Down`) an edge, on the phones' side and the ledger's.
    pub(super) fn cut(&self, index: usize, directions: &[Direction]) {
        let edge = &self.edges[index];
        directions.iter().for_each(|&direction| self.cuts.cut(edge.node.address, direction));
        let seen_from_the_ledger = |direction: &Direction| match direction {
            Direction::Up => Direction::Down,
            Direction::Down => Direction::Up,
        };
        edge.relay.set_cut(&directions.iter().map(seen_from_the_ledger).collect::<Vec<_>>());
    }

    pub(super) async fn start_edge(&mut self, index: usize) -> anyhow::Result<()> {
        let Edge { node, relay, clock_hours, .. } = &self.edges[index];
        let mut command = self.edge_command(node.address)?;
        command.args(["--ledger", &self.store.location_through(relay).await?]);
        if *clock_hours != 0 {
            command.env("LD_PRELOAD", self.faketime.as_ref().context("setting a clock needs libfaketime")?);
            command.env("FAKETIME", format!("{clock_hours:+}h")).env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
        }
        self.edges[index].node.process =
            Some(self.stage.serve(&format!("edge-{index}"), &mut command).await?);
        Ok(())
    }

    /// Starts an edge that the load does not know, with the default ledger on an empty disk.
    pub(super) async fn start_loner(&self) -> anyhow::Result<Node> {
        let mut loner = Node::new(EDGES + BACKENDS);
        loner.process = Some(self.stage.serve("edge-loner", &mut self.edge_command(loner.address)?).await?);
        Ok(loner)
    }

    /// Runs `larkwire ledger VERB` as an operator would.
    pub(super) async fn operate(&self, verb: &str) -> anyhow::Result<()> {
        let mut command = self.stage.command(["ledger", verb, "--ledger", &self.store.location()]);
        let output = within("an operator's command", command.output()).await??;
        ensure!(
            output.status.success(),
            "`ledger {verb}` failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }

    /// Each start is on an empty disk: the edge gets a new state folder.
    fn edge_command(&self, address: SocketAddr) -> anyhow::Result<Command> {
        let backends: Vec<_> =
            self.backends.iter().map(|backend| format!("http://{}", backend.address)).collect();
        let (gatehouse, prefix) = (self.gatehouse.address, gate::PREFIX);
        let config = format!(
            r#"
            listen = "{address}"
            cert = "cert.pem"
            key = "key.pem"
            workers = 2
            pool.load.backends = {backends:?}
            pool.probes.backends = ["http://{gatehouse}"]
            route = [
                {{ path = "/", pool = "load", hedge = true }},
                {{ path = "{prefix}", pool = "probes", refused_statuses = [401], body_timeout = "2s" }},
            ]
            "#
        );
        let path = self.stage.file(format!("edge-{}.toml", address.ip()));
        fs::write(&path, config)?;
        let state = tempfile::Builder::new().prefix("state-").tempdir_in(self.stage.file(""))?.keep();
        let mut command = self.stage.command(["edge", "--config"]);
        command.arg(path).env("LARKWIRE_WITNESS", state.join("witness"));
        // Any --ledger overrides this.
        command.env("LARKWIRE_LEDGER", std::path::absolute(state)?.join("ledger.db"));
        Ok(command)
    }

    pub(super) async fn start_backend(&mut self, index: usize) -> anyhow::Result<()> {
        let history = self.stage.file(format!("backend-{}.jsonl", self.histories.len()));
        let address = self.backends[index].address.to_string();
        let mut command =
            self.stage.command(["backend", "--plain", "--threads", "1", "--payment-ms", PAYMENT_MS]);
        command.args(["--listen", &address, "--history"]);
        self.backends[index].process = Some(self.stage.serve("backends", command.arg(&history)).await?);
        self.histories.push(history);
        Ok(())
    }
}

impl Node {
    /// The address is on loopback and holds this process's ID, so that campaigns can run side by side.
    fn new(number: usize) -> Self {
        let [.., high, low] = std::process::id().to_be_bytes();
        Self { address: (Ipv4Addr::new(127, high, low, 10 + number as u8), PORT).into(), process: None }
    }

    pub(super) fn id(&self) -> Option<u32> {
        self.process.as_ref()?.id()
    }

    pub(super) async fn kill(&mut self) -> anyhow::Result<()> {
        self.process.take().context("it is not running")?.kill().await
    }

    pub(super) fn freeze(&self) -> anyhow::Result<()> {
        self.signal(Signal::SIGSTOP)
    }

    pub(super) fn signal(&self, signal: Signal) -> anyhow::Result<()> {
        self.process.as_ref().context("it is not running")?.signal(signal)
    }

    pub(super) async fn drain(&mut self) -> anyhow::Result<()> {
        let status = self.process.take().context("it is not running")?.terminate().await?;
        ensure!(status.success(), "the server on {} did not drain cleanly: {status}", self.address);
        Ok(())
    }

    /// Wakes it if it is frozen, and says whether it has a process.
    pub(super) fn wake(&self) -> anyhow::Result<bool> {
        self.process
            .as_ref()
            .map(|process| process.signal(Signal::SIGCONT))
            .transpose()
            .map(|woken| woken.is_some())
    }
}
