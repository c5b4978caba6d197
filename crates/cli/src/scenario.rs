//! The flags that describe a run of phones, and what becomes of its report.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use larkwire_lab::link::{LinkArgs, LinkSpec, SecondLinkUse};
use larkwire_lab::report::Report;
use larkwire_lab::workload::{Apps, Generator, Kind, Share, Workload};

use crate::{process, values};

#[derive(clap::Args)]
pub(crate) struct Scenario {
    /// Replay this file, which has one JSON request a line
    #[arg(long, value_name = "FILE", conflicts_with = "kind")]
    workload: Option<PathBuf>,
    /// The built-in workload to run when no file is given
    #[arg(long, default_value = "rush-hour")]
    kind: Kind,
    /// The apps of `--kind trips` [default: tuning]
    #[arg(long, conflicts_with = "workload")]
    apps: Option<Apps>,
    /// How many phones [default: 100, or all of a file's]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    phones: Option<u32>,
    /// Run only this share of those phones, such as 1/4. Give every share the same --seed
    #[arg(long, value_name = "I/N")]
    share: Option<Share>,
    /// For how long they start requests [default: 40, 120 for trips, or all of a file]
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u32).range(1..))]
    seconds: Option<u32>,
    /// Scale the built-in workload's rate of everything but payments
    #[arg(long, value_name = "PERCENT", default_value = "100", conflicts_with = "workload")]
    rate_percent: NonZeroU32,
    /// Scale its tiles
    #[arg(long, value_name = "PERCENT", default_value = "100", conflicts_with = "workload")]
    tile_percent: u16,
    /// Ask for only this share of the tiles
    #[arg(long, value_name = "PERCENT", default_value = "100", value_parser = clap::value_parser!(u8).range(..=100))]
    tiles_kept_percent: u8,
    /// The mean time between one phone's payments in rush hour
    #[arg(long, value_name = "MS", default_value = "30000", conflicts_with = "workload")]
    payment_gap_ms: NonZeroU32,
    /// Have its phones begin one after another over this time, so that the load rises evenly
    #[arg(long, value_name = "S", default_value_t = 0, conflicts_with = "workload")]
    ramp_seconds: u16,
    /// Leave out the `priority` header, as most apps do
    #[arg(long)]
    no_priority: bool,
    /// Have every app of `--kind trips` send it
    #[arg(long, conflicts_with_all = ["no_priority", "workload"])]
    priority: bool,
    /// Turn compact blocks and repair off
    #[arg(long)]
    pub(crate) standard: bool,
    /// Swap per-request and per-trace IDs for minted ones
    #[arg(long)]
    pub(crate) mint_ids: bool,
    /// Connect with the first request, and not during 5 s before it
    #[arg(long)]
    pub(crate) cold: bool,
    /// What phones do with their second network [default: when-late, given --second-link]
    #[arg(long, value_name = "USE")]
    second_path: Option<SecondLinkUse>,
    /// Take tiles and other bulk responses over both networks at once
    #[arg(long)]
    pub(crate) bulk_on_both: bool,
    #[command(flatten)]
    pub(crate) link: LinkArgs,
}

#[derive(clap::Args)]
pub(crate) struct Output {
    /// Print the report as one JSON object
    #[arg(long)]
    pub(crate) json: bool,
    /// Also write it as a self-contained web page
    #[arg(long, value_name = "FILE", value_parser = values::output_file)]
    html: Option<PathBuf>,
}

impl Scenario {
    /// What phones on `link` do with a second network. With no link at all, a relay may play both networks.
    pub(crate) fn second_link(&self, link: Option<&LinkSpec>) -> anyhow::Result<Option<SecondLinkUse>> {
        let usage = match (link.map(|link| link.second.is_some()), self.second_path) {
            (Some(true), choice) => Some(choice.unwrap_or_default()),
            (Some(false), Some(_)) | (None, Some(SecondLinkUse::Handover)) => {
                anyhow::bail!("--second-path needs a second network, such as --second-link='--link city'")
            }
            (_, choice) => choice,
        };
        anyhow::ensure!(
            !self.bulk_on_both || usage.and_then(SecondLinkUse::second_path).is_some(),
            "--bulk-on-both needs a path on each of two networks, as with --second-link='--link city'"
        );
        Ok(usage)
    }

    pub(crate) fn workload(&self) -> anyhow::Result<Workload> {
        self.workload_from(self.link.spec().seed)
    }

    /// The workload, with `seed` deciding a built-in one.
    pub(crate) fn workload_from(&self, seed: u64) -> anyhow::Result<Workload> {
        let duration = self.seconds.map(|seconds| Duration::from_secs(seconds.into()));
        let is_trips = self.kind == Kind::Trips;
        anyhow::ensure!(
            is_trips || (self.apps.is_none() && !self.priority),
            "--apps and --priority need --kind trips"
        );
        let workload = match &self.workload {
            Some(path) => Workload::read(path)?
                .first_phones(self.phones.map_or(usize::MAX, |phones| phones as usize))
                .until(duration.unwrap_or(Duration::MAX)),
            None => Workload::generated(Generator {
                kind: self.kind,
                phones: self.phones.unwrap_or(100),
                duration: duration.unwrap_or(Duration::from_secs(if is_trips { 120 } else { 40 })),
                seed,
                rate: f64::from(self.rate_percent.get()) / 100.0,
                payment_gap: Duration::from_millis(self.payment_gap_ms.get().into()),
                tile_percent: self.tile_percent,
                ramp: Duration::from_secs(self.ramp_seconds.into()),
                apps: self.apps.unwrap_or(Apps::Tuning),
                all_mark_priority: self.priority,
            }),
        };
        let workload =
            workload.share(self.share.unwrap_or(Share::ALL)).with_fewer_tiles(self.tiles_kept_percent);
        Ok(if self.no_priority { workload.without_priority() } else { workload })
    }
}

impl Output {
    /// Prints the report. A request may fail on a bad link, but a wrong or unfinished one fails the run.
    pub(crate) fn show(&self, report: &Report) -> anyhow::Result<ExitCode> {
        self.show_beside(report, None)
    }

    /// The same, with another report under a key of its own in the JSON.
    pub(crate) fn show_beside(
        &self,
        report: &Report,
        other: Option<(&str, &Report)>,
    ) -> anyhow::Result<ExitCode> {
        let text = match (self.json, other) {
            (false, _) => report.to_string(),
            (true, None) => report.to_json(),
            (true, Some((key, other))) => {
                let mut json = serde_json::to_value(report)?;
                json[key] = serde_json::to_value(other)?;
                json.to_string()
            }
        };
        process::print(text + "\n")?;
        if let Some(path) = &self.html {
            let page = report.to_html("Larkwire");
            std::fs::write(path, page).with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(if report.wrong + report.unfinished == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}
