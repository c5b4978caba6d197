/// Why the ledger gave no answer. No message holds a password.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The store is down, full or slow. This passes, and the ledger recovers by itself.
    #[error("the ledger is unavailable: {0}")]
    Unavailable(String),
    /// The location or the store's settings are wrong, and a person has to change them.
    #[error("the ledger cannot be used: {0}")]
    Unusable(String),
    /// The store is in format 1. An edge waits until it has been [migrated](crate::migrate).
    #[error("the ledger is in format 1, which this larkwire cannot use; run `larkwire ledger migrate`")]
    NeedsMigration,
    /// The store is not the one that an edge has seen. An edge waits until it is, or until an operator has spoken.
    #[error("the ledger takes no payment: {0}")]
    Refuted(String),
    /// The claim is no longer this holder's: an operator settled it, or another edge took it over.
    #[error("the claim was settled or taken over by someone else")]
    Superseded,
    /// A record cannot be read. Its key stays taken.
    #[error("a ledger record is damaged")]
    Damaged,
}

impl Error {
    pub(crate) fn reason(&self) -> Option<&str> {
        match self {
            Self::Unavailable(reason) | Self::Unusable(reason) | Self::Refuted(reason) => Some(reason),
            Self::NeedsMigration | Self::Superseded | Self::Damaged => None,
        }
    }
}
