//! What a command can see for itself to stand against freeing a key.

use std::fs;
use std::time::{Duration, SystemTime};

use larkwire_ledger::operator::{Claimant, Operator, Resolution, Unsettled};

/// The unit of times in `/proc`, which proc_pid_stat(5) calls a clock tick.
const TICK: Duration = Duration::from_millis(10);

const IMPORTED: &str = "its key has been imported as one that may have been paid, so no retry can run it; if it was not \
                        paid, settle it with `resolve --ran --status 402`, so that the app pays with a new key";

/// Why the claim cannot have that resolution, if there is a reason.
pub(super) async fn objection(
    operator: &mut Operator,
    claim: &Unsettled,
    resolution: &Resolution,
) -> Result<Option<String>, larkwire_ledger::Error> {
    let Resolution::DidNotRun { dead_edge } = resolution else { return Ok(None) };
    if *dead_edge == Some(claim.claimant.id()) && lives_here(claim) {
        return Ok(Some(format!(
            "its edge is not dead: process {} still lives on this machine, and may send the payment; end it first",
            claim.claimant.pid
        )));
    }
    Ok(operator.is_imported(claim).await?.then(|| IMPORTED.into()))
}

/// A process that started after the claim has only been given the same number.
fn lives_here(claim: &Unsettled) -> bool {
    claim.claimant.machine == Claimant::this_process().machine
        && start_of_larkwire(claim.claimant.pid).is_some_and(|start| start <= claim.claimed_at + 2 * TICK)
}

/// When that process started, if it lives and is this program. Only Linux tells.
fn start_of_larkwire(pid: u32) -> Option<SystemTime> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let (name, fields) = stat.split_once(" (")?.1.rsplit_once(") ")?;
    if !name.starts_with("larkwire") || fields.starts_with(['Z', 'X']) {
        return None;
    }
    let ticks: u64 = fields.split(' ').nth(19)?.parse().ok()?;
    let now = SystemTime::now();
    let uptime: f64 = fs::read_to_string("/proc/uptime").ok()?.split(' ').next()?.parse().ok()?;
    Some(now - Duration::from_secs_f64(uptime) + TICK.mul_f64(ticks as f64))
}
