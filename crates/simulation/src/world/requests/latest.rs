//! Positions, of which only the newest matters.

use std::cell::RefCell;
use std::collections::BTreeMap;

use http::{Request, Response};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{perhaps_cancelled, url};
use crate::draw;
use crate::world::call::{Call, Ending, Visit, number};
use crate::world::phone::App;
use crate::world::world;

const NEWEST: &str = "x-newest";

/// The newest call that has run, for each phone.
#[derive(Default)]
pub(super) struct Records(RefCell<BTreeMap<usize, usize>>);

/// A few in quick succession.
pub(super) async fn report(app: App) {
    let mut reports = JoinSet::new();
    for _ in 0..draw::size(8) {
        reports.spawn_local(report_one(app.clone()));
        sleep(draw::spell(500)).await;
    }
    reports.join_all().await;
}

async fn report_one(app: App) {
    let phone = app.phone.index;
    let subject = format!("position of phone-{phone}").into();
    let _open = world().open(&subject);
    let request = Request::put(url("/position")).extension(app.client.latest("position"));
    let serve = move |visit: Visit| async move {
        visit.call.run();
        let mut all = world().records.positions.0.borrow_mut();
        let newest = all.entry(phone).or_default();
        *newest = visit.call.id.max(*newest);
        visit.answer(Response::builder().header(NEWEST, *newest), Default::default())
    };
    let call = Call::new(&app, &subject, request, draw::bytes(160), serve);
    if let Some(Ending::Answered(answer)) = perhaps_cancelled(&subject, call.make(&app)).await
        && let Some(newest) = number(answer.response.headers(), NEWEST)
    {
        check!(
            subject,
            newest == call.id,
            "call {} was answered, and ran after the newer call {newest}",
            call.id
        );
    }
}
