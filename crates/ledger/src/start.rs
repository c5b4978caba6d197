//! What an edge knows of its ledger before it has reached it.

use crate::WitnessFolder;

/// What an edge brings to its ledger as it starts.
#[derive(Clone, Debug, Default)]
pub struct Start {
    /// Where it finds what earlier edges have seen committed, and keeps the same for later ones.
    pub witnesses: Option<WitnessFolder>,
    /// The [testimony](crate::Ledger::testimony) of the edge that it is taking over from, if there is one.
    pub elder: Option<Vec<Vec<u8>>>,
    /// Its settings name no ledger, so another machine may have one of its own. See [`Unnamed`](crate::Status::Unnamed).
    pub is_unnamed: bool,
}
