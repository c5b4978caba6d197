--
-- PostgreSQL database dump
--

\restrict byH2zsE1fp4m8wMIQwFtJUVNjinpCYVekaDSZTDGlffEhPT3E4ShqWXIZAHhOOt

-- Dumped from database version 15.18 (Debian 15.18-0+deb12u1)
-- Dumped by pg_dump version 15.18 (Debian 15.18-0+deb12u1)

SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;

--
-- Name: larkwire; Type: SCHEMA; Schema: -; Owner: -
--

CREATE SCHEMA larkwire;


--
-- Name: apply_batches(boolean, bigint[], boolean[], text[], uuid[], uuid[], bigint[], bigint[], bytea[]); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.apply_batches(needs_standby boolean, headers bigint[], follows boolean[], kinds text[], keys uuid[], last_keys uuid[], tokens bigint[], numbers bigint[], records bytea[]) RETURNS TABLE(step integer, address uuid, said bigint[], payload bytea)
    LANGUAGE plpgsql
    AS $$
DECLARE
    kind text;
    key uuid;
    n bigint[];
    applied boolean;
    -- The last step that has been taken together with its neighbours, and the tokens of those that applied.
    reached integer := 0;
    done bigint[];
    barred bigint;
    known bigint[] := '{}';
    total bigint;
    added bigint := 0;
BEGIN
    -- A reload can change these under an open connection.
    IF current_setting('fsync') = 'off' OR current_setting('full_page_writes') = 'off' THEN
        RAISE 'fsync and full_page_writes must be on, or a power cut can lose payments'
            USING ERRCODE = 'config_file_error';
    ELSIF needs_standby AND current_setting('synchronous_standby_names') = '' THEN
        RAISE 'synchronous_standby_names is empty on a replicated server, so a failover can lose payments; %',
            'under Patroni, set synchronous_mode and synchronous_mode_strict' USING ERRCODE = 'config_file_error';
    -- A restore makes a table's key after its rows.
    ELSIF num_nulls(
        to_regclass('larkwire.ledger_pkey'), to_regclass('larkwire.charter_pkey'), to_regclass('larkwire.runs_pkey'),
        to_regclass('larkwire.unsettled_pkey'), to_regclass('larkwire.results_pkey'), to_regclass('larkwire.old_pkey'),
        to_regclass('larkwire.kept_pkey')
    ) > 0 THEN
        RAISE 'it lacks a primary key, so a restore is under way or was cut short';
    END IF;

    FOR i IN 0 .. cardinality(headers) / 5 - 1 LOOP
        -- The run, its sequence number, the last that was confirmed, a spare identity, and the charter that it knows.
        n := headers[5 * i + 1 : 5 * i + 5];
        known := known || n[5];
        UPDATE larkwire.runs SET sequence = n[2], heard = (SELECT now FROM larkwire.ledger)
            WHERE id = n[1] AND sequence >= n[3] AND sequence < n[2] AND (sequence = n[2] - 1 OR NOT follows[i + 1]);
        IF NOT FOUND AND follows[i + 1] THEN
            IF EXISTS (SELECT FROM larkwire.runs WHERE id = n[1] AND sequence >= n[2]) THEN
                RAISE 'a later batch has overtaken this one';
            END IF;
            RAISE 'the batch before this one is missing';
        ELSIF NOT FOUND THEN
            INSERT INTO larkwire.runs AS former SELECT n[1], n[2], now FROM larkwire.ledger
                ON CONFLICT (id) DO UPDATE SET sequence = n[2], heard = excluded.heard WHERE former.sequence < n[2];
            IF NOT FOUND THEN
                RAISE 'a later batch has overtaken this one';
            ELSIF n[3] > 0 THEN
                UPDATE larkwire.ledger SET identity = n[4], is_lost = true, has_gaps = true;
            END IF;
        END IF;
    END LOOP;

    step := 0;
    WHILE step < cardinality(kinds) LOOP
        step := step + 1;
        kind := kinds[step];
        -- To start a statement costs more than a row does, so neighbouring claims share theirs, as do settlements.
        IF step > reached AND kind IN ('claim', 'settle') THEN
            reached := step;
            WHILE kinds[reached + 1] = kind LOOP
                reached := reached + 1;
            END LOOP;
            IF kind = 'claim' THEN
                -- The insert comes first. It waits for a settlement or a new charter in progress, which the check then sees.
                WITH written AS (
                    INSERT INTO larkwire.unsettled SELECT keys[i], tokens[i], numbers[3 * i - 2], false, records[i]
                    FROM generate_series(step, reached) AS i ON CONFLICT DO NOTHING RETURNING token
                ) SELECT ARRAY(TABLE written) INTO done;
                FOR key, barred IN SELECT keys[i], tokens[i] FROM generate_series(step, reached) AS i
                    WHERE numbers[3 * i - 1] IS DISTINCT FROM (SELECT version FROM larkwire.charter)
                        OR (SELECT true FROM larkwire.results WHERE id = keys[i])
                        OR numbers[3 * i] = 0 AND (
                            SELECT keys[i] = ANY (ids) FROM larkwire.kept WHERE first <= keys[i] ORDER BY first DESC LIMIT 1
                        ) IS NOT false
                LOOP
                    CONTINUE WHEN barred <> ALL (done);
                    DELETE FROM larkwire.unsettled WHERE id = key;
                    done := array_remove(done, barred);
                END LOOP;
            ELSE
                WITH ended AS (
                    DELETE FROM larkwire.unsettled WHERE id = ANY (keys[step:reached])
                        AND array_position(tokens, token, step) <= reached
                    RETURNING id, token, array_position(tokens, token, step) AS i
                ), stored AS (
                    INSERT INTO larkwire.results
                    SELECT id, greatest((SELECT now FROM larkwire.ledger), numbers[3 * i - 2]), numbers[3 * i - 1] = 1, records[i]
                    FROM ended
                ) SELECT ARRAY(SELECT token FROM ended) INTO done;
            END IF;
            IF cardinality(done) = reached - step + 1 THEN
                step := reached;
                CONTINUE;
            END IF;
        END IF;

        key := keys[step];
        n := numbers[3 * step - 2 : 3 * step];
        applied := true;
        CASE kind
        WHEN 'claim', 'settle' THEN
            applied := tokens[step] = ANY (done);
        WHEN 'put' THEN
            -- With a token, it settles a claim of format 1.
            DELETE FROM larkwire.unsettled WHERE id = key AND token = tokens[step];
            applied := FOUND OR tokens[step] IS NULL;
            IF n[3] = 0 THEN
                DELETE FROM larkwire.results WHERE id = key;
                INSERT INTO larkwire.results SELECT key, greatest(now, n[1]), n[2] = 1, records[step] FROM larkwire.ledger;
            ELSIF applied THEN
                DELETE FROM larkwire.old WHERE id = key;
                INSERT INTO larkwire.old (id, settled_at, is_kept, record)
                    SELECT key, greatest(now, n[1]) + old_offset, n[2] = 1, records[step] FROM larkwire.ledger;
            END IF;
        WHEN 'pin' THEN
            -- As for a claim, a new charter waits for this transaction, or this sees the new charter.
            LOCK TABLE larkwire.unsettled IN ROW EXCLUSIVE MODE;
            INSERT INTO larkwire.results SELECT key, greatest(now, n[1]), false, records[step]
                FROM larkwire.ledger, larkwire.charter WHERE horizon <= n[1] AND version = n[2] AND identity = n[3]
                ON CONFLICT DO NOTHING;
            applied := FOUND;
        WHEN 'read' THEN
            applied := false;
        WHEN 'reclaim' THEN
            UPDATE larkwire.unsettled SET token = tokens[step], run = n[1], abandoned = false, record = records[step]
                WHERE id = key AND token = n[2];
            applied := FOUND;
        WHEN 'abandon' THEN
            UPDATE larkwire.unsettled SET abandoned = true WHERE id = key AND token = tokens[step];
            applied := FOUND;
        WHEN 'release' THEN
            DELETE FROM larkwire.unsettled WHERE id = key AND token = tokens[step];
            applied := FOUND;
        WHEN 'page' THEN
            total := 0;
            FOR address, said, payload IN SELECT * FROM larkwire.page(n[1], key, last_keys[step], n[2]) LOOP
                RETURN NEXT;
                total := total + coalesce(length(payload), 0);
                EXIT WHEN total >= n[3];
            END LOOP;
        WHEN 'tick' THEN
            -- Upkeep shares a batch with payments, so it never waits for another edge's.
            PERFORM FROM larkwire.ledger WHERE ticked_at = tokens[step]
                AND (now <= n[1] OR (SELECT version FROM larkwire.charter) = 0) FOR UPDATE SKIP LOCKED;
            applied := FOUND;
            IF applied THEN
                UPDATE larkwire.ledger SET now = n[1], ticked_at = n[2], horizon = greatest(horizon, n[3]);
            END IF;
        WHEN 'expire' THEN
            PERFORM FROM larkwire.ledger FOR UPDATE SKIP LOCKED;
            IF FOUND THEN
                applied := larkwire.expire(n[1], n[2]);
            END IF;
        WHEN 'count' THEN
            RETURN QUERY SELECT step, key, ARRAY[count(*)], NULL::bytea FROM larkwire.unsettled AS claim
                WHERE abandoned OR NOT EXISTS (
                    SELECT FROM larkwire.runs WHERE id = claim.run AND heard >= (SELECT now FROM larkwire.ledger) - n[1]
                );
        WHEN 'keep' THEN
            -- Each edge notes its hosts as it starts, and mostly finds that done.
            IF NOT EXISTS (SELECT FROM larkwire.page(3, key, key, 1)) THEN
                PERFORM FROM larkwire.ledger FOR UPDATE;
                added := added + larkwire.keep(key, n[1]::smallint) * (n[1] <> 32767)::integer;
            END IF;
        WHEN 'forget' THEN
            PERFORM FROM larkwire.ledger FOR UPDATE;
            address := (SELECT first FROM larkwire.kept WHERE first >= key ORDER BY first OFFSET 256 LIMIT 1);
            WITH sifted AS (
                SELECT first, cardinality(ids) AS had, rest.* FROM larkwire.kept, LATERAL (
                    SELECT coalesce(array_agg(id), '{}') AS ids, coalesce(array_agg(day), '{}') AS days
                    FROM unnest(kept.ids, kept.days) AS entry (id, day) WHERE abs(day) >= n[1]
                ) AS rest (left_ids, left_days)
                WHERE first BETWEEN key AND coalesce(address, 'ffffffff-ffff-ffff-ffff-ffffffffffff')
            ), emptied AS (
                DELETE FROM larkwire.kept USING sifted WHERE kept.first = sifted.first AND left_ids = '{}' AND kept.first > key
            ), thinned AS (
                UPDATE larkwire.kept SET ids = left_ids, days = left_days FROM sifted
                WHERE kept.first = sifted.first AND cardinality(left_ids) < had AND (left_ids <> '{}' OR kept.first = key)
            ) SELECT coalesce(sum(had - cardinality(left_ids)), 0) INTO total FROM sifted;
            added := added - total;
            RETURN QUERY SELECT step, address, ARRAY[total], NULL::bytea;
        WHEN 'weigh' THEN
            RETURN QUERY SELECT step, key, ARRAY[kept, pg_total_relation_size('larkwire.kept')], NULL::bytea FROM larkwire.ledger;
        WHEN 'retention' THEN
            UPDATE larkwire.ledger SET retention = greatest(n[1], least(retention, n[2])) WHERE retention NOT BETWEEN n[1] AND n[2];
        WHEN 'lose' THEN
            UPDATE larkwire.ledger SET identity = n[1], is_lost = true, has_gaps = true;
        WHEN 'accept' THEN
            UPDATE larkwire.ledger SET is_lost = false;
        WHEN 'charter' THEN
            -- A batch that has written a claim commits before this does, and a later one sees the new version.
            LOCK TABLE larkwire.unsettled IN SHARE ROW EXCLUSIVE MODE;
            UPDATE larkwire.charter SET version = n[2], record = records[step] WHERE version = n[1];
            applied := FOUND;
        END CASE;

        IF NOT applied THEN
            -- One statement, or a key that moves between the tables could be missed in all.
            SELECT ARRAY[0, token, abandoned::integer, (SELECT heard FROM larkwire.runs WHERE id = run)], record
                INTO said, payload FROM larkwire.unsettled WHERE id = key
            UNION ALL SELECT ARRAY[1, settled_at, is_kept::integer], record FROM larkwire.results WHERE id = key
            UNION ALL SELECT ARRAY[3, days[array_position(ids, key)]], NULL
                FROM (SELECT * FROM larkwire.kept WHERE first <= key ORDER BY first DESC LIMIT 1) AS bucket WHERE key = ANY (ids);
            RETURN NEXT;
        END IF;
    END LOOP;
    IF added <> 0 THEN
        UPDATE larkwire.ledger SET kept = kept + added;
    END IF;

    -- Read last: the horizon passes a key before the key is removed, so this covers whatever was missing.
    RETURN QUERY SELECT 0, NULL::uuid,
        ARRAY[identity, now, ticked_at, horizon, larkwire.wall(), retention, is_lost::integer, has_gaps::integer, version],
        CASE WHEN version <> ANY (known) THEN record END
        FROM larkwire.ledger, larkwire.charter;
END
$$;


--
-- Name: expire(bigint, bigint); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.expire(most bigint, run_life bigint) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
    state larkwire.ledger := (SELECT ledger FROM larkwire.ledger);
    today smallint := least(greatest(larkwire.wall() / 86400000 - 18262, 1), 32766);
    expired bigint;
    latest bigint;
    addresses uuid[];
    old_expired bigint;
    old_latest bigint;
    old_addresses uuid[];
    added bigint;
BEGIN
    WITH gone AS (
        DELETE FROM larkwire.results WHERE ctid = ANY (ARRAY(
            SELECT ctid FROM larkwire.results WHERE settled_at >= state.swept AND settled_at < state.horizon
            ORDER BY settled_at LIMIT most
        )) RETURNING id, settled_at, is_kept
    ) SELECT count(*), max(settled_at), array_agg(id) FILTER (WHERE is_kept) INTO expired, latest, addresses FROM gone;
    WITH gone AS (
        DELETE FROM larkwire.old WHERE ctid = ANY (ARRAY(
            SELECT ctid FROM larkwire.old WHERE settled_at >= state.old_swept AND settled_at < state.horizon + state.old_offset
            ORDER BY settled_at LIMIT most
        )) RETURNING larkwire.old_address(id, record) AS id, settled_at, is_kept OR larkwire.is_marked(record) AS is_kept
    ) SELECT count(*), max(settled_at), array_agg(id) FILTER (WHERE is_kept)
        INTO old_expired, old_latest, old_addresses FROM gone;
    IF expired + old_expired > 0 THEN
        added := (SELECT coalesce(sum(larkwire.keep(id, today)), 0) FROM unnest(addresses) AS id)
            + (SELECT coalesce(sum(larkwire.keep(id, -today)), 0) FROM unnest(old_addresses) AS id);
        UPDATE larkwire.ledger SET has_gaps = true, kept = kept + added,
            swept = greatest(swept, latest), old_swept = greatest(old_swept, old_latest);
    END IF;
    IF greatest(expired, old_expired) = most THEN
        RETURN true;
    END IF;
    DELETE FROM larkwire.runs WHERE heard < state.horizon - run_life;
    RETURN false;
END
$$;


--
-- Name: is_marked(bytea); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.is_marked(record bytea) RETURNS boolean
    LANGUAGE sql
    RETURN (encode(SUBSTRING(record FROM (length(record) - 7)), 'hex'::text) = ANY (ARRAY['f19c006c776b70e7'::text, 'f19c006c777066e7'::text]));


--
-- Name: keep(uuid, smallint); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.keep(address uuid, day smallint) RETURNS integer
    LANGUAGE plpgsql
    AS $$
DECLARE
    bucket larkwire.kept;
BEGIN
    SELECT * INTO STRICT bucket FROM larkwire.kept WHERE first <= address ORDER BY first DESC LIMIT 1;
    IF address = ANY (bucket.ids) THEN
        RETURN 0;
    END IF;
    bucket.ids := bucket.ids || address;
    bucket.days := bucket.days || day;
    IF cardinality(bucket.ids) > 96 THEN
        SELECT array_agg(id ORDER BY id), array_agg(since ORDER BY id) INTO bucket.ids, bucket.days
            FROM unnest(bucket.ids, bucket.days) AS entry (id, since);
        INSERT INTO larkwire.kept VALUES (bucket.ids[49], bucket.ids[49:], bucket.days[49:]);
        bucket.ids := bucket.ids[:48];
        bucket.days := bucket.days[:48];
    END IF;
    UPDATE larkwire.kept SET ids = bucket.ids, days = bucket.days WHERE first = bucket.first;
    RETURN 1;
END
$$;


--
-- Name: old_address(uuid, bytea); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.old_address(id uuid, record bytea) RETURNS uuid
    LANGUAGE sql
    RETURN CASE WHEN (larkwire.is_marked(record) AND (encode(SUBSTRING(record FROM (length(record) - 40)), 'hex'::text) !~ '(0[01]){4}.{24}00f19c006c777066e7(.{32})?$'::text)) THEN (encode(set_byte(uuid_send(id), 15, (get_byte(uuid_send(id), 15) # 1)), 'hex'::text))::uuid ELSE id END;


--
-- Name: page(bigint, uuid, uuid, bigint); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.page(source bigint, low uuid, high uuid, most bigint) RETURNS TABLE(address uuid, numbers bigint[], payload bytea)
    LANGUAGE plpgsql
    AS $$
BEGIN
    CASE source
    WHEN 0 THEN
        RETURN QUERY SELECT id, ARRAY[0, token, abandoned::integer, (SELECT heard FROM larkwire.runs WHERE id = run)], record
            FROM larkwire.unsettled WHERE id BETWEEN low AND high ORDER BY id LIMIT most;
    WHEN 1 THEN
        RETURN QUERY SELECT id, ARRAY[1, settled_at, is_kept::integer], record
            FROM larkwire.results WHERE id BETWEEN low AND high ORDER BY id LIMIT most;
    WHEN 2 THEN
        RETURN QUERY SELECT id, ARRAY[2, settled_at - (SELECT old_offset FROM larkwire.ledger), is_kept::integer], record
            FROM larkwire.old WHERE id BETWEEN low AND high ORDER BY id LIMIT most;
    WHEN 3 THEN
        RETURN QUERY SELECT entry.* FROM (
            SELECT * FROM larkwire.kept WHERE first <= high
                AND first >= (SELECT first FROM larkwire.kept WHERE first <= low ORDER BY first DESC LIMIT 1)
            ORDER BY first
        ) AS bucket, LATERAL (
            SELECT id, ARRAY[3, day::bigint], NULL::bytea FROM unnest(bucket.ids, bucket.days) AS entry (id, day)
            WHERE id BETWEEN low AND high ORDER BY id
        ) AS entry LIMIT most;
    END CASE;
END
$$;


--
-- Name: refuse_format_2(); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.refuse_format_2() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    RAISE 'it is in format 3; upgrade larkwire';
END
$$;


--
-- Name: wall(); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.wall() RETURNS bigint
    LANGUAGE sql
    RETURN ((date_part('epoch'::text, clock_timestamp()) * (1000)::double precision))::bigint;


SET default_tablespace = '';

SET default_table_access_method = heap;

--
-- Name: charter; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.charter (
    version bigint NOT NULL,
    record bytea
);


--
-- Name: copied_runs; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.copied_runs (
    id bigint NOT NULL,
    sequence bigint NOT NULL
);


--
-- Name: homes; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.homes (
    mark uuid NOT NULL,
    is_copy boolean NOT NULL,
    written_by xid
);

ALTER TABLE ONLY larkwire.homes REPLICA IDENTITY FULL;


--
-- Name: kept; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.kept (
    first uuid NOT NULL,
    ids uuid[] NOT NULL,
    days smallint[] NOT NULL
)
WITH (fillfactor='85', vacuum_truncate=off, autovacuum_vacuum_scale_factor='0.05');


--
-- Name: ledger; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.ledger (
    format integer NOT NULL,
    identity bigint NOT NULL,
    now bigint NOT NULL,
    ticked_at bigint NOT NULL,
    horizon bigint DEFAULT 0 NOT NULL,
    retention bigint DEFAULT 0 NOT NULL,
    is_lost boolean DEFAULT false NOT NULL,
    has_gaps boolean DEFAULT false NOT NULL,
    kept bigint DEFAULT 0 NOT NULL,
    swept bigint DEFAULT 0 NOT NULL,
    old_swept bigint DEFAULT 0 NOT NULL,
    old_offset bigint DEFAULT 0 NOT NULL
)
WITH (fillfactor='10', vacuum_truncate=off);


--
-- Name: old; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.old (
    id uuid NOT NULL,
    settled_at bigint NOT NULL,
    is_kept boolean NOT NULL,
    record bytea NOT NULL
);
ALTER TABLE ONLY larkwire.old ALTER COLUMN record SET STORAGE EXTERNAL;


--
-- Name: places; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.places (
    address bigint NOT NULL,
    run text NOT NULL
);

ALTER TABLE ONLY larkwire.places REPLICA IDENTITY FULL;


--
-- Name: results; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.results (
    id uuid NOT NULL,
    settled_at bigint NOT NULL,
    is_kept boolean NOT NULL,
    record bytea NOT NULL
)
WITH (vacuum_truncate=off, autovacuum_analyze_threshold='2147483647', autovacuum_vacuum_scale_factor='0.05', autovacuum_vacuum_cost_limit='200', autovacuum_vacuum_cost_delay='2', autovacuum_freeze_min_age='0');
ALTER TABLE ONLY larkwire.results ALTER COLUMN record SET STORAGE EXTERNAL;


--
-- Name: runs; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.runs (
    id bigint NOT NULL,
    sequence bigint NOT NULL,
    heard bigint NOT NULL
)
WITH (fillfactor='10', vacuum_truncate=off);


--
-- Name: unbroken; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE UNLOGGED TABLE larkwire.unbroken (
    is_unbroken boolean
);


--
-- Name: unsettled; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.unsettled (
    id uuid NOT NULL,
    token bigint NOT NULL,
    run bigint NOT NULL,
    abandoned boolean NOT NULL,
    record bytea NOT NULL
)
WITH (vacuum_truncate=off, autovacuum_vacuum_cost_delay='0');


--
-- Data for Name: charter; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.charter (version, record) FROM stdin;
1799583311376	\\xf201fcdfd7ccdeb3949318a098b1f8df6802aaffa4de9183d3b345aaffa4de9183d3b3450190ba83b2bea5878e6c90ba83b2bea5878e6c01800800000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000000010a75736572732e746573740373756200010001000100000000a4d2e8fbdf68
\.


--
-- Data for Name: copied_runs; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.copied_runs (id, sequence) FROM stdin;
\.


--
-- Data for Name: homes; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.homes (mark, is_copy, written_by) FROM stdin;
8da96a21-971e-45e8-aa8d-5b195f46265c	f	729
8da96a21-971e-45e8-aa8d-5b195f46265c	f	729
\.


--
-- Data for Name: kept; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.kept (first, ids, days) FROM stdin;
00000000-0000-0000-0000-000000000000	{00000000-0000-0000-f195-a03a720eaa3d,00000000-0000-0000-3f5c-0f5f9cf1eb07,00000000-ffff-fffe-793c-f126039350be,ed03beca-e043-d525-7a2a-ecffcae37c48}	{32767,32767,32767,2566}
\.


--
-- Data for Name: ledger; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.ledger (format, identity, now, ticked_at, horizon, retention, is_lost, has_gaps, kept, swept, old_swept, old_offset) FROM stdin;
3	3895066764913962632	1799583312199	1799583312240	1799496910199	86400000	f	f	1	0	0	0
\.


--
-- Data for Name: old; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.old (id, settled_at, is_kept, record) FROM stdin;
\.


--
-- Data for Name: places; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.places (address, run) FROM stdin;
-2388014766836455993	1799583301.555085 16385
\.


--
-- Data for Name: results; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.results (id, settled_at, is_kept, record) FROM stdin;
7b55f11a-3820-c991-35a1-bb2323a1c30c	1799583302997	f	\\xf2
f31be142-fc46-8f08-d664-3e06ebec5b62	1799583304022	f	\\xf202777d1958c58b0d8ad70b724cd96db98f2eac87f1fc9ea0e44d0657abae7fa70a256d78d287184c7eb2f82c2238aa737d289ecc7907870178ee0bef3b5544ff0d3e5896f4461eab2b72bfdfc3df83612a00c901018cab381506471b435e302176dd4600018266f96ee13a01a3c9a760e3b7ce7d31d17cee4da18eb74dec6ca8f964cdd1d20b5ed1e515a23d2cfd721b032cb80a0c39046b43c6009ea40e5650e93c9c7b63d963adc931a0d5f53800bb17a371fb7fa52a98e2e56464000000
d7c6af0e-4b1c-20ad-7c5a-49bdd6afad1b	1799583304022	t	\\xf2027585fcb2f9dae820b5f7b9ed1f1233b83a639f332b71813d17a95cf99d46b503e932fa97ba5d8c4c41a229aff64a625a4aacc68e74cb658ca58b7a9a292d17ffe7719305d269c32da3bc9fc8e5424d3200c9010134d4312f5ece2db36190aee22b3f9e358eedf8656aab8cd03fd926a275f6f5872c617e7eefbf4d2001456b1fba958cb783bbe5aa046808afb9c4d411ec517e4c54b642e6f25aa9003255f2af83764dbb20e2b7f6078abf28bef2e974451f4fbad8f78cfab05bcb24ed5b000000
c3f38fdf-be92-77f3-0936-ff9417949ddb	1799583304022	f	\\xf202aea71af02b8d532b6e7d0974445c4165b0b4da8dd9bbe7491b5ed273d590a6c80af8bfafcab5228e0b6f9e9d84b824f641814f27076edc8c8aa1e98506413a7964fedc8e45f37d2c60e8526c58c662f40092030144429be4a75507a362d9ea15d9f4721154ecdaf8d69bd5ac6bbb9f27f78aa09fc82209f7edeb88fd9702cb28974391bf2e9451aabe45b4419c9dd5d2e6da4863b35c3ccd30f520dc9132aabe8ad525bd043c662d3fbf574b69ad07e8339333ff6cc1f1ba39951f051e8230000100
7b55f11a-3820-c991-35a1-bb2456cfe80e	1799583304022	f	\\xf2
e6a5fd1f-2904-8d42-bd17-203c88d1c725	1799583304253	f	\\xf2024e0bc5b4efc7a8118e53390e7fd08883f6757f7c298196e2b7642daaa49a05d81d5bc2ec5577ed3e43f26f845a1364df414ea6e5d64bc1f65771498d52532e43d3ef8f6835027d16a9e8624444179c3100c9010445ed99d18bc31af0d9818963a8c7af75ff23d89088b42d8aaa4f5ae78f9e48778e56116ccac97ab89b66a34cef1e6bb74b6e0c302658c282050fd8ea06c5763a2dd5df494b274a2b41c07f766ff1a7bed91eadf79ffd3ec682ae7d85bc30d6a306d749bc74b0a89f78966438b89b000000
d7c6d627-26d1-7732-e0ca-ed51f60a80bf	1799583304022	f	\\xf2d7c6af0e4b1c20adb9ca761623259ad70198ff6b0839ec95b6517e7818605ee2bc84a43071f08d123c6ad042a39163e607470b4cb3367de9d99e3f1bce34a819e60e721b801fa99fd888650660a145357c925b847cf989ec7858252820140ac6a8db91c09ec5b1acfc2ca9
d7c6af0e-4b1c-20ad-b9ca-761623259ad7	1799583304253	t	\\xf202c0fbac56f50c90b7f6da84b19ce51d67502a6dd608d3b2273201da0845d8ec02ba2aa48758a60431c132630be1ff3e8383267765654e95eb9deda6975137d46841b5b75c19e531fcfb1efbab021018d300c901010a37592152481f0161a0c041452c03f6d830ed2c6c82e8339e5030495cd5493c32845bf1db3fb28d939af065a1c893845bda8f7ab6461f85448e2ce3e20b4304b6084ecb3f4956348c89ed3704353d6302b6078819f5cffdcf7e6c0baa31d5cf344d6be6800ba79ffef901f354b6dd69ec2e5c6c26aaad0000
dfb9b63c-7e30-61e1-a95a-c0447d0e1c21	1799583304022	f	\\xf2dfb9d6a59c19afcf9fb1219dbe3c5a6a00
fe298a86-1047-50a6-f609-adb2f109954e	1799583304022	f	\\xf2fe29773af875ef59a1a82e21c1cba5a900
80436ffd-9160-2d89-765b-d6d2a678ff86	1799583304022	f	\\xf28043993dde1f66c12480db8a08b1820300
8043993d-de1f-66c1-2480-db8a08b18203	1799583305045	f	\\xf202c6e1616af0d4b668414b538a054014f1e3041b662f848af3a8749e998314c38eccc7b9ad3a92acfc63a410f04370705444fd4bb4ebf4b469f3e46ca0e58962f0fc1419aaac08ffc84bda5481ffd173d900c901045e998af2865db74bc0ecb422c7c842775013dcfe6f0fba32f17b80f7e25f8a5caadd5274209e7662075804268a396b9961cc696f8d3093cdd3b78c7cdbebca842ddfb4dcec458e44980daabfba80e20ddda8c81c7ba3f97fdc44d2a90735d4d9b9499a69e3613caaccd100b4d8820149a4c7b0740ac48ff96f0bc60000
99d5db95-39b9-0e27-eab2-4acc7e9f9ea3	1799583305045	f	\\xf20247eea6eba595bafb2ed56da36a6d8ab092c0e7c2eceaa66b558d8a949b2dd4a3ad0f9bc82c5eefa39dba517f6e799541b7e34d2229d7eb17537bbf3cb6e1c0209d6a0e18233109440fd8c20180d26bc600c901015e2631366c859bb65f0777178eb8b7c79332a2ee9297720cbe2cc3993b3b7852e212ba23524ced8c29c0f5e08ebfd3d0238b1b17254a9327a7f3c1256b2c2c17edbb673f2bd27e7640d62b7c70d5a3d375c6fbcb0bcccf6dc6e3b842c7f288a447d7a6eaaebc9101000000
7b55f11a-3820-c991-35a1-bb2578ac2cb0	1799583306065	f	\\xf2
7b55f11a-3820-c991-35a1-bb263591e78b	1799583308111	f	\\xf2
7b55f11a-3820-c991-35a1-bb278b2c3ff4	1799583311178	f	\\xf2
8775c97f-a824-cc6d-f40e-9273b1b83b7b	1799583311178	f	\\xf2021bd441152b544729579a8ebb10ee1c01957ebce3d4a965f15557cff80a077d2f418c0401707459a06214d70091e6260d76565dce57fc09026d65cd26a1fbf711b8a5cde4c927ce44142d1b1da699b53200c9010119a36b0cb5eaa62a613c54227213f8cb37caba40e8666e5b80e06b67e993aa5b589d281c00735bcc14bb6eec34c70b6043111f47a7c3479f82305846c875d38507c069ccb738854e648398fb8b4c85903cecc256269a62951a22321446d5f7b5c8b4532aaa9aef367aa4000000
\.


--
-- Data for Name: runs; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.runs (id, sequence, heard) FROM stdin;
3424631271943130166	5	1799583301957
1035414529505643574	1	1799583301957
560710513567812662	88	1799583312199
3518452909808307254	2	1799583304022
643375196087667766	6	1799583304022
178203150480395318	2	1799583304022
1518225886715268150	1	1799583304022
3674160419910994998	7	1799583304022
2223192046545226806	2	1799583304022
3922997313834077238	2	1799583305045
2061500152068721718	6	1799583305045
1832526771418909750	6	1799583311178
\.


--
-- Data for Name: unbroken; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.unbroken (is_unbroken) FROM stdin;
t
\.


--
-- Data for Name: unsettled; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.unsettled (id, token, run, abandoned, record) FROM stdin;
b583c832-8a56-03a1-7599-315f75f80bea	-3454789211788280784	560710513567812662	t	\\xf202065609140681240dc00f38c6ed2360b4563f30bdb9cfcf90e508c915ef95bc1470ec5485a21e885d1ca3764db4c31374304deb8bcddd4fd1455e4aa9a0410100ed234d72453bb3d905e6309a61a4929200faa8b0f8df68000b7368617265642e74657374002436623433373634382d623562392d383331342d613865362d3239343463383832333361640f504f5354202f7061792f646f75627402766dc301cc57183e5938eaa3c8ec8dda06000000019ad194960101dde293f69793eade14c8ec8dda06000187a897e0c3bfa640f48d5abf63fb5ac638579934a6a1c7a9f854b0d28837624f1149906dedfc5dea77c96a0601a1d57520ae66b63eb3b7e1b6c86a0032c962b9
fe29773a-f875-ef59-a1a8-2e21c1cba5a9	6208442385096584078	560710513567812662	t	\\xf202784bab2df98ce578e6c9f6d56b8d9746191bec00be5d9147b363ca189d3b9f2862a08e44035c361f7b65f94b02e10ee48504ec82b5522b031c52d01dbb1ea627a9f951623723164d7a02bdb94c4dd31e00faa8b0f8df68000a75736572732e74657374010570617965722436623433373634382d653062622d383437612d626238612d3263656162383230616666370f504f5354202f7061792f646f75627402766dc301cc57183e5938eaa3c8ec8dda0600000129001d4608603eb96bf0543701ba97a49f0301dde293f69793eade14c8ec8dda0600017a7e7a620eadb3b1ceed100dace85a2d066d0c5f4813d2ac368ace77869ca02d3e922b6dba7af2313ee006e5f6a48ec00539c3d79f2b7b853113b001b4c34c27
8654cf30-3b8f-cfe1-755b-a6ec9b60a53d	5808421573378290135	560710513567812662	t	\\xf2022a29455856e6cd716d1c30049d91431cb0e07b4f26838341e4460b0d677c652ff1036798a707894df2532f7eb52e2df15b2cc130e9f270bde5ae5800bd3e21ca7fa65519dc34f868984f2d58ae65de5a009ee5b0f8df68000d736574746c696e672e74657374002436623433373634632d653234342d383561322d393835392d6564313739636664313131320e504f5354202f7061792f766f696402766dc301cc57183e5938eaa3ccec8dda06000000018ed7c6900101dde293f69793eade14ccec8dda06010e736574746c696e672e746573742f01837a112de7dfe62531fa448e3ae8ff33e8001267b4368d8940a2eed973d1f44e638bc4a87f8b50270266ee4a57a72a2e1f3542a581cb9ab15b746c8c16160737
\.


--
-- Name: charter charter_pkey; Type: CONSTRAINT; Schema: larkwire; Owner: -
--

ALTER TABLE ONLY larkwire.charter
    ADD CONSTRAINT charter_pkey PRIMARY KEY (version);


--
-- Name: copied_runs copied_runs_pkey; Type: CONSTRAINT; Schema: larkwire; Owner: -
--

ALTER TABLE ONLY larkwire.copied_runs
    ADD CONSTRAINT copied_runs_pkey PRIMARY KEY (id);


--
-- Name: kept kept_pkey; Type: CONSTRAINT; Schema: larkwire; Owner: -
--

ALTER TABLE ONLY larkwire.kept
    ADD CONSTRAINT kept_pkey PRIMARY KEY (first);


--
-- Name: ledger ledger_pkey; Type: CONSTRAINT; Schema: larkwire; Owner: -
--

ALTER TABLE ONLY larkwire.ledger
    ADD CONSTRAINT ledger_pkey PRIMARY KEY (format);


--
-- Name: old old_pkey; Type: CONSTRAINT; Schema: larkwire; Owner: -
--

ALTER TABLE ONLY larkwire.old
    ADD CONSTRAINT old_pkey PRIMARY KEY (id);


--
-- Name: results results_pkey; Type: CONSTRAINT; Schema: larkwire; Owner: -
--

ALTER TABLE ONLY larkwire.results
    ADD CONSTRAINT results_pkey PRIMARY KEY (id);


--
-- Name: runs runs_pkey; Type: CONSTRAINT; Schema: larkwire; Owner: -
--

ALTER TABLE ONLY larkwire.runs
    ADD CONSTRAINT runs_pkey PRIMARY KEY (id);


--
-- Name: unsettled unsettled_pkey; Type: CONSTRAINT; Schema: larkwire; Owner: -
--

ALTER TABLE ONLY larkwire.unsettled
    ADD CONSTRAINT unsettled_pkey PRIMARY KEY (id);


--
-- Name: old_settled_at_idx; Type: INDEX; Schema: larkwire; Owner: -
--

CREATE INDEX old_settled_at_idx ON larkwire.old USING btree (settled_at);


--
-- Name: results_settled_at_idx; Type: INDEX; Schema: larkwire; Owner: -
--

CREATE INDEX results_settled_at_idx ON larkwire.results USING btree (settled_at);


--
-- Name: runs format_3; Type: TRIGGER; Schema: larkwire; Owner: -
--

CREATE TRIGGER format_3 BEFORE INSERT OR UPDATE OF sequence ON larkwire.runs FOR EACH ROW WHEN (((new.id & (65535)::bigint) <> 19510)) EXECUTE FUNCTION larkwire.refuse_format_2();


--
-- Name: TABLE copied_runs; Type: ACL; Schema: larkwire; Owner: -
--

GRANT SELECT ON TABLE larkwire.copied_runs TO PUBLIC;


--
-- Name: TABLE homes; Type: ACL; Schema: larkwire; Owner: -
--

GRANT SELECT ON TABLE larkwire.homes TO PUBLIC;


--
-- Name: TABLE places; Type: ACL; Schema: larkwire; Owner: -
--

GRANT SELECT ON TABLE larkwire.places TO PUBLIC;


--
-- Name: TABLE unbroken; Type: ACL; Schema: larkwire; Owner: -
--

GRANT SELECT ON TABLE larkwire.unbroken TO PUBLIC;


--
-- PostgreSQL database dump complete
--

\unrestrict byH2zsE1fp4m8wMIQwFtJUVNjinpCYVekaDSZTDGlffEhPT3E4ShqWXIZAHhOOt

