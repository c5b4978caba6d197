-- What is added to a ledger of any format. Triggers bind the programs that know nothing of these tables too.
BEGIN IMMEDIATE;

-- When commits were last found to be lost, by the ledger's clock.
CREATE TABLE IF NOT EXISTS losses (noticed_at INTEGER NOT NULL) STRICT;
CREATE TRIGGER IF NOT EXISTS note_loss AFTER UPDATE OF identity ON ledger BEGIN
    DELETE FROM losses;
    INSERT INTO losses VALUES (NEW.now);
END;

-- The store's place in a sharded ledger, and the map.
CREATE TABLE IF NOT EXISTS shard (version INTEGER NOT NULL, membership BLOB NOT NULL) STRICT;

-- These hold the horizon back: see `clock.rs`. 2000 is the clock's longest step.
CREATE TABLE IF NOT EXISTS retention (millis INTEGER NOT NULL) STRICT;
CREATE TABLE IF NOT EXISTS gains (minute INTEGER PRIMARY KEY, since INTEGER NOT NULL, millis INTEGER NOT NULL) STRICT;
-- Earlier releases left their retention in the horizon.
INSERT INTO retention SELECT iif(horizon > 0, now - horizon - 2000, 0) FROM ledger
    WHERE NOT EXISTS (SELECT 1 FROM retention);
CREATE TRIGGER IF NOT EXISTS hold_horizon AFTER UPDATE OF now ON ledger BEGIN
    INSERT INTO gains SELECT OLD.now / 60000, OLD.now, gain
        FROM (SELECT NEW.now - OLD.now - max(0, min(NEW.ticked_at - OLD.ticked_at, 2000)) AS gain) WHERE gain > 0
        ON CONFLICT (minute) DO UPDATE SET since = excluded.since, millis = millis + excluded.millis;
    DELETE FROM gains WHERE since < OLD.horizon;
    UPDATE ledger SET horizon = max(OLD.horizon,
        min(NEW.horizon, NEW.now - 2000 - (SELECT millis FROM retention))
            - (SELECT coalesce(sum(millis), 0) FROM gains));
END;

-- Keeps the proof that a record carries for 30 days after the record: see `proof.rs`.
CREATE TABLE IF NOT EXISTS proofs (
    id         BLOB PRIMARY KEY,
    settled_at INTEGER NOT NULL,
    record     BLOB NOT NULL
) STRICT, WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS proofs_by_age ON proofs (settled_at);
CREATE TRIGGER IF NOT EXISTS keep_proof AFTER DELETE ON settled WHEN substr(OLD.record, -8) = x'f19c006c776b70e7' BEGIN
    REPLACE INTO proofs SELECT OLD.id, OLD.settled_at + 2592000000, substr(OLD.record, -16 - size, size)
        FROM (SELECT CAST(substr(OLD.record, -16, 8) AS INTEGER) AS size);
END;

-- It has a row once a key has been dropped. An earlier release may have dropped some before it was added.
CREATE TABLE IF NOT EXISTS dropped (id INTEGER PRIMARY KEY) STRICT;
INSERT OR IGNORE INTO dropped SELECT 1 FROM ledger
    WHERE horizon > 0 AND NOT EXISTS (SELECT 1 FROM sqlite_schema WHERE name = 'note_drop');
-- Such a release kept no proofs, so its loss is over after one retention. It is dated a millisecond back, so that no
-- later loss has the same date.
CREATE TABLE IF NOT EXISTS earlier_losses (noticed_at INTEGER NOT NULL) STRICT;
UPDATE losses SET noticed_at = noticed_at - 1 WHERE NOT EXISTS (SELECT 1 FROM sqlite_schema WHERE name = 'note_drop');
INSERT INTO earlier_losses SELECT * FROM losses WHERE NOT EXISTS (SELECT 1 FROM sqlite_schema WHERE name = 'note_drop');
CREATE TRIGGER IF NOT EXISTS note_drop AFTER DELETE ON settled BEGIN
    INSERT OR IGNORE INTO dropped VALUES (1);
END;

-- Where edges have opened this ledger: see `home.rs`.
CREATE TABLE IF NOT EXISTS homes (born INTEGER, machine BLOB) STRICT;
CREATE TABLE IF NOT EXISTS boots (id TEXT PRIMARY KEY NOT NULL) STRICT;
CREATE TABLE IF NOT EXISTS disks (serial TEXT PRIMARY KEY NOT NULL) STRICT;
-- The identities of earlier boots, each with the second at which it ended: see `forebears.rs`.
CREATE TABLE IF NOT EXISTS forebears (identity INTEGER NOT NULL, until INTEGER NOT NULL, heir INTEGER NOT NULL) STRICT;
-- The birth time of the file as it became a shard.
CREATE TABLE IF NOT EXISTS joined (born INTEGER) STRICT;
-- It has a row from when the file is found to be a copy until it is given a shard map.
CREATE TABLE IF NOT EXISTS copied (id INTEGER PRIMARY KEY) STRICT;
CREATE TRIGGER IF NOT EXISTS note_map AFTER INSERT ON shard BEGIN
    DELETE FROM copied;
END;

COMMIT;
