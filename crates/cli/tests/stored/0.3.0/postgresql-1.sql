--
-- PostgreSQL database dump
--

\restrict ra329pvl2d6pprBafd48xTZ4MwwvqR8ZcZZYhYZQ5jbuVj9CmkWld4kcaLZPcCo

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
-- Name: check_restored(); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.check_restored() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF (SELECT count(*) FROM pg_trigger
        WHERE tgrelid = 'larkwire.ledger'::regclass AND tgname IN ('hold_horizon', 'note_loss')) < 2 THEN
        RAISE 'it lacks its triggers, so a restore is under way or was cut short';
    END IF;
    RETURN true;
END
$$;


--
-- Name: count_doubts(bigint, bigint, bigint); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.count_doubts(silence bigint, mask bigint, repeats bigint) RETURNS bigint
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN (SELECT count(*) FROM larkwire.claims AS claim WHERE token & mask <> repeats AND (abandoned OR NOT EXISTS (
        SELECT FROM larkwire.sessions WHERE id = claim.session AND heard >= (SELECT now FROM larkwire.ledger) - silence
    )));
END
$$;


--
-- Name: hold_horizon(); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.hold_horizon() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
DECLARE
    gain bigint := NEW.now - OLD.now - greatest(0, least(NEW.ticked_at - OLD.ticked_at, 2000));
BEGIN
    IF gain > 0 THEN
        INSERT INTO larkwire.gains AS earlier VALUES (OLD.now / 60000, OLD.now, gain)
            ON CONFLICT (minute) DO UPDATE SET since = excluded.since, millis = earlier.millis + excluded.millis;
    END IF;
    DELETE FROM larkwire.gains WHERE minute <= OLD.horizon / 60000 AND since < OLD.horizon;
    NEW.horizon := greatest(OLD.horizon,
        least(NEW.horizon, NEW.now - 2000 - (SELECT millis FROM larkwire.retention WHERE id))
            - (SELECT coalesce(sum(millis), 0) FROM larkwire.gains));
    -- An upgrade cannot add this trigger during a vacuum. A key that expired without it would lose its proof.
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'larkwire.settled'::regclass AND tgname = 'keep_proof') THEN
        NEW.horizon := OLD.horizon;
    END IF;
    RETURN NEW;
END
$$;


--
-- Name: keep_proof(); Type: FUNCTION; Schema: larkwire; Owner: -
--

CREATE FUNCTION larkwire.keep_proof() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
DECLARE
    after integer := length(OLD.record) - 15;
    size integer := encode(substring(OLD.record FROM after FOR 8), 'escape')::integer;
BEGIN
    INSERT INTO larkwire.settled VALUES (OLD.id, OLD.settled_at + 2592000000, substring(OLD.record FROM after - size FOR size));
    RETURN NULL;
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
-- Name: gains; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.gains (
    minute bigint NOT NULL,
    since bigint NOT NULL,
    millis bigint NOT NULL
);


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
-- Name: retention; Type: TABLE; Schema: larkwire; Owner: -
--

CREATE TABLE larkwire.retention (
    id boolean NOT NULL,
    millis bigint NOT NULL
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
-- Data for Name: gains; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.gains (minute, since, millis) FROM stdin;
\.


--
-- Data for Name: ledger; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.ledger (format, identity, now, ticked_at, horizon, swept) FROM stdin;
1	3520510397042132232	1799546269976	1799546270125	1799459267976	0
\.


--
-- Data for Name: losses; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.losses (noticed_at) FROM stdin;
\.


--
-- Data for Name: retention; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.retention (id, millis) FROM stdin;
t	86400000
\.


--
-- Data for Name: sessions; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.sessions (id, sequence, heard) FROM stdin;
212460303402290227	18	1799546264125
7087025580850826291	5	1799546265897
7419554238636510259	1	1799546265897
1691984181253196851	63	1799546269976
-1310936215674139597	5	1799546265897
-3160189549011907533	6	1799546265897
\.


--
-- Data for Name: settled; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.settled (id, settled_at, record) FROM stdin;
d7c6af0e-4b1c-20ad-7c5a-49bdd6afad1b	1799546265897	\\x021e1bf347f9ab2607acaaa625205142edc108aae0f9df79de9fa4643e4491f7c1bc3808d551739b7227d2f55c3a1be773a677aef3e2b4450f66d424c643df15fec9010131377620a8745b3161f6ceb74648bc03c3b82059309869be13c543a51b43b4ad9bc5752659fcccb910d297355dc0fef120e0d1dcbaa32c10eccbb59f7779088847a23457bec97b97e2c5dd5b28ec94049f08b0e534c5a99b01a30bdd5aad19f3bced8635d5650e90e121cb2bc01c31ebaf90d0711a636ccfa0e40200000000000119956f1be4c621c8d6f77d7e00021e1bf347f9ab2607acaaa625205142edc108aae0f9df79de9fa4643e4491f7c1bc3808d551739b7227d2f55c3a1be773a677aef3e2b4450f66d424c643df15fec90100cb2bc01c31ebaf90d0711a636ccfa0e40200000000000119956f1be4c621c8d6f77d7e00f19c006c777066e73030303030313132f19c006c776b70e7
93c72c5e-2129-294a-6108-c5da33be7d58	1799546265897	\\x020b45bc93031066fc82d8ebf99804498077f0f5c24b0a78bf65946c00d7de00d5e2391a062bd03cb30a84c634983d9cadc0e3f202ab01694461e0565df870e515c90100da096538303ebc7bbdfe06cc6028d2ba02000000000000e0b843f6eadf73991a29c0e000
dade0b78-9d90-6df3-587f-3014e25c1f02	1799546265897	\\x02be48fd6423af8dd332f482288a76ca6a18c89fbbc20e528571ffd2df09be3c719c61da12893ca770241b89e55554905f042cb53fa5b143eaad4e815b942bc9a0c901016f5878ba17db9a3a5e1730e8e351fb6c0deeab16b2519c53ab1ce2636a67357ccbc7dd05edf12dceed8310f35ff45262a1c5563a4d6d43bff42cfb54551d4d743fca182d1d56f6659ca5c2b5896cabedacfd72b524b8b9794b87953b2ba3873182e87939ae54eddc3f8d4abff9c7a1b87323c3333904dc02000000000000176ddc49d1519f8e2ac404e9011a1ce54e98209308d442ddf6258666e7cbb1e9bdf4cdbb58db8ba51aa5dbf293
dade0b78-9d90-6df3-60cc-4f882e9ce69e	1799546265897	\\x02d0c707d94e7cca83e27430b403bc31f84a05fb78967279a523740aef26b67937ade6657b65f7cfe44ec2ec3cf2ec98e0818582c62b75d04c0f475ad94a1dee36c901013767d71806c091e55e778e66f1eea8390b01a7595e1b55c429fd517c5a12ed75b619b63e3e25613c7de2aea8fb3b511ebb767b428527d6f653915fc75c76ec5a1f87563dd733a467dc3cd15cb8915932ccd2b01e8e160b448833ccae9ecdd38ee0f5e1591aa064eb00530313e85bbcaf699ce1d582bbe102000000000100176ddc49d1519f8e2ac404e9011a1ce54e98209308d442ddf6258666e7cbb1e9bdf4cdbb58db8ba51aa5dbf293
d7c6af0e-4b1c-20ad-6316-b76d92ddcef7	1799546265897	\\x02922499a54187eb0fd3ddbd65deba6691273b674a2113c2e2e282b9d16d6c84f89f48a97221ea1c6db53007092db5fad3422be0dfe7bf7bcf1ab270343bb76ce5c901015c32a8f3f6c091e5611df5ce0dc8dde1273a39587bb872e247c50783b6c3eeb9e73e9c54a31d96a6286501d377fab3e5e0367b62b1e53af8e4049ed1a4d7f9dab20265d4ea4d783e7ac762e78855b4a85b42814b1e5c598721e81dc2f175cdd51e96e9c20d183025f1c94e07518883a0d6b179821d9d404eb52f02000000000101c458bf0385bc51f8d6f77d7e015443f4571e569fbd0cbf0c3c216f84d2251191b1b65ac481fadca5d4b9a9393e02922499a54187eb0fd3ddbd65deba6691273b674a2113c2e2e282b9d16d6c84f89f48a97221ea1c6db53007092db5fad3422be0dfe7bf7bcf1ab270343bb76ce5c901004e07518883a0d6b179821d9d404eb52f02000000000101c458bf0385bc51f8d6f77d7e015443f4571e569fbd0cbf0c3c216f84d2251191b1b65ac481fadca5d4b9a9393ef19c006c777066e73030303030313434f19c006c776b70e7
d7c6af0e-4b1c-20ad-b9ca-761623259ad7	1799546265897	\\x02ba0e734a3cdc11ec7ea30d08cd9f1dd95f22b50d78e0d37e399e167c13bd7e28c18d6737eb304452c457af4d81eb5cb163bf1bc90f753a7da1b04d6ce4c3edd3c901012b230a3fc4ee37ab616b10eeb676dd37b43b07ab6de65ffd00b8b48a5893ee59890ec185de69845b173e10409aa8a1386544fcfc92dc92f7fd7dde44ef325a8b2273464bdcc9ae375dbd22ee1809e7018006a87a9018b292505da3c0dd0a0ab782bcba54377ecd339b9741378768ebaa41e700d990d2434c372e02000000000001c458bf0385bc51f8d6f77d7e015443f4571e569fbd0cbf0c3c216f84d2251191b1b65ac481fadca5d4b9a9393e02ba0e734a3cdc11ec7ea30d08cd9f1dd95f22b50d78e0d37e399e167c13bd7e28c18d6737eb304452c457af4d81eb5cb163bf1bc90f753a7da1b04d6ce4c3edd3c9010041378768ebaa41e700d990d2434c372e02000000000001c458bf0385bc51f8d6f77d7e015443f4571e569fbd0cbf0c3c216f84d2251191b1b65ac481fadca5d4b9a9393ef19c006c777066e73030303030313434f19c006c776b70e7
ad328e79-7835-4cb3-13be-6c7a4b6dce7d	1799546265897	\\x02b07ec309054023bebed6ee2ec042cb3400394b81c712fba7095b2dfe8eeb142d4b0bf37517e774d7d55e517436f9de303b4982228333370f1e28a965aee15b20920301ddfd55bd05c091e5626e16f10a0819fa5c6c04566614933224d0179df32d880877d95372011850318e35dca041bc6a457362f59f9557cf11ee57aa58cc09b358d6e7d9aef0a40bd8eff7512ee12a2b11f19cf0af5a42847d92500bfba55506105ca11dc876bf0eb030a8367dd2e404968c295f705fc5b40c291aed0200000000010055b14939d6573044a7753f1e0184c8623b7393a5fc5bfa1fc738930a9ea592a5aa75f036c771aa8b71a1da9db6
ad328e79-7835-4cb3-8980-30fbbf79c254	1799546265897	\\x02a3a11c07ec33a6c565a016469e0fecd69ccccfec0b29ee4238c45cdbc2f403de4f9754ca8d1ffbd123b5caaaacef7980809b21d625cf468024857055586bec379203016538469419c23251625d8c21cb2cf903c44d2a9eb295053ed5b693189ab18e4fab3a763bd2ff8232046a12842f0262b754ef83a7376a2775c599d14ba6d90a30361bd54069ae9facc86ce6d16330329814555a4e025aae4530fd69940ca4668196d39ca955730d55e2e141890a40e6183a01ed91033ad47e9ee2790200000000000055b14939d6573044a7753f1e0184c8623b7393a5fc5bfa1fc738930a9ea592a5aa75f036c771aa8b71a1da9db6
cc805c89-434d-7a61-0766-95d70161b203	1799546265897	\\x0277b3c12e0a81242209dadf8e5f6bc0173e346fda96c6561bfef8b9afe6cc5e5384d8af973da2b6abab8e49070e9925f24018f213757ad77cf77595c2cf9ba070c9010201c901001966697273742072656365697074206f66207265736f6c766564dd7f88c5d3e26c01104ce812ab9770700200000000000010a03fc937b82ea823dcfc880102139cc6eb1aa1f963e02914431ec456dd375142330eec49b46a968b6beffe40
cc805c89-434d-7a61-4b0c-4a01cd3e151a	1799546265897	\\x027820bc2a39d364d9c40f25c106486e959f484afdd8bde92d0c738323c6c54ad15714783a621769c1d01c016e2b4608a8c5813cac8afa882659314b570fc4b314c9010201c901001966697273742072656365697074206f66207265736f6c766564b7a84c0dc3e3fdf3ee037bb88c3daeb10200000000010010a03fc937b82ea823dcfc880102139cc6eb1aa1f963e02914431ec456dd375142330eec49b46a968b6beffe40
\.


--
-- Data for Name: shard; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.shard (version, membership) FROM stdin;
3	\\x01e8ff8d95caf3ccce5b0602e2b081be86c28ac016009094a0bcb7e3aedb6109800800000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001009094a0bcb7e3aedb61040a01ffffffffffffffffff01
\.


--
-- Name: claims claims_pkey; Type: CONSTRAINT; Schema: larkwire; Owner: -
--

ALTER TABLE ONLY larkwire.claims
    ADD CONSTRAINT claims_pkey PRIMARY KEY (id);


--
-- Name: gains gains_pkey; Type: CONSTRAINT; Schema: larkwire; Owner: -
--

ALTER TABLE ONLY larkwire.gains
    ADD CONSTRAINT gains_pkey PRIMARY KEY (minute);


--
-- Name: retention retention_pkey; Type: CONSTRAINT; Schema: larkwire; Owner: -
--

ALTER TABLE ONLY larkwire.retention
    ADD CONSTRAINT retention_pkey PRIMARY KEY (id);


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
-- Name: ledger hold_horizon; Type: TRIGGER; Schema: larkwire; Owner: -
--

CREATE TRIGGER hold_horizon BEFORE UPDATE OF now ON larkwire.ledger FOR EACH ROW EXECUTE FUNCTION larkwire.hold_horizon();


--
-- Name: settled keep_proof; Type: TRIGGER; Schema: larkwire; Owner: -
--

CREATE TRIGGER keep_proof AFTER DELETE ON larkwire.settled FOR EACH ROW WHEN ((SUBSTRING(old.record FROM (length(old.record) - 7)) = decode('f19c006c776b70e7'::text, 'hex'::text))) EXECUTE FUNCTION larkwire.keep_proof();


--
-- Name: ledger note_loss; Type: TRIGGER; Schema: larkwire; Owner: -
--

CREATE TRIGGER note_loss AFTER UPDATE OF identity ON larkwire.ledger FOR EACH ROW EXECUTE FUNCTION larkwire.note_loss();


--
-- PostgreSQL database dump complete
--

\unrestrict ra329pvl2d6pprBafd48xTZ4MwwvqR8ZcZZYhYZQ5jbuVj9CmkWld4kcaLZPcCo

