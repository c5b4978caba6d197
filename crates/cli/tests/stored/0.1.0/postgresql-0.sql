--
-- PostgreSQL database dump
--

\restrict slT7MyfZkwbJRaXdR3gbRucGaSzaUpyDPMjxvnFmDOOEIApOk4kem8ReRDmyjDf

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
-- Name: wall(); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.wall() RETURNS bigint
    LANGUAGE sql
    RETURN ((date_part('epoch'::text, clock_timestamp()) * (1000)::double precision))::bigint;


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
-- Data for Name: claims; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.claims (id, token, session, abandoned, record) FROM stdin;
16883b21-4f0c-41c6-46b8-d940d9a9aed8	5803142060772234179	8960446652622812181	t	\\x0224dfab3b0739aa88643ac18eb519b5ae72567a35a66129ac496986fedec92f7267a4162051dc5c048048ac881f0efa797caf57f64e5e0db56499cc0510dea2b30b7368617265642e74657374002438623265376262332d323533382d346530652d383130312d6332623135326166626161330f504f5354202f7061792f646f75627402766d9401012461373830396431332d646161352d343763332d613537392d326163666565343861666435217069643a5b343032363533323434385d74696d653a5b343032363533313833345de7d80f80cb8bda0600
47608e41-5881-cff2-1914-7f245b43b086	-7390566834295919441	8960446652622812181	t	\\x0273e9061e2468ce7e7744017fee5aa2dd32ef72e66ed7bb4dfac6272da024a9d8bbea6c8ac59ead5175b3804dffb934737657d12cac8c95ad68830b80c41315c70a75736572732e74657374002432303136383631362d613434652d346134332d383839332d3434656663383437303063650f504f5354202f7061792f646f75627402766d9401012461373830396431332d646161352d343763332d613537392d326163666565343861666435217069643a5b343032363533323434385d74696d653a5b343032363533313833345de7d80f81cb8bda0600
\.


--
-- Data for Name: ledger; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.ledger (format, identity, now, ticked_at, horizon, swept) FROM stdin;
1	1949977748312422182	1799546244283	1799546244283	1799459842283	0
\.


--
-- Data for Name: sessions; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.sessions (id, sequence, heard) FROM stdin;
-978112233651960942	3	1799546241219
8960446652622812181	56	1799546244283
-8830553563731844831	3	1799546240201
3070173861247069681	3	1799546240201
-7733947344853561790	3	1799546240201
\.


--
-- Data for Name: settled; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.settled (id, settled_at, record) FROM stdin;
016f9cde-a4ec-adba-18d6-25298e00df4c	1799546240201	\\x029c0e67fd26458b23498acb4a68cd1660b2c22d8749c194200813ef54977bacdacf95210b34292dd9a2dd160d9a196e73112ed4a9b154ea341721f857b7c30752c90101aaf76404a0cc1d845e53f2bfb518ae76df5528777195553872723e9cd01780789c69094b3e015a3f12b8c9d56071727fb0e90ce2209bd230cc3cf40c77878ff6d82d8bede9d2a63fbcaef043ac119b00620eb4bd889e95b06870e2938a1c81b888671acca3a22f
d7c6af0e-4b1c-20ad-7c5a-49bdd6afad1b	1799546240201	\\x02282e5fea3ff44acfe1e4d54a7c245dbacdc39c639e92918dfdfdb2c236d1bcfb32b1694b8012cd7f5ce276dd3afcdd603390d7461870c263279e1f0f9816caaac9010150d88fae6df51e716196ca2841fa84e4192f200792dccd8ee1a3e121a2e8923fc59e620b22a0a32f980d52a23c63e7846ca252d14659d6a29512ad31073705bb101451a55aef9908c9a9d44fbf92a7d9163a75d683ee746b4896e10a4b8fedec228973d90678416ab9f1
54462e2e-22e4-0e73-1dd6-5a75b56d8753	1799546240201	\\x010cd47ba39d2af63e93fe6856a7fece1aecd1764a3d978770a5a38a0ef219a7e9cb26f20a0ed74482d60002aef01aed51c90101787dadeafa669ff9658ae8625607ded7f705cdc9459cd95daad01e0f847db39762ecd86494c2292798c07e609e96106c965841ef73a50b6e8c6436ba6a5146eb06527bb2640420dfa335b055c7d25d6dc0d7033c842d2804c46856dc9a608f9081c2ce09b1b7cc074225a70fe388
2be6bf14-45ac-4c1b-6a35-e36068b1a351	1799546240201	\\x02fb608887c0f0df63f918b0f2c832e86dc41729bebd4896739b4980610a763ef7e6ea880cd0485d87e8eee8cbe07a0a7b07ef5df9e244e8ea665c365f439c5dc29203014ab690e9c66a9412621e5fcba0f1a1503543abf373fef9bad5c4d77916239464c3b3210e5caded2ebc96452fb8f6950a2486c1e003693ce732ce234761fd4d7a22b2c6d4890f3e43cee3934c70424fa7281fe3fb0fe34cf17aa54d99f3b44f17701238621794a6d794b13e
5bcca0c8-602a-5587-6622-be96fa75188a	1799546240201	\\x022e4a1b3172729722f348b42d4d24b807b34fcbdbe62066bb342325872d2b8062162c9cf04237ef6303fa7b773aa5dfcd0f2428716863e8b87b3f7d92cd8382f6c90100
14953884-5b1c-408f-2a6e-08a06d6c0496	1799546240201	\\x023404c12ade4a5ce4f6f8e19327a9a94d3f123dde44b215bf4a89114289116712dae57bbf76cc73b1986b0dcf74c503af1575e9231a28c1dee4da3694e996b931c9010201c901001966697273742072656365697074206f66207265736f6c766564
14e8f6a5-6c9f-866d-1358-93ccb98ca2d7	1799546240201	\\x024713623750f8aa8755ae83727fa5993e27f36718a2025b2fb93bb8e76032ea5327d76e3b72d7f2655bd010ca29518014358b55d7168e654b01341078b1e4c594c90101599da14ad29374335e56ad536b5dc27035457065fae7b37f0dbfa6b16ddf17990cb97eb1a5207f3f60c81101726c5e13102ea6235d412f5ed30724500673f83514cc0ef757fd3ec396c7f0cd1c4afa314e61715620e315abf372670958f3c57d87555fb3d0701c
d7c6af0e-4b1c-20ad-6316-b76d92ddcef7	1799546240201	\\x02063a171378a3ef1f613dcb963b59ab13dd0275cd1337daacb31414075ed59e00c7d6c3920f383d3278e026b5b241c1b9303d6d17e53325101e265b5d80ab820cc901019b0d103ab74171946179f419606d5a2953a445afba155d96cd866808fd3ea0d8b5ca8683dfc9c0f226f573f673cc148db21a2113970449824fee070cb3d112745b7f868fdc0c25210082830cff5ea78ec45288604661d0d9bc7f195b66936573194ac36e62ff4c09148a
54462e2e-22e4-0e73-9d41-5a7b03e7afcf	1799546240201	\\x014c98d6e48284cb6ada9b88d0ce30e8f698ac52a352d1d4ebf798522ddd058217e7a02c90be9fd3fcd4abeefcc119e188c901015ce99ec33c53141e655c48099178f8801dfb0405f80e44d623e2405c5b7db5571ccdf2ac7f8d8f48c3b421d1f37712b5ac7a03d07634fa97f528ba85fdabf658c1a2054cd517da5e48c4d29383762bd6d7304819911f4f54639dc03ba726dc24eec92625891d50a6edbe6a9e9010
18821d76-844a-64d5-3e46-24a696a6b376	1799546240201	\\x02ea7d9ba9f9716f520bb179d72124dead01e0c4a49ec0d5efe578bc7ea0ad0d50766db04179ec0bdcc91e99cb3fc7349f3ecfd99ff71fb5a54faa970e7ab169a3920301410b94ca32ba8699624064b607bc1702f4fe48221ac94e9afd3aabc019d35bcc364c0c2e02013cecc105f0340ba21f3c716cebf41d4b53d5ad0462001c5b333541747d0328daf37da43aa73ae5c9ff65178a30f862d73833a331a2780c483c77d072b40f2c78b8ccf35842
ebf26b02-10c1-353b-8fa7-55f5db26b5b2	1799546240201	\\x02cf4fa5ac10457fceeb4a16a1a5008755c860542e97a53232a2c3941c2d10afd9498a6687925a5751e6f14c95deeb23b146eae2a19060cc39279a964a71d1f8c9c90100
07eef6ba-3e84-2101-4520-9f3b24ba0fe2	1799546241219	\\x0254002e58ef8ffd2c2c3dfc549c2b878f9f1be3bd51a98460aa8888a0988027d4372fac7e949506844bff38e11e153d264508bc553ef30014958884cab1fcacbec9010201c901001966697273742072656365697074206f66207265736f6c766564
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
-- PostgreSQL database dump complete
--

\unrestrict slT7MyfZkwbJRaXdR3gbRucGaSzaUpyDPMjxvnFmDOOEIApOk4kem8ReRDmyjDf

