//! The commands that find payments in doubt and settle them.

use std::ffi::OsString;
use std::num::ParseIntError;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::{Context, bail, ensure};
use bstr::ByteVec;
use bytes::Bytes;
use larkwire_ledger::operator::{Entry, Operator, Resolution, ResolveError, State, Unsettled};
use larkwire_ledger::{AttemptId, Key, Options, Response};
use serde_json::{Value, json};

use super::freeing::objection;
use crate::{process, values};

#[derive(clap::Subcommand)]
pub(super) enum Command {
    /// List the payments in doubt, oldest first. Exits with 1 if a shard is out of reach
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
    /// The idempotency key, as it was sent or as `list` prints it
    key: OsString,
    /// Its host, if the key is in use on several
    #[arg(long)]
    host: Option<String>,
    /// Its user, on a host that keeps keys for each user
    #[arg(long, requires = "host")]
    user: Option<OsString>,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("outcome").required(true))]
pub(super) struct Resolve {
    #[command(flatten)]
    selector: Selector,
    /// The attempt that was looked into, by the claim or the attempt that `list` and `show` print. No later attempt is
    /// then settled. --did-not-run needs it
    #[arg(long, alias = "attempt", value_name = "ID", value_parser = parse_name)]
    claim: Option<Name>,
    /// It ran. Retries get --body if it is given, and otherwise an error --status alone, or are told that it is done
    #[arg(long, group = "outcome")]
    ran: bool,
    /// It did not run, so a retry may run it. If its edge is silent, this needs --dead-edge
    #[arg(long, group = "outcome", conflicts_with_all = ["status", "body", "header"])]
    did_not_run: bool,
    /// The response's status [default: 200]
    #[arg(long, value_parser = clap::value_parser!(u16).range(200..600))]
    status: Option<u16>,
    /// A file with the response's body. It is stored so that only the payer can read it
    #[arg(long, value_name = "FILE")]
    body: Option<PathBuf>,
    /// A header of that response
    #[arg(short = 'H', long, requires = "body", value_name = "NAME: VALUE", value_parser = parse_header)]
    header: Vec<(Bytes, Bytes)>,
    /// State that the edge with this ID, as `list` prints it, is dead, and so is any snapshot of it. If it is only
    /// paused or cut off, the payment can run twice
    #[arg(long, conflicts_with = "ran", value_name = "ID", value_parser = parse_id)]
    dead_edge: Option<u64>,
    #[arg(long, hide = true, value_parser = refuse_machine)]
    destroyed_machine: Option<String>,
}

/// Either ID of a claim.
#[derive(Clone, Copy)]
enum Name {
    Claim(u64),
    Attempt(AttemptId),
}

pub(super) async fn run(command: Command, location: &str, json: bool) -> anyhow::Result<ExitCode> {
    let mut operator = Operator::open_in_reach(location).await?;
    // One key is on one shard, so only a list is the worse for another's absence.
    let is_whole = tell_of_shards_out_of_reach(&operator) || !matches!(command, Command::List { .. });
    let lines: Vec<(Value, String)> = match command {
        Command::List { all } => {
            let mut claims = operator.list().await?;
            claims.retain(|claim| all || claim.state != State::Running);
            claims.iter().map(|claim| (claim_json(claim), claim_text(claim))).collect()
        }
        Command::Show(selector) => {
            let entries = selector.find(&mut operator).await?;
            entries.iter().map(|entry| describe(&selector.name(), entry)).collect()
        }
        Command::Resolve(resolve) => {
            resolve.settle(&mut operator).await?;
            let (key, outcome) = (resolve.selector.name(), if resolve.ran { "ran" } else { "did not run" });
            vec![(json!({ "key": key, "ran": resolve.ran }), format!("Settled {key}: it {outcome}."))]
        }
    };
    if lines.is_empty() {
        let part = if is_whole { "" } else { "the other shards of " };
        eprintln!("No payment is in doubt in {part}{}.", operator.name());
    } else if !json {
        eprintln!("Ledger: {}", operator.name());
    }
    for (mut value, text) in lines {
        value["ledger"] = operator.name().into();
        process::print(if json { value.to_string() } else { text } + "\n")?;
    }
    Ok(if is_whole { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Names them on standard error. Returns whether there are none.
pub(super) fn tell_of_shards_out_of_reach(operator: &Operator) -> bool {
    let missing = operator.out_of_reach();
    for (shard, error) in &missing {
        eprintln!("Shard {shard} is out of reach, so its payments are left out: {error}");
    }
    missing.is_empty()
}

impl Selector {
    fn name(&self) -> String {
        printable(self.key.as_encoded_bytes())
    }

    async fn find(&self, operator: &mut Operator) -> anyhow::Result<Vec<Entry>> {
        let users = self
            .user
            .as_ref()
            .map_or(vec![None], |user| readings(user.as_encoded_bytes()).into_iter().map(Some).collect());
        let (mut anywhere, mut chosen) = (Vec::new(), Vec::new());
        for text in readings(self.key.as_encoded_bytes()) {
            anywhere.extend(operator.find(&text).await?);
            let Some(host) = &self.host else { continue };
            // The ledger holds nothing under a name that is no key.
            for key in users.iter().filter_map(|user| Key::new(&host_name(host), user.as_deref(), &text).ok())
            {
                let mut records = operator.records_of(&key).await?;
                // A doubt from before the migration bars other scopes too, but says whose it is.
                records.retain(
                    |entry| !matches!(entry, Entry::Unsettled(old) if old.is_old && old.key != key.bare()),
                );
                chosen.extend(records);
            }
        }
        let (key, ledger) = (self.name(), operator.name());
        ensure!(
            !anywhere.is_empty(),
            "{key} is not in the ledger {ledger}. That does not say whether it ran: it may be in another ledger, or \
             have been released, have expired or have been lost in a restore"
        );
        ensure!(
            self.host.is_none() || !chosen.is_empty(),
            "{key} is in the ledger {ledger}, but under another host or user; `show` finds it without --host and --user"
        );
        Ok(if self.host.is_some() { chosen } else { anywhere })
    }
}

/// What a key or user on the command line can stand for: itself, and the bytes that `list` prints in that way.
pub(super) fn readings(text: &[u8]) -> Vec<Vec<u8>> {
    let mut readings = vec![text.to_vec(), unescaped(text)];
    readings.dedup();
    readings
}

/// Undoes [`escaped`].
fn unescaped(text: &[u8]) -> Vec<u8> {
    str::from_utf8(text).map_or_else(|_| text.to_vec(), Vec::unescape_bytes)
}

/// Phones choose keys, so all but printable ASCII is escaped on its way to a terminal.
pub(super) fn escaped(bytes: &[u8]) -> String {
    let escape = |&byte: &u8| match byte {
        b'"' | b'\'' => char::from(byte).to_string(),
        _ => byte.escape_ascii().to_string(),
    };
    bytes.iter().map(escape).collect()
}

/// Bytes as text. Those that are not UTF-8 are escaped, so that they can be given back.
pub(super) fn printable(bytes: &[u8]) -> String {
    str::from_utf8(bytes).map_or_else(|_| escaped(bytes), str::to_owned)
}

pub(super) fn is_spelling(text: &[u8], bytes: &[u8]) -> bool {
    text == bytes || text == printable(bytes).as_bytes()
}

/// The ledger's name for a host. Clients and backends may write it with a port or a final dot.
pub(super) fn host_name(host: &str) -> String {
    let authority = host.parse::<http::uri::Authority>();
    authority.as_ref().map_or(host, |it| it.host()).trim_end_matches('.').to_ascii_lowercase()
}

/// A write whose answer is lost may have been applied.
pub(super) fn may_have_settled(key: &[u8], id: u64, error: larkwire_ledger::Error) -> anyhow::Error {
    anyhow::Error::new(error)
        .context(format!("it is not known whether claim {id:016x} on {} was settled", escaped(key)))
}

impl Name {
    fn is_of(self, claim: &Unsettled) -> bool {
        match self {
            Self::Claim(id) => id == claim.id(),
            Self::Attempt(attempt) => attempt == claim.attempt(),
        }
    }
}

impl Resolve {
    async fn settle(&self, operator: &mut Operator) -> anyhow::Result<()> {
        let key = self.selector.name();
        let resolution = self.resolution()?;
        let entries = self.selector.find(operator).await?;
        let has_an_error = entries.iter().any(|entry| matches!(entry, Entry::Settled { status: 400.., .. }));
        let mut claims = Vec::from_iter(entries.into_iter().filter_map(Entry::into_unsettled));
        if claims.is_empty() && has_an_error {
            bail!(
                "{key} is already settled, and a stored error is final; pay with a new key, and if that status comes \
                 before a handler acts, list it in the route's `refused_statuses`"
            );
        }
        ensure!(!claims.is_empty(), "{key} is already settled");
        match self.claim {
            Some(name) => claims.retain(|claim| name.is_of(claim)),
            None if self.did_not_run => bail!(
                "a later attempt at {key} may have run; name the one that you looked into with --claim, as `list` and \
                 `show` print it"
            ),
            None => {
                let is_used_elsewhere = operator.is_used_elsewhere(&claims[0].key).await?;
                ensure!(
                    claims.len() == 1 && (self.selector.host.is_some() || !is_used_elsewhere),
                    "{key} is in use on several hosts or by several users; choose with --claim, or with --host and --user"
                );
            }
        }
        let Some(claim) = claims.first() else {
            bail!(
                "that claim has ended: {key} now has a result, or is held by another attempt, or the ledger has been \
                 restored or moved; look it up in the backend's records again"
            )
        };
        ensure!(
            self.body.is_none() || !claim.may_be_anothers() || matches!(self.claim, Some(Name::Attempt(_))),
            "the claim on {key} may have come back with a backup, and another caller may have paid with that key since; \
             give the `larkwire-attempt` of the backend's record with --attempt, or settle it without a body"
        );
        if let Some(why) = objection(operator, claim, &resolution).await? {
            bail!("cannot settle {key}: {why}");
        }
        if self.did_not_run && claim.has_a_row {
            eprintln!(
                "If the backend's table has a row for this attempt, set its payment to NULL, or each retry gets 409."
            );
        }
        match operator.resolve(claim, resolution).await {
            Err(ResolveError::Ledger(error)) if error != larkwire_ledger::Error::Superseded => {
                Err(may_have_settled(self.selector.key.as_encoded_bytes(), claim.id(), error))
            }
            result => result.with_context(|| format!("cannot settle {key}")),
        }
    }

    fn resolution(&self) -> anyhow::Result<Resolution> {
        if self.did_not_run {
            return Ok(Resolution::DidNotRun { dead_edge: self.dead_edge });
        }
        let status = self.status.unwrap_or(200);
        let Some(path) = &self.body else { return Ok(Resolution::RanUnstored(status)) };
        let body = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?.into();
        ran_with(Response { status, headers: self.header.clone(), body })
    }
}

pub(super) fn ran_with(response: Response) -> anyhow::Result<Resolution> {
    let limit = Options::default().max_response_bytes;
    ensure!(response.size() <= limit, "the response is over {limit} bytes; settle it without a body");
    let header = |name: &str| response.headers.iter().find(|field| field.0 == name).map(|field| &field.1[..]);
    let is_grpc = header("content-type")
        .is_some_and(|kind| kind == b"application/grpc" || kind.starts_with(b"application/grpc+"));
    ensure!(
        !is_grpc || header("grpc-status").is_some(),
        "a gRPC response needs its status; settle it with `resolve` and -H 'grpc-status: 0'"
    );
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
        Entry::Forgotten => (
            json!({ "key": key, "state": "forgotten" }),
            format!("{key}  completed; the response has expired, and the key stays used"),
        ),
        Entry::Settled { status, replayable, by_operator, payment } => {
            let who = if by_operator { "settled by an operator" } else { "completed" };
            let kept = if replayable { "is stored" } else { "was not kept" };
            let value = json!({
                "key": key, "state": "completed", "status": status, "replayable": replayable, "by_operator": by_operator,
                "payment": payment.to_string(),
            });
            (value, format!("{key}  {who} with status {status}; the response {kept}\n    payment {payment}"))
        }
    }
}

pub(super) fn parse_id(id: &str) -> Result<u64, ParseIntError> {
    u64::from_str_radix(id, 16)
}

fn parse_name(id: &str) -> Result<Name, ParseIntError> {
    id.parse().map(Name::Attempt).or_else(|_| parse_id(id).map(Name::Claim))
}

pub(super) fn refuse_machine(_: &str) -> Result<String, &'static str> {
    Err("a machine's next edge has the same host name, so name the edge itself with --dead-edge ID")
}

fn claim_id(claim: &Unsettled) -> String {
    format!("{:016x}", claim.id())
}

pub(super) fn claim_json(claim: &Unsettled) -> Value {
    json!({
        "key": printable(claim.key.text()),
        "host": claim.key.host(),
        "user": claim.key.user().map(printable),
        "request": claim.request,
        "claim": claim_id(claim),
        "attempt": claim.attempt().to_string(),
        "payment": claim.payment().to_string(),
        "state": state_words(claim.state).0,
        "claimed_at": claim.claimed_at.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs(),
        "machine": claim.claimant.machine,
        "edge": format!("{:016x}", claim.claimant.id()),
        "pid": claim.claimant.pid,
        "reclaimed": claim.reclaimed,
    })
}

fn claim_text(claim: &Unsettled) -> String {
    let user = claim.key.user().map(|user| format!(" by {}", escaped(user))).unwrap_or_default();
    format!(
        "{}  {} on {}{user}\n    claim {}, made {} s ago by edge {:016x}, process {} on {}; {}\n    attempt {} at payment {}",
        escaped(claim.key.text()),
        claim.request.escape_debug(),
        claim.key.host().escape_debug(),
        claim_id(claim),
        claim.claimed_at.elapsed().unwrap_or_default().as_secs(),
        claim.claimant.id(),
        claim.claimant.pid,
        claim.claimant.machine.escape_debug(),
        state_words(claim.state).1,
        claim.attempt(),
        claim.payment(),
    )
}

fn state_words(state: State) -> (&'static str, &'static str) {
    match state {
        State::Running => ("running", "still running"),
        State::Abandoned => {
            ("abandoned", "in doubt: the backend gave no answer, or an error that may be a proxy's")
        }
        State::EdgeSilent => {
            ("edge-silent", "in doubt: that edge is silent, and may yet send it unless it is dead")
        }
    }
}
