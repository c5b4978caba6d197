//! The backends' half of a payment. With `settle_path` they keep the contract of `docs/reference/settling.md`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Response};
use larkwire::Body;
use larkwire::payment::KEY;
use larkwire_ledger::Key;
use tokio::time::sleep;

use super::{Purchase, purchase_with};
use crate::draw::{self, one_in, pick, spell, up_to};
use crate::story::WORLD;
use crate::world::call::{Answer, Call, Visit};
use crate::world::settings::{PER_USER_HOST, Settling};
use crate::world::{is_stormy, world};
use crate::{kernel, story};

const PAYMENT: &str = "larkwire-payment";
const ATTEMPT: &str = "larkwire-attempt";
const SETTLE: &str = "larkwire-settle";
const RESULT: &str = "larkwire-result";
const VOID: &str = "larkwire-void";

/// The contract's table. An attempt that was voided has no row.
#[derive(Default)]
pub(super) struct Attempts(RefCell<BTreeMap<HeaderValue, Option<Row>>>);

#[derive(Clone)]
struct Row {
    payment: HeaderValue,
    answer: Rc<Answer>,
    /// The row is committed before its response is.
    answered_at: Duration,
}

/// What an operator can learn from the backends.
pub(crate) enum Finding {
    Ran(larkwire_ledger::Response),
    DidNotRun,
    MayYetRun,
}

pub(super) async fn serve(purchase: Rc<Purchase>, visit: Visit) -> Response<Body> {
    let settings = &world().settings;
    let Purchase { subject, .. } = &*purchase;
    let key = Bytes::copy_from_slice(field(&visit.headers, KEY.as_str()).as_bytes());
    let is_new_key = purchase.keys.borrow_mut().insert(key.clone());
    let is_clients_to_draw = purchase.own_key.is_none() && !purchase.prepares;
    check!(
        subject,
        !is_new_key || is_clients_to_draw,
        "call {} has the key {key:?}, which the app does not know",
        visit.call.id
    );
    if settings.checks_user_at(purchase.host) {
        visit.call.check_token();
    } else if visit.call.login.has_expired() {
        return visit.answer(Response::builder().status(401), Bytes::new());
    }
    // Whatever a handler does before its insert, such as calling a fraud check.
    sleep(spell(if one_in(6) && is_stormy() { 6000 } else { 100 })).await;

    let attempt = (settings.settling != Settling::Never).then(|| field(&visit.headers, ATTEMPT).clone());
    let attempts = &world().records.payments.attempts.0;
    if attempt.as_ref().is_some_and(|attempt| attempts.borrow().contains_key(attempt)) {
        story::count("a voided attempt arrives late");
        return visit.answer(Response::builder().status(409), Bytes::new());
    }
    let earlier = purchase.charge.borrow().clone();
    if let Some(charge) = earlier {
        // Only such a backend may be sent a key that has run. Any other is taken to charge again.
        check!(
            subject,
            settings.backend_deduplicates,
            "it has run twice: in call {} and call {}",
            charge.call.id,
            visit.call.id
        );
        story::count("a backend deduplicates");
        if attempt.is_none() {
            return visit.send(&charge);
        }
        let is_same_payment = row_of(field(&visit.headers, PAYMENT)).is_some();
        check!(
            subject,
            is_same_payment,
            "it has run twice, as two payments: in call {} and call {}",
            charge.call.id,
            visit.call.id
        );
        return visit.answer(Response::builder().status(409), Bytes::new());
    }

    let Call { id, phone, began, .. } = *visit.call;
    let may_be_lost = purchase.made < world().ledger.lost_until.get();
    check!(
        subject,
        !purchase.has_other_result.get() || may_be_lost,
        "call {id} runs, after an app has had another result"
    );
    let was_given_up = phone == purchase.phone && purchase.given_up_at.get().is_some_and(|at| began < at);
    check!(
        subject,
        !was_given_up,
        "call {id} runs, after its app was told that the payment was not processed"
    );
    visit.call.run();
    let receipt = draw::bytes(draw::size(if one_in(15) { 150_000 } else { 2000 }));
    let answer = Answer::new(&visit, Response::builder().status(pick(&[201, 201, 201, 402])), receipt);
    purchase.charge.replace(Some(answer.clone()));
    let charged = visit.headers.get(ATTEMPT).map(|attempt| Bytes::copy_from_slice(attempt.as_bytes()));
    world().records.payments.charged_attempts.borrow_mut().extend(charged);
    let work = spell(if one_in(10) && is_stormy() { 8000 } else { 300 });
    let mut response = visit.send(&answer);
    if let Some(attempt) = attempt {
        let payment = field(&visit.headers, PAYMENT).clone();
        check!(
            subject,
            row_of(&payment).is_none(),
            "its payment {payment:?} is also that of another purchase"
        );
        let answered_at = kernel::elapsed() + pick(&[Duration::ZERO, work]);
        attempts.borrow_mut().insert(attempt.clone(), Some(Row { payment, answer, answered_at }));
        response.headers_mut().insert(RESULT, attempt);
    }
    sleep(work).await;
    response
}

/// Voids the attempt unless it has run, and gives the payment's result if it has one.
pub(crate) async fn settle(headers: &HeaderMap) -> Response<Body> {
    let attempt = field(headers, SETTLE);
    sleep(up_to(20)).await;
    world().records.payments.attempts.0.borrow_mut().entry(attempt.clone()).or_insert(None);
    sleep(up_to(20)).await;
    let (what, response) = match row_of(field(headers, PAYMENT)) {
        None => ("a void", Response::builder().status(204).header(VOID, attempt).body(Body::empty())),
        Some((_, row)) if kernel::elapsed() < row.answered_at => {
            ("503", Response::builder().status(503).body(Body::empty()))
        }
        Some((ran, row)) => {
            let Call { subject, request, login, .. } = &*row.answer.call;
            // A question about a finished payment has that payment's name for its key and its user.
            let is_sample = field(headers, KEY.as_str()) == row.payment;
            let user = if is_sample { row.payment.as_bytes() } else { login.user.as_bytes() };
            let payer = (request.uri().host() == Some(PER_USER_HOST)).then_some(user);
            let named = headers.get("larkwire-user");
            check!(subject, named.map(HeaderValue::as_bytes) == payer, "the edge asks about it as {named:?}");
            let mut response = row.answer.response.clone().map(Body::from);
            response.headers_mut().insert(RESULT, ran);
            ("a result", Ok(response))
        }
    };
    let key = field(headers, KEY.as_str()).as_bytes();
    for purchase in world().records.payments.purchases.borrow().iter() {
        if purchase.keys.borrow().contains(key) {
            note!(
                purchase.subject,
                "is asked about the attempt {attempt:?} at its key, and answers with {what}"
            );
        }
    }
    story::count(format_args!("a backend settles with {what}"));
    response.expect("the response is valid")
}

pub(crate) fn look_up(key: &Key) -> Finding {
    let world = world();
    let purchase = purchase_with(key);
    if let Some(charge) = purchase.as_ref().and_then(|purchase| purchase.charge.borrow().clone()) {
        let (head, body) = charge.response.clone().into_parts();
        let headers = head
            .headers
            .iter()
            .map(|(name, value)| (name.to_string().into(), value.as_bytes().to_vec().into()));
        return Finding::Ran(larkwire_ledger::Response {
            status: head.status.as_u16(),
            headers: headers.collect(),
            body,
        });
    }
    if world.backends.iter().any(|backend| backend.may_be_at_work_on(purchase.as_ref().map(|it| &it.subject)))
    {
        return Finding::MayYetRun;
    }
    Finding::DidNotRun
}

pub(crate) fn has_charged(attempt: larkwire_ledger::AttemptId) -> bool {
    world().records.payments.charged_attempts.borrow().contains(attempt.to_string().as_bytes())
}

/// The keys that have run, or may yet.
pub(crate) fn export() -> Vec<Key> {
    let world = world();
    let mut keys = Vec::new();
    for purchase in world.records.payments.purchases.borrow().iter() {
        let payers = match &*purchase.charge.borrow() {
            Some(charge) => vec![charge.call.login.user.clone()],
            None if world
                .backends
                .iter()
                .any(|backend| backend.may_be_at_work_on(Some(&purchase.subject))) =>
            {
                let calls = world.calls.borrow();
                calls
                    .iter()
                    .filter(|call| call.subject == purchase.subject)
                    .map(|call| call.login.user.clone())
                    .collect()
            }
            None => continue,
        };
        for user in payers {
            let key = |text: &Bytes| {
                Key::new(purchase.host, Some(user.as_bytes()), text).expect("the key is valid")
            };
            keys.extend(purchase.keys.borrow().iter().map(key));
        }
    }
    keys
}

/// With its attempt.
fn row_of(payment: &HeaderValue) -> Option<(HeaderValue, Row)> {
    let attempts = world().records.payments.attempts.0.borrow();
    attempts
        .iter()
        .find_map(|(attempt, row)| Some((attempt.clone(), row.clone().filter(|row| row.payment == payment)?)))
}

fn field<'a>(headers: &'a HeaderMap, name: &str) -> &'a HeaderValue {
    headers
        .get(name)
        .unwrap_or_else(|| story::fail(WORLD, format_args!("a request lacks `{name}`: {headers:?}")))
}
