--
-- PostgreSQL database dump
--

\restrict hENlm4E4M2EuuCPESPqfbbhw5ryxOSvxYgJaxzWgIsL3lFhOxL5I9YP7BEFpqSs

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
1799546236229	\\xf201aa9ba8cde7dab8ab368ab583d5df680294b9efe1b1cfa2c23794b9efe1b1cfa2c23701fac195aac3f0fca165fac195aac3f0fca16501800800000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000000010a75736572732e7465737403737562000100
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
2	3648471785212653693	1799546239542	1799546239611	1799459837542	86400000	f	f	0	0	0	0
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
d7c6af0e-4b1c-20ad-7c5a-49bdd6afad1b	1799546238109	t	\\xf202a7935dbab531a032f5ddd0aa2cd8056dc14112f8500f1beb20e13ea4cde48b9f3f84699891d0f706f6325c6a1453cba45ef057c968c1c32ea4d9e6c54d32e085255b7c0b637dfa7e37722c551696a20c00c90101cc89d81eafcdd4f261b438f4e476cbbb10dfa0ff29563f7c96c1b79740f2944f0896c99cbf0d6f803e32446b60604f694abedfd803148e36ab5d68ec8a1f41c123d7c95ad1f5538441ccdc4a0d0d9b4eecc6899f9d71207f43d065b463348bc26369ccaad581234e9f01
d249e4ab-e85f-b2ef-a911-e68b7f38970d	1799546238109	f	\\xf202a524db0ed7b8a075b89f3604f7200dd5a1cbdfb20b844c2ce31a7d545a6ab1b9ae0827e615e7d1611ef43082cd4433511dd7ef7fcc4d3011814c0454e13dba5bb35ecc2e87d9927297ba1822f3ea0a9400920301eb37d07496bd514f62c9c5ea8b35067569b15b781e6a6fb2e22024fe43c723514902b5352780626b99290d72fcd5d57cfb05d9e8858ab9b2020818c321271481357c4aec24e0a97b56c99608d963ce8e5fbf40f9fa1f5e430bed141e6b99cb271e8fd65d69a80f4f916f5a
cae2541a-0d05-0709-f9d4-bd989fe6bc25	1799546238506	f	\\xf2feca8bda06
d4f01276-88b6-7b39-2915-16c2c1d317f1	1799546238506	f	\\xf202afe751654c1c1da08dc1dc7ffcd2361624a7af1b829d365828990778095c85c18c62d2c4c804c18ade018358f8cd65fac087c279ed0fb30a77a5212f04c420f31e1567e9519883de39a7abbf297f878100c90101cf9bc0fe84659f695e2b5e532a4da848bdde51e9730f0e49e3ea33f121aadd8939f93ca8ea3ca3979b4fcf14cce441a801106727c921e0064f206e0137e54e9e41d6074cceaedbae543bc279ab620d44e00ee3924e0061aa9945796ce3622a03f2bff4c3612070
d7c6af0e-4b1c-20ad-b9ca-761623259ad7	1799546238506	t	\\xf202334a0091d57a777c19a3ab52a9536130a6ad534f200db83ec1d4fdfbeba1c3b4d61f56378ab2396d8c03fbe21c94c345a1e4a34ad13c52cfc96a5664531de4a279a59e994b84903dd358ee1a31b0053900c901019f17caa3b948d80961a7bcbeade8494a2fd89e5fce79535ea879916d739d4622cf5a47947d1ec17d7cc6f63c60221a5bd7bea76563323df77c829d3a0a81f9ec6c7e6443ec2d8083df1f3a79ca7f9166165b262e82574746439c21b2b6fcc9f24ba29919c6bba5549323
c47bbe1d-3fb0-fc28-ba5c-f836b5721c84	1799546238506	f	\\xf2feca8bda06
\.


--
-- Data for Name: runs; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.runs (id, sequence, heard) FROM stdin;
97089674262651847	4	1799546236164
2337362420352954534	1	1799546236164
3867373577571565216	9	1799546238506
2053182829417487436	26	1799546239542
3381750459587304928	15	1799546238506
2206898400767101035	15	1799546238506
1287568879550474948	9	1799546239542
\.


--
-- Data for Name: unsettled; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.unsettled (id, token, run, abandoned, record) FROM stdin;
bbf7455b-39dd-a66c-de7b-c1911184627b	-6321816839281297660	2053182829417487436	t	\\xf202d08ce79c33c09ca2926fca02d9561060f393aadde945fa49cff62b8e5ff63b67048a364f03a3960bdbc29fda6db147279688a390d228cdee9f4fd481c9fcff508edfa139810c5bf87400d9a3260bd05e00d4d883d5df68000b7368617265642e74657374002430653666633432312d653533612d346365392d613034392d6438356266313436383434660f504f5354202f7061792f646f75627402766d86010ccc3c83e89df08efeca8bda0600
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

\unrestrict hENlm4E4M2EuuCPESPqfbbhw5ryxOSvxYgJaxzWgIsL3lFhOxL5I9YP7BEFpqSs

