//! How an attempt at a backend ends.

use std::io;

use larkwire_runtime::BoxError;

use super::connection::Unprocessed;
use super::response_head::ResponseHead;

pub(super) enum Outcome {
    Answered(ResponseHead),

    /// No connection could be opened.
    Unreachable(io::Error),
    /// The edge has no file descriptor for one.
    NoDescriptor,
    /// The payment's claim is not known to stand, so it was not sent.
    Withheld,
    /// The backend was found to be sick before anything was sent to it.
    Unsent,
    /// Its connection has proof that the backend did not act on it.
    TurnedDown(Unprocessed),

    /// Its connection broke. From here on, the request may have run.
    Broken(BoxError),
    /// The client's body broke off.
    UploadFailed,
    /// The client stopped sending the body.
    Starved,
    TimedOut,
}
