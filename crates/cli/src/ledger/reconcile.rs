//! `larkwire ledger reconcile`: settles every payment in doubt that a backend's records speak of.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use larkwire_ledger::Key;
use larkwire_ledger::operator::{Operator, Resolution, ResolveError, State, Unsettled};
use serde_json::{Map, Value, json};

use super::doubts::{claim_json, state_words};
use super::records::{self, Record};
use crate::process;

#[derive(clap::Args)]
#[command(after_help = "Exits with 1 if a payment that the records speak of could not be settled.")]
pub(super) struct Args {
    /// The backend's records, or - for standard input: a key on each line, CSV with a heading, or JSON objects.
    /// The fields are key, and if need be ran, status, body, content_type, host and user
    records: PathBuf,
    /// The output of `ledger list --json` from before the records were exported. Its payments that the records lack
    /// did not run
    #[arg(long, value_name = "LIST")]
    rest_did_not_run: Option<PathBuf>,
    /// State that this machine was destroyed or rebooted before the records were exported. May be repeated
    #[arg(long, value_name = "HOST_NAME")]
    destroyed_machine: Vec<String>,
    /// Say what would be done, and change nothing
    #[arg(long)]
    dry_run: bool,
}

/// What the records say of one doubt. Of several, the last of these counts, which is the one that cannot pay twice.
enum Evidence {
    None,
    DidNotRun,
    Unclear(&'static str),
    Ran(Resolution),
}

pub(super) async fn run(args: &Args, operator: &mut Operator, json: bool) -> Result<ExitCode> {
    let mut doubts = operator.list().await?;
    doubts.retain(|claim| claim.state != State::Running);
    // Both files are read whole first, so that a bad line changes nothing.
    let evidence = args.weigh(&doubts)?;

    let (mut settled, mut refused) = (0, 0);
    for (claim, evidence) in doubts.iter().zip(evidence) {
        let machine = args.destroyed_machine.iter().find(|machine| **machine == claim.claimant.machine);
        let resolution = match evidence {
            Evidence::None => continue,
            Evidence::DidNotRun => Ok(Resolution::DidNotRun { destroyed_machine: machine.cloned() }),
            Evidence::Unclear(why) => Err(why.to_owned()),
            Evidence::Ran(resolution) => Ok(resolution),
        };
        let ran = !matches!(resolution, Ok(Resolution::DidNotRun { .. }));
        let result = match resolution {
            Ok(resolution) if args.dry_run => claim.allows(&resolution).map_err(|error| error.to_string()),
            Ok(resolution) => match operator.resolve(claim, resolution).await {
                Err(ResolveError::Ledger(error)) if error != larkwire_ledger::Error::Superseded => {
                    Err(error)?
                }
                result => result.map_err(|error| error.to_string()),
            },
            Err(why) => Err(why),
        };
        let (key, mut line) = (claim.key.text().escape_ascii(), claim_json(claim));
        let words = match &result {
            Ok(()) => format!("{key}  {}", if ran { "ran" } else { "did not run" }),
            Err(why) => format!("{key}  stays in doubt: {}", why.escape_debug()),
        };
        (line["settled"], line["ran"], line["error"]) =
            (result.is_ok().into(), json!(result.is_ok().then_some(ran)), json!(result.as_ref().err()));
        process::print(if json { line.to_string() } else { words } + "\n")?;
        *(if result.is_ok() { &mut settled } else { &mut refused }) += 1;
    }
    let (verb, unmentioned) =
        (if args.dry_run { "Would settle" } else { "Settled" }, doubts.len() - settled - refused);
    eprintln!(
        "{verb} {settled} of {} in doubt: {refused} refused, {unmentioned} not in the records.",
        doubts.len()
    );
    Ok(if refused == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Args {
    fn weigh(&self, doubts: &[Unsettled]) -> Result<Vec<Evidence>> {
        let mut by_key: HashMap<&[u8], Vec<usize>> = HashMap::new();
        for (index, claim) in doubts.iter().enumerate() {
            by_key.entry(claim.key.text()).or_default().push(index);
        }
        let (mut evidence, mut count): (Vec<_>, _) = (doubts.iter().map(|_| Evidence::None).collect(), 0);
        let mut has_lookalike: HashMap<_, _> =
            by_key.keys().map(|key| (letters_and_digits(key), false)).collect();
        records::read(&self.records, |record| {
            count += 1;
            let key = Key::bare_text(record.key.as_bytes());
            let Some(same_key) = by_key.get(&key[..]) else {
                has_lookalike.entry(letters_and_digits(&key)).and_modify(|has| *has = true);
                return;
            };
            let fitting: Vec<_> =
                same_key.iter().filter(|&&index| fits(&record, &doubts[index].key)).collect();
            for &&index in &fitting {
                let new = match &record.ran {
                    _ if record.user.is_none() && doubts[index].key.user().is_some() => {
                        Evidence::Unclear("its key belongs to a user, and the record names none")
                    }
                    _ if fitting.len() > 1 => {
                        Evidence::Unclear("its key is in doubt on several hosts, and the record names none")
                    }
                    Some(resolution) => Evidence::Ran(resolution.clone()),
                    None => Evidence::DidNotRun,
                };
                if new.rank() > evidence[index].rank() {
                    evidence[index] = new;
                }
            }
        })?;
        if let Some(path) = &self.rest_did_not_run {
            ensure!(count > 0, "{} holds no record, as after an export that failed", self.records.display());
            let listed = self.beyond_sending(path)?;
            for (claim, evidence) in doubts.iter().zip(&mut evidence) {
                if matches!(evidence, Evidence::None)
                    && claim_json(claim).as_object().is_some_and(|it| listed.contains(&name(it)))
                {
                    *evidence = match has_lookalike[&letters_and_digits(claim.key.text())] {
                        true => Evidence::Unclear(
                            "a record has its key in another case or with other punctuation",
                        ),
                        false => Evidence::DidNotRun,
                    };
                }
            }
        }
        Ok(evidence)
    }

    /// The listed claims that could no longer be sent. Any other may have run since the records were exported.
    fn beyond_sending(&self, list: &Path) -> Result<HashSet<Vec<Option<String>>>> {
        let mut listed = HashSet::new();
        records::read_fields(list, |claim| {
            let state = records::text(&claim, "state");
            ensure!(
                state.is_some() && claim.contains_key("claim"),
                "it is not from `larkwire ledger list --json`"
            );
            let has_ended = [State::Abandoned, State::EdgeGone]
                .iter()
                .any(|it| state.as_deref() == Some(state_words(*it).0));
            if has_ended
                || records::text(&claim, "machine").is_some_and(|it| self.destroyed_machine.contains(&it))
            {
                listed.insert(name(&claim));
            }
            Ok(())
        })?;
        Ok(listed)
    }
}

impl Evidence {
    fn rank(&self) -> u8 {
        match self {
            Self::None => 0,
            Self::DidNotRun => 1,
            Self::Unclear(_) => 2,
            Self::Ran(_) => 3,
        }
    }
}

/// What is left of a key in an export that changes its case, drops its dashes or puts marks around it.
fn letters_and_digits(key: &[u8]) -> Vec<u8> {
    key.iter().filter(|byte| byte.is_ascii_alphanumeric()).map(u8::to_ascii_lowercase).collect()
}

/// A backend sees the host as the client wrote it, with any port or final dot.
fn fits(record: &Record, key: &Key) -> bool {
    let is_host = |host: &str| {
        let authority = host.parse::<http::uri::Authority>();
        authority.is_ok_and(|it| it.host().trim_end_matches('.').eq_ignore_ascii_case(key.host()))
    };
    record.host.as_deref().is_none_or(is_host)
        && record.user.as_ref().zip(key.user()).is_none_or(|(named, user)| named.as_bytes() == user)
}

/// Tells a claim from any other, and from a later one on the same key.
fn name(claim: &Map<String, Value>) -> Vec<Option<String>> {
    ["key", "host", "user", "claim"].map(|field| records::text(claim, field)).into()
}
