//! Tells standbys from whatever else streams WAL. Nobody fails over to a backup or a logical consumer, but
//! PostgreSQL takes the word of any whose name is in `synchronous_standby_names`.
//!
//! Commits wait until they are replayed, which a backup or an archiver never reports, even one that passes for a
//! standby here. A logical consumer can report that, and leave before anyone looks, so a replicated server must
//! allow none.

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

/// It changes whenever the answer of [`check`] can, and unlike that it is cheap enough to ask after every commit.
pub(super) const FINGERPRINT: &str = "
    SELECT current_setting('synchronous_standby_names')
        || ARRAY(SELECT (pid, write_lsn IS NULL) FROM pg_stat_get_wal_senders())::text
        || ARRAY(SELECT active_pid FROM pg_get_replication_slots() WHERE datoid IS NULL AND active)::text
";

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

/// The `pid` of each stream that may be a standby, and whether it surely is.
pub(super) fn streaming_standbys() -> String {
    format!("SELECT pid, kind = 'standby' FROM ({SENDERS}) AS sender WHERE kind IN ('standby', 'stream')")
}

/// The query for [`check`]. It takes the fingerprint first, so that a stream that it misses changes the next one.
pub(super) fn survey() -> String {
    format!(
        "WITH fingerprint AS MATERIALIZED ({FINGERPRINT})
        SELECT (TABLE fingerprint), current_setting('synchronous_standby_names'),
            coalesce(array_agg(name), '{{}}'), coalesce(array_agg(kind), '{{}}'),
            current_setting('larkwire.guarded', true) IS NOT DISTINCT FROM 'on',
            coalesce(current_setting('effective_wal_level', true), current_setting('wal_level')),
            coalesce(current_setting('larkwire.members', true), '')
        FROM ({SENDERS}) AS sender WHERE (TABLE fingerprint) IS NOT NULL"
    )
}

/// Fails unless only standbys can release a commit. Returns the [`FINGERPRINT`] of the streams that it has checked.
pub(super) fn check(survey: &Row) -> Result<String, Error> {
    let setting: &str = survey.get(1);
    let names: Vec<&str> = survey.get(2);
    let kinds: Vec<&str> = survey.get(3);
    let is_guarded: bool = survey.get(4);
    let wal_level: &str = survey.get(5);
    let members: &str = survey.get(6);
    // Emptying it releases the commits that are waiting.
    if setting.is_empty() {
        return Err(Error::Unavailable("synchronous_standby_names has changed".into()));
    }
    if wal_level != "replica" {
        return Err(Error::Unusable(format!(
            "wal_level is {wal_level}, so a logical consumer can confirm a commit that no standby has; drop the \
             logical slots, set wal_level to replica and restart the server"
        )));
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
    // Elections under Patroni ask only the shard's members. `nobody` is the default of the guard's patroni.yml.
    if is_guarded && (takes_any || setting == "nobody") {
        return Err(Error::Unavailable("Patroni has yet to name a synchronous standby".into()));
    }
    if !members.is_empty()
        && let Some(stranger) = entries(setting).iter().find(|entry| !is_member(members, entry))
    {
        return Err(Error::Unavailable(format!(
            "commits can wait for '{stranger}', which is not in larkwire.members ({members}); stop that node"
        )));
    }
    // A backup could come, confirm a commit and go between two looks.
    if takes_any && names.is_empty() {
        return Err(Error::Unavailable("no standby is streaming".into()));
    }
    Ok(survey.get(0))
}

fn is_member(members: &str, name: &str) -> bool {
    members.split(',').any(|member| member.trim().eq_ignore_ascii_case(name))
}

/// Whether a value of `synchronous_standby_names` has that entry.
fn lists(setting: &str, name: &str) -> bool {
    entries(setting).iter().any(|entry| entry.eq_ignore_ascii_case(name))
}

/// The names in a value of `synchronous_standby_names`, which the server has found well formed.
fn entries(setting: &str) -> Vec<String> {
    let mut entries = Vec::new();
    let mut entry = String::new();
    let mut is_quoted = false;
    let mut characters = setting.chars().peekable();
    while let Some(character) = characters.next() {
        match character {
            '"' if is_quoted && characters.next_if_eq(&'"').is_some() => entry.push('"'),
            '"' => is_quoted = !is_quoted,
            _ if is_quoted => entry.push(character),
            // What came before it was the method and the count.
            '(' => entry.clear(),
            ',' => entries.push(std::mem::take(&mut entry)),
            ')' => {}
            _ if character.is_ascii_whitespace() => {}
            _ => entry.push(character),
        }
    }
    entries.push(entry);
    entries
}

#[cfg(test)]
mod tests {
    use super::{entries, lists};

    #[test]
    fn entries_are_found_in_every_form_of_the_setting() {
        for setting in ["db1", "DB1, db2", "ANY 1 (db0,db1)", "FIRST 2(\"db1\", x)"] {
            assert!(lists(setting, "Db1") && !lists(setting, "db") && !lists(setting, "*"), "{setting}");
        }
        assert!(lists("ANY 1 (*)", "*") && lists("a, \"*\"", "*") && !lists("\"a * b\"", "*"));
        assert!(lists("\"a \"\"b\"\"\"", "a \"b\"") && !lists("a, b", ""));
        assert_eq!(entries("ANY 1 (db0, \"db-(1), b\")"), ["db0", "db-(1), b"]);
    }
}
