//! The app's half of a payment. It keeps asking until it knows the outcome, and each thing that it is told is checked.

use std::cell::OnceCell;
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

impl Purchase {
    fn new(app: &App, has_own_key: bool, prepares: bool) -> Rc<Self> {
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
            first_login: OnceCell::new(),
            has_two_callers: false.into(),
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
        let may_be_forgotten =
            world.ledger.has_lost.get() || kernel::elapsed() - self.made > world.settings.key_retention / 2;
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
            Ending::Answered(answer) => self.check_answer(&call, answer, handle.is_some() || self.prepares),
            Ending::Refused(StatusCode::UNAUTHORIZED, _) => app.log_in(),
            Ending::Refused(status, Verdict::Completed) if *status == StatusCode::GONE => {
                self.check_has_run(&call)
            }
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
                    self.check_answer(&call, &answer, true);
                }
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
        Call::new(app, &self.subject, request, self.body.clone(), move |visit| {
            till::serve(purchase.clone(), visit)
        })
    }

    fn keep(&self, handle: Handle) {
        self.keys.borrow_mut().insert(Bytes::copy_from_slice(handle.key().as_bytes()));
        self.handle.replace(Some(String::from(handle).parse().expect("a handle can be read back")));
    }

    fn check_answer(&self, call: &Call, answer: &Answer, has_handle: bool) {
        let Self { subject, .. } = self;
        // Where the edge knows no users, a handle is the proof of ownership.
        let is_owner = answer.call.login.user == call.login.user
            || has_handle && !world().settings.checks_user_at(self.host);
        check!(subject, is_owner, "call {} has got the receipt of {}", call.id, answer.call.login.user);
        let is_refusal = answer.response.status() == StatusCode::UNAUTHORIZED;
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
        let has_result = world().answers.borrow().iter().any(|answer| answer.call.subject == self.subject);
        check!(
            self.subject,
            has_result,
            "call {} is told that it has run, and no backend has answered it",
            call.id
        );
    }
}
