//! What apps do. Each kind has a file, with the app's half, the backend's half and the checks between the two.

mod codings;
mod downloads;
mod events;
mod files;
mod latest;
mod members;
mod modes;
pub(crate) mod payment;
mod plain;
mod strangers;
mod subscription;
mod tiles;

use std::rc::Rc;

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use http::request::Parts;
use http::{Method, Response};
use larkwire::Body;
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::draw::{one_in, pick, spell, up_to};
use crate::story;
use crate::world::call::Call;
use crate::world::phone::App;
use crate::world::settings::{SETTLE_PATH, SHARED_HOST};
use crate::world::{is_stormy, world};

/// One thing that an app does, from its start to its end.
pub(crate) type Kind = fn(App) -> LocalBoxFuture<'static, ()>;

/// Every run has these.
const PAYMENT: Kind = |app| payment::buy(app).boxed_local();

/// A seed picks some of these.
pub(crate) const ALL: &[Kind] = &[
    PAYMENT,
    |app| payment::meddle(app).boxed_local(),
    |app| payment::outbox::enqueue(app).boxed_local(),
    |app| plain::read(app).boxed_local(),
    |app| downloads::download(app).boxed_local(),
    |app| modes::switch(app).boxed_local(),
    |app| plain::write(app).boxed_local(),
    |app| plain::upload(app).boxed_local(),
    |app| files::upload(app).boxed_local(),
    |app| strangers::intrude(app).boxed_local(),
    |app| tiles::load(app).boxed_local(),
    |app| tiles::edit(app).boxed_local(),
    |app| tiles::redraw(app).boxed_local(),
    |app| latest::report(app).boxed_local(),
    |app| events::follow(app).boxed_local(),
    |app| subscription::subscribe(app).boxed_local(),
];

/// What the backends and the phones keep on their disks.
#[derive(Default)]
pub(crate) struct Records {
    payments: payment::Records,
    tiles: tiles::Records,
    downloads: downloads::Records,
    positions: latest::Records,
    modes: modes::Records,
}

impl Records {
    /// The call of a request that names none, if an app's outbox has sent it.
    pub(crate) fn call_of(&self, head: &Parts) -> Option<Rc<Call>> {
        payment::outbox::arriving(head)
    }
}

/// Has each app do the last round of [`run_app`].
pub(crate) async fn call_last_round() {
    for phone in &world().phones {
        phone.last_round.notify_one();
        sleep(up_to(1000)).await;
    }
}

/// What the app does from its start.
pub(crate) async fn run_app(app: App) {
    if is_stormy() && one_in(2) {
        // It leaves with the hello, if the last run has saved a ticket.
        spawn_local(plain::read(app.clone()));
    }
    payment::resume_all(&app);
    spawn_local(payment::outbox::keep_sending(app.clone()));
    let mut kinds = [&world().kinds[..], &[PAYMENT]].concat();
    if world().settings.has_steps && one_in(2) {
        kinds.push(|app| members::visit(app).boxed_local());
    }
    let longest_gap = pick(&[600, 2000, 2000, 12_000]);
    loop {
        sleep(up_to(longest_gap)).await;
        if !is_stormy() {
            break;
        }
        spawn_local(pick(&kinds)(app.clone()));
        if one_in(10) {
            app.save();
        }
    }
    spawn_local(payment::pay_for_proofs(app.clone()));
    // Once all is well again, a read and a payment succeed at the first try.
    app.phone.last_round.notified().await;
    app.log_in();
    plain::must_read(&app).await;
    payment::must_pay(&app).await;
}

/// What a backend answers to the edge's own requests.
pub(crate) fn serve_others(head: Parts) -> LocalBoxFuture<'static, Response<Body>> {
    Box::pin(async move {
        match (&head.method, head.uri.path()) {
            (&Method::OPTIONS, "/") | (&Method::GET, "/health") => Response::default(),
            (&Method::POST, SETTLE_PATH) => payment::settle(&head.headers).await,
            _ => story::fail(story::WORLD, format_args!("nobody has sent {head:?}")),
        }
    })
}

fn url(path: impl std::fmt::Display) -> String {
    format!("https://{SHARED_HOST}{path}")
}

/// Most apps wait for a call to end. Some cancel it.
async fn perhaps_cancelled<T>(subject: &str, call: impl Future<Output = T>) -> Option<T> {
    if !one_in(8) {
        return Some(call.await);
    }
    let result = tokio::time::timeout(spell(5000), call).await;
    result.inspect_err(|_| note!(subject, "the app cancels its call")).ok()
}
