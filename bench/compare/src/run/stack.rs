//! The stacks, and the commands that start their two ends.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::str::FromStr;

use larkwire_lab::stage::Stage;
use tokio::process::Command;

use super::Args;
use super::case::Case;

/// No one setting of quiche is best at everything: a wide, unpaced window speeds up tiles and slows the rest.
const WIDE_DOWN: [&str; 3] =
    ["server.pacing=false", "server.initial-window-packets=100", "server.min-window-packets=100"];
const WIDE_UP: [&str; 3] =
    ["client.pacing=false", "client.initial-window-packets=30", "client.min-window-packets=30"];

/// Each stack's name, and the flags that it stands for.
const ALL: [(&str, Kind, &[[&str; 3]]); 10] = [
    ("larkwire", Kind::Larkwire, &[]),
    ("larkwire-standard", Kind::LarkwireStandard, &[]),
    ("baseline", Kind::Baseline, &[]),
    ("stock-client", Kind::StockClient, &[]),
    ("quinn", Kind::Quinn, &[]),
    ("quiche", Kind::Quiche, &[]),
    ("quiche-wide-down", Kind::Quiche, &[WIDE_DOWN]),
    ("quiche-wide", Kind::Quiche, &[WIDE_DOWN, WIDE_UP]),
    ("nginx", Kind::Nginx, &[]),
    ("caddy", Kind::Caddy, &[]),
];

/// A client and a server, with any flags that change them. One that starts with `client.` or `server.` is for
/// that end alone.
#[derive(Clone, PartialEq)]
pub(super) struct Stack {
    pub(super) name: String,
    pub(super) kind: Kind,
    flags: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Larkwire,
    LarkwireStandard,
    Baseline,
    /// The stock client against Larkwire's edge.
    StockClient,
    Quinn,
    Quiche,
    Nginx,
    Caddy,
}

impl FromStr for Stack {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let mut parts = name.split(':');
        let base = parts.next().unwrap_or_default();
        let Some(mut stack) = Self::all().find(|stack| stack.name == base) else {
            return Err(format!("the stacks are {}", ALL.map(|(name, ..)| name).join(", ")));
        };
        stack.name = name.into();
        stack.flags.extend(parts.map(String::from));
        Ok(stack)
    }
}

impl Stack {
    pub(super) fn all() -> impl Iterator<Item = Self> {
        ALL.into_iter().map(|(name, kind, flags)| Self {
            name: name.into(),
            kind,
            flags: flags.as_flattened().iter().map(|&flag| flag.into()).collect(),
        })
    }

    /// Whether both of its ends are other people's.
    pub(super) fn is_peer(&self) -> bool {
        matches!(self.kind, Kind::Quinn | Kind::Quiche | Kind::Nginx | Kind::Caddy)
    }

    /// The program that it needs, if that was given.
    pub(super) fn program(&self, args: &Args) -> Option<PathBuf> {
        match self.kind {
            Kind::Larkwire | Kind::LarkwireStandard | Kind::StockClient => Some(args.larkwire.clone()),
            Kind::Baseline => args.baseline.clone(),
            Kind::Quinn => std::env::current_exe().ok(),
            Kind::Quiche => args.quiche.clone(),
            Kind::Nginx => args.nginx.clone(),
            Kind::Caddy => args.caddy.clone(),
        }
    }

    pub(super) fn server(
        &self,
        program: PathBuf,
        stage: &Stage,
        backend: SocketAddr,
    ) -> anyhow::Result<Command> {
        let (ours, backend) = (std::env::current_exe()?, backend.to_string());
        let mut command =
            Command::new(if matches!(self.kind, Kind::Nginx | Kind::Caddy) { &ours } else { &program });
        match self.kind {
            Kind::Quinn => {
                command.args(["serve-quinn", "--backend", &backend]).args(self.flags_for("server"))
            }
            Kind::Quiche => command.args(["serve", "--backend", &backend]).args(self.flags_for("server")),
            Kind::Nginx => command.args(["serve-nginx", "--backend", &backend, "--program"]).arg(program),
            Kind::Caddy => command.args(["serve-caddy", "--backend", &backend, "--program"]).arg(program),
            Kind::Larkwire | Kind::LarkwireStandard | Kind::Baseline | Kind::StockClient => command
                .args(["edge", "--workers", "2", "--backend", &format!("http://{backend}"), "--ledger"])
                .arg(stage.file("ledger.sqlite")),
        };
        command
            .args(["--listen", "127.0.0.1:0", "--cert"])
            .arg(stage.certificate())
            .arg("--key")
            .arg(stage.key());
        Ok(command)
    }

    fn flags_for(&self, end: &str) -> impl Iterator<Item = String> {
        self.flags.iter().filter_map(move |flag| match flag.split_once('.') {
            Some((only @ ("client" | "server"), flag)) => (only == end).then(|| format!("--{flag}")),
            _ => Some(format!("--{flag}")),
        })
    }

    /// The client's command, without the flags that all clients share.
    pub(super) fn client(&self, program: PathBuf, case: Case) -> anyhow::Result<Command> {
        let patience = format!("--patience-seconds={}", case.patience().as_secs());
        let (program, args): (_, &[&str]) = match self.kind {
            Kind::Larkwire | Kind::Baseline => (program, &["fleet"]),
            Kind::LarkwireStandard => (program, &["fleet", "--standard"]),
            Kind::Quinn => (program, &["replay-quinn", &patience]),
            Kind::Quiche => (program, &["replay", &patience]),
            Kind::StockClient | Kind::Nginx | Kind::Caddy => {
                (std::env::current_exe()?, &["replay-stock", &patience])
            }
        };
        let mut command = Command::new(program);
        command.args(args).args(self.flags_for("client"));
        Ok(command)
    }
}
