//! Reads every user's row of one text, once for all the lookups that are waiting for that.
//!
//! A lookup has to see what was committed before it asked. So it shares only a search that has not begun.

use tokio::task::yield_now;
use tokio::time::{Instant, timeout_at};

use super::Lookup;
use super::logins::{LOCKED, lock_of};
use crate::Error;
use crate::key::KeyId;
use crate::shards::Halt;
use crate::shards::searches::Candidate;
use crate::store::{Op, Page, Row};

const PAGE_ROWS: usize = 1024;
/// How many locks a lookup tries before it lets other tasks run.
const LOCKS_AT_ONCE: usize = 256;

impl Lookup<'_> {
    /// Whether the handle's secret opens any other user's row of its text.
    pub(super) async fn search(&self, shard: usize) -> Result<bool, Halt> {
        let searches = &self.shards.searches;
        let subject = (shard, *KeyId::in_any_scope(self.key.bare().text()).start());
        let stamp = self.attempt.stamp.map_or(0, |stamp| stamp.millis());
        let deadline = Instant::now() + self.shards.drivers[shard].options.timeout;
        let search = searches.join(subject, stamp);
        // If the lookup that reads fails or is dropped, another starts afresh.
        let read = || async {
            let _turn = timeout_at(deadline, searches.turns.acquire()).await.map_err(|_| {
                Error::Unavailable(
                    "too many keys have to be searched for the rows of an earlier release; upgrade every edge".into(),
                )
            })?;
            self.candidates(shard, searches.begin(&search)).await
        };
        for candidates in search.found.get_or_try_init(read).await?.chunks(LOCKS_AT_ONCE) {
            for Candidate { id, latest_stamp, lock } in candidates {
                if *id != self.id && stamp <= *latest_stamp && lock.is_of_handle(*id, &self.attempt.caller) {
                    return Ok(true);
                }
            }
            yield_now().await;
        }
        Ok(false)
    }

    /// The rows of the text that a handle with a stamp from `since` on may have made.
    async fn candidates(&self, shard: usize, since: i64) -> Result<Vec<Candidate>, Halt> {
        let text = KeyId::in_any_scope(self.key.bare().text());
        let mut found = Vec::new();
        for table in LOCKED {
            let mut next = Some(Page { rows: PAGE_ROWS, ..Page::new(table, text.clone()) });
            while let Some(page) = next {
                let rows = self.ask(shard, Op::Read(page.clone())).await?.1.into_rows()?;
                for (id, row) in &rows {
                    let latest_stamp = latest_stamp(row);
                    if latest_stamp >= since
                        && let Some(lock) = lock_of(row)?
                    {
                        found.push(Candidate { id: *id, latest_stamp, lock });
                    }
                }
                next = page.after(&rows);
            }
        }
        Ok(found)
    }
}

/// In format 2, a result is [dated](crate::rules::earliest_date) no earlier than its handle's stamp.
fn latest_stamp(row: &Row) -> i64 {
    match row {
        Row::Settled(row) if !row.is_old => row.at,
        _ => i64::MAX,
    }
}
