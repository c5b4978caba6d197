//! The CPU and memory that each kind of process takes, from Linux's /proc.

use std::collections::HashMap;
use std::fs;
use std::time::Instant;

use serde::Serialize;

/// Linux gives times in /proc in these, on every machine that Rust runs on.
const TICKS_PER_SECOND: f64 = 100.0;

/// What one kind of process took over some time.
#[derive(Clone, Debug, Serialize)]
pub struct Usage {
    /// The kind.
    pub part: &'static str,
    /// How many there were at the end.
    pub processes: usize,
    /// How many cores they kept busy, with the kernel's work for them.
    pub cores: f64,
    /// The same for the busiest one.
    pub busiest_cores: f64,
    /// Their own memory and page tables at the end. It leaves out programs and PostgreSQL's shared buffers.
    pub memory_mib: f64,
    /// The same for the largest one.
    pub largest_mib: f64,
}

/// The process IDs of each kind.
pub(super) type Census = Vec<(&'static str, Vec<u32>)>;

pub(super) struct Meter {
    began: Instant,
    ticks: HashMap<u32, u64>,
}

impl Meter {
    pub(super) fn start(census: &Census) -> Self {
        let ids = census.iter().flat_map(|(_, ids)| ids);
        Self { began: Instant::now(), ticks: ids.filter_map(|&id| Some((id, ticks(id)?))).collect() }
    }

    pub(super) fn read(&self, census: &Census) -> Vec<Usage> {
        let seconds = self.began.elapsed().as_secs_f64();
        let cores_of = |&id: &u32| {
            let used = ticks(id)?.saturating_sub(self.ticks.get(&id).copied().unwrap_or(0));
            Some(used as f64 / TICKS_PER_SECOND / seconds)
        };
        let usage = |(part, ids): &(&'static str, Vec<u32>)| {
            let cores: Vec<_> = ids.iter().filter_map(cores_of).collect();
            let memory: Vec<_> = ids.iter().filter_map(|&id| memory_mib(id)).collect();
            Usage {
                part,
                processes: ids.len(),
                cores: cores.iter().sum(),
                busiest_cores: cores.into_iter().fold(0.0, f64::max),
                memory_mib: memory.iter().sum(),
                largest_mib: memory.into_iter().fold(0.0, f64::max),
            }
        };
        census.iter().filter(|(_, ids)| !ids.is_empty()).map(usage).collect()
    }
}

/// Its time in user and kernel mode, with that of the children that it has waited for.
fn ticks(id: u32) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{id}/stat")).ok()?;
    let after_name = stat.rsplit_once(')')?.1;
    after_name.split_whitespace().skip(11).take(4).map(|field| field.parse::<u64>().ok()).sum()
}

fn memory_mib(id: u32) -> Option<f64> {
    let status = fs::read_to_string(format!("/proc/{id}/status")).ok()?;
    let kib = |name| status.split_once(name)?.1.split_whitespace().next()?.parse::<f64>().ok();
    Some((kib("RssAnon:")? + kib("VmPTE:")?) / 1024.0)
}

/// The time that this process's cores have had, whoever used it.
pub(super) struct CoreTime {
    idle: u64,
    all: u64,
}

impl CoreTime {
    pub(super) fn now() -> anyhow::Result<Self> {
        let status = fs::read_to_string("/proc/self/status")?;
        let list =
            status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap_or_default();
        let mut names = Vec::new();
        for range in list.trim().split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            names.extend((first.parse::<u32>()?..=last.parse()?).map(|core| format!("cpu{core} ")));
        }
        let mut time = Self { idle: 0, all: 0 };
        let stat = fs::read_to_string("/proc/stat")?;
        for line in stat.lines().filter(|line| names.iter().any(|name| line.starts_with(name))) {
            // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
            for (column, ticks) in line.split_whitespace().skip(1).take(8).enumerate() {
                let ticks: u64 = ticks.parse()?;
                time.all += ticks;
                time.idle += if matches!(column, 3 | 4) { ticks } else { 0 };
            }
        }
        Ok(time)
    }

    /// How busy they have been since, in percent.
    pub(super) fn busy_since(&self) -> anyhow::Result<f64> {
        let now = Self::now()?;
        Ok(100.0
            - 100.0 * now.idle.saturating_sub(self.idle) as f64
                / now.all.saturating_sub(self.all).max(1) as f64)
    }
}
