//! Finds the [signs] of a copy or an old backup in a PostgreSQL ledger. The tables are no part of the format.
//!
//! **A dump.** A row's `xmin` names the transaction that wrote it. Standbys, `VACUUM FULL` and `pg_upgrade` keep that, and a
//! restore does not. Two new servers can use the same numbers, so a home is two rows: one that the transaction which it
//! names wrote, and one that a subtransaction did. A restore gives both the same `xmin`. OIDs and the system identifier
//! would not do: see `journal/bugs/bug-F1166-live-copies.md`.
//!
//! **A copy of the blocks** looks like a restart or a failover from within. But those leave the ledger at an address that
//! its clients have used. So it notes each address while the server runs, and after a start it expects one of them.
//!
//! **An unclean end** empties every unlogged table, and a base backup leaves them out.

use tokio_postgres::{Client, SimpleQueryMessage};

use super::{AS_THE_OWNER, LOCK_SCHEMA};
use crate::clock::{self, Mark, Moment};
use crate::signs::{self, IS_A_COPY, LONGEST_GAP, MAY_BE_A_BACKUP};
use crate::store::{FORMAT, FORMER_FORMAT};

/// What [`settle`] has found, in the same transaction.
const FINDINGS: &str =
    "SELECT current_setting('larkwire.was_copied', true), current_setting('larkwire.is_new_copy', true),
    current_setting('larkwire.has_gap', true)";

/// The last batch that the original had of the row of `runs`, as an expression. Only a copy that 0.5.0 noticed may ask.
pub(super) const COPIED: &str = "(SELECT sequence FROM larkwire.copied_runs WHERE id = runs.id)";

/// When 0.5.0 noticed the copy, by the later of the ledger's clock and the machine's. No run has the ID zero.
pub(super) const COPIED_AT: &str = "(SELECT sequence FROM larkwire.copied_runs WHERE id = 0)";

const HOME: &str = "SELECT is_copy FROM larkwire.homes GROUP BY mark, is_copy
    HAVING count(*) FILTER (WHERE xmin = written_by) = 1 LIMIT 1";

/// Names this database since its server started.
const SERVER_RUN: &str =
    "(SELECT extract(epoch FROM pg_postmaster_start_time()) || ' ' || oid FROM pg_database
    WHERE datname = current_database())";

/// How a client knows the ledger, and what follows if the ledger has restarted and knows none of that.
#[derive(Clone, Default)]
pub(super) struct Addresses {
    /// Of each server in its URL, with the database. With none, it only looks for a dump.
    pub(super) hashes: Vec<i64>,
    /// It declares a copy. Otherwise it leaves that to the next client, since an operator may come by any tunnel.
    pub(super) are_judged: bool,
    /// Its last confirmed batch, and when it sent that. A store that has it is no older, whatever its clock says.
    pub(super) last_commit: Option<(Mark, Moment)>,
}

/// Notes that the ledger is here, and declares the loss if it was elsewhere.
///
/// Returns whether it is a dump that 0.5.0 noticed, which kept its identity. A login that may not use a sign's tables
/// does without that sign.
pub(super) async fn settle(client: &Client, addresses: &Addresses) -> Result<bool, tokio_postgres::Error> {
    let places = if addresses.hashes.is_empty() { String::new() } else { look_at_places(addresses) };
    let said = client.simple_query(&format!("{}; {places}; {FINDINGS}", look_for_a_dump())).await?;
    let is_true = |column: usize| {
        said.iter().any(|it| matches!(it, SimpleQueryMessage::Row(row) if row.get(column) == Some("true")))
    };
    if is_true(1) {
        tracing::error!("{IS_A_COPY}");
    } else if is_true(2) {
        tracing::error!("{MAY_BE_A_BACKUP}");
    }
    Ok(is_true(0))
}

fn look_for_a_dump() -> String {
    let if_unknown_format = if_unknown_format();
    let begin_writing = begin_writing();
    let declare = declare_a_copy();
    let share = share("larkwire.homes, larkwire.copied_runs");
    format!(
        "DO $dump$ DECLARE
            has_tables boolean := to_regclass('larkwire.homes') IS NOT NULL;
            was_copied boolean;
            new_mark uuid := gen_random_uuid();
            writer xid;
            payer text;
        BEGIN
            {if_unknown_format};
            IF has_tables THEN
                was_copied := ({HOME});
            END IF;
            IF was_copied IS NULL THEN
                {begin_writing};
                has_tables := EXISTS (SELECT FROM pg_tables WHERE schemaname = 'larkwire' AND tablename = 'homes');
                IF has_tables THEN
                    was_copied := ({HOME});
                ELSE
                    {AS_THE_OWNER};
                    CREATE TABLE larkwire.homes (mark uuid NOT NULL, is_copy boolean NOT NULL, written_by xid);
                    ALTER TABLE larkwire.homes REPLICA IDENTITY FULL;
                    CREATE TABLE larkwire.copied_runs (id bigint PRIMARY KEY, sequence bigint NOT NULL);
                    {share};
                END IF;
            END IF;
            IF was_copied IS NULL THEN
                was_copied := false;
                IF has_tables THEN
                    IF num_nulls(to_regclass('larkwire.copied_runs_pkey'), to_regclass('larkwire.ledger_pkey')) > 0 THEN
                        RAISE 'it lacks a primary key, so a restore is under way or was cut short';
                    END IF;
                    DELETE FROM larkwire.copied_runs;
                    {declare};
                END IF;
                DELETE FROM larkwire.homes;
                -- Each block with a handler is a subtransaction, whose ID only a row shows.
                INSERT INTO larkwire.homes VALUES (new_mark, false) RETURNING xmin INTO writer;
                UPDATE larkwire.homes SET written_by = writer;
                BEGIN
                    INSERT INTO larkwire.homes VALUES (new_mark, false, writer);
                EXCEPTION WHEN OTHERS THEN RAISE;
                END;
            END IF;
            PERFORM set_config('larkwire.was_copied', was_copied::text, true);
        EXCEPTION WHEN insufficient_privilege THEN
        END $dump$"
    )
}

fn look_at_places(Addresses { hashes, are_judged, last_commit }: &Addresses) -> String {
    let is_recent = match last_commit {
        Some((Mark { run, sequence }, sent)) if clock::millis(sent.age()) < LONGEST_GAP => {
            format!("EXISTS (SELECT FROM larkwire.runs WHERE id = {run} AND sequence >= {sequence})")
        }
        _ => "false".into(),
    };
    let if_unknown_format = if_unknown_format();
    let begin_writing = begin_writing();
    let declare = declare_a_copy();
    let share = share("larkwire.places, larkwire.unbroken");
    let addresses = Vec::from_iter(hashes.iter().map(i64::to_string)).join(",");
    format!(
        "DO $places$ DECLARE
            own bigint[] := '{{{addresses}}}';
            this_run text := {SERVER_RUN};
            payer text;
        BEGIN
            {if_unknown_format};
            IF to_regclass('larkwire.places') IS NOT NULL THEN
                IF own <@ ARRAY(SELECT address FROM larkwire.places WHERE run = this_run)
                    AND EXISTS (SELECT FROM larkwire.unbroken)
                THEN
                    RETURN;
                END IF;
            END IF;
            {begin_writing};
            IF NOT EXISTS (SELECT FROM pg_tables WHERE schemaname = 'larkwire' AND tablename = 'places') THEN
                {AS_THE_OWNER};
                CREATE TABLE larkwire.places (address bigint NOT NULL, run text NOT NULL);
                ALTER TABLE larkwire.places REPLICA IDENTITY FULL;
                CREATE UNLOGGED TABLE larkwire.unbroken AS SELECT true AS is_unbroken;
                {share};
            END IF;

            IF EXISTS (SELECT FROM larkwire.places)
                AND NOT EXISTS (SELECT FROM larkwire.places WHERE run = this_run OR address = ANY (own))
            THEN
                IF current_setting('larkwire.is_new_copy', true) IS DISTINCT FROM 'true' THEN
                    IF NOT {are_judged} THEN
                        RETURN;
                    END IF;
                    {declare};
                END IF;
                DELETE FROM larkwire.places;
            END IF;
            UPDATE larkwire.places SET run = this_run WHERE run <> this_run;
            INSERT INTO larkwire.places
                SELECT address, this_run FROM (SELECT unnest(own) EXCEPT SELECT address FROM larkwire.places) AS new (address)
                -- Edges of 0.5.0 note none, so a command's tunnel would pass for the only address that is in use.
                WHERE {are_judged} OR EXISTS (SELECT FROM larkwire.places) OR (SELECT format FROM larkwire.ledger) = {FORMAT};

            IF NOT EXISTS (SELECT FROM larkwire.unbroken) THEN
                INSERT INTO larkwire.unbroken VALUES (true);
                -- With standbys, an election decides which disk is current. Only an edge gives a ledger a retention.
                UPDATE larkwire.ledger SET is_lost = true
                    WHERE larkwire.wall() - ticked_at > {LONGEST_GAP} AND retention > 0 AND NOT {is_recent}
                        AND current_setting('synchronous_standby_names') = '';
                PERFORM set_config('larkwire.has_gap', FOUND::text, true);
            END IF;
        EXCEPTION WHEN insufficient_privilege THEN
        END $places$"
    )
}

fn if_unknown_format() -> String {
    format!(
        "IF NOT EXISTS (SELECT FROM larkwire.ledger WHERE format IN ({FORMER_FORMAT}, {FORMAT})) THEN RETURN; END IF"
    )
}

/// A restore makes a table's key after every table, and after its rows. The first batch's commit covers this one.
fn begin_writing() -> String {
    format!(
        "{LOCK_SCHEMA};
        IF to_regclass('larkwire.runs_pkey') IS NULL THEN
            RAISE 'it lacks a primary key, so a restore is under way or was cut short';
        END IF;
        SET LOCAL synchronous_commit = local"
    )
}

fn declare_a_copy() -> String {
    format!(
        "UPDATE larkwire.ledger SET {}; PERFORM set_config('larkwire.is_new_copy', 'true', true)",
        signs::declare_a_copy()
    )
}

/// Whoever could dump the ledger still can. Whoever can pay at a copy must be able to note it first.
fn share(tables: &str) -> String {
    format!(
        "GRANT SELECT ON {tables} TO PUBLIC;
        FOR payer IN SELECT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
            FROM pg_class, aclexplode(relacl) WHERE oid = 'larkwire.runs'::regclass AND privilege_type = 'UPDATE'
        LOOP
            EXECUTE 'GRANT INSERT, UPDATE, DELETE ON {tables} TO ' || payer;
        END LOOP"
    )
}
