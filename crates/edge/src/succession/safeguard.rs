//! Names the rules that keep a take-over safe. The search takes each out in turn, to show that it would notice.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Safeguard {
    /// A new edge serves only once the old one has yielded.
    AwaitYield,
    /// An edge that has yielded never serves again.
    OneWay,
    /// An edge yields only once the one before it has exited.
    TwoGenerations,
    /// An edge serves nothing from its cache once it has yielded.
    FreezeCache,
    /// The new edge removes what has changed since the snapshot began.
    DropOutdated,
    /// It keeps nothing of an offer whose maker has gone without yielding.
    StartOver,
    /// It stores nothing where the old edge may still write.
    BarWrittenRoutes,
    /// That holds however long the old edge is silent.
    BarOutlastsSilence,
    /// The old edge says that its writes have ended only when they have.
    AwaitWrites,
    /// It starts none afterwards.
    RefuseCachedWrites,
    /// An edge that makes way for a further take-over still waits for the ledger without limit.
    MakeWayKeepsReceipts,
    /// A take-over kills no edge that has said that it has payments.
    SpareReceipts,
}

#[cfg(test)]
thread_local! {
    pub(super) static TAKEN_OUT: std::cell::Cell<Option<Safeguard>> = const { std::cell::Cell::new(None) };
}

impl Safeguard {
    pub(super) fn holds(self) -> bool {
        #[cfg(test)]
        if TAKEN_OUT.get() == Some(self) {
            return false;
        }
        true
    }
}
