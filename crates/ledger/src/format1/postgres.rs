//! The [migration](crate::migrate)'s steps on PostgreSQL.

use super::steps::{Assumed, LOSS_LIFE, Migration, OldMap, Survey, has_quotes, not_that_shard};
use crate::charter::{Membership, OldRows};
use crate::key::KeyId;
use crate::shards::Stores;
use crate::store::postgres::{LOCK_SCHEMA, SCHEMA, Statements};
use crate::store::{FORMAT, IfMissing, Row, Table, check_format, locations};
use crate::{Error, record};

/// Returns false if there was nothing to do.
pub(super) async fn migrate(location: &str, migration: &Migration) -> Result<bool, Error> {
    let mut shards = locations(location).into_iter().map(Statements::new).collect::<Result<Vec<_>, _>>()?;
    let mut surveys = Vec::new();
    let mut is_open = false;
    let mut former_name = None;
    for shard in &mut shards {
        let survey = survey(shard, migration).await?;
        if survey.format != 1 {
            check_format(survey.format)?;
            let sql = "SELECT version > 0, to_regclass('larkwire.migration') IS NOT NULL, record FROM larkwire.charter";
            let row = shard.query(sql).await?.pop().ok_or(Error::Damaged)?;
            let (has_charter, is_fenced): (bool, bool) = (row.get(0), row.get(1));
            if !has_charter && !is_fenced {
                return Err(Error::Unusable(format!(
                    "the store that is listed as shard {} holds no ledger; check the URL, and for a new ledger run \
                     `larkwire ledger init`",
                    surveys.len()
                )));
            }
            if has_charter {
                is_open = true;
                former_name = record::read::<Membership>(row.get(2))?.charter.migration.map(|old| old.name);
            }
        }
        surveys.push(survey);
    }
    let old = Vec::from_iter((0..shards.len()).filter(|&shard| surveys[shard].format == 1));
    let had_earlier_release = surveys.iter().any(|survey| survey.had_earlier_release);
    if is_open {
        // No store is opened before all are fenced. So one in format 1 is a backup from before the migration, or a mistake.
        for &shard in &old {
            let (name, index) = former_seat(&mut shards[shard], &surveys[shard]).await?;
            let is_stated = shard == 0 && migration.first_is_backup && surveys[0].membership.is_none();
            if !is_stated && (Some(name) != former_name || index != shard) || former_name.is_none() {
                return Err(not_that_shard(shard));
            }
        }
        for &shard in &old {
            let offset = surveys[shard].membership.as_ref().map_or(0, |own| own.offset());
            fence(&mut shards[shard], migration, offset, had_earlier_release, true).await?;
        }
        let mut stores = Stores::open(location, IfMissing::Fail).await?;
        let mut restored = Vec::new();
        for shard in stores.shards().filter(|&shard| !stores.is_member(shard)) {
            if !shards[shard].query("SELECT FROM larkwire.migration WHERE is_backup").await?.is_empty() {
                restored.push(shard);
            }
        }
        if restored.is_empty() {
            let was_open = stores.shards().all(|shard| stores.is_member(shard));
            stores.publish().await?;
            return Ok(!was_open);
        }
        stores.check_places_but(&restored)?;
        let charter = stores.charter()?.clone();
        if charter.migration.is_none() || restored.iter().any(|&shard| shard >= charter.shards.len()) {
            return Err(Error::Unusable("the stores that are listed belong to different ledgers".into()));
        }
        stores.seat(charter, &restored).await?;
        return Ok(true);
    }

    let map = OldMap::agreed(&surveys, migration)?;
    // A dump or a vacuum can hold up a fence. None can be undone, so none is made before all can be.
    on_each(&mut shards, &old, "BEGIN").await?;
    if let Err(error) = lock_each(&mut shards, &old).await {
        on_each(&mut shards, &old, "ROLLBACK").await?;
        return Err(error);
    }
    for &shard in &old {
        fence(&mut shards[shard], migration, map.offset(shard), had_earlier_release, false).await?;
        shards[shard].query("COMMIT").await?;
    }
    open(location, &mut shards, migration).await?;
    Ok(true)
}

async fn on_each(shards: &mut [Statements], some: &[usize], sql: &str) -> Result<(), Error> {
    for &shard in some {
        shards[shard].query(sql).await?;
    }
    Ok(())
}

/// Takes the locks that a fence needs.
async fn lock_each(shards: &mut [Statements], some: &[usize]) -> Result<(), Error> {
    for &shard in some {
        shards[shard].query(&in_format_1("LOCK TABLE sessions, claims, settled, ledger;")).await.map_err(
            |error| {
                Error::Unavailable(format!(
                    "shard {shard}'s tables are in use, as by a dump, so nothing was changed: {error}"
                ))
            },
        )?;
    }
    Ok(())
}

/// Gives fenced stores their charter. Their maps are read again, since an old command may have changed them until now.
async fn open(location: &str, shards: &mut [Statements], migration: &Migration) -> Result<(), Error> {
    let mut surveys = Vec::new();
    for shard in &mut *shards {
        surveys.push(survey(shard, migration).await?);
    }
    let map = OldMap::agreed(&surveys, migration)?;
    let mut stores = Stores::open(location, IfMissing::Fail).await?;
    if stores.charter().is_ok() {
        return stores.publish().await;
    }
    let mut has_spellings = surveys.iter().any(|survey| survey.had_earlier_release);
    for shard in stores.shards() {
        let claims = stores.scan(shard, Table::Unsettled, KeyId::ALL).await?;
        has_spellings |= has_quotes(claims.iter().filter_map(|(_, row)| match row {
            Row::Claim(row) => Some(&row.record[..]),
            _ => None,
        }));
    }
    let views = stores.on_all(&[]).await?;
    let identities = Vec::from_iter(views.iter().map(|view| view.identity));
    let now = views.iter().map(|view| view.clock.now).max().unwrap_or(0);
    let name = if map.name == 0 { identities[0] } else { map.name };
    let old = OldRows { until: now, has_spellings, name };
    stores.change(map.charter(&identities, old).with_per_user(&migration.per_user)?).await
}

/// The name of a store's ledger in format 1, and its place there. A ledger of one store had only its identity.
async fn former_seat(shard: &mut Statements, survey: &Survey) -> Result<(i64, usize), Error> {
    if let Some(membership) = &survey.membership {
        return Ok(membership.seat());
    }
    let row = shard.query("SELECT identity FROM larkwire.ledger").await?.pop().ok_or(Error::Damaged)?;
    Ok((row.get(0), 0))
}

async fn survey(shard: &mut Statements, migration: &Migration) -> Result<Survey, Error> {
    let sql = "SELECT format, to_regclass('larkwire.shard') IS NOT NULL, to_regclass('larkwire.migration') IS NOT NULL
               FROM larkwire.ledger";
    let row = shard.query(sql).await?.pop().ok_or(Error::Damaged)?;
    let format = row.get(0);
    let mut membership = None;
    if row.get(1) {
        let rows = shard.query("SELECT membership FROM larkwire.shard").await?;
        membership = rows.first().map(|row| record::decode(row.get(0))).transpose()?;
    }
    let sql = match (format, row.get(2)) {
        (1, _) => format!("SELECT WHERE {}", in_schema(&migration.had_earlier_release())),
        (_, true) => "SELECT FROM larkwire.migration WHERE had_earlier_release".into(),
        (_, false) => "SELECT WHERE false".into(),
    };
    Ok(Survey { format, membership, had_earlier_release: !shard.query(&sql).await?.is_empty() })
}

/// `offset` is the store's clock less the ledger's.
async fn fence(
    shard: &mut Statements,
    migration: &Migration,
    offset: i64,
    had_earlier_release: bool,
    is_backup: bool,
) -> Result<(), Error> {
    let has_had_one_since = migration.had_earlier_release();
    let is_lost = is_lost(shard, migration).await?;
    let sql = in_format_1(&format!(
        "LOCK TABLE sessions, claims, settled, ledger;
        -- An edge that is connecting would make these two again if they were missing, with their triggers.
        CREATE TABLE IF NOT EXISTS losses (noticed_at bigint NOT NULL);
        CREATE TABLE IF NOT EXISTS shard (version bigint NOT NULL, membership bytea NOT NULL);
        CREATE TABLE IF NOT EXISTS retention AS SELECT CASE WHEN horizon > 0 THEN now - horizon - 2000 ELSE 0 END AS millis FROM ledger;
        CREATE TABLE migration AS
            SELECT {had_earlier_release} OR {has_had_one_since} AS had_earlier_release, {is_backup} AS is_backup, {is_lost} AS is_lost;
        EXECUTE (SELECT format('DROP FUNCTION %s CASCADE', string_agg(oid::regprocedure::text, ', '))
            FROM pg_proc WHERE pronamespace = 'larkwire'::regnamespace);
        ALTER TABLE ledger RENAME TO former;
        {SCHEMA}
        INSERT INTO larkwire.ledger (format, identity, now, ticked_at, horizon, retention, is_lost, has_gaps, old_swept, old_offset)
            SELECT {FORMAT}, identity, now - ({offset}), ticked_at, horizon - ({offset}), (SELECT max(millis) FROM retention),
                (SELECT is_lost FROM migration), true, swept, {offset}
            FROM former;
        INSERT INTO unsettled SELECT * FROM claims;
        DROP TABLE IF EXISTS sessions, claims, former, retention, gains, larkwire.old;
        ALTER TABLE settled RENAME TO \"old\";
        ALTER INDEX settled_pkey RENAME TO old_pkey;
        -- A constant default rewrites no row. The rows of 0.1.0 and 0.2.0 do not say whether their keys were dated.
        EXECUTE format('ALTER TABLE larkwire.old ADD is_kept boolean NOT NULL DEFAULT %L', (SELECT had_earlier_release FROM migration));"
    ));
    shard.query(&sql).await.map(drop)
}

/// Whether the earlier release still refuses any key for a loss, as SQL. One from before 0.3.0 was over after a
/// retention, and that release's `lost_at` then leaves it out.
async fn is_lost(shard: &mut Statements, migration: &Migration) -> Result<String, Error> {
    let of_last_release =
        "SELECT FROM pg_proc WHERE pronamespace = 'larkwire'::regnamespace AND proname = 'count_doubts'";
    let end = match shard.query(of_last_release).await?.is_empty() {
        true => "noticed_at".into(),
        false => format!("larkwire.lost_at() + {LOSS_LIFE}"),
    };
    Ok(format!(
        "({} AND EXISTS (SELECT FROM losses, larkwire.ledger WHERE {end} >= horizon))",
        !migration.accept_loss
    ))
}

pub(super) async fn assumed(location: &str, migration: &Migration) -> Result<Assumed, Error> {
    let mut shard = Statements::new(location)?;
    if survey(&mut shard, migration).await?.format != 1 {
        return Ok(Assumed::default());
    }
    let is_lost =
        match shard.query("SELECT WHERE to_regclass('larkwire.losses') IS NOT NULL").await?.is_empty() {
            true => "false".into(),
            false => is_lost(&mut shard, migration).await?,
        };
    let sql = in_schema(&format!("SELECT {}, {is_lost}", migration.assumes_earlier_release()));
    let row = shard.query(&sql).await?.pop().ok_or(Error::Damaged)?;
    Ok(Assumed { earlier_release: row.get(0), loss: row.get(1) })
}

fn in_schema(sql: &str) -> String {
    sql.replace("FROM ", "FROM larkwire.")
}

/// Runs `sql` as the ledger's owner, unless the store has been fenced.
fn in_format_1(sql: &str) -> String {
    format!(
        "DO $migrate$ BEGIN
            {LOCK_SCHEMA};
            IF (SELECT format FROM larkwire.ledger) = 1 THEN
                PERFORM set_config('role', tableowner, true), set_config('search_path', 'larkwire', true)
                    FROM pg_tables WHERE schemaname = 'larkwire' AND tablename = 'ledger';
                {sql}
            END IF;
        END $migrate$"
    )
}
