//! Fetches the rows of [format 1](crate::format1) that may bar a key.

use futures_util::future::try_join_all;

use super::{Look, Lookup};
use crate::format1::{self, Asker, Places};
use crate::key::KeyId;
use crate::rules::Ask;
use crate::shards::Halt;
use crate::store::{Op, Page, Row};

impl Lookup<'_> {
    /// Gives nothing unless such a row bars the key.
    pub(super) async fn look_at_old_rows(&self, ask: &Ask<'_>) -> Result<Option<Look>, Halt> {
        let charter = self.layout.charter();
        let Some(old) = charter.migration else { return Ok(None) };
        if !format1::may_hold(old, self.attempt) {
            return Ok(None);
        }
        let places =
            Places::new(&self.attempt.key, self.scope, Some(old), charter.was_per_user(self.key.host()));
        let asker = Asker { ask, places, crowded: &self.shards.crowded };
        let Some(status) = asker.judge(|pages| self.read_pages(pages)).await? else { return Ok(None) };
        // A stranger's row bars the text only once it has expired, and the key may have run before that.
        Ok(Some(match self.look(ask).await? {
            Look::Row { shard, view, row } if !format1::is_old(&row) => Look::Row { shard, view, row },
            _ => Look::Empty(status),
        }))
    }

    /// The rows of each of `pages`, from every shard that may hold some, and the pages that follow.
    async fn read_pages(&self, pages: Vec<Page>) -> Result<(Vec<(KeyId, Row)>, Vec<Page>), Halt> {
        let places = pages.iter().flat_map(|page| {
            self.holders(self.layout.route(page.range.start().slot())).map(move |shard| (shard, page))
        });
        let places = Vec::from_iter(places);
        let answers =
            try_join_all(places.iter().map(|&(shard, page)| self.ask(shard, Op::Read(page.clone())))).await?;
        let mut all = Vec::new();
        let mut next: Vec<Page> = Vec::new();
        for ((_, page), (_, outcome)) in places.into_iter().zip(answers) {
            let rows = outcome.into_rows()?;
            if let Some(after) = page.after(&rows) {
                // Of two shards' pages, the one that ended sooner says where to go on.
                match next
                    .last_mut()
                    .filter(|it| (it.table, it.range.end()) == (after.table, after.range.end()))
                {
                    Some(other) => {
                        other.range = *other.range.start().min(after.range.start())..=*after.range.end()
                    }
                    None => next.push(after),
                }
            }
            all.extend(rows);
        }
        Ok((all, next))
    }
}
