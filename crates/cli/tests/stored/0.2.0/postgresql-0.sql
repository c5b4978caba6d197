--
-- PostgreSQL database dump
--

\restrict u1TWYM4juHespu2uKomXqPEeiNlbpSi51zWe1HdkjCQmfBp0LPHCXPJPXVStTYG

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
-- Name: apply(bigint, bigint, bigint, bigint, boolean, text[], uuid[], bigint[], bytea[]); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.apply(sender bigint, batch bigint, confirmed bigint, spare_identity bigint, needs_standby boolean, kinds text[], keys uuid[], numbers bigint[], records bytea[]) RETURNS TABLE(applied boolean, results bigint[], payload bytea)
    LANGUAGE plpgsql
    AS $$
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
$$;


--
-- Name: lost_at(); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.lost_at() RETURNS bigint
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN (SELECT noticed_at FROM larkwire.losses LIMIT 1);
END
$$;


--
-- Name: map_version(); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.map_version() RETURNS bigint
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN coalesce((SELECT version FROM larkwire.shard), 0);
END
$$;


--
-- Name: note_loss(); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.note_loss() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    DELETE FROM larkwire.losses;
    INSERT INTO larkwire.losses VALUES (NEW.now);
    RETURN NULL;
END
$$;


--
-- Name: refuse(); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.refuse() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    RAISE 'it is sharded, which this larkwire cannot follow; upgrade larkwire' USING ERRCODE = 'config_file_error';
END
$$;


--
-- Name: wall(); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.wall() RETURNS bigint
    LANGUAGE sql
    RETURN ((date_part('epoch'::text, clock_timestamp()) * (1000)::double precision))::bigint;


--
-- Name: write_map(bigint, bigint, bytea); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.write_map(previous bigint, next bigint, record bytea) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
    -- A batch that has written a claim commits before this does, and a later one reports the new version.
    LOCK TABLE larkwire.claims IN SHARE ROW EXCLUSIVE MODE;
    IF larkwire.map_version() <> previous THEN
        RETURN false;
    END IF;
    DELETE FROM larkwire.shard;
    INSERT INTO larkwire.shard VALUES (next, record);
    RETURN true;
END
$$;


SET default_tablespace = '';

SET default_table_access_method = heap;

--
-- Name: claims; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.claims (
    id uuid NOT NULL,
    token bigint NOT NULL,
    session bigint NOT NULL,
    abandoned boolean NOT NULL,
    record bytea NOT NULL
)
WITH (vacuum_truncate=off, autovacuum_vacuum_cost_delay='0');


--
-- Name: ledger; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.ledger (
    format integer NOT NULL,
    identity bigint NOT NULL,
    now bigint NOT NULL,
    ticked_at bigint NOT NULL,
    horizon bigint NOT NULL,
    swept bigint NOT NULL
)
WITH (fillfactor='10', vacuum_truncate=off);


--
-- Name: losses; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.losses (
    noticed_at bigint NOT NULL
);


--
-- Name: sessions; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.sessions (
    id bigint NOT NULL,
    sequence bigint NOT NULL,
    heard bigint NOT NULL
)
WITH (fillfactor='10', vacuum_truncate=off);


--
-- Name: settled; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.settled (
    id uuid NOT NULL,
    settled_at bigint NOT NULL,
    record bytea NOT NULL
)
WITH (vacuum_truncate=off, autovacuum_vacuum_scale_factor='0.05', autovacuum_vacuum_cost_limit='2000', autovacuum_analyze_threshold='2147483647');
ALTER TABLE ONLY larkwire.settled ALTER COLUMN record SET STORAGE EXTERNAL;


--
-- Name: shard; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.shard (
    version bigint NOT NULL,
    membership bytea NOT NULL
);


--
-- Data for Name: claims; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.claims (id, token, session, abandoned, record) FROM stdin;
\.


--
-- Data for Name: ledger; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.ledger (format, identity, now, ticked_at, horizon, swept) FROM stdin;
1	526478818754137951	1799546244404	1799546244404	1799459242404	0
\.


--
-- Data for Name: losses; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.losses (noticed_at) FROM stdin;
\.


--
-- Data for Name: sessions; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.sessions (id, sequence, heard) FROM stdin;
8121277580751833810	29	1799546244404
3956635176447072719	1	1799546241339
-5597474003294949222	1	1799546241339
14644261457104745	1	1799546241339
-4207293940869678568	13	1799546239081
4873193231741453916	1	1799546241339
\.


--
-- Data for Name: settled; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.settled (id, settled_at, record) FROM stdin;
54462e2e-22e4-0e73-1dd6-5a75b56d8753	1799546240316	\\x01dcdedddcd5dccfc8a40be6d7ba422cd70e6e5e9bf50333fdcf0aab988fa277db17b3aed3d593f57cf45645e047a42b5fc90101c96b203698ed880f654db498cc08b7308d879aa3b6b27da8d1ff63ff69f66445a071a1c0acc1be83977b42f401837f3452fa22460cf15a2d1bfe510e1206b4a3e80753990369985ecfb9b191ab6dab5b0670f31857a691f6437da2b4f8cef8dfad6d705c60bf77b37af956aca7345d6ef5aa95ba1e0a195ddb96dff02938
3dbb4013-dc35-0db8-ed91-541b44e1f85f	1799546240316	\\x025bd1bea44161d79a88a0d88a43b652510be47d72b255838554abd7f0dea0ae297a2ecdfa6b02a0b76a8ee6001375e3358cde1e2e202430a38063d82bcb2f25c4c90100acb2fdb6701754ac064f00d1d6dda02d
54462e2e-22e4-0e73-a2cb-860aa9de9f48	1799546241339	\\x01f29c8271ef95d85eab3775797ba716071c0dda7c284733f8f09a60789ad9ece3910256d3308f58e3e2e04b1da3f31e81c901014d89f87cfeb4021c65ca005406152c93e8ae5b7d49345c3af5ba9aa5b782e2e774af37d99e53f9ac52fee7cca581ba31877100f48d34ba572c7bdd98988678b7856d754bb6c8c0c8844ccba2d02ef2d1cc95b8205198f3189c56f6218ae2543c96eccde18f0e59ca269a214a3a7e5168d0693a70f45b55fe859cc4b50ae1
71242559-6b3e-9043-25b8-4266bebbff29	1799546241339	\\x02f4fff8a6b6cf5cad1f07c9e53fc787ae5e2b62303394b312f1d8d1777a0df4c7141e5a91eacffa1c091b765b40180ffc0e0d73e8f9dcd0d2827e26938f2b774292030145d3cce6f5088c30622e2d1c006749271affd0b522dae38be396b17052fc58f97216e184786cf0978785a4dcbb9c2909fbb5a55f93f538e6a9483a69754390f246e9ed090b7a6232bbc4d64a07b4068321c923c59cd3aad38e27e7c159477868e28010a95ebc18cff2c54f7388b70a1ab2990c8df0e6afdfe658d5
486579d5-7f06-5090-c4cd-fca8b8a130e6	1799546241339	\\x02d6aedfbaf40e6b910d066776ba2b98b4477c88125eb10c56312d6cd8f0a08e3ac96ac80c115971b8dc29307992e714b5cdcfbe545fce9fc3e4cb2a03bca04b7cc901009a5f65ccc1bd46eff1530d7b4117d896
\.


--
-- Data for Name: shard; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.shard (version, membership) FROM stdin;
3	\\x00e693a28a94e3d2d47a0602bebddcd9c7ecb6ce0e00bece9cfcc1d39aa90d0980080000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100bece9cfcc1d39aa90d040a01ffffffffffffffffff01
\.


--
-- Name: claims claims_pkey; Type: CONSTRAINT; Schema: larkwire; Owner: -
--

ALTER TABLE ONLY larkwire.claims
    ADD CONSTRAINT claims_pkey PRIMARY KEY (id);


--
-- Name: sessions sessions_pkey; Type: CONSTRAINT; Schema: larkwire; Owner: -
--

ALTER TABLE ONLY larkwire.sessions
    ADD CONSTRAINT sessions_pkey PRIMARY KEY (id);


--
-- Name: settled settled_pkey; Type: CONSTRAINT; Schema: larkwire; Owner: -
--

ALTER TABLE ONLY larkwire.settled
    ADD CONSTRAINT settled_pkey PRIMARY KEY (id);


--
-- Name: settled_settled_at_idx; Type: INDEX; Schema: larkwire; Owner: -
--

CREATE INDEX settled_settled_at_idx ON larkwire.settled USING btree (settled_at);


--
-- Name: sessions fence; Type: TRIGGER; Schema: larkwire; Owner: -
--

CREATE TRIGGER fence BEFORE INSERT OR UPDATE ON larkwire.sessions FOR EACH STATEMENT WHEN ((current_setting('larkwire.reads_maps'::text, true) IS DISTINCT FROM 'on'::text)) EXECUTE FUNCTION larkwire.refuse();


--
-- Name: ledger note_loss; Type: TRIGGER; Schema: larkwire; Owner: -
--

CREATE TRIGGER note_loss AFTER UPDATE OF identity ON larkwire.ledger FOR EACH ROW EXECUTE FUNCTION larkwire.note_loss();


--
-- PostgreSQL database dump complete
--

\unrestrict u1TWYM4juHespu2uKomXqPEeiNlbpSi51zWe1HdkjCQmfBp0LPHCXPJPXVStTYG

