--
-- PostgreSQL database dump
--

\restrict 7D0CHGqgQDO6lAmlvHa7dHvnnJNiWB6Mic6AoOLtTKPqS9hNRamyS5ztSB28TCN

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
-- Name: results; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.results (
    id uuid NOT NULL,
    settled_at bigint NOT NULL,
    is_kept boolean NOT NULL,
    record bytea NOT NULL
)
WITH (vacuum_truncate=off, autovacuum_vacuum_scale_factor='0.05', autovacuum_vacuum_cost_limit='2000', autovacuum_analyze_threshold='2147483647');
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
1799546236229	\\xf200aa9ba8cde7dab8ab368ab583d5df680294b9efe1b1cfa2c23794b9efe1b1cfa2c23701fac195aac3f0fca165fac195aac3f0fca16501800800000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000000010a75736572732e7465737403737562000100
\.


--
-- Data for Name: kept; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.kept (first, ids, days) FROM stdin;
00000000-0000-0000-0000-000000000000	{00000000-0000-0000-f195-a03a720eaa3d}	{32767}
\.


--
-- Data for Name: ledger; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.ledger (format, identity, now, ticked_at, horizon, retention, is_lost, has_gaps, kept, swept, old_swept, old_offset) FROM stdin;
2	2000237315185569354	1799546240173	1799546240235	1799459838173	86400000	f	f	0	0	0	0
\.


--
-- Data for Name: old; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.old (id, settled_at, is_kept, record) FROM stdin;
\.


--
-- Data for Name: results; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.results (id, settled_at, is_kept, record) FROM stdin;
1fe915ce-bad2-b757-89b5-7d86c489d4f5	1799546238109	f	\\xf20230d0dae88d6d4457902488f53b77e3e49e6e1dd49eee7d3517c9bc7aab95e6b707f715cdb9c88c5254a3d288f1669b5af9d8b95de6f90d32244ac07a4731294eae5ea68e7380a1a1449ca707e16f1f7900c90101fc8638811cec67cf5e8676173b2dd59918d70e9642f4866fbd94ca849e3e6f1237c7f84ceea6b30b4553871fb9e8bc983983b3f8e28d7d2b02a1a1b06918817513e1234ad30d76f75ab38ccec10d0441bf6fe20534b2cec4655a4667828e44d109eb930ba7f6a3
54462e2e-22e4-0e73-1dd6-5a75b56d8753	1799546238109	t	\\xf201e2878c6119e8de35fdb16f637622b0fadc8678d3a8947491c616ebba503b1f28778594213a6efad19772ded51e8f2c84fab94190744abb8fd7528fffb3f21a8700c90101c7b1c1563b91dc8c6573fea6c698295e54e4105b83360f7e76d2585302717212a748e573ab0a3476dfdb2497f340426d732e4df4a76dc85f1fa718144ca22ebb8c0ec75a8b5ffbf2b40fd83c7d19fdd51f8e08dba3176cc6f8fb813e48454a88f97097f221db411e1688cd52b815
5f9c0907-d981-c535-4ace-0a9507cd4347	1799546238109	f	\\xf20246f3cbd2ea56039515eb0b5788dca58371e18a71fd0ab0a2a1632eb59a4b970f67275b9f7d851c8c034a3874cdd4aef5f0cac51ab9c61250910e8213285ffae7399eab0721ec322c14512d81dd400e7600c90100
52a5aba9-b6e4-9cb1-16fa-d00bd55b8189	1799546238506	f	\\xf2029d55f8090e5769c03f6c0ba6aad0959528ca94ae5ceb6570b6fd008a4d3a64432d3ad2f432e8cb6675746296b03a770b063de8d61679200b533ad74d4d0e9ee9f425c04f2e67009a88893017f62ab3d400c9010201c901001966697273742072656365697074206f66207265736f6c766564
54462e2e-22e4-0e73-a2cb-860aa9de9f48	1799546238506	t	\\xf20113c34e988c4e7e3b897259d1e19ec0f498a915229764c32b5750a585450f2ca7c94cb5ca456e3ccda8465c35f14828e5cb6cdb7b67b4552c69c73a21056bf2db00c901012fa4d961e8488cf56581e8a86ff0092f83aae41b4ba5945e949f676542ce5b3dfcbc6a0071913a39a4bb57a6a3685b9c83b27e9fd311415b8c7fa9b1ae130a2179416fa600736b10ebc661d0f5b3f465c32f3a462d4971ffd57de16605d1afe744319ecaf8f577a2a76d3761ed8c
528c09e5-0afd-41e8-032f-008cdbe61642	1799546239143	f	\\xf2029f707b0eaac758f83d030f108ad509f512eee9f93a3641835bedd00d7fefbee02e1dc2d63c2de726d910bb3751361ff6db9fbb7ed45a3a442ed6760325cdf234733ea1a00419d48fb0347c27b9d13dbf009203019bc141d26d175ac162ef6de3dba0a3f22569e81f778fcf181216a9a4641a47639abec488fbdad070597413b13a33fbb653dc2e5e06497f926406abd6605cd16034a1d8c6641dd828242af4624e4cafb26253e5b69872e0413ab9d23301fa3327aff42fd4b1edc1c987b154
09949a1c-8f46-8456-3b1f-6f8589f71ba0	1799546239143	f	\\xf2025b7ba397dfd9c5bf9b96f52173843fccf3be07b5adb646884f317e74573144e8ca1b3b77ba1e89ac0484786aa24c09dd22342deb57cf76a3e33a0a6e12e4ce68c2f8bb44298a1926401acbdd969f499000c90100
270bf685-de56-bc15-2a05-12d23698b6fa	1799546239542	f	\\xf202313b0a393dabe26e06c410095de6328bd84d0681fbb8ee6a8e20f885fbcb39f9a3baf1a65dc388efa5c243c16e5d0d2f4dfc8821500270dfcf0a2d8a919bd201d4e0f39f9aaeb553e94ab50d37de0fb400c9010201c901001966697273742072656365697074206f66207265736f6c766564
\.


--
-- Data for Name: runs; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.runs (id, sequence, heard) FROM stdin;
200883116846765622	4	1799546236164
4098530426299299522	1	1799546236164
3764037442747394878	12	1799546238109
1096226853493358010	10	1799546238109
4185089118138846455	35	1799546240173
1972108447449520585	12	1799546239143
156154963680133421	10	1799546239143
\.


--
-- Data for Name: unsettled; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.unsettled (id, token, run, abandoned, record) FROM stdin;
3b7c9c9e-0988-259c-1b38-4ecf1de74823	5118195972036385171	4185089118138846455	t	\\xf2023e9cd4c80f6b34e64dabd64b29b7fb1cd7265c48b7c5463e62efa8dbbaf7aa6b30fca18699eaed25971b6da6b276c09a0f7bfa04e29e0f1f933295bcc9a77431758335be2b35583e32efabeeefef47f400cee283d5df68000a75736572732e74657374010570617965722461353435646364352d623165312d346361332d383939332d3930383866356661616662310f504f5354202f7061792f646f75627402766d86010ccc3c83e89df08effca8bda0600
\.


--
-- Name: charter charter_pkey; Type: CONSTRAINT; Schema: larkwire; Owner: -
--

ALTER TABLE ONLY larkwire.charter
    ADD CONSTRAINT charter_pkey PRIMARY KEY (version);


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
-- PostgreSQL database dump complete
--

\unrestrict 7D0CHGqgQDO6lAmlvHa7dHvnnJNiWB6Mic6AoOLtTKPqS9hNRamyS5ztSB28TCN

