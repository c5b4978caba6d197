//! The commands that find payments in doubt and settle them.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use larkwire_ledger::operator::{Entry, Operator, Resolution, State, Unsettled};
use larkwire_ledger::{Key, Options, Response};
use serde_json::{Value, json};

use crate::{process, values};

#[derive(clap::Subcommand)]
pub(super) enum Command {
    /// List the payments in doubt, oldest first
    List {
        /// Include those that are still running
        #[arg(long)]
        all: bool,
    },
    /// Show what the ledger holds for a key
    Show(Selector),
    /// Settle a payment in doubt, once the backend's own records say what became of it
    Resolve(Resolve),
}

#[derive(clap::Args)]
pub(super) struct Selector {
    /// The idempotency key
    key: String,
    /// Its host, if the key is in use on several
    #[arg(long)]
    host: Option<String>,
    /// Its user, on a route that scopes keys by user
    #[arg(long, requires = "host")]
    user: Option<String>,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("outcome").required(true))]
pub(super) struct Resolve {
    #[command(flatten)]
    selector: Selector,
    /// It ran. Retries get --body if it is given, and are otherwise told that it is done
    #[arg(long, group = "outcome")]
    ran: bool,
    /// It did not run, so a retry may run it. This needs proof that its edge is gone: run it on that machine
    #[arg(long, group = "outcome", conflicts_with_all = ["status", "body", "header"])]
    did_not_run: bool,
    /// The response's status
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u16).range(200..600))]
    status: u16,
    /// A file with the response's body. It is stored unencrypted
    #[arg(long, value_name = "FILE")]
    body: Option<PathBuf>,
    /// A header of that response
    #[arg(short = 'H', long, requires = "body", value_name = "NAME: VALUE", value_parser = parse_header)]
    header: Vec<(Bytes, Bytes)>,
    /// State that the edge's machine has been destroyed or rebooted since. If it was only paused or cut off, the
    /// payment can run twice
    #[arg(long, conflicts_with = "ran", value_name = "HOST_NAME")]
    destroyed_machine: Option<String>,
}

pub(super) async fn run(command: Command, location: &str, json: bool) -> anyhow::Result<ExitCode> {
    let open = async || Operator::open(location).await;
    let pick = |value: Value, text: String| if json { value.to_string() } else { text };
    let lines: Vec<String> = match command {
        Command::List { all } => {
            let mut claims = open().await?.list().await?;
            claims.retain(|claim| all || claim.state != State::Running);
            if claims.is_empty() && !json {
                eprintln!("No payment is in doubt.");
            }
            claims.iter().map(|claim| pick(claim_json(claim), claim_text(claim))).collect()
        }
        Command::Show(selector) => {
            let entries = selector.find(&mut open().await?).await?;
            entries
                .iter()
                .map(|entry| describe(&selector.key, entry))
                .map(|(value, text)| pick(value, text))
                .collect()
        }
        Command::Resolve(resolve) => {
            let mut operator = open().await?;
            let (key, outcome) = (&resolve.selector.key, if resolve.ran { "ran" } else { "did not run" });
            let (resolution, claim) =
                (resolve.resolution()?, resolve.selector.find_claim(&mut operator).await?);
            operator.resolve(&claim, resolution).await.with_context(|| format!("cannot settle {key}"))?;
            vec![pick(json!({ "key": key, "ran": resolve.ran }), format!("Settled {key}: it {outcome}."))]
        }
    };
    for line in lines {
        process::print(line + "\n")?;
    }
    Ok(ExitCode::SUCCESS)
}

impl Selector {
    async fn find(&self, operator: &mut Operator) -> anyhow::Result<Vec<Entry>> {
        let entries = match &self.host {
            None => operator.find(self.key.as_bytes()).await?,
            Some(host) => {
                let key = Key::new(host, self.user.as_deref().map(str::as_bytes), self.key.as_bytes())?;
                operator.get(&key).await?.into_iter().collect()
            }
        };
        ensure!(
            !entries.is_empty(),
            "{} is not in the ledger: it never ran, was released, has expired, or was lost in a restore",
            self.key
        );
        Ok(entries)
    }

    async fn find_claim(&self, operator: &mut Operator) -> anyhow::Result<Unsettled> {
        let mut claims = self.find(operator).await?.into_iter().filter_map(Entry::into_unsettled);
        match (claims.next(), claims.next()) {
            (Some(claim), None) => Ok(claim),
            (None, _) => bail!("{} is already settled", self.key),
            _ => bail!("{} is claimed under several hosts or users; choose with --host and --user", self.key),
        }
    }
}

impl Resolve {
    fn resolution(&self) -> anyhow::Result<Resolution> {
        if self.did_not_run {
            return Ok(Resolution::DidNotRun { destroyed_machine: self.destroyed_machine.clone() });
        }
        let Some(path) = &self.body else { return Ok(Resolution::RanUnstored(self.status)) };
        let body = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?.into();
        ran_with(Response { status: self.status, headers: self.header.clone(), body })
    }
}

pub(super) fn ran_with(response: Response) -> anyhow::Result<Resolution> {
    let limit = Options::default().max_response_bytes;
    ensure!(response.size() <= limit, "the response is over {limit} bytes; settle it without a body");
    Ok(Resolution::Ran(response))
}

pub(super) fn parse_header(text: &str) -> anyhow::Result<(Bytes, Bytes)> {
    let (name, value) = values::header(text)?;
    ensure!(name != "content-length" && name != "transfer-encoding", "the edge sets {name} itself");
    Ok((Bytes::copy_from_slice(name.as_ref()), Bytes::copy_from_slice(value.as_bytes())))
}

fn describe(key: &str, entry: &Entry) -> (Value, String) {
    match *entry {
        Entry::Unsettled(ref claim) => (claim_json(claim), claim_text(claim)),
        Entry::Settled { status, replayable, by_operator } => {
            let who = if by_operator { "settled by an operator" } else { "completed" };
            let kept = if replayable { "is stored" } else { "was not kept" };
            let value = json!({
                "key": key, "state": "completed", "status": status, "replayable": replayable, "by_operator": by_operator,
            });
            (value, format!("{key}  {who} with status {status}; the response {kept}"))
        }
    }
}

pub(super) fn claim_json(claim: &Unsettled) -> Value {
    json!({
        "key": String::from_utf8_lossy(claim.key.text()),
        "host": claim.key.host(),
        "user": claim.key.user().map(String::from_utf8_lossy),
        "request": claim.request,
        "claim": format!("{:016x}", claim.id()),
        "state": state_words(claim.state).0,
        "claimed_at": claim.claimed_at.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs(),
        "machine": claim.claimant.machine,
        "pid": claim.claimant.pid,
        "reclaimed": claim.reclaimed,
    })
}

/// Phones chose most of this text, so it is escaped on its way to a terminal.
fn claim_text(claim: &Unsettled) -> String {
    let user = claim.key.user().map(|user| format!(" by {}", user.escape_ascii())).unwrap_or_default();
    format!(
        "{}  {} on {}{user}\n    claimed {} s ago by process {} on {}; {}",
        claim.key.text().escape_ascii(),
        claim.request.escape_debug(),
        claim.key.host().escape_debug(),
        claim.claimed_at.elapsed().unwrap_or_default().as_secs(),
        claim.claimant.pid,
        claim.claimant.machine.escape_debug(),
        state_words(claim.state).1,
    )
}

pub(super) fn state_words(state: State) -> (&'static str, &'static str) {
    match state {
        State::Running => ("running", "still running"),
        State::Abandoned => ("abandoned", "in doubt: the backend gave no answer"),
        State::EdgeGone => ("edge-gone", "in doubt: that process has exited"),
        State::EdgeSilent => ("edge-silent", "in doubt: that process is silent, and may yet send it"),
    }
}
