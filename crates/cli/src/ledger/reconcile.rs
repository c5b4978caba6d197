//! `larkwire ledger reconcile`: settles every payment in doubt that a backend's records speak of.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use larkwire_ledger::Response;
use larkwire_ledger::operator::{Operator, Resolution, ResolveError, State, Unsettled};
use serde_json::json;

use super::doubts::{claim_json, escaped, host_name, may_have_settled, parse_id, refuse_machine};
use super::evidence::{self, Finding};
use super::export::Extent;
use super::listing::Listing;
use super::spelling::Spelling;
use crate::process;

/// Some file systems keep a file's time only to this.
const FILE_TIME_STEP: Duration = Duration::from_secs(2);
/// A route may have any status from here on in its `refused_statuses`, which the ledger does not record.
const FIRST_ERROR: u16 = 400;

const USED_ELSEWHERE: &str =
    "its key is also in use on another host or by another user; add `host` to the records";
const NAMES_NO_HOST: &str = "its record may be of another host's payment, which the ledger has expired or lost; add \
                             `host` to the records, or give --host if they are all of one host";
const ADDS_A_USER: &str = "an earlier release claimed its key for no user, so its record may be of a user's payment that \
                           has expired; export `user` only for payments on routes that had one";

#[derive(clap::Args)]
#[command(after_help = "Exits with 1 if a payment that the records speak of could not be settled.")]
pub(super) struct Args {
    /// The backend's records, or - for standard input: a key on each line, a table with a heading, or JSON objects.
    /// The fields are key, and if need be ran, status, body, content_type, host and user
    records: PathBuf,
    /// The output of `ledger list --json` from before the records were exported. Only its payments can be freed.
    /// That needs --count, unless the records are one JSON array or end in psql's count of rows
    #[arg(long, value_name = "LIST", conflicts_with = "rest_did_not_run")]
    list: Option<PathBuf>,
    /// As --list, and its payments that the records lack did not run
    #[arg(long, value_name = "LIST")]
    rest_did_not_run: Option<PathBuf>,
    /// How many records the backend counts for this export. If the file has another number, nothing is changed
    #[arg(long, value_name = "RECORDS")]
    count: Option<u64>,
    /// Error statuses that no route has in its `refused_statuses`, such as 402,422. A record with any other error
    /// status may be of an earlier attempt, and settles nothing
    #[arg(long, value_name = "STATUSES", value_delimiter = ',')]
    final_status: Vec<u16>,
    /// The one host that the records are about, if they have no `host` column. Other hosts' doubts are left alone
    #[arg(long)]
    host: Option<String>,
    /// State that the edge with this ID was dead before the doubts were listed, and so was any snapshot of it. An edge
    /// logs its ID as it starts. May be repeated
    #[arg(long, alias = "destroyed-edge", value_name = "ID", value_parser = parse_id)]
    dead_edge: Vec<u64>,
    #[arg(long, hide = true, value_parser = refuse_machine)]
    destroyed_machine: Option<String>,
    /// Say what would be done, and change nothing
    #[arg(long)]
    dry_run: bool,
}

/// What is known of an export as a whole.
struct Export<'a> {
    listing: Option<Listing>,
    spelling: Option<Spelling<'a>>,
    is_whole: bool,
    /// Unknown for a pipe.
    written_at: Option<SystemTime>,
}

pub(super) async fn run(args: &Args, operator: &mut Operator, json: bool) -> Result<ExitCode> {
    eprintln!("Ledger: {}", operator.name());
    let mut doubts = operator.list().await?;
    doubts.retain(|claim| claim.state != State::Running);
    let host = args.host.as_deref().map(host_name);
    doubts.retain(|claim| host.as_ref().is_none_or(|host| host == claim.key.host()));
    // Both files are read whole first, so that a bad line changes nothing.
    let mut spelling = args.listed().map(|_| Spelling::new(&doubts)).transpose()?;
    let (evidence, extent) = evidence::gather(&args.records, &doubts, spelling.as_mut(), operator).await?;
    let export = args.export(&extent, spelling)?;
    let has_gaps = operator.has_gaps().await?;

    let (mut settled, mut refused) = (0, 0);
    for (claim, evidence) in doubts.iter().zip(evidence) {
        let (lacks_scope, adds_a_user) = (evidence.lacks_scope(), evidence.adds_a_user);
        let Some(mut resolution) = args.decide(claim, evidence.weigh(), &export) else { continue };
        if resolution.is_ok() && lacks_scope {
            if operator.is_used_elsewhere(&claim.key).await? {
                resolution = Err(USED_ELSEWHERE.into());
            } else if adds_a_user {
                resolution = Err(ADDS_A_USER.into());
            } else if has_gaps && host.is_none() {
                resolution = Err(NAMES_NO_HOST.into());
            }
        }
        let ran = !matches!(resolution, Ok(Resolution::DidNotRun { .. }));
        let result = match resolution {
            Ok(resolution) if args.dry_run => claim.allows(&resolution).map_err(|error| error.to_string()),
            Ok(resolution) => match operator.resolve(claim, resolution).await {
                Err(ResolveError::Ledger(error)) if error != larkwire_ledger::Error::Superseded => {
                    return Err(may_have_settled(claim, error));
                }
                result => result.map_err(|error| error.to_string()),
            },
            Err(why) => Err(why),
        };
        let (key, mut line) = (escaped(claim.key.text()), claim_json(claim));
        let words = match &result {
            Ok(()) => format!("{key}  {}", if ran { "ran" } else { "did not run" }),
            Err(why) => format!("{key}  stays in doubt: {}", why.replace(char::is_control, " ")),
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
    fn listed(&self) -> Option<&Path> {
        self.list.as_deref().or(self.rest_did_not_run.as_deref())
    }

    fn export<'a>(&self, extent: &Extent, spelling: Option<Spelling<'a>>) -> Result<Export<'a>> {
        let (name, rows) = (self.records.display(), extent.rows);
        match self.count {
            Some(count) => {
                ensure!(rows == count, "{name} holds {rows} records, and not {count}; export it again")
            }
            None => ensure!(
                rows > 0 || self.rest_did_not_run.is_none(),
                "{name} holds no record, as after an export that failed; if the backend has none, add --count 0"
            ),
        }
        let file = self.records.metadata().ok().filter(std::fs::Metadata::is_file);
        Ok(Export {
            listing: self.listed().map(Listing::read).transpose()?,
            spelling,
            is_whole: extent.is_closed || self.count.is_some(),
            written_at: file.and_then(|file| file.modified().ok()),
        })
    }

    /// How to settle a doubt, or why it stays. `None` if neither file speaks of it.
    fn decide(
        &self,
        claim: &Unsettled,
        finding: Finding,
        export: &Export<'_>,
    ) -> Option<Result<Resolution, String>> {
        let is_dead = self.dead_edge.contains(&claim.claimant.id());
        let had_ended = export.listing.as_ref().is_some_and(|it| it.had_ended(claim, is_dead));
        let why = match finding {
            Finding::Ran(Resolution::Ran(Response { status, .. }) | Resolution::RanUnstored(status))
                if status >= FIRST_ERROR && !self.final_status.contains(&status) =>
            {
                "its record has an error status, so it may be of an earlier attempt; if no route has that status in \
                 refused_statuses, name it with --final-status"
            }
            Finding::Ran(outcome) => return Some(Ok(outcome)),
            Finding::Unclear(why) => why,
            Finding::Lacking if self.rest_did_not_run.is_none() || !had_ended => return None,
            _ if export.listing.is_none() => {
                "a record does not say which attempt did not run; give --list, from before the export"
            }
            _ if !had_ended => {
                "this attempt had not ended when the doubts were listed; list and export again"
            }
            _ if export.written_at.is_some_and(|at| at + FILE_TIME_STEP < claim.claimed_at) => {
                "the file of records is older than this attempt; export it again"
            }
            // A record that did not run may be of an earlier attempt, with this one's cut off.
            _ if !export.is_whole => {
                "no record says that it ran, but nothing shows that they are whole; give the backend's own count with --count"
            }
            Finding::DidNotRun | Finding::Lacking => {
                let objection = export.spelling.as_ref().and_then(|it| it.objection(&claim.key));
                let dead_edge = is_dead.then(|| claim.claimant.id());
                return Some(objection.map_or(Ok(Resolution::DidNotRun { dead_edge }), Err));
            }
        };
        Some(Err(why.into()))
    }
}
