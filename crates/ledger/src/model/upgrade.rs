//! Has the model's ledger come to format 3 in the middle of a run.
//!
//! No program of format 2 can run here. So the stores are put back as those would have left them: without pins, and with
//! 0.5.0's notes or with 0.4.0's lack of them.

use std::rc::Rc;
use std::time::Duration;

use rusqlite::{Connection, OptionalExtension, params};
use tokio::time::sleep;

use super::purchase::{LOGINS, PER_USER_HOST};
use super::world::{World, one_in, up_to};
use crate::charter::{Membership, Scope};
use crate::pin::{Handle, Pin};
use crate::shards::Stores;
use crate::store::{Row, Settled};
use crate::{Attempt, format2, record};

impl World {
    pub(super) async fn upgrade(self: &Rc<Self>) {
        self.is_closed.set(true);
        self.commands.borrow().iter().for_each(|command| command.kill());
        self.live_edges().iter().for_each(|edge| edge.process.kill());
        // What is on its way to the stores arrives first.
        sleep(Duration::from_secs(4)).await;
        let listed = self.listed.borrow().clone();
        let leaves_notes = one_in(2);
        for machine in &listed {
            let db = machine.disk.db.lock();
            let db = db.as_ref().unwrap();
            for purchase in self.purchases.borrow().iter().filter(|it| it.host() == PER_USER_HOST) {
                for attempt in purchase.under_every_login() {
                    unpin(db, &attempt, leaves_notes);
                }
            }
            put_back_in_format_2(db, leaves_notes);
        }
        self.is_closed.set(false);
        sleep(up_to(500)).await;
        let migrate =
            async |location: &str| format2::upgrade(&mut Stores::open_whole(location).await?).await.map(drop);
        if self.insist(&listed, migrate).await {
            for _ in LOGINS {
                self.retry_all();
            }
        }
    }
}

/// Removes the pin of the attempt's handle, if that names the attempt's user.
fn unpin(db: &Connection, attempt: &Attempt, leaves_a_note: bool) {
    let id = attempt.key.id();
    let Some(handle) = Handle::of(attempt, Scope::PerUser, id) else { return };
    let address = handle.address().0;
    let read = |row: &rusqlite::Row| Ok((row.get::<_, Vec<u8>>(0)?, row.get(1)?));
    let sql = "SELECT record, settled_at FROM results WHERE id = ?";
    let Some((record, at)) = db.query_row(sql, [address], read).optional().unwrap() else { return };
    let row = Row::Settled(Settled { record: record.into(), at, is_kept: false, is_old: false });
    if !matches!(handle.judge_pin(&row), Ok(Pin::Own(_))) {
        return;
    }
    if leaves_a_note && !attempt.is_dated() {
        let note = id.moved_to(&id.of_notes(attempt.caller.secret().unwrap()));
        let sql = "UPDATE OR REPLACE results SET id = ?, record = x'f200' WHERE id = ?";
        db.execute(sql, params![note.0, address]).unwrap();
    } else {
        db.execute("DELETE FROM results WHERE id = ?", [address]).unwrap();
    }
}

fn put_back_in_format_2(db: &Connection, has_notes: bool) {
    db.execute_batch("DROP TRIGGER format_3; PRAGMA user_version = 2").unwrap();
    // A paused edge's batch can still be on its way. No pin reaches a store of format 2, so the store turns that away.
    db.execute("UPDATE runs SET sequence = sequence + 1000000", []).unwrap();
    if !has_notes {
        db.execute("REPLACE INTO runs SELECT 4, 1, now, identity FROM ledger", []).unwrap();
    }
    let charter: Option<Vec<u8>> = db.query_row("SELECT record FROM charter", [], |row| row.get(0)).unwrap();
    if let Some(charter) = charter {
        let mut membership: Membership = record::read(&charter).unwrap();
        membership.charter.format_3 = None;
        db.execute("UPDATE charter SET record = ?", [&record::write(&membership)[..]]).unwrap();
    }
}
