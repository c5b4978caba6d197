//! A recorded link's capacity, in Mahimahi's format.

use std::io::Read;
use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, bail, ensure};

/// What may leave the queue at each of a trace's times.
pub(super) const SLOT_BYTES: f64 = 1500.0;
/// An hour at 400 Mbit/s.
const MAX_TEXT_BYTES: u64 = 1 << 30;
const XZ_MAGIC: &[u8] = b"\xfd7zXZ\0";

/// The milliseconds at which 1,500 bytes may leave a queue. It loops at its last time.
#[derive(Clone, PartialEq, Eq)]
pub struct Trace {
    /// Sorted, and the last is above zero.
    times: Vec<u32>,
}

impl Trace {
    /// Reads a file with one time a line, plain or packed with xz.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let mut bytes = Vec::new();
        fs::File::open(path)?.take(MAX_TEXT_BYTES + 1).read_to_end(&mut bytes)?;
        if bytes.starts_with(XZ_MAGIC) {
            let packed = std::mem::take(&mut bytes);
            let mut unpacked = lzma_rust2::XzReader::new(&packed[..], true).take(MAX_TEXT_BYTES + 1);
            unpacked.read_to_end(&mut bytes).context("the xz file is damaged or cut short")?;
        }
        ensure!(bytes.len() as u64 <= MAX_TEXT_BYTES, "a trace may have at most 1 GiB of text");
        match bytes[..] {
            [0x1f, 0x8b, ..] => bail!("it is packed with gzip: unpack it first"),
            [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => bail!("it is in UTF-16: save it as UTF-8"),
            _ => String::from_utf8(bytes).context("it is neither text nor xz")?.parse(),
        }
    }

    pub(super) fn new(times: Vec<u32>) -> anyhow::Result<Self> {
        ensure!(
            times.last().is_some_and(|&last| last > 0),
            "a trace needs a time above 0, at which it loops"
        );
        Ok(Self { times })
    }

    /// The times of one loop, in milliseconds.
    pub fn times(&self) -> &[u32] {
        &self.times
    }

    /// The length of one loop.
    pub fn period_ms(&self) -> u32 {
        self.times[self.times.len() - 1]
    }

    /// The mean rate.
    pub fn bytes_per_second(&self) -> f64 {
        self.times.len() as f64 * SLOT_BYTES * 1e3 / f64::from(self.period_ms())
    }

    /// The capacity from the trace's start until just before `seconds`, which may be negative.
    pub(super) fn bytes_before(&self, seconds: f64) -> f64 {
        // Half a nanosecond less, so that rounding never moves a time past its own slot.
        let (ms, period) = (seconds * 1e3 - 5e-7, f64::from(self.period_ms()));
        let in_loop = self.times.partition_point(|&time| f64::from(time) < ms.rem_euclid(period));
        (ms.div_euclid(period) * self.times.len() as f64 + in_loop as f64) * SLOT_BYTES
    }

    /// When, in seconds, the capacity since the trace's start reaches `bytes`.
    pub(super) fn time_of(&self, bytes: f64) -> f64 {
        let (slot, slots) = ((bytes / SLOT_BYTES).ceil() - 1.0, self.times.len() as f64);
        let in_loop = self.times[slot.rem_euclid(slots) as usize];
        (slot.div_euclid(slots) * f64::from(self.period_ms()) + f64::from(in_loop)) / 1e3
    }
}

impl std::str::FromStr for Trace {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines().map(str::trim));
        let mut times = Vec::new();
        for (number, line) in lines.filter(|(_, line)| !line.is_empty()) {
            let Ok(time) = line.parse() else {
                bail!(
                    "line {number}: expected whole milliseconds from the trace's start, not {:?}",
                    start(line)
                );
            };
            ensure!(times.last() <= Some(&time), "line {number}: the time {time} is before the line above");
            times.push(time);
        }
        Self::new(times)
    }
}

fn start(line: &str) -> String {
    line.chars().take(30).collect()
}

/// The file's form.
impl fmt::Display for Trace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.times.iter().try_for_each(|time| writeln!(f, "{time}"))
    }
}

impl fmt::Debug for Trace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Trace({} slots in {} ms)", self.times.len(), self.period_ms())
    }
}
