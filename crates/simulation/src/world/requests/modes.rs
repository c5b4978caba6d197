//! An app that follows a remote flag. Every other kind's checks must hold across its switches.

use larkwire::client::Mode;
use tokio::time::sleep;

use crate::draw::{one_in, pick, spell};
use crate::story::{self, WORLD};
use crate::world::phone::App;

pub(super) async fn switch(app: App) {
    let mode = pick(&[Mode::TcpOnly, Mode::Off]);
    if !one_in(4) || app.client.set_mode(mode).is_err() {
        return;
    }
    note!(WORLD, "the app's mode is {mode:?}");
    story::count("an app turns UDP off");
    if !one_in(4) {
        sleep(spell(15_000)).await;
        app.client.set_mode(Mode::Larkwire).expect("every client has that mode");
        note!(WORLD, "the app turns UDP on");
    }
}
