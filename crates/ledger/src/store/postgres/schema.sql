-- The tables of formats 2 and 3. Times are milliseconds. No table has the name of one that an edge of format 1 writes to.
CREATE SCHEMA IF NOT EXISTS larkwire;

-- The small tables are rewritten all the time. A low fill factor has dead rows pruned early, and
-- keeps runs off each other's pages. Truncating a table would lock out payments.
CREATE TABLE larkwire.ledger (
    format     integer PRIMARY KEY,
    identity   bigint NOT NULL,
    now        bigint NOT NULL,
    ticked_at  bigint NOT NULL,
    horizon    bigint NOT NULL DEFAULT 0,
    retention  bigint NOT NULL DEFAULT 0,
    is_lost    boolean NOT NULL DEFAULT false,
    has_gaps   boolean NOT NULL DEFAULT false,
    kept       bigint NOT NULL DEFAULT 0,
    -- Where expiry resumes, so that it need not step over index entries that await vacuum.
    swept      bigint NOT NULL DEFAULT 0,
    old_swept  bigint NOT NULL DEFAULT 0,
    -- How far the dates in `old` are ahead of the ledger's clock.
    old_offset bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 10, vacuum_truncate = off);

CREATE TABLE larkwire.charter (version bigint PRIMARY KEY, record bytea);
INSERT INTO larkwire.charter VALUES (0, NULL);

CREATE TABLE larkwire.runs (
    id       bigint PRIMARY KEY,
    sequence bigint NOT NULL,
    heard    bigint NOT NULL
) WITH (fillfactor = 10, vacuum_truncate = off);

CREATE TABLE larkwire.unsettled (
    id        uuid PRIMARY KEY,
    token     bigint NOT NULL,
    run       bigint NOT NULL,
    abandoned boolean NOT NULL,
    record    bytea NOT NULL
) WITH (vacuum_truncate = off, autovacuum_vacuum_cost_delay = 0);

CREATE TABLE larkwire.results (
    id         uuid PRIMARY KEY,
    settled_at bigint NOT NULL,
    is_kept    boolean NOT NULL,
    record     bytea NOT NULL
) WITH (
    vacuum_truncate = off,
    -- No plan depends on statistics, and ANALYZE holds a snapshot that keeps dead rows alive everywhere.
    autovacuum_analyze_threshold = 2147483647
);
CREATE INDEX ON larkwire.results (settled_at);
-- Ciphertext does not compress.
ALTER TABLE larkwire.results ALTER record SET STORAGE EXTERNAL;

-- The results of format 1. The migration puts that format's table in its place.
CREATE TABLE larkwire.old (LIKE larkwire.results INCLUDING ALL);

-- A row of its own would cost an address 84 bytes. So a row holds up to 96: those from `first` to the next row's.
-- Writers hold the lock on the ledger's row.
CREATE TABLE larkwire.kept (
    first uuid PRIMARY KEY,
    ids   uuid[] NOT NULL,
    days  smallint[] NOT NULL
) WITH (fillfactor = 85, vacuum_truncate = off, autovacuum_vacuum_scale_factor = 0.05);
INSERT INTO larkwire.kept VALUES ('00000000-0000-0000-0000-000000000000', '{}', '{}');
