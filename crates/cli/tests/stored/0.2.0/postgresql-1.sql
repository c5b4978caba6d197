--
-- PostgreSQL database dump
--

\restrict a3aKP8AXsuBC1Sa8N6dBbSNQaKBr0CxE1bnZOCRB47hmVxAsJKfFMdRaYBMAmnF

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
f8c048cc-be33-9be6-472c-a1e17ff5fe80	-6468675151157416387	8625609741744925081	t	\\x026ba228bda847495fd72c59db4370a540c02e8211de85f3776d708bbc3efc07083f95e9dc05a6a3731c955996bf1f69b81254c3b5698a3affd64d19a693a535eb0b7368617265642e74657374002433656434306533322d646361662d343438372d623233652d3734663565386439333330640f504f5354202f7061792f646f75627402766d9901012461373830396431332d646161352d343763332d613537392d326163666565343861666435217069643a5b343032363533323235345d74696d653a5b343032363533313833345da6d90f81cb8bda06001af99720db970037c3d911d8ca8fb190
a7aaea7d-5d13-6ccc-e3bf-2eaf94f9ed43	6787742939017968098	8625609741744925081	t	\\x02775f477d95ebe144fc55c099a9482da55aa404d72ca66e17a3bf5160326b2b4a8ed384aa826818ba751f1b88dbf5599691e360293f132fdc198b5e9b2d2bd4110a75736572732e74657374010570617965722466656664303565622d383936372d343935332d386164662d3339343635626563393835330f504f5354202f7061792f646f75627402766d9901012461373830396431332d646161352d343763332d613537392d326163666565343861666435217069643a5b343032363533323235345d74696d653a5b343032363533313833345da6d90f81cb8bda060032a9c153a7b8ad53ac53a46e0be45f8b
\.


--
-- Data for Name: ledger; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.ledger (format, identity, now, ticked_at, horizon, swept) FROM stdin;
1	479973444679865247	1799546244513	1799546244656	1799459242513	0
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
8356858518488408114	3	1799546241450
-8405948921884802326	3	1799546240418
-3510010558131802601	3	1799546241450
-5260344939641351875	3	1799546240418
6407242829285882098	14	1799546239076
8625609741744925081	45	1799546244513
\.


--
-- Data for Name: settled; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.settled (id, settled_at, record) FROM stdin;
d91dbe2c-6649-1fda-ca89-2b3cb86ba8a1	1799546240418	\\x02986941fd149de7494a81f23c3f51cc19ae23012706dfeabd3dfc3d0e399f3a105e3281809176af3ab5d0ec76f84951c04639f6f4c6930059534dc7a496465a27c9010108911da4f58ecc455ef762bbcd07eea6301a96cade552ccd9ec6022d90fbed571c5b6ac631a7cb1514dd1e68b1f7d846a4e355dcf92217f3e4dc1cb6dfdf52fadaa87c70adc9b6e1bae972e5ac229adf82dc1a9168a56ed20623aa9d942a1647242f089c50dbe8531e33a645fe0ad13c6331dfce85706e
d7c6af0e-4b1c-20ad-7c5a-49bdd6afad1b	1799546240418	\\x0252531ca16f7e30227bed4faaa2bb32e0cc179dff7e343c1af0e6fb79f3dc938b524272ed557ce189bd991fa3a922c7efc4dc725f5a33ce4730fa6e24691d6ed3c90101c40ba3f899329f9c61cdc8f49121a4154aba65171f9533eac70109a57c861eaa4a791182fb8ac9b7ddc327e492e2f34f639be9667a958155a7ed14ff9094afe93d2ac93228554ef3982f89045985228cbec3d1f83923e8f7c7e91132cb69127833eafb0f593cf90faab5fdeacc02afbd84e6bd23b6aeaa35ba2f
a9b5b5cf-d9fc-58bc-7517-9dd25738dfff	1799546240418	\\x0263d127712b0011751e04440d35c1b8a11a54bf033883040b4a36692a0c0fc7c9a4076a1129f189686f2a11d30a92998d70af231cab6e9472f0fd6358b5a768889203013d20193a8cdfe1006279e92e4015ba0e7cf7e29cf9493c3f2c38bf5cf94d311a00e888c0d136f93c8e0829ed29c9ea6bc926710be86da4f0f359409a59913b7a7ed2f2214d10e5bd8d16c5a18e5f5546de88435af310841cce84a3d80b57d3d971c66335c1054d08f4308641282589062c531d573db94ab095a24e
9b7fad6b-ed61-9f0a-11ec-81b81ac84c2c	1799546240418	\\x027ecfd2d8c354dfd22e53a7f185319594e0001f7c45b8a06615c820dada5640a670d0e4b8ebaefd1c91c9af1714d57206949cc43ec89867e7afc7ef4ab22c6586c9010201c901001966697273742072656365697074206f66207265736f6c766564f777127eafe924194d3feb56daa9abc1
93decf6d-fa06-777d-6f2f-dd90db4eaed7	1799546240418	\\x02c78aaa462a5fdb6070b6f0d942ce571bc82bf22fd8a77f8d375649d2c7049a6656c6517f28c0c8c2c7e717445cbe79e9d076750b9f1d2750dee060b9422ca877c90101a81eeb67937938055e8bd7d71a708e7f277b75db65b97fa66c972e181bfc02da4f7dbef417eeee7f53e9620af49a1ff8a7caa1683830bfe35b9ca7a245a1b5b671169aa6d593a5f2e55d323f065800fb91a857d87ee5d95914d743261495e6fd5b653616452025e20f71bf969e44f534da41a5b930f462
d7c6af0e-4b1c-20ad-b9ca-761623259ad7	1799546241450	\\x02318cbc27b34babfa03e09c6e5412d85b87618cfeb577596e9100da568516eb51f6a327026ac75d0018b1ff3fbe338db4e9fc19b220339f5d9a64fedfd281684ac90101595e4af50570d34561c6f53733215216dd13214495da7016a5109be1d4f96e638eb3b1c05200cf7ec42f3affe73f0f75e4000ef255f245bc34635a037c0b193824bbb937683a2c6d876159fc8303eae74981d20213d3cbe51d1273c3e9adab698772a44f0de185fffc4bf743872465695e7f72f9ce5a188c1636
e7d6e458-0a41-75c6-c032-7bf5d621ec3a	1799546241450	\\x0236a4725f547c79b2b3569b37e108e48b374c78519f1b380db63ca72ed0808b0eda84f38e9201f277ba82ac9db6b1115d3b79c062743a6691129d17e1a934d10ec9010201c901001966697273742072656365697074206f66207265736f6c7665643c7e013f219cfc9fbce15e43c5d3db39
\.


--
-- Data for Name: shard; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.shard (version, membership) FROM stdin;
3	\\x01e693a28a94e3d2d47a0602bebddcd9c7ecb6ce0e00bece9cfcc1d39aa90d0980080000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100bece9cfcc1d39aa90d040a01ffffffffffffffffff01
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

\unrestrict a3aKP8AXsuBC1Sa8N6dBbSNQaKBr0CxE1bnZOCRB47hmVxAsJKfFMdRaYBMAmnF

