//! Where and when a payment began, in the ledger's own terms.

use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;
use std::time::Duration;

use http::{HeaderMap, HeaderValue};

use super::{ParseError, SETTING_LEDGER_ID, SETTING_LEDGER_TIME, STAMP};

/// A ledger's identity and a reading of its clock. It stands for a payment's first send time.
///
/// An old stamp is never unsafe. It only shortens the time for which a payment can be retried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The ledger that was read.
    pub ledger: LedgerId,
    /// Seconds since the Unix epoch, by that ledger's clock.
    pub time: u64,
}

impl Stamp {
    /// How long a client should start new payments with one stamp before it asks for another.
    pub const REFRESH_AFTER: Duration = Duration::from_secs(3600);
    /// After this long a new payment waits for another stamp, unless the edge states a shorter time. A stamp that has outlived
    /// the ledger's retention is refused, and a payment that may have run can take no other.
    pub const LIFE: Duration = Duration::from_secs(6 * 3600);

    /// The life, in seconds, that an edge with this retention must state, if it is shorter than [`LIFE`](Self::LIFE).
    pub fn stated_life(retention: Duration) -> Option<u64> {
        let life = retention / 4;
        (life < Self::LIFE).then_some(life.as_secs())
    }

    /// Reads the [`STAMP`] header, if it is there and well formed.
    pub fn from_headers(headers: &HeaderMap) -> Option<Self> {
        headers.get(STAMP)?.to_str().ok()?.parse().ok()
    }

    /// Reads a server's HTTP/3 settings, given a function that looks one up.
    pub fn from_settings(setting: impl Fn(u64) -> Option<u64>) -> Option<Self> {
        Some(Self {
            ledger: LedgerId::new(setting(SETTING_LEDGER_ID)?)?,
            time: setting(SETTING_LEDGER_TIME)?,
        })
    }

    /// The HTTP/3 settings of an edge whose latest stamp is `stamp`.
    pub fn to_settings(stamp: Option<Self>) -> Vec<(u64, u64)> {
        let (ledger, time) = stamp.map_or((0, 0), |stamp| (stamp.ledger.get(), stamp.time));
        vec![(SETTING_LEDGER_ID, ledger), (SETTING_LEDGER_TIME, time)]
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.ledger, self.time)
    }
}

impl FromStr for Stamp {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse = || {
            let (ledger, time) = text.split_once('.')?;
            Some(Self {
                ledger: LedgerId::new(u64::from_str_radix(ledger, 16).ok()?)?,
                time: time.parse().ok()?,
            })
        };
        parse().ok_or(ParseError("ledger stamp"))
    }
}

impl From<Stamp> for HeaderValue {
    fn from(stamp: Stamp) -> Self {
        Self::try_from(stamp.to_string()).expect("a stamp is ASCII")
    }
}

/// The random identity of one ledger. It changes when the ledger is wiped or restored. A SQLite ledger's also changes
/// at a reboot, which voids no stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LedgerId(NonZeroU64);

impl LedgerId {
    /// Returns `None` unless `id` is above zero and fits a setting's 62 bits.
    pub fn new(id: u64) -> Option<Self> {
        NonZeroU64::new(id).filter(|_| id < 1 << 62).map(Self)
    }

    /// The identity as a number.
    pub fn get(self) -> u64 {
        self.0.get()
    }
}

impl fmt::Display for LedgerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
