//! The stacks, and the commands that start their two ends.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context;
use larkwire_lab::stage::Stage;
use serde::{Deserialize, Serialize};
use tokio::process::Command;

use super::Args;
use super::case::{Case, Traffic};
use super::link::Capacity;

/// No one setting of quiche is best at everything: a wide, unpaced window speeds up tiles and slows the rest.
const WIDE_DOWN: &[&str] =
    &["server.pacing=false", "server.initial-window-packets=100", "server.min-window-packets=100"];
const WIDE_UP: &[&str] =
    &["client.pacing=false", "client.initial-window-packets=30", "client.min-window-packets=30"];
/// A paced client now and then gets nothing through for the rest of a run.
const UNPACED_UP: &[&str] = &["client.pacing=false", "client.min-window-packets=12"];
const HEDGE: &[&str] = &["client.copies=3"];

/// Each stack's name, and the flags that it stands for.
const ALL: [(&str, Kind, Role, &[&[&str]]); 17] = [
    ("larkwire", Kind::Larkwire, Role::Build, &[]),
    ("larkwire-standard", Kind::Larkwire, Role::Reference, &[&["client.standard"]]),
    ("larkwire-when-late", Kind::Larkwire, Role::Reference, &[&["client.second-path=when-late"]]),
    ("larkwire-always", Kind::Larkwire, Role::Reference, &[&["client.second-path=always"]]),
    ("baseline", Kind::Baseline, Role::Reference, &[]),
    ("stock-client", Kind::StockClient, Role::Reference, &[]),
    ("quinn", Kind::Quinn, Role::Peer, &[]),
    ("quiche", Kind::Quiche, Role::Peer, &[]),
    ("quiche-wide-down", Kind::Quiche, Role::Peer, &[WIDE_DOWN]),
    ("quiche-wide", Kind::Quiche, Role::Peer, &[WIDE_DOWN, WIDE_UP]),
    ("nginx", Kind::Nginx, Role::Peer, &[]),
    ("caddy", Kind::Caddy, Role::Peer, &[]),
    ("hedged-paced", Kind::Quiche, Role::Hedged, &[HEDGE]),
    ("hedged-wide-down", Kind::Quiche, Role::Hedged, &[HEDGE, WIDE_DOWN]),
    ("hedged-unpaced", Kind::Quiche, Role::Hedged, &[HEDGE, WIDE_DOWN, UNPACED_UP]),
    ("tquic-redundant", Kind::Tquic, Role::Multipath, &[]),
    ("tquic-min-rtt", Kind::Tquic, Role::Multipath, &[&["scheduler=minrtt"]]),
];

/// A client and a server, with any flags that change them. One that starts with `client.` or `server.` is for
/// that end alone.
#[derive(Clone)]
pub(super) struct Stack {
    pub(super) name: String,
    pub(super) role: Role,
    kind: Kind,
    program: PathBuf,
    flags: Vec<String>,
}

/// What a stack's figures are for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Role {
    /// A build of Larkwire, which is held to the targets.
    Build,
    /// A part of Larkwire, to show what the rest adds.
    Reference,
    /// Both of its ends are other people's.
    Peer,
    /// A peer whose app sends each small request several times.
    Hedged,
    /// A peer that uses both of a phone's networks at once.
    Multipath,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Larkwire,
    Baseline,
    /// The stock client against Larkwire's edge.
    StockClient,
    Quinn,
    Quiche,
    Tquic,
    Nginx,
    Caddy,
}

impl Stack {
    /// The stacks that `args` asks for.
    pub(super) fn select(args: &Args) -> anyhow::Result<Vec<Self>> {
        let all = Self::available(args)?;
        if args.stacks.is_empty() {
            return Ok(all);
        }
        let mut chosen: Vec<Self> = Vec::new();
        for name in &args.stacks {
            let in_role = |role| all.iter().filter(|stack| stack.role == role).cloned().collect();
            let stacks = match &**name {
                "peers" => in_role(Role::Peer),
                "hedged" => in_role(Role::Hedged),
                "multipath" => in_role(Role::Multipath),
                _ => vec![Self::with_flags(name, &all)?],
            };
            chosen.retain(|earlier| stacks.iter().all(|stack| stack.name != earlier.name));
            chosen.extend(stacks);
        }
        Ok(chosen)
    }

    fn available(args: &Args) -> anyhow::Result<Vec<Self>> {
        let mut stacks = Vec::new();
        for (name, kind, role, flags) in ALL {
            let program = match kind {
                Kind::Larkwire | Kind::StockClient => Some(args.larkwire.clone()),
                Kind::Baseline => args.baseline.clone(),
                Kind::Quinn => Some(std::env::current_exe()?),
                Kind::Quiche => args.quiche.clone(),
                Kind::Tquic => args.tquic.clone(),
                Kind::Nginx => args.nginx.clone(),
                Kind::Caddy => args.caddy.clone(),
            };
            let flags = flags.concat().into_iter().map(String::from).collect();
            stacks.extend(program.map(|program| Self { name: name.into(), role, kind, program, flags }));
        }
        for (name, program) in args.build.iter().cloned() {
            anyhow::ensure!(
                stacks.iter().all(|stack| stack.name != name),
                "a stack is already called {name}"
            );
            // Older fleets number phones within each thread, and the link would take two of them for one.
            let flags = vec!["client.threads=1".into()];
            stacks.push(Self { name, role: Role::Build, kind: Kind::Larkwire, program, flags });
        }
        Ok(stacks)
    }

    /// The stack called `NAME:FLAG:FLAG`.
    fn with_flags(name: &str, all: &[Self]) -> anyhow::Result<Self> {
        let mut parts = name.split(':');
        let base = parts.next().unwrap_or_default();
        let mut stack = all.iter().find(|stack| stack.name == base).cloned().with_context(|| {
            let names: Vec<_> = all.iter().map(|stack| &*stack.name).collect();
            format!("there is no stack {base}. Those whose programs were given are {}", names.join(", "))
        })?;
        stack.name = name.into();
        stack.flags.extend(parts.map(String::from));
        if stack.role == Role::Peer && stack.flags.iter().any(|flag| flag.contains("copies=")) {
            stack.role = Role::Hedged;
        }
        Ok(stack)
    }

    /// A floor is the better of Larkwire's and a bare QUIC stream's, so it needs no other stacks. A stack with two paths
    /// needs two networks.
    pub(super) fn runs_on(&self, case: &Case) -> bool {
        if self.role == Role::Multipath || self.flags.iter().any(|flag| flag.contains("second-path")) {
            return case.link.capacity == Capacity::Paired;
        }
        case.traffic != Traffic::Floor || self.role == Role::Build || self.name == "quinn"
    }

    pub(super) fn server(&self, stage: &Stage, backend: SocketAddr) -> anyhow::Result<Command> {
        let (ours, program, backend) = (std::env::current_exe()?, &self.program, backend.to_string());
        let mut command =
            Command::new(if matches!(self.kind, Kind::Nginx | Kind::Caddy) { &ours } else { program });
        match self.kind {
            Kind::Quinn => {
                command.args(["serve-quinn", "--backend", &backend]).args(self.flags_for("server"))
            }
            Kind::Quiche | Kind::Tquic => {
                command.args(["serve", "--backend", &backend]).args(self.flags_for("server"))
            }
            Kind::Nginx => command.args(["serve-nginx", "--backend", &backend, "--program"]).arg(program),
            Kind::Caddy => command.args(["serve-caddy", "--backend", &backend, "--program"]).arg(program),
            Kind::Larkwire | Kind::Baseline | Kind::StockClient => command
                .args(["edge", "--workers", "2", "--backend", &format!("http://{backend}"), "--ledger"])
                .arg(stage.file("ledger.sqlite"))
                .args(self.hedge_flag()?),
        };
        command
            .args(["--listen", "127.0.0.1:0", "--cert"])
            .arg(stage.certificate())
            .arg("--key")
            .arg(stage.key());
        Ok(command)
    }

    /// A build that lacks the flag hedges unasked.
    fn hedge_flag(&self) -> anyhow::Result<Option<&'static str>> {
        let help = std::process::Command::new(&self.program).args(["edge", "--help"]).output()?;
        Ok(String::from_utf8_lossy(&help.stdout).contains("--hedge").then_some("--hedge"))
    }

    fn flags_for(&self, end: &str) -> impl Iterator<Item = String> {
        self.flags.iter().filter_map(move |flag| match flag.split_once('.') {
            Some((only @ ("client" | "server"), flag)) => (only == end).then(|| format!("--{flag}")),
            _ => Some(format!("--{flag}")),
        })
    }

    /// The client's command, without the flags that all clients share.
    pub(super) fn client(&self, traffic: Traffic) -> anyhow::Result<Command> {
        let patience = format!("--patience-seconds={}", traffic.patience().as_secs());
        let program = self.program.clone();
        let (program, args): (_, &[&str]) = match self.kind {
            Kind::Larkwire | Kind::Baseline => (program, &["fleet"]),
            Kind::Quinn => (program, &["replay-quinn", &patience]),
            Kind::Quiche | Kind::Tquic => (program, &["replay", &patience]),
            Kind::StockClient | Kind::Nginx | Kind::Caddy => {
                (std::env::current_exe()?, &["replay-stock", &patience])
            }
        };
        let mut command = Command::new(program);
        command.args(args).args(self.flags_for("client"));
        Ok(command)
    }
}
