-- Format 1. Times are milliseconds.
CREATE TABLE ledger (
    identity  INTEGER NOT NULL,
    now       INTEGER NOT NULL,
    ticked_at INTEGER NOT NULL,
    horizon   INTEGER NOT NULL
) STRICT;

CREATE TABLE sessions (
    id       INTEGER PRIMARY KEY,
    sequence INTEGER NOT NULL,
    heard    INTEGER NOT NULL
) STRICT;

CREATE TABLE claims (
    id        BLOB PRIMARY KEY,
    token     INTEGER NOT NULL,
    session   INTEGER NOT NULL,
    abandoned INTEGER NOT NULL,
    record    BLOB NOT NULL
) STRICT, WITHOUT ROWID;

-- Rows arrive in the order of the clock, so the oldest are the first by position.
CREATE TABLE settled (
    position   INTEGER PRIMARY KEY,
    id         BLOB NOT NULL UNIQUE,
    settled_at INTEGER NOT NULL,
    record     BLOB NOT NULL
) STRICT;
