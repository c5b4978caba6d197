//! A connection's own time, in nanoseconds.
//!
//! The standard types take twice the room, and their arithmetic is a function call that can panic. Here it is one
//! instruction and saturates, so no value from a peer can overflow a timer.

use std::num::NonZeroU64;
use std::ops::{Add, Div, Mul, Sub};
use std::time::{Duration, Instant};

/// A moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Time(NonZeroU64);

/// A length of time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Span(u64);

/// Converts between the caller's time and [`Time`].
#[derive(Debug, Clone, Copy)]
pub(crate) struct Clock(pub(crate) Instant);

impl Clock {
    pub(crate) fn time(self, instant: Instant) -> Time {
        Time::START + Span::from(instant.saturating_duration_since(self.0))
    }

    pub(crate) fn instant(self, time: Time) -> Instant {
        self.0 + Duration::from(time - Time::START)
    }
}

impl Time {
    /// When the connection began. There is room before it, so that looking back never saturates.
    pub(crate) const START: Self = Self(NonZeroU64::new(1 << 48).unwrap());

    fn new(nanos: u64) -> Self {
        Self(NonZeroU64::new(nanos).unwrap_or(NonZeroU64::MIN))
    }
}

impl Span {
    pub(crate) const ZERO: Self = Self(0);

    pub(crate) const fn from_secs(seconds: u64) -> Self {
        Self(seconds.saturating_mul(1_000_000_000))
    }

    pub(crate) const fn from_millis(millis: u64) -> Self {
        Self(millis.saturating_mul(1_000_000))
    }

    pub(crate) const fn from_micros(micros: u64) -> Self {
        Self(micros.saturating_mul(1_000))
    }

    pub(crate) fn from_secs_f64(seconds: f64) -> Self {
        Self(((seconds * 1e9) as i64).max(0) as u64)
    }

    pub(crate) const fn as_micros(self) -> u64 {
        self.0 / 1_000
    }

    pub(crate) fn as_secs_f64(self) -> f64 {
        self.0.min(i64::MAX as u64) as i64 as f64 * 1e-9
    }

    pub(crate) fn mul_f64(self, factor: f64) -> Self {
        Self::from_secs_f64(self.as_secs_f64() * factor)
    }

    pub(crate) fn abs_diff(self, other: Self) -> Self {
        Self(self.0.abs_diff(other.0))
    }
}

/// The sooner of two deadlines.
pub(crate) fn earliest(a: Option<Time>, b: Option<Time>) -> Option<Time> {
    match (a, b) {
        (Some(a), Some(b)) => Some(a.min(b)),
        _ => a.or(b),
    }
}

impl From<Duration> for Span {
    fn from(duration: Duration) -> Self {
        Self::from_secs(duration.as_secs()) + Self(duration.subsec_nanos().into())
    }
}

impl From<Span> for Duration {
    fn from(span: Span) -> Self {
        Self::from_nanos(span.0)
    }
}

macro_rules! operators {
    ($($trait:ident $method:ident($a:ident: $left:ty, $b:ident: $right:ty) -> $out:ty = $body:expr;)*) => {$(
        impl $trait<$right> for $left {
            type Output = $out;

            fn $method(self, $b: $right) -> $out {
                let $a = self;
                $body
            }
        }
    )*};
}

operators! {
    Add add(a: Time, b: Span) -> Time = Time(a.0.saturating_add(b.0));
    Sub sub(a: Time, b: Span) -> Time = Time::new(a.0.get().saturating_sub(b.0));
    Sub sub(a: Time, b: Time) -> Span = Span(a.0.get().saturating_sub(b.0.get()));
    Add add(a: Span, b: Span) -> Span = Span(a.0.saturating_add(b.0));
    Sub sub(a: Span, b: Span) -> Span = Span(a.0.saturating_sub(b.0));
    Mul mul(a: Span, b: u64) -> Span = Span(a.0.saturating_mul(b));
    Mul mul(a: u64, b: Span) -> Span = b * a;
    Div div(a: Span, b: u64) -> Span = Span(a.0 / b);
}

/// The time between two moments, for arithmetic on rates.
pub(crate) fn seconds(from: Time, to: Time) -> f64 {
    (to - from).as_secs_f64()
}
