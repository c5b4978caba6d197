//! Refuses an operator's word that an edge is dead, if that edge is a process on this very machine.

use std::fs;
use std::time::{Duration, SystemTime};

use larkwire_ledger::operator::{Claimant, Resolution, Unsettled};

/// The unit of times in `/proc`, which proc_pid_stat(5) calls a clock tick.
const TICK: Duration = Duration::from_millis(10);

pub(super) fn check_is_dead(claim: &Unsettled, resolution: &Resolution) -> Result<(), String> {
    let edge = &claim.claimant;
    let is_called_dead = *resolution == Resolution::DidNotRun { dead_edge: Some(edge.id()) };
    if !is_called_dead || edge.machine != Claimant::this_process().machine {
        return Ok(());
    }
    // A process that started after the claim has only been given the same number.
    match start_of_larkwire(edge.pid) {
        Some(start) if start <= claim.claimed_at + 2 * TICK => Err(format!(
            "its edge is not dead: process {} still lives on this machine, and may send the payment; end it first",
            edge.pid
        )),
        _ => Ok(()),
    }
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
