//! Lets a doubt run once it is freed, however old its stamp has become.
//!
//! A claim never expires. So if a key had a claim at some time, any record of a run is dated later, and that time can
//! stand in for its caller's stamp. An operator who frees a claim leaves it in a note, which expires as a key does.

use bytes::Bytes;
use futures_util::future::try_join_all;

use crate::driver::{Driver, IfLate};
use crate::hash::hash;
use crate::key::KeyId;
use crate::shards::{Halt, Layout, Stores};
use crate::store::{KeyOp, Op, Outcome, Row};
use crate::token::Token;
use crate::{Attempt, Error, Key, Stamp, record};

/// A note cannot be rewritten, so a key that is freed again within a retention takes its next address.
const NOTES: u8 = 4;

/// They are in the key's slot, but apart from its records.
fn addresses(key: &Key) -> impl Iterator<Item = KeyId> {
    let own = key.bare().id();
    (0..NOTES).map(move |index| {
        let mut id = own;
        id.0[7] ^= 2;
        id.0[8..].copy_from_slice(&hash("freed", [&own.0[..], &[index]])[..8]);
        id
    })
}

/// Notes that `key` has a claim now, if it still has the one with `token` at `id` on `shard`.
pub(crate) async fn note(
    stores: &mut Stores,
    key: &Key,
    (shard, id, token): (usize, KeyId, Token),
) -> Result<(), Error> {
    let (home, now) = stores.home_and_time(key.bare().id()).await?;
    if !matches!(&stores.read(shard, &[id]).await?[..], [(.., Row::Claim(row))] if row.token == token) {
        return Ok(());
    }
    for id in addresses(key) {
        let (token, record) = (Token::random(), record::encode(&(now / 1000).cast_unsigned()).into());
        let writes = [KeyOp::Claim { token, record: Bytes::new() }, KeyOp::Settle { token, record }];
        let (_, outcomes) = stores.sessions[home].commit(&writes.map(|op| Op::Key(id, op))).await?;
        if matches!(outcomes[..], [_, Outcome::Applied]) {
            break;
        }
    }
    Ok(())
}

/// Whether `key` has a note. It may still be on the shard that its slot is leaving.
pub(crate) async fn is_noted(stores: &mut Stores, key: &Key) -> Result<bool, Error> {
    let ids: Vec<_> = addresses(key).collect();
    for shard in 0..stores.sessions.len() {
        if !stores.read(shard, &ids).await?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// `attempt` with the time at which its key was last freed for a stamp, if that is later than its own.
pub(crate) async fn restamp(
    drivers: &[Driver],
    layout: &Layout,
    attempt: &Attempt,
) -> Result<Option<Attempt>, Halt> {
    let slot = layout.slot(attempt.key.bare().id().slot());
    let places = addresses(&attempt.key)
        .flat_map(|id| slot.from.into_iter().chain([slot.home]).map(move |it| (it, id)));
    let reads = places.map(|(shard, id)| drivers[shard].submit(Op::Key(id, KeyOp::Read), IfLate::Drop));
    let mut time = 0;
    for (_, outcome) in try_join_all(reads).await? {
        if let Some(Row::Settled(note)) = outcome.into_row() {
            time = time.max(record::decode(&note)?);
        }
    }
    let stamp = attempt
        .stamp
        .filter(|stamp| stamp.time < time)
        .map(|stamp| Stamp { time, ..drivers[0].rename(stamp) });
    Ok(stamp.map(|stamp| Attempt { stamp: Some(stamp), ..attempt.clone() }))
}
