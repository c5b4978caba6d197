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
//!     reading: ledger.reading(),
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
//! A key has one address, and a claim is one insert there. The stores, SQLite and PostgreSQL, only compare and swap
//! opaque records. What a row or its absence means is decided once, by a pure function in `rules.rs`. A ledger can be
//! spread over several stores: see [`init`] and [`Growth`].

mod attempt;
mod bars;
mod charter;
mod claim;
mod claimant;
mod clock;
mod decision;
mod driver;
mod error;
mod format1;
mod format2;
mod handler;
mod hash;
mod health;
mod history;
mod key;
mod ledger;
mod letter;
mod lookup;
mod memo;
#[cfg(test)]
mod model;
pub mod operator;
mod options;
mod pace;
mod payment;
mod pin;
mod proof_pace;
mod question;
mod random;
mod record;
mod recovery;
mod rules;
mod safeguard;
mod seal;
mod settling;
mod shards;
mod signs;
#[cfg(any(test, feature = "simulation"))]
pub mod simulation {
    //! Stores in memory, for tests.
    pub use crate::claimant::act_as;
    pub use crate::store::simulated::{Simulated, Trip};
}
mod start;
mod store;
mod token;
mod witness;

pub use attempt::{Attempt, Ending, Response};
pub use charter::SLOTS;
pub use claim::{Claim, Kept, Settlement, Tenure};
pub use clock::Stamp;
pub use decision::{Decision, Origin, Reclaim, Status};
pub use error::Error;
pub use format1::{Migrated, Migration, migrate};
pub use format2::has_an_earlier_edge;
pub use handler::{Deployment, Handler};
pub use key::{Key, KeyError};
pub use ledger::Ledger;
pub use options::Options;
pub use payment::Payment;
pub use question::{AttemptId, Author, Mark, Marks, PaymentId, Question, Word};
pub use seal::Caller;
pub use settling::{Belief, Freed, Inquiry, Sample, Standing, Void};
pub use shards::{Growth, Share, init};
pub use start::Start;
pub use store::{Gatherer, check_location, check_stores, default_path, join_locations, location_in};
pub use witness::{WitnessFolder, Witnessed};
