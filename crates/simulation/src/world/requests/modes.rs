//! An app that follows a remote flag. Every other kind's checks must hold across its switches.

use std::cell::Cell;

use bytes::Bytes;
use http::{Method, Version};
use larkwire::client::Mode;
use tokio::time::sleep;

use super::plain::new_call;
use crate::draw::{one_in, pick, spell};
use crate::story::{self, WORLD};
use crate::world::phone::App;
use crate::world::world;

/// How often any app has turned UDP on.
#[derive(Default)]
pub(super) struct Records(Cell<usize>);

pub(super) async fn switch(app: App) {
    let mode = pick(&[Mode::TcpOnly, Mode::Off]);
    if !one_in(4) || app.client.set_mode(mode).is_err() {
        return;
    }
    note!(WORLD, "the app's mode is {mode:?}");
    story::count("an app turns UDP off");
    tokio::task::spawn_local(ask_without_udp(app.clone()));
    if !one_in(4) {
        sleep(spell(15_000)).await;
        world().records.modes.0.update(|count| count + 1);
        app.client.set_mode(Mode::Larkwire).expect("every client has that mode");
        note!(WORLD, "the app turns UDP on");
    }
}

async fn ask_without_udp(app: App) {
    let returns = &world().records.modes.0;
    let before = returns.get();
    let is_off = app.client.mode() != Mode::Larkwire;
    let call = new_call(&app, "request", pick(&[Method::GET, Method::POST]), Bytes::new());
    let _open = world().open(&call.subject);
    call.make(&app).await;
    if is_off && returns.get() == before {
        story::count("a request is made while UDP is off");
        let has_used_udp = call.record().attempts.iter().any(|attempt| attempt.protocol == Version::HTTP_3);
        check!(call.subject, !has_used_udp, "call {} has gone over UDP, which was off", call.id);
    }
}
