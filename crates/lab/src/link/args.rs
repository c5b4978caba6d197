//! The command-line flags that describe a link.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use clap::{Args, FromArgMatches, value_parser};

use super::spec::RADIO_QUEUE_BYTES;
use super::{Direction, LinkSpec, LossRuns, Outage, Policer, Radio, RateChange, Rates, Trace, Tunnels};

/// The flags that describe a link. Without `--link`, they change `clean`.
#[derive(Debug, Clone, Default, PartialEq, Args)]
#[command(next_help_heading = "Link", about = None, long_about = None)]
pub struct LinkArgs {
    /// A named link, which the other flags change
    #[arg(long, value_name = "NAME")]
    pub link: Option<Preset>,
    /// Round trip with empty queues
    #[arg(long, value_name = "MS", value_parser = millis)]
    pub rtt_ms: Option<Duration>,
    /// The most that each direction adds at random
    #[arg(long, value_name = "MS", value_parser = millis)]
    pub jitter_ms: Option<Duration>,
    /// Packets lost each way
    #[arg(long, value_name = "PERCENT", value_parser = percent)]
    pub loss_percent: Option<f64>,
    /// Lose packets in runs of this mean length; 1 makes losses independent
    #[arg(long, value_name = "N", value_parser = run_length, conflicts_with = "fade_ms")]
    pub mean_burst_packets: Option<f64>,
    /// Lose packets in fades of this mean length
    #[arg(long, value_name = "MS", value_parser = fade)]
    pub fade_ms: Option<Duration>,
    /// Packets held 15 ms longer
    #[arg(long, value_name = "PERCENT", value_parser = percent)]
    pub reorder_percent: Option<f64>,
    /// Packets that arrive twice
    #[arg(long, value_name = "PERCENT", value_parser = percent)]
    pub duplicate_percent: Option<f64>,
    /// Rate from the phone
    #[arg(long, value_name = "KBIT", value_parser = value_parser!(u32).range(1..))]
    pub up_kbit: Option<u32>,
    /// Rate to the phone
    #[arg(long, value_name = "KBIT", value_parser = value_parser!(u32).range(1..))]
    pub down_kbit: Option<u32>,
    /// What each queue holds, as time at the link's rate
    #[arg(long, value_name = "MS", value_parser = millis)]
    pub queue_ms: Option<Duration>,
    /// Replace the rate from the phone with a recorded link, in Mahimahi's format, plain or xz
    #[arg(long, value_name = "FILE", value_parser = trace)]
    pub up_trace: Option<Arc<Trace>>,
    /// The same to the phone
    #[arg(long, value_name = "FILE", value_parser = trace)]
    pub down_trace: Option<Arc<Trace>>,
    /// Replace both rates with traces of this kind, drawn from the seed
    #[arg(long, value_name = "KIND")]
    pub radio: Option<Radio>,
    /// What each queue holds, in thousands of bytes [default with a trace: 1000]
    #[arg(long, value_name = "N")]
    pub queue_kb: Option<u32>,
    /// A packet that finds the uplink idle waits from half of this to all of it
    #[arg(long, value_name = "MS", value_parser = millis)]
    pub grant_ms: Option<Duration>,
    /// Deliver in batches, this far apart
    #[arg(long, value_name = "MS", value_parser = millis)]
    pub batch_ms: Option<Duration>,
    /// Packets that the link layer sends again, which holds up all behind them
    #[arg(long, value_name = "PERCENT", value_parser = percent)]
    pub retry_percent: Option<f64>,
    /// How long that takes [default: 8]
    #[arg(long, value_name = "MS", value_parser = millis)]
    pub retry_ms: Option<Duration>,
    /// Lose everything for a while; may be repeated
    #[arg(long, value_name = "AT_MS:FOR_MS", value_parser = outage)]
    pub outage: Vec<Outage>,
    /// Give each phone an outage of its own in every period, of up to twice that mean length
    #[arg(long, value_name = "PERIOD_MS:MEAN_MS", value_parser = tunnels)]
    pub tunnels: Option<Tunnels>,
    /// Change both rates at a given time; may be repeated
    #[arg(long, value_name = "AT_MS:UP_KBIT:DOWN_KBIT", value_parser = rate_change)]
    pub rate_change: Vec<RateChange>,
    /// Drop what exceeds these rates, without queueing it
    #[arg(long, value_name = "UP_KBIT:DOWN_KBIT:BURST_BYTES", value_parser = policer)]
    pub policer: Option<Policer>,
    /// Give each phone a second, metered network, with these flags
    #[arg(long, value_name = "'FLAGS'", value_parser = second_link, allow_hyphen_values = true)]
    pub second_link: Option<Arc<LinkArgs>>,
    /// Decides every random event [default: 1]
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
}

/// The named links.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Preset {
    /// 120 ms, 1.5 Mbit/s up and 8 down, no loss
    Clean,
    /// The same with 8% loss in runs of 2 packets
    City,
    /// The same with 8% loss in fades of 30 ms
    Fading,
    /// `city` with up to 40 ms of jitter each way
    Jittery,
    /// `city` with a round trip of 350 ms
    Distant,
    /// 300 ms, 0.4 Mbit/s up and 2 down, 5% loss in runs of 4 packets
    Rural,
}

impl LinkArgs {
    /// The link that the flags describe: `clean` if there are none.
    pub fn spec(&self) -> LinkSpec {
        let base = self.link.unwrap_or(Preset::Clean).spec();
        let share = |percent: Option<f64>, base| percent.map_or(base, |percent| percent / 100.0);
        let runs = self.fade_ms.map(LossRuns::Fades).or(self.mean_burst_packets.map(LossRuns::Packets));
        let mut rate_changes = self.rate_change.clone();
        rate_changes.sort_by_key(|change| change.at);
        let seed = self.seed.unwrap_or(base.seed);
        let drawn = |direction| self.radio.map(|radio| Arc::new(radio.trace(direction, seed)));
        let up_trace = self.up_trace.clone().or_else(|| drawn(Direction::Up));
        let down_trace = self.down_trace.clone().or_else(|| drawn(Direction::Down));
        let deep = (up_trace.is_some() || down_trace.is_some()) && self.queue_ms.is_none();
        // With the first one's seed, two radios of one kind would be the same radio.
        let second = self
            .second_link
            .as_deref()
            .map(|second| Self { seed: second.seed.or(Some(!seed)), ..second.clone() });
        LinkSpec {
            rtt: self.rtt_ms.unwrap_or(base.rtt),
            jitter: self.jitter_ms.unwrap_or(base.jitter),
            loss: share(self.loss_percent, base.loss),
            loss_runs: runs.unwrap_or(base.loss_runs),
            reorder: share(self.reorder_percent, base.reorder),
            duplicate: share(self.duplicate_percent, base.duplicate),
            rates: Rates {
                up_kbit: self.up_kbit.unwrap_or(base.rates.up_kbit),
                down_kbit: self.down_kbit.unwrap_or(base.rates.down_kbit),
            },
            rate_changes,
            up_trace,
            down_trace,
            queue: self.queue_ms.unwrap_or(base.queue),
            queue_bytes: self.queue_kb.map(|kb| u64::from(kb) * 1000).or(deep.then_some(RADIO_QUEUE_BYTES)),
            grant: self.grant_ms.unwrap_or(base.grant),
            batch: self.batch_ms.unwrap_or(base.batch),
            retry: share(self.retry_percent, base.retry),
            retry_delay: self.retry_ms.unwrap_or(base.retry_delay),
            policer: self.policer,
            outages: self.outage.clone(),
            tunnels: self.tunnels,
            second: second.map(|second| Arc::new(second.spec())),
            seed,
        }
    }

    /// The link, or `None` if no flag asks for one. A seed alone does not.
    pub fn spec_if_given(&self) -> Option<LinkSpec> {
        (*self != Self { seed: self.seed, ..Self::default() }).then(|| self.spec())
    }
}

impl Preset {
    /// The link of this name.
    pub fn spec(self) -> LinkSpec {
        match self {
            Self::Clean => LinkSpec::clean(),
            Self::City => LinkSpec::city(),
            Self::Fading => LinkSpec::fading(),
            Self::Jittery => LinkSpec::jittery(),
            Self::Distant => LinkSpec::distant(),
            Self::Rural => LinkSpec::rural(),
        }
    }
}

fn number(text: &str, range: std::ops::RangeInclusive<f64>) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| range.contains(number));
    number.ok_or_else(|| format!("expected a number from {} to {}", range.start(), range.end()))
}

fn millis(text: &str) -> Result<Duration, String> {
    number(text, 0.0..=1e9).map(|ms| Duration::from_secs_f64(ms / 1e3))
}

fn trace(path: &str) -> Result<Arc<Trace>, String> {
    Trace::read(Path::new(path)).map(Arc::new).map_err(|error| format!("{error:#}"))
}

fn fade(text: &str) -> Result<Duration, String> {
    number(text, 0.001..=1e9).and(millis(text))
}

fn percent(text: &str) -> Result<f64, String> {
    number(text, 0.0..=100.0)
}

fn run_length(text: &str) -> Result<f64, String> {
    number(text, 1.0..=1e9)
}

fn whole_numbers<const N: usize>(text: &str) -> Result<[u32; N], String> {
    let numbers: Option<Vec<u32>> = text.split(':').map(|part| part.parse().ok()).collect();
    numbers.and_then(|all| all.try_into().ok()).ok_or(format!("expected {N} whole numbers joined by colons"))
}

fn rates(up_kbit: u32, down_kbit: u32) -> Result<Rates, String> {
    if up_kbit == 0 || down_kbit == 0 {
        return Err("a rate must be at least 1 kbit/s; to cut the link, use --outage".into());
    }
    Ok(Rates { up_kbit, down_kbit })
}

fn outage(text: &str) -> Result<Outage, String> {
    let [at, length] = whole_numbers(text)?.map(|ms| Duration::from_millis(ms.into()));
    Ok(Outage { at, length })
}

fn second_link(text: &str) -> Result<Arc<LinkArgs>, String> {
    let words = shlex::split(text).ok_or("a quote is not closed")?;
    let command = LinkArgs::augment_args(clap::Command::new("").no_binary_name(true).disable_help_flag(true));
    let parsed = command.try_get_matches_from(words).and_then(|matches| LinkArgs::from_arg_matches(&matches));
    let link = parsed.map_err(|error| {
        let message = error.to_string();
        message.lines().next().unwrap_or_default().trim_start_matches("error: ").to_owned()
    })?;
    if link.second_link.is_some() {
        return Err("a phone has at most two networks".into());
    }
    Ok(Arc::new(link))
}

fn tunnels(text: &str) -> Result<Tunnels, String> {
    let [period, mean_length] = whole_numbers(text)?.map(|ms| Duration::from_millis(ms.into()));
    if mean_length.is_zero() || period < 2 * mean_length {
        return Err("the mean length must be above 0, and at most half of the period".into());
    }
    Ok(Tunnels { period, mean_length })
}

fn rate_change(text: &str) -> Result<RateChange, String> {
    let [at, up, down] = whole_numbers(text)?;
    Ok(RateChange { at: Duration::from_millis(at.into()), rates: rates(up, down)? })
}

fn policer(text: &str) -> Result<Policer, String> {
    let [up, down, burst_bytes] = whole_numbers(text)?;
    if burst_bytes < 1_500 {
        return Err("the burst must hold a whole packet: 1500 bytes or more".into());
    }
    Ok(Policer { rates: rates(up, down)?, burst_bytes })
}
