//! A release of Larkwire, as a client states it in its handshake.

use std::fmt;

/// Each of a version's three numbers is below this.
const BASE: u64 = 1000;

/// A version such as 0.6.0. Later releases compare as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Release(u64);

impl Release {
    /// That of this code.
    pub const CURRENT: Self = Self::of([
        env!("CARGO_PKG_VERSION_MAJOR"),
        env!("CARGO_PKG_VERSION_MINOR"),
        env!("CARGO_PKG_VERSION_PATCH"),
    ])
    .expect("the crate's version has three small numbers");

    /// Reads `MAJOR.MINOR.PATCH`.
    pub fn parse(text: &str) -> Option<Self> {
        Self::of(Vec::from_iter(text.splitn(3, '.')).try_into().ok()?)
    }

    const fn of([major, minor, patch]: [&str; 3]) -> Option<Self> {
        match (u64::from_str_radix(major, 10), u64::from_str_radix(minor, 10), u64::from_str_radix(patch, 10))
        {
            (Ok(major @ ..BASE), Ok(minor @ ..BASE), Ok(patch @ ..BASE)) => {
                Self::from_number((major * BASE + minor) * BASE + patch)
            }
            _ => None,
        }
    }

    /// Reads the transport parameter, whose default of 0 states nothing.
    pub(crate) const fn from_number(number: u64) -> Option<Self> {
        if number > 0 && number < BASE.pow(3) { Some(Self(number)) } else { None }
    }

    pub(crate) fn number(self) -> u64 {
        self.0
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.0 / BASE / BASE, self.0 / BASE % BASE, self.0 % BASE)
    }
}
