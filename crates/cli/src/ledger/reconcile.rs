//! `larkwire ledger reconcile`: settles every payment in doubt that a backend's records speak of.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use larkwire_ledger::Response;
use larkwire_ledger::operator::{Operator, Resolution, ResolveError, State, Unsettled};
use serde_json::json;

use super::doubts::{claim_json, escaped, host_name, may_have_settled, parse_id, refuse_machine};
use super::evidence::{self, Finding, Gathered};
use super::export::{Extent, written_at};
use super::listing::Listing;
use super::records::SignOfRun;
use crate::process;

/// A route may have any status from here on in its `refused_statuses`, which the ledger does not record.
const FIRST_ERROR: u16 = 400;

const USED_ELSEWHERE: &str =
    "its key is also in use on another host or by another user; add `host` to the records";
const NAMES_NO_HOST: &str = "its record may be of another host's payment, which the ledger has expired or lost; add \
                             `host` to the records, or give --host if they are all of one host";
const ADDS_A_USER: &str = "an earlier release claimed its key for no user, so its record may be of a user's payment that \
                           has expired; export `user` only for payments on routes that had one";
const NOT_FOUND: &str = "it may have run, unless each of its records has a past `failed_at`, in seconds since 1970, and one is \
                         from after this attempt began; export the backend's own record of the failure, or look it up \
                         by hand and use `resolve`";
const FORWARDED_BEFORE: &str = "its key was forwarded before, so the failure may be an earlier attempt's; look this one up \
                                by hand and use `resolve`";
const MAY_LACK_A_NOTE: &str = "the ledger cannot tell that this was its key's only attempt, so the failure may be another \
                               attempt's; look this one up by hand and use `resolve`, or give --has-every-attempt if \
                               that is true of the records";
const MAY_LACK_A_RUN: &str = "its key may have run for another user, and the ledger cannot tell that it holds every such \
                              run; see that none was this payment under another login, and use `resolve`";

#[derive(clap::Args)]
#[command(after_help = "Exits with 1 if a payment that the records speak of could not be settled.")]
pub(super) struct Args {
    /// The backend's records, or - for standard input: a key on each line, a table with a heading, or JSON objects.
    /// The fields are key and ran, and if need be failed_at, status, body, content_type, host and user
    records: PathBuf,
    /// The output of `ledger list --json` from before the records were exported. Only its payments can be freed, each
    /// by a record with `ran` false and the backend's `failed_at`.
    /// That needs --count, unless the records are one JSON array or end in psql's count of rows
    #[arg(long, value_name = "LIST")]
    list: Option<PathBuf>,
    /// State that records with no `ran`, such as bare keys, are all of payments that ran
    #[arg(long, conflicts_with = "list")]
    all_ran: bool,
    #[arg(long, hide = true, value_parser = refuse_absence)]
    rest_did_not_run: Option<String>,
    /// How many records the backend counts for this export. If the file has another number, nothing is changed
    #[arg(long, value_name = "RECORDS")]
    count: Option<u64>,
    /// State that the backend writes a row before each attempt acts, and that the records have every such row of the
    /// keys that they name, ended or not. Otherwise a failure settles only what the ledger knows as a first attempt
    #[arg(long)]
    has_every_attempt: bool,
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

pub(super) async fn run(args: &Args, operator: &mut Operator, json: bool) -> Result<ExitCode> {
    eprintln!("Ledger: {}", operator.name());
    let mut doubts = operator.list().await?;
    doubts.retain(|claim| claim.state != State::Running);
    let host = args.host.as_deref().map(host_name);
    doubts.retain(|claim| host.as_ref().is_none_or(|host| host == claim.key.host()));
    // Both files are read whole first, so that a bad line changes nothing.
    let exported_at = written_at(&args.records);
    let Gathered { evidence, extent, stray } =
        evidence::gather(&args.records, host.as_deref(), &doubts, args.sign_of_run(), operator).await?;
    if let Some(count) = args.count {
        let name = args.records.display();
        ensure!(
            extent.rows == count,
            "{name} holds {} records, and not {count}; export it again",
            extent.rows
        );
    }
    let listing = args.list.as_deref().map(Listing::read).transpose()?;
    let flaw = args.flaw(exported_at, &extent, stray.as_deref());
    let has_gaps = operator.has_gaps().await?;

    let (mut settled, mut refused) = (0, 0);
    for (claim, evidence) in doubts.iter().zip(evidence) {
        let (lacks_scope, adds_a_user) = (evidence.lacks_scope(), evidence.adds_a_user);
        let may_have_run_for_another = evidence.may_have_run_for_another;
        let Some(mut resolution) = args.decide(claim, evidence.weigh(), listing.as_ref(), flaw.as_deref())
        else {
            continue;
        };
        if resolution.is_ok() && lacks_scope {
            if operator.is_used_elsewhere(&claim.key).await? {
                resolution = Err(USED_ELSEWHERE.into());
            } else if adds_a_user {
                resolution = Err(ADDS_A_USER.into());
            } else if has_gaps && host.is_none() {
                resolution = Err(NAMES_NO_HOST.into());
            }
        }
        // Only two machines' clocks would say which attempt a failure is of.
        if resolution.as_ref().is_ok_and(is_a_failure) {
            if operator.was_forwarded_before(claim).await? {
                resolution = Err(FORWARDED_BEFORE.into());
            } else if !args.has_every_attempt && !operator.has_every_note(claim).await? {
                resolution = Err(MAY_LACK_A_NOTE.into());
            }
        }
        // The other user's row may be of a later payment, in the place of a lost one that this handle made.
        if may_have_run_for_another
            && matches!(resolution, Ok(Resolution::DidNotRun { .. }))
            && !operator.has_every_note(claim).await?
        {
            resolution = Err(MAY_LACK_A_RUN.into());
        }
        let ran = !matches!(resolution, Ok(Resolution::DidNotRun { .. }));
        let result = match resolution {
            Ok(resolution) if args.dry_run => claim.allows(&resolution).map_err(|error| error.to_string()),
            Ok(resolution) => match operator.resolve(claim, resolution).await {
                Err(ResolveError::Ledger(error)) if error != larkwire_ledger::Error::Superseded => {
                    return Err(may_have_settled(claim.key.text(), claim.id(), error));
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

fn is_a_failure(resolution: &Resolution) -> bool {
    match resolution {
        Resolution::DidNotRun { .. } => true,
        Resolution::Ran(Response { status, .. }) | Resolution::RanUnstored(status) => *status >= FIRST_ERROR,
    }
}

impl Args {
    fn sign_of_run(&self) -> SignOfRun {
        match self {
            Self { list: Some(_), .. } => SignOfRun::Nothing,
            Self { all_ran: true, .. } => SignOfRun::OperatorsWord,
            Self { .. } => SignOfRun::Status,
        }
    }

    /// Why the export as a whole can free nothing.
    fn flaw(&self, exported_at: Option<SystemTime>, extent: &Extent, stray: Option<&[u8]>) -> Option<String> {
        let why = match (exported_at, self.list.as_deref().and_then(written_at)) {
            (None, _) | (_, None) => {
                "nothing shows how old a pipe's content is; give the list and the records as files"
            }
            (Some(exported), Some(listed)) if !is_after(exported, listed) => {
                "the file of records is older than the list, or as old; export it again"
            }
            // A record that did not run may be of an earlier attempt, with this one's cut off.
            _ if !extent.is_closed && self.count.is_none() => {
                "nothing shows that the records are whole; give the backend's own count with --count"
            }
            _ => {
                return Some(format!(
                    "the ledger does not hold {}, so the export may have changed its keys; export only the listed keys, \
                     exactly as they are listed",
                    escaped(stray?)
                ));
            }
        };
        Some(why.into())
    }

    /// How to settle a doubt, or why it stays. `None` if no record speaks of it.
    fn decide(
        &self,
        claim: &Unsettled,
        finding: Finding,
        listing: Option<&Listing>,
        flaw: Option<&str>,
    ) -> Option<Result<Resolution, String>> {
        let is_dead = self.dead_edge.contains(&claim.claimant.id());
        let had_ended = listing.is_some_and(|it| it.had_ended(claim, is_dead));
        let why = match finding {
            Finding::Ran(Resolution::Ran(Response { status, .. }) | Resolution::RanUnstored(status))
                if status >= FIRST_ERROR && !self.final_status.contains(&status) =>
            {
                "its record has an error status, so it may be of an earlier attempt; if no route has that status in \
                 refused_statuses, name it with --final-status"
            }
            Finding::Ran(outcome) => return Some(Ok(outcome)),
            Finding::Unclear(why) => why,
            Finding::Lacking => return None,
            _ if listing.is_none() => {
                "a record does not say which attempt did not run; give --list, from before the export"
            }
            _ if claim.state == State::EdgeSilent && !is_dead => {
                return Some(Err(ResolveError::NoProof(claim.claimant.clone()).to_string()));
            }
            _ if !had_ended => {
                "this attempt had not ended when the doubts were listed; list and export again"
            }
            Finding::NotFound => flaw.unwrap_or(NOT_FOUND),
            Finding::Failed => match flaw {
                Some(flaw) => flaw,
                None => {
                    return Some(Ok(Resolution::DidNotRun {
                        dead_edge: is_dead.then(|| claim.claimant.id()),
                    }));
                }
            },
        };
        Some(Err(why.into()))
    }
}

/// A file's time moves in steps of a few milliseconds, so a script's two files can have the same. On some file systems a step is seconds.
fn is_after(exported: SystemTime, listed: SystemTime) -> bool {
    let is_fine = listed.duration_since(UNIX_EPOCH).is_ok_and(|time| time.subsec_nanos() > 0);
    exported > listed || exported == listed && is_fine
}

fn refuse_absence(_: &str) -> Result<String, &'static str> {
    Err(
        "a key that a file lacks may have run; export the backend's records with `ran` and `failed_at`, and give --list",
    )
}
