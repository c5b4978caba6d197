--
-- PostgreSQL database dump
--

\restrict mk4bVb9fFejOV2jTY7aj1JnLsBCgeOGvgub14TOT1YB9hZi2mmQ74u10Z7ZSCl4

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
1799546235829	\\xf2019ca2a5bbe1c7cdb35beaae83d5df6802cab0a7c3aeebb1fb61cab0a7c3aeebb1fb6101d8deacf3b5c59ef61dd8deacf3b5c59ef61d01800800000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000000010a75736572732e74657374037375620001000100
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
cd27a4f1-26ff-4717-8294-e8f9634fc167	f	733
cd27a4f1-26ff-4717-8294-e8f9634fc167	f	733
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
2	1078116324144945068	1799546238584	1799546238687	1799459836584	86400000	f	f	0	0	0	0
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
d7c6af0e-4b1c-20ad-7c5a-49bdd6afad1b	1799546237563	t	\\xf202fe93bb7c590916d2b2a4e0a6500b775f89715fd4e0b8429d2396ee749507572490a1bdc46974b5067271f8fd23f04b285802a6945ba398c22657d5fb1350384c1597749181f2ddc02cef056623d5e3d100c9010172cc54790410feb461871d0ce68d04ca37933c1309684acbf47602227a033e0465b144f64605365e22d804a4e41773b1d2521df636b28755c45e4521687e8732c27c6afd360c09671f7eeada5f70eab048d0fb9061b20e280009e7614b73f06c7726b18a6fea899ba546
b9659576-30a6-2120-330a-0dcd1927311c	1799546237563	f	\\xf202bb7a38e1f5d2837fd8947c0c8d624106569073245f59fad60c0d82f6c16a96a460bde350ad257194b621b3394739ce66304c9bbe6f7df4f0ca3fc03f0bb31251c6925e98fce2c17e00ca3762491c62ca00c9010201c901001966697273742072656365697074206f66207265736f6c766564
b70cf04d-9a75-417f-7517-fd384834f7d0	1799546237563	f	\\xf202bc1e6b7b5f98adef3ba645ad02a09c7005e261ef7b90147e7be7797620bf1827b24e67831d8ae4ad8c44fa85ab8697cc1599f4e3397c755d13e899b21edde7d12459bb51d3e1aee505830c0eb12c3d7700c90101a2bafa6620013b2f5ec98e2204f3474c066a61e946c60c485cc8eda7c355e567423b13a526db0fc3b20232dcc77dffa3e7d1656841a03e558ea2d99d69512d9def1e7a04d5e3ac01c897b1043007db7fab444c839582a807690d3456685a76b0b439b29c04a70e015f2ddb675671275dc343a7e2
d7c637ed-5a5f-23b4-b9ca-761623259ad7	1799546237563	f	\\xf200
d7c6af0e-4b1c-20ad-b9ca-761623259ad7	1799546237563	t	\\xf202dd12e78a0936e30b3fd998ae5a2d283b30419a8e0c8c4bb285adf3c8c8fc5200498c08f29fe04822bf1818eb538808a03dce2eda405286b87ca143700f8da30aa5172cd2c7d3e68733845110a7f1414b00c9010169b8e8db52de8ee4611e6f55e389bcd9470776f6bef1da749e1a131c3160fe1bdef6bb00d9cfc1a19826d1eea86d7644702535885c1941d01938b57a4438ba9fb4715f1fbd388fa637cf2dcb5392dc3b1e6e5514de05c98a8d1832c5ab287bdca3250a452458efba818d016e92df83f5dbd0ad846cec8b
dfbaa03f-d121-8291-fc6b-bf3025e0bd0f	1799546237563	f	\\xf2021edcd939a3d49be96d27d4a9b280c4df6b8c6a5abe7c26ac4adf2f14c33bc25520a7b0f4b0fadc574389d2ec0bae17f39b553732844e45a1e0b811d7cfe2ccfe83351ff531f51779b7e08f41a624b8ce00920301221ed093708559d462d82005a1484207c74c1f2d26fcd051f690ead7ade897c095aea740d275c10f124584a82246eb7ec61693a24a43883aac6d3da258536398e0cc5490c2730db2ca4fe1fbaa4cd3a8685ab5e4d887420315e06fac0e6ef7f03c10fea1740f01ac0a6a28018a63f78507371ca907af6976
c86194ca-05a8-87ff-3edf-69ac191be0ac	1799546237563	f	\\xf2023a97c23337e78eea1c00c0a623b804599ed60c5b6cb54141b80db3ab77722018310eeb9ccf7ce02993c1285c6ce58839de5b5d1de9c89e79d526ea71a0b12a239a14e7e7cb56d3285a758598d112362a00c90100018f7d059c9aad0906276db101
84566f2f-01e7-4e3d-61b9-e10b555ec6a7	1799546237563	f	\\xf2
ef1debdc-5a39-e94d-d5ac-a7ecc2ed0f74	1799546237563	f	\\xf2fdca8bda0689f785d88dd7d7863e01ed144ca89af273d901ef1debdc5a39e94fd5aca7ecc2ed0f74024f53041d567a2e289bd2847c653345e6566975a31fa1707d604f93eafca0b308c2c92ea727a911b744607219e14dec3a01ffffffffffffffffff01
d750ee03-98ca-0e8c-92c9-23528304c935	1799546237563	f	\\xf202741d6723ffdd9814ac097b2f5a2a2771dce57247afd1fbe6acdac7db5e12db36cc221df5e6323067c3b07a4a2aafd0abb75007dd8cee4197762c6a2c9766b649946288f83a74839b737f8df12e1d85b200c9010201c901001966697273742072656365697074206f66207265736f6c76656401e4e74dac97b77962a27d75ab
\.


--
-- Data for Name: runs; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.runs (id, sequence, heard) FROM stdin;
2196365894727191605	4	1799546235729
3515694668441340981	1	1799546235729
2480243672484498485	3	1799546237563
349756650914008117	11	1799546237563
2029833964239014965	47	1799546238584
1530082060453628981	15	1799546237563
3221268104149748789	11	1799546237563
\.


--
-- Data for Name: unsettled; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.unsettled (id, token, run, abandoned, record) FROM stdin;
be0742f5-a3c2-ea06-208e-c69757544f63	669470515960398464	2029833964239014965	t	\\xf202031d2a154c7a9ab4aa2ec23d085f0b0839c640458f0a28ca7e795b4d9750a89c37ff3bf0852f9b4c18214668d1786fab7b9ca90b3cc4a85f8c3bffa482f21043883ebdc54936dd4f74b0b698a8c6bad300f6c983d5df68000b7368617265642e74657374002436623432653537642d633361632d386632622d396263382d3236373534616235653435300f504f5354202f7061792f646f75627402766d8601618c21a26d5b0fa1feca8bda0600000001f8dfff240189f785d88dd7d7863efdca8bda06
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

\unrestrict mk4bVb9fFejOV2jTY7aj1JnLsBCgeOGvgub14TOT1YB9hZi2mmQ74u10Z7ZSCl4

