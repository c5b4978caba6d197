//! The model's phones, what an edge does with their attempts, and what the backend has seen of those.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tokio::task::spawn_local;
use tokio::time::sleep;

use super::world::{Edge, Process, World, below, one_in, pick, up_to};
use crate::{Attempt, Caller, Decision, Key, Payment, Reclaim, Response, Stamp, Status, random};

pub(super) const SHARED_HOST: &str = "pay.example";
pub(super) const PER_USER_HOST: &str = "users.example";
pub(super) const LOGINS: [&str; 3] = ["ann", "bob", "cy"];

/// One thing that a user pays for, and what the backend knows of it.
pub(super) struct Purchase {
    host: String,
    pub(super) text: String,
    key_may_be_older: bool,
    /// The first, and any that the app has prepared for the same order since, and got its receipt with.
    handles: RefCell<Vec<StoredHandle>>,
    was_prepared_again: Cell<bool>,
    phone: Phone,
    backend: Backend,
    /// The logins under which it has come to an edge.
    logins: RefCell<Vec<&'static str>>,
    /// The login under which it first ran.
    payer: Cell<Option<&'static str>>,
    /// Whether a claim that was no takeover has been forwarded.
    was_forwarded: Cell<bool>,
    /// An operator has said that it is not retried any more.
    is_given_up: Cell<bool>,
    /// The edges that are at work on it.
    at: RefCell<Vec<Rc<Process>>>,
}

#[derive(Clone)]
struct StoredHandle {
    secret: String,
    stamp: Option<Stamp>,
    reading: Vec<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phone {
    /// One user is signed in throughout. An app's own key comes in a new call each time, with a new stamp.
    Private,
    /// Its handles are stored, and resumed under whichever login it has by then.
    Shared,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Backend {
    /// It runs whatever reaches it.
    Plain,
    /// It recognises the attempt that takes a doubt over.
    Deduplicates,
    /// It has a unique column for each key's address, and so needs no ledger to run that once.
    HasTable,
}

impl Purchase {
    pub(super) fn host(&self) -> &str {
        &self.host
    }

    pub(super) fn has_run(&self) -> bool {
        self.payer.get().is_some()
    }

    pub(super) fn receipt(&self) -> Response {
        Response { status: 201, headers: Vec::new(), body: self.text.clone().into() }
    }

    pub(super) fn is_at_a_live_edge(&self) -> bool {
        self.at.borrow().iter().any(|process| process.is_alive())
    }

    pub(super) fn give_up_unless_dated(&self) {
        self.is_given_up.set(!self.is_dated());
    }

    pub(super) fn under_every_login(&self) -> Vec<Attempt> {
        let handles = self.handles.borrow();
        handles.iter().flat_map(|handle| LOGINS.map(|login| self.attempt(handle, login))).collect()
    }

    pub(super) fn is_dated(&self) -> bool {
        self.handles.borrow()[0].stamp.is_some() && !self.key_may_be_older
    }

    fn attempt(&self, handle: &StoredHandle, login: &str) -> Attempt {
        Attempt {
            key: Key::new(&self.host, Some(login.as_bytes()), self.text.as_bytes()).unwrap().named_by("sub"),
            caller: Caller::new([("authorization", login.as_bytes())], Some(handle.secret.as_bytes())),
            stamp: handle.stamp,
            reading: handle.reading.clone(),
            key_may_be_older: self.key_may_be_older,
        }
    }

    fn request(&self) -> (Payment, Reclaim) {
        let payment = Payment::new("POST", "/pay", b"");
        match self.backend {
            Backend::Plain => (payment, Reclaim::Never),
            Backend::Deduplicates => (payment, Reclaim::InDoubt),
            Backend::HasTable => (payment.settled_through("pay"), Reclaim::InDoubt),
        }
    }
}

impl StoredHandle {
    fn prepare(edge: &Edge) -> Option<Self> {
        let stamp = Some(edge.ledger.stamp()?);
        // Handles up to 0.4.0 have no reading.
        let reading = if one_in(4) { Vec::new() } else { edge.ledger.reading() };
        Some(Self { secret: format!("{:016x}", random::number()), stamp, reading })
    }
}

/// A phone, from its first attempt to its last retry. It goes on even after it has had its answer.
pub(super) async fn buy(world: Rc<World>, host: String, delay: Duration) {
    sleep(delay).await;
    let Some(first_edge) = pick(&world.live_edges()) else { return };
    // The first flush may be answered by a batch that left before the copy.
    let follows_a_copy = world.clone.borrow().is_some()
        && first_edge.ledger.flush().await.is_ok()
        && first_edge.ledger.flush().await.is_ok();
    let Some(mut handle) = StoredHandle::prepare(&first_edge) else { return };
    let (has_stamp, key_may_be_older) =
        pick(&[(true, false), (true, false), (true, true), (false, false)]).unwrap();
    if !has_stamp {
        handle = StoredHandle { stamp: None, reading: Vec::new(), ..handle };
    }
    let shared_phones = if host == PER_USER_HOST { 3 } else { 1 };
    let purchase = Rc::new(Purchase {
        host,
        text: format!("{:016x}", random::number()),
        key_may_be_older,
        handles: vec![handle.clone()].into(),
        phone: if has_stamp && below(4) < shared_phones { Phone::Shared } else { Phone::Private },
        backend: pick(&[
            Backend::Plain,
            Backend::Plain,
            Backend::Plain,
            Backend::Deduplicates,
            Backend::Deduplicates,
            Backend::HasTable,
        ])
        .unwrap(),
        logins: RefCell::default(),
        was_prepared_again: false.into(),
        payer: None.into(),
        was_forwarded: false.into(),
        is_given_up: false.into(),
        at: RefCell::default(),
    });
    world.purchases.borrow_mut().push(purchase.clone());
    let patience = pick(&[300, 3000, 10_000]).unwrap();
    for _ in 0..8 {
        let mut edges = world.live_edges();
        // Two equal copies give equal answers, so only a sign, a later reading, or a file's later stamp, can tell them apart.
        if let Some(twin) = &*world.clone.borrow()
            && purchase.backend != Backend::HasTable
        {
            let has_later_stamp =
                world.is_file() && handle.stamp.is_some_and(|stamp| stamp.millis() > twin.copied_at);
            let has_later_reading = follows_a_copy && handle.reading.iter().any(|&number| number != 0);
            // Where a backend deduplicates, each copy may take a doubt over.
            let is_refused = twin.is_noticed && purchase.backend == Backend::Plain;
            if is_refused || purchase.is_dated() && (has_later_stamp || has_later_reading) {
                edges.push(twin.edge.clone());
            }
        }
        if let Some(edge) = pick(&edges)
            && world.goes_on()
        {
            spawn_local(serve(world.clone(), edge, purchase.clone()));
        }
        sleep(up_to(if one_in(4) { 5 } else { patience })).await;
    }
}

/// What an edge does with one attempt.
pub(super) async fn serve(world: Rc<World>, edge: Rc<Edge>, purchase: Rc<Purchase>) {
    let process = Rc::new(edge.process.clone());
    purchase.at.borrow_mut().push(process.clone());
    let mut handle = pick(&purchase.handles.borrow()).unwrap();
    let mut login = LOGINS[0];
    if purchase.phone == Phone::Shared {
        login = pick(&LOGINS).unwrap();
    } else if purchase.key_may_be_older {
        handle.stamp = edge.ledger.stamp();
        handle.reading = edge.ledger.reading();
    }
    purchase.logins.borrow_mut().push(login);
    let attempt = purchase.attempt(&handle, login);
    let (payment, reclaim) = purchase.request();
    let had_run = purchase.has_run();
    let check = |holds: bool, what: &str| {
        world.check(holds || purchase.is_given_up.get(), || format!("{what}: {attempt:?}"));
    };
    let check_answer = |status: &Status| match status {
        Status::Completed(response) => {
            check(purchase.has_run() && *response == purchase.receipt(), "a wrong replay");
            // A backup can bring back another user's claim on a shared key, which an operator then takes for the one that ran.
            let may_be_misfiled = purchase.host != PER_USER_HOST && world.may_have_lost.get();
            check(purchase.payer.get() == Some(login) || may_be_misfiled, "a receipt goes to another user");
        }
        Status::Taken | Status::RanForAnother => {
            check(purchase.logins.borrow().iter().any(|other| *other != login), "the owner is refused");
        }
        status => check(*status != Status::Mismatch, "the request is not recognised"),
    };
    let work = async {
        if one_in(8) {
            let Ok(status) = edge.ledger.status(&attempt).await else { return };
            // A store that was replaced cannot know what has passed its loss at the one in its place.
            let may_be_unaware = purchase.backend == Backend::HasTable
                && edge.process.lists_a_store_besides(&world.listed.borrow());
            check(!had_run || status != Status::Absent || may_be_unaware, "a payment that ran is absent");
            // A handle that has no pin learns nothing by asking about a row that another handle made.
            if status == Status::Taken && purchase.host == PER_USER_HOST && purchase.was_prepared_again.get()
            {
                return;
            }
            return check_answer(&status);
        }
        let claim = match edge.ledger.claim(&attempt, &payment, reclaim).await {
            Ok(Decision::Claimed(claim)) => claim,
            Ok(Decision::Refused(status)) => {
                check_answer(&status);
                if matches!(status, Status::Completed(_)) && purchase.key_may_be_older && one_in(2) {
                    prepare_again(&edge, &purchase, login).await;
                }
                return;
            }
            Err(_) => return,
        };
        sleep(up_to(pick(&[10, 10, 500, 9000]).unwrap())).await;
        if !process.step().await {
            return;
        }
        match below(10) {
            // The backend refuses the connection.
            0 | 1 => return drop(claim.release().await),
            // It never gets the request, and gives no answer.
            2 => return claim.abandon(),
            _ => {}
        }
        let is_at_another_address =
            purchase.host == PER_USER_HOST && purchase.payer.get().is_some_and(|payer| payer != login);
        check(!is_at_another_address, "a handle runs for two users");
        if !claim.is_reclaimed() && purchase.backend != Backend::HasTable {
            check(!had_run && !purchase.was_forwarded.replace(true), "a payment runs twice");
        }
        purchase.payer.set(purchase.payer.get().or(Some(login)));
        sleep(up_to(100)).await;
        if process.step().await && !one_in(10) {
            let _ = claim.complete(&purchase.receipt()).await;
        }
    };
    process.run(work).await;
    purchase.at.borrow_mut().retain(|other| !Rc::ptr_eq(other, &process));
}

/// The app prepares a second handle for an order that is paid. Once that has had the receipt, it is that payment's too.
async fn prepare_again(edge: &Edge, purchase: &Purchase, login: &str) {
    let Some(handle) = StoredHandle::prepare(edge) else { return };
    purchase.was_prepared_again.set(true);
    let (payment, reclaim) = purchase.request();
    match edge.ledger.claim(&purchase.attempt(&handle, login), &payment, reclaim).await {
        Ok(Decision::Refused(Status::Completed(_))) => purchase.handles.borrow_mut().push(handle),
        Ok(Decision::Claimed(claim)) => drop(claim.release().await),
        Ok(Decision::Refused(_)) | Err(_) => {}
    }
}
