//! The rules by which streams take turns on the link.

mod class;
mod deficit;
mod queue;
mod series;
mod waves;

pub use self::class::Class;
pub(crate) use self::class::{Care, Lane, Progress, Rank};
pub(crate) use self::deficit::Deficit;
pub(crate) use self::queue::{Place, Queue, Turn};
pub(crate) use self::series::Series;
pub(crate) use self::waves::{Seat, Waves};
