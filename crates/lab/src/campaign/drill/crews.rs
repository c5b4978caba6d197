//! A drill's phones: the crowd on whole trips, and a few in each city that each measure one thing.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::process::Stdio;

use anyhow::Context;
use futures_util::future::try_join_all;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use super::part::note_command;
use super::plan::{Plan, WAVES};
use super::world::{INSTANT_PATH, words};
use crate::history::Peak;
use crate::report::Report;
use crate::stage::{Process, Stage};
use crate::workload::SERVER_NAME;

/// The crew that keeps one connection at 5% loss, as the promise about header bytes supposes.
const REGULARS: &str = "regulars";
/// The crew that only launches, and so ends by itself.
const SCOUTS: &str = "scouts";
/// The phones are stopped long before that.
const ENDLESS: &str = "--seconds=86400";
/// Each act is given this long to recover, when the payers' timetables are written.
const RECOVERY_SECONDS: u64 = 150;
const SCOUTS_PER_CITY: u32 = 5;
const PAYMENT_GAP_MS: usize = 500;

pub(super) struct Crews {
    stage: Stage,
    seed: u64,
    /// How many shares of the crowd have begun.
    shares: u32,
    processes: Vec<(String, Process)>,
}

impl Crews {
    /// Starts all but the crowd.
    pub(super) fn start(plan: &Plan, stage: Stage) -> anyhow::Result<Self> {
        let Plan { phones, cities, link, .. } = plan;
        let mut crews = Self { stage, seed: plan.seed, shares: 0, processes: Vec::new() };
        let cities = u32::from(*cities);
        // The first number of each crew is in the first city.
        let first = |crew: u32| phones.next_multiple_of(cities) + crew * SCOUTS_PER_CITY * cities;
        let [scouts, drawn, own] = [SCOUTS, "payers-drawn-keys", "payers-own-keys"];
        crews.write(scouts, (0..SCOUTS_PER_CITY * cities).flat_map(|index| launch(first(0), index)))?;
        crews.write(drawn, payments(plan, first(1)))?;
        crews.write(own, payments(plan, first(2)))?;
        crews.add(scouts, &format!("--workload={scouts}.workload {link}"))?;
        crews.add(drawn, &format!("--workload={drawn}.workload --cold --client-keys"))?;
        crews.add(own, &format!("--workload={own}.workload --cold"))?;
        let rush_hour = "--link=city --loss-percent=5 --tile-percent=20 --rate-percent=50 --cold";
        crews.add(REGULARS, &format!("--phones={cities} {ENDLESS} {rush_hour}"))?;
        Ok(crews)
    }

    /// Starts more of the crowd, up to about `wanted` phones in all, and gives how many it now has.
    pub(super) fn grow(&mut self, plan: &Plan, wanted: u32) -> anyhow::Result<u32> {
        let Plan { phones, link, rate_percent, tiles_kept_percent, tile_percent, .. } = plan;
        let count = phones.div_ceil(plan.phones_per_process).max(2);
        let each = phones / count;
        while self.shares < (wanted / each).clamp(2, count) {
            self.shares += 1;
            let share = self.shares;
            let keys = if share % 10 == 2 { "" } else { "--client-keys=payments" };
            let flags = format!(
                "--kind=trips --phones={phones} --share={share}/{count} {ENDLESS} {link} --rate-percent={rate_percent} \
                --tiles-kept-percent={tiles_kept_percent} --tile-percent={tile_percent} {keys}"
            );
            self.add(&format!("crowd{share}"), &flags)?;
        }
        Ok(if self.shares == count { *phones } else { self.shares * each })
    }

    pub(super) fn ids(&self) -> Vec<u32> {
        self.processes.iter().filter_map(|(_, process)| process.id()).collect()
    }

    pub(super) fn check_alive(&mut self) -> anyhow::Result<()> {
        for (name, process) in &mut self.processes {
            if let Some(status) = process.status()?
                && !(status.success() && name == SCOUTS)
            {
                let log = std::fs::read_to_string(self.stage.file(format!("{name}.log")))?;
                anyhow::bail!("{name} ended unasked, with {status}: {}", log.trim());
            }
        }
        Ok(())
    }

    /// Has the phones finish their requests and send every payment again. Gives the regulars' header bytes.
    pub(super) async fn finish(&mut self) -> anyhow::Result<Peak> {
        self.processes
            .iter()
            .filter(|(_, process)| process.id().is_some())
            .try_for_each(|(_, process)| process.signal(Signal::SIGTERM))?;
        let stage = &self.stage;
        let finish = async |(name, process): &mut (String, Process)| {
            let text = process.rest_of_output().await?;
            std::fs::write(stage.file(format!("{name}.json")), &text)?;
            let report: Report =
                serde_json::from_str(&text).with_context(|| format!("{name} gave no report"))?;
            anyhow::Ok((name == REGULARS).then_some(report.header_bytes))
        };
        let reports = try_join_all(self.processes.iter_mut().map(finish)).await?;
        let bytes = reports.into_iter().flatten().next().context("the regulars did not run")?;
        let value = 100.0 * bytes.median as f64 / (bytes.raw_median as f64).max(1.0);
        Ok(Peak { of: "the median header at 5% loss, in % of its raw size".into(), value, limit: 10.0 })
    }

    fn add(&mut self, name: &str, flags: &str) -> anyhow::Result<()> {
        let seed = self.seed;
        let args = words(&format!(
            "fleet --map=map.json --ca=root.pem --server-name={SERVER_NAME} --threads=1 --sockets=128 --json \
            --history={name}.jsonl --audit --seed={seed} {flags}"
        ));
        note_command(&self.stage, &args)?;
        let mut command = self.stage.command(args);
        let log = File::create(self.stage.file(format!("{name}.log")))?;
        command.current_dir(self.stage.file("")).stdout(Stdio::piped()).stderr(log);
        self.processes.push((name.to_owned(), Process::start(&mut command)?));
        Ok(())
    }

    fn write(&self, name: &str, mut lines: impl Iterator<Item = Value>) -> anyhow::Result<()> {
        let mut file = BufWriter::new(File::create(self.stage.file(format!("{name}.workload")))?);
        lines.try_for_each(|line| writeln!(file, "{line}"))?;
        Ok(file.flush()?)
    }
}

/// A scout's first launch has one small read, and another 5 s later. Then its app restarts.
fn launch(first: u32, index: u32) -> [Value; 3] {
    [(0, Some("launch")), (5_000, None), (7_000, Some("restart"))].map(|(at_ms, start)| {
        let mut line = line(first + index, at_ms + u64::from(index % 100) * 20, "x-request-id");
        line["start"] = json!(start);
        line
    })
}

/// One phone in each city pays at a steady rate.
fn payments(plan: &Plan, first: u32) -> impl Iterator<Item = Value> {
    let each_act = u64::from(plan.act_seconds.max(plan.release_seconds))
        + u64::from(plan.rest_seconds)
        + RECOVERY_SECONDS;
    let end_ms = 1000 * (WAVES * u64::from(plan.warm_up_seconds) + (1 + plan.acts.len() as u64) * each_act);
    let cities = u32::from(plan.cities);
    (0..cities).flat_map(move |city| {
        let first_ms = u64::from(city) * PAYMENT_GAP_MS as u64 / u64::from(cities);
        (first_ms..end_ms).step_by(PAYMENT_GAP_MS).map(move |at_ms| {
            let mut line = line(first + city, at_ms, "idempotency-key");
            line["method"] = json!("POST");
            line["path"] = json!(INSTANT_PATH);
            line["class"] = json!("payment");
            line["request_bytes"] = json!(300);
            line
        })
    })
}

/// A small read, in which the header `unique` has a value of its own.
fn line(phone: u32, at_ms: u64, unique: &str) -> Value {
    json!({
        "phone": phone, "at_ms": at_ms, "method": "GET", "path": "/bytes/350", "class": "ride",
        "headers": [["authorization", format!("Bearer {phone}")], [unique, uuid::Uuid::new_v4().to_string()]],
        "request_bytes": 0, "response_bytes": 350,
    })
}
