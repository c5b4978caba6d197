//! Positions, of which only the newest matters.

use std::cell::RefCell;
use std::time::Duration;

use http::{Request, Response};
use larkwire::Body;
use larkwire::client::SafeToRunLate;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{perhaps_cancelled, url};
use crate::world::call::{Answer, Call, Ending, Visit, number};
use crate::world::edge::MOST_SKEW;
use crate::world::phone::App;
use crate::world::world;
use crate::{draw, story};

/// Each that has run.
#[derive(Default)]
pub(super) struct Records(RefCell<Vec<Report>>);

struct Report {
    phone: usize,
    /// The phone's, as its app began to run.
    downtime: Duration,
    call: usize,
    answer: usize,
    order: usize,
}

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
    let downtime = app.phone.downtime.get();
    let subject = format!("position of phone-{phone}").into();
    let _open = world().open(&subject);
    let mut request = Request::put(url("/position")).extension(app.client.latest("position"));
    if draw::one_in(2) {
        request = request.extension(SafeToRunLate);
    }
    let call =
        Call::new(&app, &subject, request, draw::bytes(160), move |visit| serve(visit, phone, downtime));
    if let Some(Ending::Answered(answer)) = perhaps_cancelled(&subject, call.make(&app)).await {
        let all = world().records.positions.0.borrow();
        let Some(place) = all.iter().position(|report| report.answer == answer.id) else { return };
        let newer = all[..place].iter().find(|report| report.phone == phone && report.call > call.id);
        check!(subject, newer.is_none(), "call {} was answered, and ran after a newer one", call.id);
    }
}

async fn serve(visit: Visit, phone: usize, downtime: Duration) -> Response<Body> {
    let Some(order) = number(&visit.headers, "larkwire-order") else {
        story::fail(&visit.call.subject, format_args!("call {} has no `larkwire-order`", visit.call.id))
    };
    let save = move |answer: &Answer| {
        let Call { id, subject, .. } = &*answer.call;
        let mut all = world().records.positions.0.borrow_mut();
        for other in all.iter().filter(|report| report.phone == phone) {
            // Numbers may fall back if the edges' clocks differ by more than the app took to restart.
            let is_comparable =
                other.downtime == downtime || other.downtime.abs_diff(downtime) > 2 * MOST_SKEW;
            let is_in_order = order.cmp(&other.order) == id.cmp(&other.call);
            check!(
                subject,
                is_in_order || !is_comparable,
                "call {id} has the order {order}, and call {} had {}",
                other.call,
                other.order
            );
        }
        all.push(Report { phone, downtime, call: *id, answer: answer.id, order });
    };
    visit.act(draw::spell(1000), save).await
}
