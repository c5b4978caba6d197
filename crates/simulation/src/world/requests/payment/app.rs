//! The app's half of a payment. It keeps asking until it knows the outcome, and each thing that it is told is checked.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use http::{Request, StatusCode};
use larkwire::client::{Keyed, Status};
use larkwire::payment::{Handle, KEY, Verdict};
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::{Purchase, till};
use crate::draw::{self, one_in, pick, spell, up_to};
use crate::world::call::{Answer, Call, Ending};
use crate::world::phone::App;
use crate::world::requests::perhaps_cancelled;
use crate::world::settings::{PER_USER_HOST, SHARED_HOST};
use crate::world::world;
use crate::{kernel, story};

pub(crate) async fn buy(app: App) {
    let purchase = Purchase::new(&app, one_in(3), one_in(2));
    if one_in(8) {
        // The user taps twice.
        spawn_local(purchase.clone().ask_again(app.clone(), spell(1000)));
    }
    purchase.clone().pursue(app.clone()).await;
    if one_in(4) {
        purchase.ask_again(app, spell(40_000)).await;
    }
}

/// Goes on with the purchases that the app finds on its disk as it starts.
pub(crate) fn resume_all(app: &App) {
    for purchase in world().records.payments.purchases.borrow().iter() {
        if purchase.phone != app.phone.index || purchase.open.borrow().is_none() {
            continue;
        }
        if purchase.can_be_repeated() {
            spawn_local(purchase.clone().pursue(app.clone()));
        } else {
            purchase.close("the app has lost it in a crash");
        }
    }
}

/// Sends another user's purchase under this login, as after a change of accounts or a leak of its key.
pub(crate) async fn meddle(app: App) {
    let is_open_to_it = |purchase: &&Rc<Purchase>| {
        // On a per-user host, another user's bare key names another payment.
        let is_same_payment =
            purchase.prepares && purchase.handle.borrow().is_some() || purchase.host == SHARED_HOST;
        purchase.phone != app.phone.index && purchase.can_be_repeated() && is_same_payment
    };
    let recent = Vec::from_iter(
        world().records.payments.purchases.borrow().iter().rev().filter(is_open_to_it).take(8).cloned(),
    );
    if !recent.is_empty() {
        let purchase = pick(&recent);
        purchase.has_two_callers.set(true);
        purchase.ask_again(app, Duration::ZERO).await;
    }
}

pub(crate) async fn must_pay(app: &App) {
    let purchase = Purchase::new(app, false, one_in(2));
    let ending = purchase.attempt(app).await;
    let has_paid = matches!(ending, Ending::Answered(_)) && purchase.charge.borrow().is_some();
    check!(purchase.subject, has_paid, "a payment has failed, long after the last fault");
    purchase.close("it has its receipt");
}

/// Returns once a new payment has succeeded at each host.
pub(crate) async fn prove_handlers() {
    let hosts = &world().records.payments.unproven_hosts;
    hosts.replace(vec![SHARED_HOST, PER_USER_HOST]);
    while !hosts.borrow().is_empty() {
        sleep(Duration::from_secs(1)).await;
    }
}

/// An app's part in that.
pub(crate) async fn pay_for_proofs(app: App) {
    let hosts = &world().records.payments.unproven_hosts;
    loop {
        sleep(Duration::from_secs(1)).await;
        if hosts.borrow().is_empty() {
            continue;
        }
        app.log_in();
        let purchase = Purchase::new(&app, false, false);
        purchase.clone().pursue(app.clone()).await;
        if purchase.charge.borrow().as_ref().is_some_and(|charge| charge.response.status().is_success()) {
            hosts.borrow_mut().retain(|&host| host != purchase.host);
        }
    }
}

impl Purchase {
    pub(super) fn new(app: &App, has_own_key: bool, prepares: bool) -> Rc<Self> {
        let mut purchases = world().records.payments.purchases.borrow_mut();
        let subject = world().new_subject("purchase");
        let host = pick(&[SHARED_HOST, PER_USER_HOST]);
        let own_key = has_own_key.then(|| {
            let is_numbered =
                |it: &&Rc<Self>| it.own_key.as_ref().is_some_and(|key| key.starts_with("order-"));
            let earlier =
                purchases.iter().filter(is_numbered).filter(|it| it.phone == app.phone.index).count();
            if host == PER_USER_HOST && !prepares {
                format!("order-{earlier}")
            } else {
                format!("{}-{}", draw::text(32), purchases.len())
            }
        });
        note!(
            subject,
            "with the own key {own_key:?}, {}",
            if prepares { "prepared" } else { "not prepared" }
        );
        let purchase = Rc::new(Self {
            open: Some(world().open(&subject)).into(),
            subject,
            phone: app.phone.index,
            host,
            body: draw::bytes(draw::size(if one_in(20) { 100_000 } else { 600 })),
            made: kernel::elapsed(),
            keys: BTreeSet::from_iter(own_key.clone().map(Bytes::from)).into(),
            own_key,
            prepares,
            handle: None.into(),
            calls_with_handle: BTreeSet::new().into(),
            logins: RefCell::default(),
            first_login: OnceCell::new(),
            has_two_callers: false.into(),
            has_other_result: false.into(),
            given_up_at: None.into(),
            charge: None.into(),
        });
        purchases.push(purchase.clone());
        purchase
    }

    fn can_be_repeated(&self) -> bool {
        self.handle.borrow().is_some() || self.own_key.is_some() && !self.prepares
    }

    async fn pursue(self: Rc<Self>, app: App) {
        loop {
            let ending = if self.prepares || self.can_be_repeated() {
                perhaps_cancelled(&self.subject, self.attempt(&app)).await.unwrap_or(Ending::Unknown)
            } else {
                self.attempt(&app).await
            };
            if let Some(outcome) = self.outcome_of(&ending) {
                return self.close(outcome);
            }
            if !self.can_be_repeated() {
                check!(
                    self.subject,
                    self.prepares,
                    "its outcome is unknown, and the app was given no handle"
                );
                return self.close("it was never sent");
            }
            sleep(Duration::from_millis(200) + up_to(4000)).await;
        }
    }

    /// Why the app need not, or cannot, ask again.
    fn outcome_of(&self, ending: &Ending) -> Option<&'static str> {
        let world = world();
        let is_lost = self.made < world.ledger.lost_until.get()
            || self.own_key.is_some() && world.ledger.has_open_loss.get();
        let may_be_forgotten = is_lost || kernel::elapsed() - self.made > world.settings.key_retention / 2;
        match ending {
            Ending::Answered(answer)
                if answer.response.status() == StatusCode::UNAUTHORIZED && self.can_be_repeated() =>
            {
                None
            }
            Ending::Answered(_) => Some("it has its result"),
            Ending::NotProcessed if self.own_key.is_none() => Some("it was not processed"),
            Ending::Refused(_, Verdict::Invalid) if !self.can_be_repeated() => Some("it was refused"),
            Ending::Refused(_, Verdict::Completed) => Some("it ran, and its receipt is not to be had"),
            Ending::Refused(_, Verdict::Taken) if self.has_two_callers.get() => {
                Some("its key is another caller's")
            }
            Ending::Refused(StatusCode::PRECONDITION_FAILED | StatusCode::GONE, _) if may_be_forgotten => {
                Some("the ledger can no longer tell")
            }
            _ => None,
        }
    }

    fn close(&self, outcome: &str) {
        if self.open.take().is_some() {
            note!(self.subject, "it is over: {outcome}");
            story::count(format_args!("a purchase is over: {outcome}"));
        }
    }

    /// One more call or one question, beside the app's own pursuit.
    async fn ask_again(self: Rc<Self>, app: App, delay: Duration) {
        let _open = world().open(&self.subject);
        sleep(delay).await;
        let handle = self.handle.borrow().clone();
        match handle {
            Some(handle) if one_in(3) => self.ask_status(&app, &handle).await,
            _ if self.can_be_repeated() => _ = self.attempt(&app).await,
            _ => {}
        }
    }

    async fn attempt(self: &Rc<Self>, app: &App) -> Ending {
        let call = self.call(app);
        let is_first_token = *self.first_login.get_or_init(|| call.login.clone()) == call.login;
        if !is_first_token && self.own_key.is_some() && !self.prepares {
            self.has_two_callers.set(true);
        }
        let mut request = call.to_send();
        let handle = self.handle.borrow().clone();
        // An app that has a key of its own may ignore the handle that an error gives it.
        let handle = if self.own_key.is_some() && !self.prepares && one_in(2) { None } else { handle };
        if handle.is_some() || self.prepares {
            self.calls_with_handle.borrow_mut().insert(call.id);
        }
        let result = match &handle {
            Some(handle) => app.client.resume(handle, request).await,
            None => {
                if self.prepares {
                    match app.client.prepare(&mut request).await {
                        Ok(handle) => self.keep(handle),
                        Err(error) => return call.fail(&error),
                    }
                }
                app.client.send(request).await
            }
        };
        let given =
            result.as_ref().map_or_else(|error| error.handle(), |response| response.extensions().get());
        if let Some(given) = given.filter(|_| self.phone == app.phone.index && self.handle.borrow().is_none())
        {
            self.keep(given.clone());
        }
        let ending = call.end(result).await;
        match &ending {
            Ending::NotProcessed if self.own_key.is_none() && self.phone == app.phone.index => {
                self.given_up_at.set(Some(kernel::elapsed()));
            }
            Ending::Answered(answer) => self.check_answer(&call, answer),
            Ending::Refused(StatusCode::UNAUTHORIZED, _) => app.log_in(),
            Ending::Refused(status, Verdict::Completed) if *status == StatusCode::GONE => {
                self.check_has_run(&call)
            }
            Ending::Refused(status, Verdict::Invalid) => story::fail(
                &self.subject,
                format_args!("call {} is told {status}, and that it has to change", call.id),
            ),
            Ending::Refused(_, Verdict::Mismatch) => {
                story::fail(&self.subject, "the same request counts as another")
            }
            _ => {}
        }
        ending
    }

    async fn ask_status(self: &Rc<Self>, app: &App, handle: &Handle) {
        let call = self.call(app);
        // A question runs nothing.
        call.is_disowned.set(true);
        self.calls_with_handle.borrow_mut().insert(call.id);
        let had_run = self.charge.borrow().is_some();
        let status = app.client.status(handle, call.to_send()).await;
        note!(
            self.subject,
            "call {} asks, and learns {:?}",
            call.id,
            status.as_ref().map_err(ToString::to_string)
        );
        match status {
            Ok(Status::Answered(response)) => {
                if let Ending::Answered(answer) = call.end(Ok(response)).await {
                    self.check_answer(&call, &answer);
                }
            }
            Ok(Status::Completed) => self.check_has_run(&call),
            Ok(Status::Taken) => {
                let may_be_anothers = self.has_two_callers.get() || self.own_key.is_some();
                check!(self.subject, may_be_anothers, "its only caller is told that its key is taken");
            }
            Ok(Status::Absent) => check!(self.subject, !had_run, "it has run, and is reported as absent"),
            _ => {}
        }
    }

    fn call(self: &Rc<Self>, app: &App) -> Rc<Call> {
        let request = Request::post(format!("https://{}/payments", self.host));
        let request = match &self.own_key {
            Some(key) => request.header(KEY, key),
            None => request.extension(Keyed),
        };
        let purchase = self.clone();
        let call = Call::new(app, &self.subject, request, self.body.clone(), move |visit| {
            till::serve(purchase.clone(), visit)
        });
        self.logins.borrow_mut().push((call.id, call.login.clone()));
        call
    }

    fn keep(&self, handle: Handle) {
        self.keys.borrow_mut().insert(Bytes::copy_from_slice(handle.key().as_bytes()));
        self.handle.replace(Some(String::from(handle).parse().expect("a handle can be read back")));
    }

    fn check_answer(&self, call: &Call, answer: &Answer) {
        let Self { subject, .. } = self;
        // Where the edge knows no users, whoever has the handle stands for the buyer.
        let with_handle = self.calls_with_handle.borrow();
        // The key's first token still opens it, whichever login's resume then ran it.
        let has_earlier_token = call.phone == self.phone
            && with_handle.contains(&answer.call.id)
            && self.logins.borrow().iter().any(|(id, login)| *id < call.id && *login == call.login);
        let has_handle = with_handle.contains(&call.id) || has_earlier_token;
        let is_owner = answer.call.login.user == call.login.user
            || has_handle && !world().settings.checks_user_at(self.host);
        check!(subject, is_owner, "call {} has got the receipt of {}", call.id, answer.call.login.user);
        let is_refusal = answer.response.status() == StatusCode::UNAUTHORIZED;
        if !is_refusal && self.charge.borrow().is_none() {
            self.has_other_result.set(true);
        }
        let is_charge = self.charge.borrow().as_ref().is_none_or(|charge| charge.id == answer.id);
        check!(
            subject,
            is_charge || is_refusal,
            "call {} has got answer {} as its result, but it was charged",
            call.id,
            answer.id
        );
    }

    fn check_has_run(&self, call: &Call) {
        // A backend that is stated to have no proxy before it has its own 503 taken for a result.
        let is_own_error = |answer: &Rc<Answer>| {
            answer.call.subject == self.subject && answer.response.status() == StatusCode::SERVICE_UNAVAILABLE
        };
        let has_error =
            world().settings.backend_is_direct && world().answers.borrow().iter().any(is_own_error);
        let has_result = self.charge.borrow().is_some() || has_error;
        check!(self.subject, has_result, "call {} is told that it has run, and it has not", call.id);
    }
}
