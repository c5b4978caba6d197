//! Payments that are stored with no network, and sent later: in order, at most once, and only for their account.
//!
//! ```no_run
//! # async fn run(client: larkwire::Client, login: http::HeaderMap) -> Result<(), larkwire::BoxError> {
//! use larkwire::client::outbox::Outbox;
//!
//! let outbox = Outbox::new("outbox", Some("driver-7"));
//! outbox.enqueue(http::Request::post("https://api.example.com/trips/9/end").body("{}")?).await?;
//!
//! // Later, perhaps in another process:
//! let mut sender = outbox.send(&client, login).await?;
//! while let Some(report) = sender.next().await? {
//!     println!("{}: {:?}", report.id, report.fate);
//! }
//! # Ok(()) }
//! ```

// `rules` decide what is done with an entry, and the `sender` does it. The `store` keeps each in a file, in the `format`.
mod admission;
mod ending;
mod format;
mod lock;
mod rules;
mod sender;
mod store;
#[cfg(test)]
mod tests;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use http::{HeaderMap, Method, Request, Response, StatusCode, Uri};

pub use self::admission::{LOGIN_HEADERS, MAX_BODY_BYTES, MAX_HEAD_BYTES};
use self::format::Stage;
use self::lock::off_thread;
pub use self::sender::Sender;
pub use self::store::MAX_ENTRIES;
use self::store::{Found, Store};
use crate::payment::Handle;
use crate::{Client, Error};

/// One account's entries in a folder, which several accounts and processes can share.
///
/// Calls take effect in their order. A copy of the folder, as from a backup, sends nothing: see [`Fate::Unknown`].
#[derive(Clone, Debug)]
pub struct Outbox(Arc<Store>);

/// A request extension: the outbox begins no attempt after this time, by the device's clock.
#[derive(Clone, Copy, Debug)]
pub struct Expires(pub SystemTime);

/// An entry that has ended.
#[derive(Debug)]
#[non_exhaustive]
pub struct Report {
    /// What [`Outbox::enqueue`] gave.
    pub id: String,
    /// As it was stored, unless the entry is damaged.
    pub request: Option<Request<Bytes>>,
    /// What became of it.
    pub fate: Fate,
}

/// How an entry has ended. The outbox does not send it again.
#[derive(Debug)]
pub enum Fate {
    /// This is its result, which may be an error of the backend's. Its trailers, such as `grpc-status`, follow its headers.
    Answered(Response<Bytes>),
    /// It ran, but its response is not to be had.
    Completed {
        /// That of its result, if that was an error.
        status: Option<StatusCode>,
    },
    /// It did not run, and would be refused again.
    Refused {
        /// That of the refusal.
        status: StatusCode,
        /// Up to 64 KiB of it.
        body: Bytes,
    },
    /// It did not run, and its time has passed.
    Expired,
    /// It may have run, and trying again would not tell. That goes for a copy of an entry too.
    Unknown {
        /// Why.
        reason: String,
        /// By its key an operator can look it up. A copy that was made before the first attempt has none.
        handle: Option<Handle>,
    },
    /// Its file is damaged, so it may or may not have run. The file is kept, with the ending `.damaged`.
    Damaged {
        /// Where it was, and what is wrong with it.
        reason: String,
    },
}

/// An entry that is still stored.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Pending {
    /// What [`Outbox::enqueue`] gave.
    pub id: String,
    /// Its method and URI, if it can be read.
    pub target: Option<(Method, Uri)>,
    /// It has been sent and not refused, or it is a copy, or it cannot be read.
    pub may_have_run: bool,
}

/// Why the outbox could not do what it was asked. No stored entry has been lost.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum OutboxError {
    /// The caller's request or headers cannot be used.
    #[error("{0}")]
    Invalid(String),
    /// The account has [`MAX_ENTRIES`].
    #[error("the outbox has {MAX_ENTRIES} entries: send or remove some first")]
    Full,
    /// Another sender is at work for this account, and takes new entries too.
    #[error("another process or task is sending from {}: wait for it to end", .0.display())]
    Busy(PathBuf),
    /// The disk has failed, or is full.
    #[error("cannot use {}: {cause}", .path.display())]
    Storage {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// A later release has stored the first entry.
    #[error("entry {id} has format {format}, which only a later release can read: upgrade, or remove it")]
    TooNew {
        /// The entry.
        id: String,
        /// The number of its format.
        format: u32,
    },
    /// The first entry could not be brought to an end. It stays first. After a 401 or 403, send with a fresh token.
    #[error("entry {id} stays in the outbox: {cause}")]
    Stuck {
        /// The entry.
        id: String,
        /// Its outcome says whether the entry may have run.
        cause: Box<Error>,
    },
}

impl Outbox {
    /// The entries of `account`, or those of none. The folder is made when it is first needed.
    ///
    /// The account is the user's ID, as tokens have it. A route that verifies users takes its entries from no other.
    pub fn new(folder: impl Into<PathBuf>, account: Option<&str>) -> Self {
        Self(Arc::new(Store::new(folder.into(), account)))
    }

    /// Stores a write as a payment, and gives its ID once it is on disk. It may have the extension [`Expires`].
    ///
    /// [`LOGIN_HEADERS`] are left out, and other credentials are refused: give them to [`send`](Self::send).
    pub async fn enqueue(&self, request: Request<impl Into<Bytes>>) -> Result<String, OutboxError> {
        let request = admission::admit(request.map(Into::into)).map_err(OutboxError::Invalid)?;
        self.0.locked(move |store| store.add(request)).await
    }

    /// Becomes the one sender of this account. `headers`, such as its token, are added to each entry.
    pub async fn send(&self, client: &Client, headers: HeaderMap) -> Result<Sender, OutboxError> {
        admission::check_added(&headers).map_err(OutboxError::Invalid)?;
        let turn = self.0.take_turn().await?;
        Ok(Sender::new(self.clone(), turn, client.clone(), headers))
    }

    /// The entries, in their order.
    pub async fn pending(&self) -> Result<Vec<Pending>, OutboxError> {
        let ids = self.0.locked(Store::ids).await?;
        let store = self.0.clone();
        Ok(off_thread(move || ids.iter().filter_map(|id| store.look(id)).collect()).await)
    }

    /// Deletes an entry, and gives what it was. If that cannot have run, it never will.
    pub async fn remove(&self, id: &str) -> Result<Option<Pending>, OutboxError> {
        let id = id.to_owned();
        self.0.locked(move |store| store.withdraw(&id)).await
    }
}

impl Pending {
    fn of(id: &str, found: Option<Found>) -> Self {
        let Some(Found { entry, is_copy }) = found else {
            return Self { id: id.to_owned(), target: None, may_have_run: true };
        };
        let may_have_run = match entry.stage {
            Stage::Unsent => is_copy,
            Stage::Sent(_) => true,
            Stage::Refused { .. } | Stage::Expired => false,
        };
        let target = Some((entry.request.method().clone(), entry.request.uri().clone()));
        Self { id: id.to_owned(), target, may_have_run }
    }
}
