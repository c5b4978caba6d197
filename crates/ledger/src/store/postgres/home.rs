//! Tells a restored dump from its original. The tables are no part of the format, and 0.4.0 ignores them.
//!
//! A row's `xmin` names the transaction that wrote it. Standbys, `VACUUM FULL` and `pg_upgrade` keep that, and a restore
//! does not. Two new servers can use the same numbers, so a home is two rows: one that the transaction which it names
//! wrote, and one that a subtransaction did. A restore gives both the same `xmin`.
//!
//! OIDs and the system identifier would not do: see `journal/bugs/bug-F1166-live-copies.md`.

use tokio_postgres::{Client, SimpleQueryMessage};

use super::LOCK_SCHEMA;
use crate::store::{FORMAT, FORMER_FORMAT};

/// After [`settle`] in one transaction, it says whether the store is a copy, and whether that is news.
const FINDINGS: &str =
    "SELECT current_setting('larkwire.is_copy', true), current_setting('larkwire.is_new_copy', true)";

/// The last batch that the original had of the row of `runs`, as an expression. Only a copy may ask.
pub(super) const COPIED: &str = "(SELECT sequence FROM larkwire.copied_runs WHERE id = runs.id)";

/// When the copy was noticed, by the later of the ledger's clock and the machine's. No run has the ID zero.
pub(super) const COPIED_AT: &str = "(SELECT sequence FROM larkwire.copied_runs WHERE id = 0)";

const HOME: &str = "SELECT is_copy FROM larkwire.homes GROUP BY mark, is_copy
    HAVING count(*) FILTER (WHERE xmin = written_by) = 1 LIMIT 1";

/// Notes that the ledger is here. If it was elsewhere, it also notes which batches came with it.
///
/// Returns whether it is a copy. A login that may not use the tables does without the sign.
pub(super) async fn settle(client: &Client) -> Result<bool, tokio_postgres::Error> {
    let said = client.simple_query(&format!("{}; {FINDINGS}", settling())).await?;
    let is_true = |column: usize| {
        said.iter().any(|it| matches!(it, SimpleQueryMessage::Row(row) if row.get(column) == Some("true")))
    };
    if is_true(1) {
        tracing::warn!(
            "the ledger is a restored dump, so it refuses earlier handles that it has no record of"
        );
    }
    Ok(is_true(0))
}

fn settling() -> String {
    format!(
        "DO $settle$ DECLARE
            has_tables boolean := to_regclass('larkwire.homes') IS NOT NULL;
            was_copied boolean;
            new_mark uuid := gen_random_uuid();
            writer xid;
            payer text;
        BEGIN
            IF NOT EXISTS (SELECT FROM larkwire.ledger WHERE format IN ({FORMER_FORMAT}, {FORMAT})) THEN
                RETURN;
            ELSIF has_tables THEN
                was_copied := ({HOME});
            END IF;
            IF was_copied IS NULL THEN
                {LOCK_SCHEMA};
                -- A restore makes a table's key after every table, and after its rows.
                IF to_regclass('larkwire.runs_pkey') IS NULL THEN
                    RAISE 'it lacks a primary key, so a restore is under way or was cut short';
                END IF;
                -- The first batch's commit covers this one.
                SET LOCAL synchronous_commit = local;
                has_tables := EXISTS (SELECT FROM pg_tables WHERE schemaname = 'larkwire' AND tablename = 'homes');
                IF has_tables THEN
                    was_copied := ({HOME});
                ELSE
                    PERFORM set_config('role', tableowner, true) FROM pg_tables
                        WHERE schemaname = 'larkwire' AND tablename = 'ledger';
                    CREATE TABLE larkwire.homes (mark uuid NOT NULL, is_copy boolean NOT NULL, written_by xid);
                    ALTER TABLE larkwire.homes REPLICA IDENTITY FULL;
                    CREATE TABLE larkwire.copied_runs (id bigint PRIMARY KEY, sequence bigint NOT NULL);
                    -- Whoever could dump the ledger still can.
                    GRANT SELECT ON larkwire.homes, larkwire.copied_runs TO PUBLIC;
                    -- Whoever can pay at a copy must note it first, or its handles would count as the original's.
                    FOR payer IN SELECT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
                        FROM pg_class, aclexplode(relacl)
                        WHERE oid = 'larkwire.runs'::regclass AND privilege_type = 'UPDATE'
                    LOOP
                        EXECUTE 'GRANT INSERT, UPDATE, DELETE ON larkwire.homes, larkwire.copied_runs TO ' || payer;
                    END LOOP;
                END IF;
            END IF;
            IF was_copied IS NULL THEN
                was_copied := has_tables;
                IF was_copied THEN
                    IF to_regclass('larkwire.copied_runs_pkey') IS NULL THEN
                        RAISE 'it lacks a primary key, so a restore is under way or was cut short';
                    END IF;
                    DELETE FROM larkwire.copied_runs;
                    INSERT INTO larkwire.copied_runs SELECT id, sequence FROM larkwire.runs WHERE id <> 0;
                    INSERT INTO larkwire.copied_runs SELECT 0, greatest(now, larkwire.wall()) FROM larkwire.ledger;
                    PERFORM set_config('larkwire.is_new_copy', 'true', true);
                END IF;
                DELETE FROM larkwire.homes;
                -- Each block with a handler is a subtransaction, whose ID only a row shows.
                INSERT INTO larkwire.homes VALUES (new_mark, was_copied) RETURNING xmin INTO writer;
                UPDATE larkwire.homes SET written_by = writer;
                BEGIN
                    INSERT INTO larkwire.homes VALUES (new_mark, was_copied, writer);
                EXCEPTION WHEN OTHERS THEN RAISE;
                END;
            END IF;
            PERFORM set_config('larkwire.is_copy', was_copied::text, true);
        EXCEPTION WHEN insufficient_privilege THEN
        END $settle$"
    )
}
