//! Payments: what an [`app`] does to get its receipt, and how the backends' [`till`] takes the money.

mod app;
pub(crate) mod outbox;
mod till;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use larkwire::payment::Handle;
use larkwire_ledger::Key;

pub(super) use self::app::{buy, meddle, must_pay, pay_for_proofs};
pub(crate) use self::app::{prove_handlers, resume_all};
pub(crate) use self::till::{Finding, export, has_charged, look_up, settle};
use crate::world::call::Answer;
use crate::world::settings::{PER_USER_HOST, SHARED_HOST};
use crate::world::users::Login;
use crate::world::{Open, world};

#[derive(Default)]
pub(super) struct Records {
    purchases: RefCell<Vec<Rc<Purchase>>>,
    attempts: till::Attempts,
    /// The `larkwire-attempt` of each charge.
    charged_attempts: RefCell<BTreeSet<Bytes>>,
    outbox: outbox::Records,
    /// The hosts at which a payment is to succeed.
    unproven_hosts: RefCell<Vec<&'static str>>,
}

/// One thing that a user means to pay for once, in however many calls.
struct Purchase {
    subject: Rc<str>,
    phone: usize,
    host: &'static str,
    body: Bytes,
    made: Duration,
    /// The app's own key. Without one, the client draws it.
    own_key: Option<String>,
    /// Whether the app stores a handle before it sends.
    prepares: bool,
    /// On the phone's disk.
    handle: RefCell<Option<Handle>>,
    /// Until the app has its outcome, or has lost its only way to ask.
    open: RefCell<Option<Open>>,
    calls_with_handle: RefCell<BTreeSet<usize>>,
    /// That of each call, by its ID.
    logins: RefCell<Vec<(usize, Login)>>,
    first_login: OnceCell<Login>,
    /// Whether it has been sent under credentials that an edge cannot know to be of one caller.
    has_two_callers: Cell<bool>,
    /// Whether an app has had a result that was no charge.
    has_other_result: Cell<bool>,
    /// When the buyer was told that it was not processed, and so that its handle can be forgotten.
    given_up_at: Cell<Option<Duration>>,
    /// All that it is known by. A client may draw another key once it knows that the last has not run.
    keys: RefCell<BTreeSet<Bytes>>,
    /// The backends' record that it ran.
    charge: RefCell<Option<Rc<Answer>>>,
}

fn purchase_with(key: &Key) -> Option<Rc<Purchase>> {
    let is_it = |purchase: &&Rc<Purchase>| {
        // Users share only the keys of their own that they send with no handle.
        let may_be_shared =
            purchase.host == PER_USER_HOST && purchase.own_key.is_some() && !purchase.prepares;
        let is_of_user = key.user() == Some(world().phones[purchase.phone].user.as_bytes());
        purchase.keys.borrow().contains(key.text()) && (is_of_user || !may_be_shared)
    };
    world().records.payments.purchases.borrow().iter().find(is_it).cloned()
}

pub(crate) fn subject_of(key: &Key) -> Rc<str> {
    purchase_with(key)
        .map_or_else(|| format!("key {}", key.text().escape_ascii()).into(), |it| it.subject.clone())
}

/// Whether the ledger is sure to have a key of the host whose keys are shared.
pub(crate) fn has_shared_key() -> bool {
    let is_kept = |it: &Purchase| it.charge.borrow().is_some() && it.made >= world().ledger.lost_until.get();
    world().records.payments.purchases.borrow().iter().any(|it| it.host == SHARED_HOST && is_kept(it))
}
