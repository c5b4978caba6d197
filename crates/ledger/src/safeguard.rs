//! Names the checks that keep a payment from running twice. The simulation takes each out in turn, to show that it
//! would notice. In every other build they all hold, at no cost.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Safeguard {
    /// An absent key does not run under another ledger's stamp.
    Identity,
    /// Nor under the charter's, at a shard that has lost commits since.
    Intact,
    /// Nor under a former identity, in a slot that was lost with it.
    LostSlots,
    /// Nor in one that was lost later.
    LaterLoss,
    /// Nor at a store that has found itself to be a copy.
    Copy,
    /// Nor under a stamp from before the horizon.
    Horizon,
    /// Nor with no date, after lost commits.
    Loss,
    /// Absence is judged again by the transaction that wrote the claim.
    SameTransaction,
    /// An undated key leaves its address.
    KeptAddress,
    /// A result is dated no earlier than its stamp.
    LateDate,
    /// A SQLite ledger honours a stamp only if it has the heartbeat that gave it.
    Heartbeat,
    /// A claim that was taken over is never freed.
    Takeover,
    /// An operator frees a claim only if its edge can send nothing more.
    DeadEdge,
    /// A write that shows another claim's token does nothing.
    Token,
    /// A batch does nothing after a later one of its sender's.
    Sequence,
    /// A batch that left before the last was answered does nothing unless the store has that one.
    Chain,
    /// A store that lacks a confirmed batch changes its identity.
    Witness,
    /// So does one that lacks a batch of an edge that has stopped.
    KeptWitness,
    /// A store takes a claim only under the charter that it has.
    CharterVersion,
    /// A key in a moving slot is looked for on the shard that the slot is leaving.
    LookBack,
    /// That shard takes the slot's keys until it has heard of the move.
    LetGo,
    /// A slot does not leave a shard that holds a claim in it.
    HeldSlot,
    /// A slot takes its old shard's horizon along.
    MovedHorizon,
    /// No slot leaves a shard that has lost commits.
    MovedLoss,
    /// A claim passes a loss only if its backend keeps a row for each payment.
    PassedLoss,
    /// A handle runs only for the user that its pin names.
    Pin,
    /// A handle is not pinned after a loss, even where the backend deduplicates.
    LostPin,
    /// A store inserts a pin only under the identity for which the handle's stamp vouched.
    PinIdentity,
    /// A handle from before format 3 is pinned only if its trail shows no other user.
    Trail,
    /// If it may have met an edge that left no notes, every row of its key is its trail.
    Unnoted,
    /// A response goes only to the user who paid.
    Owner,
    /// A copy honours no stamp whose reading names a batch that it lacks.
    Reading,
    /// A host that has had a key keeps its scope.
    UsedHost,
    /// A host takes no key while its scope is being declared.
    PendingScope,
    /// A backend is asked only about a claim that was made under `settle_path`.
    BeganUnder,
    /// Such a claim is never taken over.
    NoTakeover,
    /// No two claims of a key have the same name at the backend.
    RandomAttempt,
    /// An answer voids only the attempt that it names.
    NamedVoid,
    /// No void is believed on a route where a success has named no attempt.
    VoidBar,
    /// Nor for a handler that has yet to name an attempt in a result.
    VoidProof,
    /// A loss of commits cancels those proofs.
    LostProof,
    /// Nor from backends that do not have the handler's table.
    SameService,
    /// Nor after the claim's retention.
    TimelyVoid,
    /// A value that names no attempt is no result.
    NamedResult,
    /// Another attempt's response is not given out.
    OwnReceipt,
    /// Claims are asked about with no retry.
    Sweep,
}

#[cfg(test)]
thread_local! {
    pub(crate) static TAKEN_OUT: std::cell::Cell<Option<Safeguard>> = const { std::cell::Cell::new(None) };
}

impl Safeguard {
    pub(crate) fn holds(self) -> bool {
        #[cfg(test)]
        if TAKEN_OUT.get() == Some(self) {
            return false;
        }
        larkwire_runtime::safeguard::holds(self)
    }
}
