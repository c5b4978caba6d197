//! The record of idempotency keys that lets many edges run each payment at most once.
//!
//! An edge [claims](Ledger::claim) a key, forwards the request once, [completes](Claim::complete) the
//! claim and only then answers. Every other attempt on that key gets a [`Status`] instead.
//!
//! ```
//! use larkwire_ledger::{Attempt, Caller, Decision, Key, Ledger, Options, Payment, Reclaim, Response, Status};
//!
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let folder = tempfile::tempdir()?;
//! # let path = folder.path().join("ledger.db").display().to_string();
//! let ledger = Ledger::open(&path, Options::default()).await?;
//! let attempt = Attempt {
//!     key: Key::new("pay.example", None, b"0b9f6c1e-5d0a-4a57-9f0e-3c1d2b7a8e44")?,
//!     caller: Caller::new([("authorization", &b"Bearer abc"[..])], Some(b"the-retry-secret")),
//!     stamp: ledger.stamp(),
//!     key_may_be_older: false,
//! };
//! let payment = Payment::new("POST", "/charges", b"amount=12");
//! let receipt = Response { status: 201, headers: vec![], body: "paid".into() };
//!
//! let Decision::Claimed(claim) = ledger.claim(&attempt, &payment, Reclaim::Never).await? else { panic!() };
//! claim.complete(&receipt).await?;
//!
//! assert_eq!(ledger.status(&attempt).await?, Status::Completed(receipt));
//! # Ok(())
//! # }
//! ```
//!
//! The stores, SQLite and PostgreSQL, only compare and swap opaque records. What a record means is
//! decided once, above them. A ledger can be spread over several: see [`Growth`].

mod attempt;
mod claim;
mod claimant;
mod clock;
mod decision;
mod driver;
mod error;
mod finding;
mod freed;
mod hash;
mod key;
mod ledger;
mod lookup;
pub mod operator;
mod options;
mod payment;
mod proof;
mod record;
mod scope;
mod seal;
mod shards;
mod store;
mod token;

pub use attempt::{Attempt, Response};
pub use claim::Claim;
pub use clock::Stamp;
pub use decision::{Decision, Origin, Reclaim};
pub use error::Error;
pub use finding::Status;
pub use key::{Key, KeyError};
pub use ledger::{Ledger, default_path};
pub use options::Options;
pub use payment::Payment;
pub use scope::Endpoint;
pub use seal::{Audience, Caller, Release};
pub use shards::{Growth, SLOTS, Share, check_stores};
pub use store::{Gatherer, check_location, join_locations, location_in};
