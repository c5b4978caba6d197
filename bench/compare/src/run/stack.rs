//! The stacks, and the commands that start their two ends.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::str::FromStr;

use clap::ValueEnum;
use larkwire_lab::stage::Stage;
use tokio::process::Command;

use super::Args;
use super::case::Case;

/// A client and a server, with any flags that change them. One that starts with `client.` or `server.` is for
/// that end alone.
#[derive(Clone, PartialEq)]
pub(super) struct Stack {
    pub(super) name: String,
    pub(super) kind: Kind,
    flags: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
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
        let kind = Kind::from_str(parts.next().unwrap_or_default(), false).map_err(|_| {
            let names: Vec<_> = Self::all().map(|stack| stack.name).collect();
            format!("the stacks are {}", names.join(", "))
        })?;
        Ok(Self { name: name.into(), kind, flags: parts.map(String::from).collect() })
    }
}

impl Stack {
    pub(super) fn all() -> impl Iterator<Item = Self> {
        Kind::value_variants().iter().filter_map(|&kind| {
            Some(Self { name: kind.to_possible_value()?.get_name().into(), kind, flags: Vec::new() })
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
