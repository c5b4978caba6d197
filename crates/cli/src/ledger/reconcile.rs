//! `larkwire ledger reconcile`: settles every payment in doubt that a backend's records speak of.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use larkwire_ledger::operator::{Operator, Resolution, ResolveError, State};
use serde_json::json;

use super::doubts::{
    claim_json, escaped, host_name, may_have_settled, parse_id, refuse_machine, tell_of_shards_out_of_reach,
};
use super::evidence::{Finding, Inquiry};
use super::export::{self, LastLine};
use super::freeing::objection;
use super::records::Record;
use crate::process;

#[derive(clap::Args)]
#[command(
    after_help = "Exits with 1 if a payment that the records speak of could not be settled, or a shard is out of reach."
)]
pub(super) struct Args {
    /// The backend's records, or - for standard input: CSV with a heading, or JSON objects. The fields are attempt or key,
    /// ran, and if need be status, body, content_type, host and user. Only a record that names its attempt frees a key
    records: PathBuf,
    /// The one host that the records are about, if they have no `host` column. Other hosts' doubts are left alone
    #[arg(long)]
    host: Option<String>,
    /// State that the edge with this ID is dead, and so is any snapshot of it. An edge logs its ID as it starts. May be
    /// repeated
    #[arg(long, alias = "destroyed-edge", value_name = "ID", value_parser = parse_id)]
    dead_edge: Vec<u64>,
    #[arg(long, hide = true, value_parser = refuse_machine)]
    destroyed_machine: Option<String>,
    /// Say what would be done, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[arg(long, hide = true, num_args = 0..=1, default_missing_value = "", value_parser = refuse_inference)]
    #[arg(aliases = ["count", "has-every-attempt", "final-status", "rest-did-not-run"])]
    list: Option<String>,
    #[arg(long, hide = true, num_args = 0, default_missing_value = "", value_parser = refuse_bare_keys)]
    all_ran: Option<String>,
}

pub(super) async fn run(args: &Args, location: &str, json: bool) -> Result<ExitCode> {
    let mut operator = Operator::open_in_reach(location).await?;
    eprintln!("Ledger: {}", operator.name());
    let is_whole = tell_of_shards_out_of_reach(&operator);
    let mut doubts = operator.list().await?;
    doubts.retain(|claim| claim.state != State::Running);
    let host = args.host.as_deref().map(host_name);
    doubts.retain(|claim| host.as_ref().is_none_or(|host| host == claim.key.host()));

    // The file is read whole first, so that a bad line changes nothing.
    let mut inquiry = Inquiry::new(&doubts);
    let mut first_has_ran = None;
    export::read(&args.records, LastLine::MustEnd, |row| {
        let has_ran = row.field("ran")?.is_some();
        ensure!(
            *first_has_ran.get_or_insert(has_ran) == has_ran,
            "only some of the records have `ran`; export it in each, also where it is false"
        );
        inquiry.hear(&Record::new(row, host.as_deref())?);
        Ok(())
    })?;

    let mut settled = 0;
    let mut refused = 0;
    for (claim, finding) in doubts.iter().zip(inquiry.findings()) {
        let resolution = match finding {
            Finding::Lacking => continue,
            Finding::Unclear(why) => Err(why.to_owned()),
            Finding::Ran(outcome) => Ok(outcome),
            Finding::DidNotRun => {
                let edge = claim.claimant.id();
                // A list of dead edges says nothing of the others that have held a claim. Those of an old one have all ended.
                let is_dead = args.dead_edge.contains(&edge) && (!claim.reclaimed || claim.is_old);
                let resolution = Resolution::DidNotRun { dead_edge: is_dead.then_some(edge) };
                objection(&mut operator, claim, &resolution).await?.map_or(Ok(resolution), Err)
            }
        };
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
    Ok(if refused == 0 && is_whole { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn refuse_inference(_: &str) -> Result<String, &'static str> {
    Err(
        "a record now frees or fails only the attempt that it names; export each request's `larkwire-attempt` as \
         `attempt`, and leave out --list, --count, --has-every-attempt and --final-status",
    )
}

fn refuse_bare_keys(_: &str) -> Result<String, &'static str> {
    Err(
        "export `ran` in each record; to keep paid keys from running again after a loss, use `larkwire ledger import`",
    )
}
