-- The tables of formats 2 and 3. Times are milliseconds. No table has the name of one that an edge of format 1 writes to.
CREATE TABLE ledger (
    identity   INTEGER NOT NULL,
    now        INTEGER NOT NULL,
    ticked_at  INTEGER NOT NULL,
    horizon    INTEGER NOT NULL DEFAULT 0,
    retention  INTEGER NOT NULL DEFAULT 0,
    is_lost    INTEGER NOT NULL DEFAULT FALSE,
    has_gaps   INTEGER NOT NULL DEFAULT FALSE,
    kept       INTEGER NOT NULL DEFAULT 0
) STRICT;

CREATE TABLE charter (version INTEGER NOT NULL, record BLOB) STRICT;
INSERT INTO charter VALUES (0, NULL);

CREATE TABLE runs (
    id       INTEGER PRIMARY KEY,
    sequence INTEGER NOT NULL,
    heard    INTEGER NOT NULL,
    -- The ledger's as the run began. Its stamps count only under that.
    identity INTEGER NOT NULL
) STRICT;

CREATE TABLE unsettled (
    id        BLOB PRIMARY KEY,
    token     INTEGER NOT NULL,
    run       INTEGER NOT NULL,
    abandoned INTEGER NOT NULL,
    record    BLOB NOT NULL
) STRICT, WITHOUT ROWID;

-- Rows arrive in the order of the clock, so the oldest are the first by position.
CREATE TABLE results (
    position   INTEGER PRIMARY KEY,
    id         BLOB NOT NULL UNIQUE,
    settled_at INTEGER NOT NULL,
    is_kept    INTEGER NOT NULL,
    record     BLOB NOT NULL
) STRICT;

CREATE TABLE kept (id BLOB PRIMARY KEY, day INTEGER NOT NULL) STRICT, WITHOUT ROWID;

-- The results of format 1. The migration fills it before it makes the other tables, and replaces the view and the
-- trigger with ones that take in the tables that it has left as they were.
CREATE TABLE IF NOT EXISTS old (
    id         BLOB NOT NULL UNIQUE,
    settled_at INTEGER NOT NULL,
    is_kept    INTEGER NOT NULL,
    record     BLOB NOT NULL
) STRICT;
CREATE INDEX IF NOT EXISTS old_by_age ON old (settled_at);
CREATE VIEW all_old AS SELECT * FROM old;
CREATE VIEW expired_old AS SELECT id, is_kept, record FROM old WHERE settled_at < (SELECT horizon FROM ledger);
CREATE TRIGGER remove_old INSTEAD OF DELETE ON all_old BEGIN
    DELETE FROM old WHERE id = OLD.id;
END;
