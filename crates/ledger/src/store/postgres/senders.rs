//! Tells standbys from whatever else streams WAL. Nobody fails over to a backup or a logical consumer, but
//! PostgreSQL takes the word of any whose name is in `synchronous_standby_names`.
//!
//! Commits wait until they are replayed, which a backup or an archiver never reports, even one that passes for a
//! standby here. A logical consumer can report that, and leave before anyone looks. So where there can be one, a
//! commit also waits until a standby's own position has passed it, if the role can see that.

use tokio_postgres::Row;

use crate::Error;

/// A `pid`, a `name` and a `kind` for each stream. Only a role with `pg_read_all_stats` sees `write` and `replay`.
const SENDERS: &str = "
    WITH sender AS (
        SELECT sender.*, datid, application_name AS name
        FROM pg_stat_get_wal_senders() AS sender, pg_stat_get_activity(sender.pid)
    ) SELECT pid, name, CASE
        WHEN datid IS NOT NULL THEN 'logical consumer'
        WHEN replay_lsn IS NOT NULL THEN 'standby'
        WHEN write_lsn IS NOT NULL OR name IN ('pg_basebackup', 'pg_receivewal') OR name IN (
            SELECT name FROM sender WHERE pid IN (
                SELECT pid FROM pg_stat_get_progress_info('BASEBACKUP') UNION ALL
                SELECT active_pid FROM pg_get_replication_slots() WHERE starts_with(slot_name, 'pg_basebackup_')
            )
        ) THEN 'backup'
        WHEN name IN ('walreceiver', nullif(current_setting('cluster_name'), '')) THEN 'standby'
        ELSE 'stream'
    END AS kind FROM sender
";

/// The WAL that each stream has `flushed`, where the role can see that. Any role sees it in a slot.
const POSITIONS: &str = "
    SELECT pid, CASE WHEN state IS NULL THEN restart_lsn WHEN replay_lsn IS NOT NULL THEN flush_lsn END AS flushed
    FROM pg_stat_get_wal_senders() LEFT JOIN pg_get_replication_slots() ON active_pid = pid AND datoid IS NULL
    WHERE state IS NOT NULL OR slot_name IS NOT NULL
";

/// It changes whenever the answer of [`check`] can, and unlike that it is cheap enough to ask after every commit.
/// A logical consumer that has come and gone since the last time shows in its slot.
pub(super) const FINGERPRINT: &str = "
    SELECT current_setting('synchronous_standby_names')
        || ARRAY(SELECT (pid, write_lsn IS NULL) FROM pg_stat_get_wal_senders())::text
        || ARRAY(SELECT active_pid FROM pg_get_replication_slots() WHERE datoid IS NULL AND active)::text
        || '|' || ARRAY(
            SELECT confirmed_flush_lsn FROM pg_get_replication_slots() WHERE datoid IS NOT NULL AND NOT active
        )::text
";

/// Whether two values of [`FINGERPRINT`] differ at most in the slots.
pub(super) fn are_same_streams(one: &str, other: &str) -> bool {
    one.rsplit_once('|').map(|parts| parts.0) == other.rsplit_once('|').map(|parts| parts.0)
}

/// A commit that waits for a standby, and so for all commits before it.
pub(super) const COMMIT_AGAIN: &str = "SELECT pg_logical_emit_message(true, 'larkwire', '')::text";

/// Describes each sign of a standby.
pub(super) fn standbys() -> String {
    format!(
        "SELECT CASE kind WHEN 'standby' THEN format('the standby %L is streaming', name) ELSE format(
                '%L is streaming (if it is no standby, grant pg_read_all_stats to the ledger''s role)', name
            ) END FROM ({SENDERS}) AS sender WHERE kind IN ('standby', 'stream')
        UNION ALL SELECT format('the slot %L awaits a standby', slot_name)
            FROM pg_get_replication_slots() WHERE slot_type = 'physical' AND NOT temporary AND NOT active"
    )
}

/// The end of the primary's WAL, and the most that any of the streams `$1` has of it.
pub(super) fn progress() -> String {
    format!(
        "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint,
            (SELECT max(coalesce(flushed, '0/0')) - '0/0' FROM ({POSITIONS}) AS stream WHERE pid = ANY($1))::bigint"
    )
}

/// The streams at a moment when only standbys could release a commit.
#[derive(Default)]
pub(super) struct Streams {
    /// Their [`FINGERPRINT`].
    pub(super) fingerprint: String,
    /// The standbys of which one has to show each commit in [`progress`]. `None` if there can be no logical
    /// consumer, or if a standby that can release commits shows nothing.
    pub(super) witnesses: Option<Vec<i32>>,
}

/// The query for [`check`]. It takes the fingerprint first, so that a stream that it misses changes the next one.
pub(super) fn survey() -> String {
    format!(
        "WITH fingerprint AS MATERIALIZED ({FINGERPRINT})
        SELECT (TABLE fingerprint), current_setting('synchronous_standby_names'),
            coalesce(array_agg(name), '{{}}'), coalesce(array_agg(kind), '{{}}'),
            current_setting('larkwire.guarded', true) IS NOT DISTINCT FROM 'on',
            coalesce(array_agg(pid), '{{}}'), ARRAY(SELECT pid FROM ({POSITIONS}) AS stream),
            current_setting('wal_level') = 'logical'
        FROM ({SENDERS}) AS sender WHERE (TABLE fingerprint) IS NOT NULL"
    )
}

/// Fails unless only standbys can release a commit.
pub(super) fn check(survey: &Row) -> Result<Streams, Error> {
    let (setting, names, kinds): (&str, Vec<&str>, Vec<&str>) = (survey.get(1), survey.get(2), survey.get(3));
    // Emptying it releases the commits that are waiting.
    if setting.is_empty() {
        return Err(Error::Unavailable("synchronous_standby_names has changed".into()));
    }
    let takes_any = lists(setting, "*");
    for (name, kind) in names.iter().zip(&kinds) {
        let is_named = lists(setting, name);
        // If a stream of unknown kind is no standby, commits wait.
        let is_standby = *kind == "standby" || (*kind == "stream" && is_named);
        if !is_standby && (is_named || takes_any) {
            return Err(Error::Unavailable(format!(
                "synchronous_standby_names is '{setting}', so the {kind} '{name}' can confirm a commit that no \
                 standby has; name the standbys there, and give their names to nothing else"
            )));
        }
    }
    // Elections under Patroni ask only the standbys that it names.
    if takes_any && survey.get(4) {
        return Err(Error::Unavailable("Patroni has yet to name a synchronous standby".into()));
    }
    // A backup could come, confirm a commit and go between two looks.
    if takes_any && names.is_empty() {
        return Err(Error::Unavailable("no standby is streaming".into()));
    }
    let (pids, with_position, is_logical): (Vec<i32>, Vec<i32>, bool) =
        (survey.get(5), survey.get(6), survey.get(7));
    let counted = pids.into_iter().zip(names).filter(|(_, name)| takes_any || lists(setting, name));
    let witnesses =
        counted.map(|(pid, _)| with_position.contains(&pid).then_some(pid)).collect::<Option<_>>();
    Ok(Streams { fingerprint: survey.get(0), witnesses: witnesses.filter(|_| is_logical) })
}

/// Whether a value of `synchronous_standby_names` has that entry.
fn lists(setting: &str, name: &str) -> bool {
    let (setting, name) = (setting.to_ascii_lowercase(), name.to_ascii_lowercase());
    let mut unquoted =
        setting.split('"').step_by(2).flat_map(|part| part.split([',', '(', ')', ' ', '\t', '\n']));
    !name.is_empty()
        && (setting.contains(&format!("\"{}\"", name.replace('"', "\"\"")))
            || unquoted.any(|word| word == name))
}

#[cfg(test)]
mod tests {
    use super::lists;

    #[test]
    fn entries_are_found_in_every_form_of_the_setting() {
        for setting in ["db1", "DB1, db2", "ANY 1 (db0,db1)", "FIRST 2(\"db1\", x)"] {
            assert!(lists(setting, "Db1") && !lists(setting, "db") && !lists(setting, "*"), "{setting}");
        }
        assert!(lists("ANY 1 (*)", "*") && lists("a, \"*\"", "*") && !lists("\"a * b\"", "*"));
        assert!(lists("\"a \"\"b\"\"\"", "a \"b\"") && !lists("a, b", ""));
    }
}
