//! The rules by which streams take turns on the link.

mod class;
mod deficit;
mod queue;
mod waves;

pub use self::class::Class;
pub(crate) use self::class::{Care, Lane, Progress, Rank};
pub(crate) use self::deficit::Deficit;
pub(crate) use self::queue::{Place, Queue, Turn};
pub(crate) use self::waves::{Seat, Waves};

/// An experiment's switch.
#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static V: std::sync::LazyLock<f64> =
            std::sync::LazyLock::new(|| std::env::var($name).map_or($default as f64, |v| v.parse().unwrap()));
        *V
    }};
}
