//! What to insert and what to refer to, apart from the bookkeeping that makes it safe.
//!
//! A [`Policy`] changes the table only through a [`Draft`], which refuses whatever would break
//! agreement, and each reference that it proposes is checked against the field. A bad policy
//! costs bytes, never correctness.

mod circulation;
mod ring;
mod thrifty;
mod upkeep;

pub use super::state::Draft;
use crate::Field;
pub use crate::index::Absolute;
pub use crate::planning::Refusal;
pub use crate::static_table::StaticIndex;
pub use crate::table::Entry;
pub use crate::wire::section::Source;
pub(super) use thrifty::Thrifty;

/// Plans standard QPACK blocks. See [`Encoder::with_policy`](crate::Encoder::with_policy).
pub trait Policy: std::fmt::Debug + Send {
    /// Changes the table as it sees fit, and sets `plan[i]` to an entry that holds `fields[i]`, or
    /// at least its name. For a field left at `None`, the encoder tries the static table.
    fn plan(&mut self, fields: &[Field], draft: &mut Draft<'_>, plan: &mut [Option<Source>]);

    /// The heap that it holds.
    fn memory_bytes(&self) -> usize {
        0
    }
}
