--
-- PostgreSQL database dump
--

\restrict EhLcIyWkTdw0a8WJ61B2dbvjK0Gev7fhtmEbYY6cj5DO8Y6tRUb0p0TNXfuq8qu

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
1799546235829	\\xf2009ca2a5bbe1c7cdb35beaae83d5df6802cab0a7c3aeebb1fb61cab0a7c3aeebb1fb6101d8deacf3b5c59ef61dd8deacf3b5c59ef61d01800800000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000000010a75736572732e74657374037375620001000100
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
2b0d30cc-d0af-4d07-b100-6d7e632a08c5	f	728
2b0d30cc-d0af-4d07-b100-6d7e632a08c5	f	728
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
2	3529524329605032997	1799546238558	1799546238656	1799459836558	86400000	f	f	0	0	0	0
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
79f73623-3a8a-27f6-cdc2-1a5c8f827b91	1799546237563	f	\\xf202061534f547f6945208b8b217fac8affc72c6a0e4608ffffa77fe663e95051c70bc14b15fc68f477855eb8823f8666dc52ffb45d6070532220aa50ebe2f8cb6d426e67cd0765d42edfe0144913564fda300c90101a5adf98b3fbb90a25efdc7c353f5886f5c083c4922719a6b6565605af64d44a16ccfe20890dd9fa719ea083761b7dd4718732fbe26841deaada75f1fffeac63759ff4439ecd5fd0f7d0fc90fd793dd3ddd266b6b3a65565d4f878cd53087463ebe5d0d9ca0f0d6
54462e2e-22e4-0e73-1dd6-5a75b56d8753	1799546237563	t	\\xf2014c4be80341284f9e2a254f2d43274a2d635d958a54bbca0e594b2f0dd5d527692cf5e948b4f7243443755fa91423d62d08920622b3a31b5ff74027a80e10cc6800c90101995c1d3bc567a0ae65e71c282fb7f47b70a4e24cc0dffa71183d2f1fb7c399707ef7cbc10d916d30318377d500faa62020967015d9d966bb12223f950a19e5bd6a1fce9dea355f7f8d11dde5a128a3ed468d88783193d1ffe11ec1ed5317e0212e2195b94c86af29079dcdcd33d7
0ee344a5-212e-9f4c-d9eb-bb2401c1a57c	1799546237563	f	\\xf2023b3c09e4bdcd6defa1d259cf28172c73efc7d95a9d082f9743c0ee47a6c6655fd2c477beaf04df88da51f79d6b6f70b066ccba05a0b0ae34a413f125f7482c7e7517e2b0c013025161d07a282aca3ad900920301ebe5bb644815c63662722b1f4d864b8326c8932b241e0fafc4733a45e446ff2b2809f07bbc0afa454969aea54437190c0bc3a19294e14e1b0a968667e896d652325a249ce2c821f7b89c0efbfa2515e80b49c5ee96a48cb397e9acab0a1aea04f3f50f5b8fab1426392518
689eae3c-804b-4afc-5eda-8b3951734c57	1799546237563	f	\\xf202eb691937dda6d899aa7c1b46e5ff1c56314c8a44298554d74294e6122bc35c0bd67c7b66ae6bb163402955b8ea1a386b50a9def0bd232a5a691404a6a64ffcf883a42bfcc1b0b3819711638579869b9b00c90100
2ae74767-0fbe-8ec1-75a5-4c6b4816619a	1799546237533	f	\\xf2
1db04649-269e-e86f-ca21-22c4cc33cfbc	1799546237533	f	\\xf2fdca8bda0689f785d88dd7d7863e0147e6addb5c28bce9011db04649269ee86dca2122c4cc33cfbc02636e29b23cf94a536e07a09ef0d634ccd470b5a58d9a6ad5b7b7967e77096835acfa7631332b79ecf26462c1f44714c801ffffffffffffffffff01
54462e2e-22e4-0e73-a2cb-860aa9de9f48	1799546237563	t	\\xf2011087112b7b8a02662bfd1c58b24c0da2122d875c078ed4514ecc52eb296111c05f8000b46b09b95fa82c120a2b02c24a81d74c3de1b9bac80899186e1d2656b700c90101717255811021ef6e65e8158dfa922c58e2703efba6324961bbd6f83c03981f903bfdbdde564c4ab763189ee1b775368fe962d7f6864608e0d740e9f4be700bc8d607070733b26d1a5caa731036de854f2d6c317f8d53e773a1ea5299a9be7bcccdf208717431ffcae05bda82e32b0154748e82403e4abe8cadc110
\.


--
-- Data for Name: runs; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.runs (id, sequence, heard) FROM stdin;
2495894480580725813	15	1799546237533
512750825690778677	4	1799546235729
1752260219194919989	1	1799546235729
2906232023907978293	1	1799546237533
108937709642402869	31	1799546238558
2541780687976746037	3	1799546237533
1348995560734805045	1	1799546237533
\.


--
-- Data for Name: unsettled; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.unsettled (id, token, run, abandoned, record) FROM stdin;
7fe7cc2f-984f-71da-d9f6-cb36198b5189	7626977472476337232	108937709642402869	t	\\xf20279e4685351777c50ca8537b0b5e1ef5436ef59ad9af11b1867b6576f5209944bbccad011619eefa5192c3b80c0440751018e3a81ec46c1587570612ae52cc46f7a2c5588f41f05b34f3138486004601e00f6c983d5df68000a75736572732e74657374010570617965722436623432653537642d313763612d383839652d616166342d3339623733363737303630640f504f5354202f7061792f646f75627402766d8601618c21a26d5b0fa1feca8bda060000010a6443a8d0cf3575809d17760195c6fadc010189f785d88dd7d7863efdca8bda06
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
-- Name: TABLE copied_runs; Type: ACL; Schema: larkwire; Owner: -
--

GRANT SELECT ON TABLE larkwire.copied_runs TO PUBLIC;


--
-- Name: TABLE homes; Type: ACL; Schema: larkwire; Owner: -
--

GRANT SELECT ON TABLE larkwire.homes TO PUBLIC;


--
-- PostgreSQL database dump complete
--

\unrestrict EhLcIyWkTdw0a8WJ61B2dbvjK0Gev7fhtmEbYY6cj5DO8Y6tRUb0p0TNXfuq8qu

