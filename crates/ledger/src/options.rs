//! A ledger's settings.

use std::time::Duration;

use crate::Error;

/// How a [`Ledger`](crate::Ledger) behaves.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How long a settled key is kept: 24 hours by default. The ledger keeps to the longest that it has been opened
    /// with, until an operator [shortens](crate::operator::Operator::shorten_retention) that.
    pub retention: Duration,
    /// How long a call waits for its commit: 5 s by default.
    pub timeout: Duration,
    /// The largest [`Response::size`](crate::Response::size) that is stored: 64 KiB by default, and at most 16 MiB.
    pub max_response_bytes: usize,
}

impl Options {
    /// Fails for settings with which no ledger opens.
    pub fn check(&self) -> Result<(), Error> {
        if self.max_response_bytes > 16 << 20 {
            return Err(Error::Unusable("stored responses cannot be over 16 MiB".into()));
        }
        if self.retention < Duration::from_secs(1) || self.timeout.is_zero() {
            return Err(Error::Unusable(
                "the retention must be 1 s or more, and the timeout above zero".into(),
            ));
        }
        Ok(())
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            retention: Duration::from_secs(86_400),
            timeout: Duration::from_secs(5),
            max_response_bytes: 64 << 10,
        }
    }
}
