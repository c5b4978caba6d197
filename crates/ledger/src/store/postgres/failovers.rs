//! Whether a failover could lose a payment that a server has committed as it should. Such a server takes no new ones.

use crate::Error;

/// An empty schema notes that the server has had a standby, which with no slot leaves no other trace while it is away.
/// That is a fact of the server's, so it is outside of what a dump of the ledger holds or replaces.
pub(super) const HAS_HAD_A_STANDBY: &str = "to_regnamespace('larkwire_standby') IS NOT NULL";

/// It waits for no standby, and the ledger's owner can drop it.
pub(super) const NOTE_A_STANDBY: &str = "
    DO $$ BEGIN
        SET LOCAL synchronous_commit = local;
        PERFORM set_config('role', tableowner, true) FROM pg_tables
            WHERE schemaname = 'larkwire' AND tablename = 'ledger' AND pg_has_role(tableowner, 'MEMBER');
        CREATE SCHEMA larkwire_standby;
    EXCEPTION WHEN duplicate_schema OR unique_violation THEN
    END $$
";

/// An expression that is cheap enough for every commit. Only the guard starts a server with `larkwire.guard`.
pub(super) fn are_unsafe() -> String {
    format!(
        "CASE current_setting('synchronous_standby_names') WHEN '' THEN {HAS_HAD_A_STANDBY} ELSE (
            current_setting('larkwire.guard', true) <> ''
            OR lower(current_setting('larkwire.safe_failovers', true)) IN ('on', 'true', 'yes', '1')
        ) IS NOT true END"
    )
}

/// Why they [are unsafe](are_unsafe), and what to do.
pub(super) fn objection(server: &str, waits_for_standby: bool) -> Error {
    Error::Unusable(if waits_for_standby {
        format!(
            "{server} takes no new payment: it has standbys and Larkwire's guard did not start it, so a failover \
             can lose payments; install the guard, or set larkwire.safe_failovers = on if its failovers keep every \
             confirmed commit"
        )
    } else {
        format!(
            "{server} takes no new payment: it has had a standby and synchronous_standby_names is empty, so a \
             failover can lose payments; name the standby there, or if it is gone for good, run `DROP SCHEMA \
             larkwire_standby` in the ledger's database. If this server was promoted without every commit, first \
             run `larkwire ledger identity --change`"
        )
    })
}
