//! Looks at the server's other sessions.

/// The rows behind `pg_stat_activity`, as this session's login sees them. A role that the login has set is not shown
/// even the login's own sessions, so the role is dropped for the rest of the transaction.
pub(super) const ACTIVITY: &str =
    "pg_stat_get_activity(CASE WHEN set_config('role', 'none', true) IS NULL THEN 0 END)";

/// Ends batches whose sender is lost or paused before the commit, so that their locks are freed. No limit of the
/// server's applies while it waits for the end of a request, or for room for the answer.
pub(super) fn end_stranded_batches() -> String {
    format!(
        "SELECT pg_terminate_backend(pid) FROM {ACTIVITY}
        WHERE wait_event IN ('ClientRead', 'ClientWrite') AND state = 'active' AND backend_xid IS NOT NULL
            AND xact_start < now() - interval '4 s' AND strpos(query, 'larkwire.apply_batches(') > 0
            AND datid = (SELECT oid FROM pg_database WHERE datname = current_database())
            AND (pg_has_role(usesysid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE'))
            AND (SELECT rolsuper FROM pg_roles WHERE oid = usesysid)
                <= (SELECT rolsuper FROM pg_roles WHERE rolname = session_user)"
    )
}
