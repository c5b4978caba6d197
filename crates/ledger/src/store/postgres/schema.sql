-- Format 1. Times are milliseconds.
CREATE SCHEMA IF NOT EXISTS larkwire;

-- The three small tables are rewritten all the time. A low fill factor has dead rows pruned early, and
-- keeps sessions off each other's pages. Truncating a table would lock out payments.
CREATE TABLE larkwire.ledger (
    format    integer NOT NULL,
    identity  bigint NOT NULL,
    now       bigint NOT NULL,
    ticked_at bigint NOT NULL,
    horizon   bigint NOT NULL,
    -- Where expiry resumes, so that it need not step over index entries that await vacuum.
    swept     bigint NOT NULL
) WITH (fillfactor = 10, vacuum_truncate = off);

CREATE TABLE larkwire.sessions (
    id       bigint PRIMARY KEY,
    sequence bigint NOT NULL,
    heard    bigint NOT NULL
) WITH (fillfactor = 10, vacuum_truncate = off);

CREATE TABLE larkwire.claims (
    id        uuid PRIMARY KEY,
    token     bigint NOT NULL,
    session   bigint NOT NULL,
    abandoned boolean NOT NULL,
    record    bytea NOT NULL
) WITH (vacuum_truncate = off, autovacuum_vacuum_cost_delay = 0);

CREATE TABLE larkwire.settled (
    id         uuid PRIMARY KEY,
    settled_at bigint NOT NULL,
    record     bytea NOT NULL
) WITH (
    vacuum_truncate = off,
    autovacuum_vacuum_scale_factor = 0.05,
    autovacuum_vacuum_cost_limit = 2000,
    -- No plan depends on statistics, and ANALYZE holds a snapshot that keeps dead rows alive everywhere.
    autovacuum_analyze_threshold = 2147483647
);
CREATE INDEX ON larkwire.settled (settled_at);
-- Ciphertext does not compress.
ALTER TABLE larkwire.settled ALTER record SET STORAGE EXTERNAL;

CREATE FUNCTION larkwire.wall() RETURNS bigint LANGUAGE sql
    RETURN (date_part('epoch', clock_timestamp()) * 1000)::bigint;

-- A whole batch is one statement, so it takes one round trip, and an edge that is paused midway holds
-- no lock. It needs READ COMMITTED: each statement in it must see what was committed before it began.
--
-- Operation i is kinds[i], with keys[i], records[i] and four numbers from numbers[4i - 3]. The result has a
-- row for each, and then one with the ledger's state as it stood after all of them.
CREATE FUNCTION larkwire.apply(
    sender bigint, batch bigint, confirmed bigint, spare_identity bigint, needs_standby boolean,
    kinds text[], keys uuid[], numbers bigint[], records bytea[]
) RETURNS TABLE (applied boolean, results bigint[], payload bytea) LANGUAGE plpgsql AS $apply$
DECLARE
    kind text;
    i integer := 0;
    n bigint[];
    expired bigint;
    latest bigint;
BEGIN
    -- A reload can change these under an open connection.
    IF current_setting('fsync') = 'off' OR current_setting('full_page_writes') = 'off' THEN
        RAISE 'fsync and full_page_writes must be on, or a power cut can lose payments'
            USING ERRCODE = 'config_file_error';
    ELSIF needs_standby AND current_setting('synchronous_standby_names') = '' THEN
        RAISE 'synchronous_standby_names is empty on a replicated server, so a failover can lose payments; %',
            'under Patroni, set synchronous_mode and synchronous_mode_strict' USING ERRCODE = 'config_file_error';
    END IF;

    UPDATE larkwire.sessions SET sequence = batch, heard = (SELECT now FROM larkwire.ledger)
        WHERE id = sender AND sequence >= confirmed AND sequence < batch;
    IF NOT FOUND THEN
        INSERT INTO larkwire.sessions AS old SELECT sender, batch, now FROM larkwire.ledger
            ON CONFLICT (id) DO UPDATE SET sequence = batch, heard = excluded.heard WHERE old.sequence < batch;
        IF NOT FOUND THEN
            RAISE 'a later batch has overtaken this one';
        ELSIF confirmed > 0 THEN
            UPDATE larkwire.ledger SET identity = spare_identity;
        END IF;
    END IF;

    FOREACH kind IN ARRAY kinds LOOP
        i := i + 1;
        n := numbers[4 * i - 3 : 4 * i];
        results := NULL;
        payload := NULL;
        CASE kind
        WHEN 'claim' THEN
            -- The insert comes first. It waits for a settlement in progress, which the check then sees.
            INSERT INTO larkwire.claims VALUES (keys[i], n[1], sender, false, records[i]) ON CONFLICT DO NOTHING;
            applied := FOUND;
            PERFORM FROM larkwire.settled WHERE id = keys[i];
            IF applied AND FOUND THEN
                DELETE FROM larkwire.claims WHERE id = keys[i];
                applied := false;
            END IF;
        WHEN 'settle' THEN
            DELETE FROM larkwire.claims WHERE id = keys[i] AND token = n[1];
            applied := FOUND;
            IF applied THEN
                INSERT INTO larkwire.settled SELECT keys[i], now, records[i] FROM larkwire.ledger;
            END IF;
        WHEN 'read' THEN
            applied := false;
        WHEN 'reclaim' THEN
            UPDATE larkwire.claims SET token = n[2], session = sender, abandoned = false, record = records[i]
                WHERE id = keys[i] AND token = n[1];
            applied := FOUND;
        WHEN 'abandon' THEN
            UPDATE larkwire.claims SET abandoned = true WHERE id = keys[i] AND token = n[1];
            applied := FOUND;
        WHEN 'release' THEN
            DELETE FROM larkwire.claims WHERE id = keys[i] AND token = n[1];
            applied := FOUND;
        WHEN 'tick' THEN
            -- Upkeep shares a batch with payments, so it never waits for another edge's.
            PERFORM FROM larkwire.ledger WHERE ticked_at = n[1] AND now <= n[2] FOR UPDATE SKIP LOCKED;
            applied := FOUND;
            IF applied THEN
                UPDATE larkwire.ledger SET now = n[2], ticked_at = n[3], horizon = greatest(horizon, n[4]);
            END IF;
        WHEN 'expire' THEN
            PERFORM FROM larkwire.ledger FOR UPDATE SKIP LOCKED;
            applied := NOT FOUND;
            IF FOUND THEN
                WITH gone AS (
                    DELETE FROM larkwire.settled WHERE ctid = ANY (ARRAY(
                        SELECT ctid FROM larkwire.settled
                        WHERE settled_at >= (SELECT swept FROM larkwire.ledger)
                            AND settled_at < (SELECT horizon FROM larkwire.ledger)
                        ORDER BY settled_at LIMIT n[1]
                    )) RETURNING settled_at
                ) SELECT count(*), max(settled_at) INTO expired, latest FROM gone;
                UPDATE larkwire.ledger SET swept = latest WHERE swept < latest;
                applied := expired = n[1];
                IF NOT applied THEN
                    DELETE FROM larkwire.sessions WHERE heard < (SELECT now FROM larkwire.ledger) - n[2];
                END IF;
            END IF;
        WHEN 'count' THEN
            SELECT false, ARRAY[count(*)] INTO applied, results FROM larkwire.claims AS claim
                WHERE abandoned OR NOT EXISTS (
                    SELECT FROM larkwire.sessions
                    WHERE id = claim.session AND heard >= (SELECT now FROM larkwire.ledger) - n[1]
                );
        WHEN 'identity' THEN
            UPDATE larkwire.ledger SET identity = n[1];
            applied := true;
        END CASE;

        IF NOT applied AND keys[i] IS NOT NULL THEN
            -- One statement, or a key that moves between the tables could be missed in both.
            SELECT ARRAY[token, abandoned::integer, (SELECT heard FROM larkwire.sessions WHERE id = session)], record
                INTO results, payload FROM larkwire.claims WHERE id = keys[i]
            UNION ALL SELECT NULL, record FROM larkwire.settled WHERE id = keys[i];
        END IF;
        RETURN NEXT;
    END LOOP;

    -- Read last: the horizon passes a key before the key is removed, so this covers whatever was missing.
    RETURN QUERY SELECT true, ARRAY[identity, now, ticked_at, horizon, larkwire.wall()], NULL::bytea
        FROM larkwire.ledger;
END
$apply$;
