--
-- PostgreSQL database dump
--

\restrict m8egHQUpoLju5WxTzXbzlc1IGHbtUX2bgLDimBwiA5SMWwu7yP3CdL8tiIQLNc4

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
68641f3a-5d85-28cb-318d-2a6f8fdee0cb	2849812793467494504	1458590307295317043	t	\\x0236aaff3adf328558ed841ffd1fe6ad7dd6d628bc926d2010c866573d2cd8b36cdf131905c39137542653afd1db14d7f853a4b85cc3296117e9e6064593b0a4de0b7368617265642e74657374002463613632373739662d313230642d343930362d626133342d6466333135313838383163320f504f5354202f7061792f646f75627402766d9a01012461373830396431332d646161352d343763332d613537392d326163666565343861666435217069643a5b343032363533323137365d74696d653a5b343032363533313833345df0ec0f9acb8bda0600831365d177177820a45e093a583fa78602000000000000191fdb64ae583456508aa02800
5409ad83-49e6-1ac9-4016-c54d4e6090f4	611406886052963341	1458590307295317043	t	\\x0280818d132d11a409546ba7927726ba05c8e6dce8cdf97384e3d46cf00ba79943b4a31bf73aae8f56fec6bd461139c556d49b0252d862d147bde07c6888bdb2400a75736572732e74657374010570617965722466663938663736352d313832332d343131362d623639612d6361626436636266383738630f504f5354202f7061792f646f75627402766d9a01012461373830396431332d646161352d343763332d613537392d326163666565343861666435217069643a5b343032363533323137365d74696d653a5b343032363533313833345df0ec0f9acb8bda06007f43b77876ef12c3b26e35e772c094360200000000000077de9700f4db466ce79ede5f010659e78cc980ff59d6afcfc3ffd5c9f2344bf4a667f3508767353d6f454aeb01
5409ad83-49e6-1ac9-2de4-1d98311d5316	7911766662158782949	1458590307295317043	t	\\x02e2a492ac4b38255093cbe402c168b0dab7a93da71c61bda149a8351b8d0d053886a6acb93b65d547d08ce74a69b18de9aa0746f43afdd1b290b0e1d7060a792e0a75736572732e74657374010570617965722466663938663736352d313832332d343131362d623639612d6361626436636266383738630f504f5354202f7061792f646f75627402766d9a01012461373830396431332d646161352d343763332d613537392d326163666565343861666435217069643a5b343032363533323137365d74696d653a5b343032363533313833345df0ec0f9acb8bda06001a5ad31ebe2d61ba72ad7ed31c5e2bd10200000000010077de9700f4db466ce79ede5f010659e78cc980ff59d6afcfc3ffd5c9f2344bf4a667f3508767353d6f454aeb01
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
1	810671057900940337	1799546269454	1799546269454	1799459267454	0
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
828745556921961523	18	1799546264130
-5572314109130421197	11	1799546266388
4809090620549844019	14	1799546266388
7649276402070670387	1	1799546266388
6116240417813449779	3	1799546266388
1458590307295317043	67	1799546269454
\.


--
-- Data for Name: settled; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.settled (id, settled_at, record) FROM stdin;
3c20e89c-f321-0b97-3296-8720b80e9189	1799546265366	\\x0248525c0f599204ba22fb6296df5445a496c8bea9a4c486c5705084ce7605f294e143893d9ae413911653ba2fc604620a7cd8ba07fb77ca1510a44605aae3dad9c90101035f043a706c885e5ead31050b1a6c17031d5013b16dcd473074397dad54b8a9abfcdade32cd30f06c897a0d594b9779cfe9ec65010694ef13cf175b2f23a88988d9c03c727fde79b3a608999dd572b3e8538a7689757782d53c39161f9c4f8ca0632f71c476b0515cab83b71ed7a0a7685468e299ad7902000000000000a888aad7ff18cd54bcf018ef00
54462e2e-22e4-0e73-1dd6-5a75b56d8753	1799546265366	\\x0132b4698f83692e8724ef4ceef1798b885fd4238667df12229479820ceada7d18565c4bf90bd0714aa1c76f8dd5a053d8c90101f0f5fed632a0ad9d65c01e177607622b5ff8f9b4555a269f0ad2cc664dcc1db85a4b698fe80de5b943225105628c38389f0124e4c03f46faed435fd5308427cb5c44e29bc1d6754c765976c29704c077e234cd9db2c45f1058f2e07d10d07006839eb8cc14339cfd9415dfa89afadfc6455adf68e433f8ba080f31d8d76401000000000001eed333a849914463e0c66333000132b4698f83692e8724ef4ceef1798b885fd4238667df12229479820ceada7d18565c4bf90bd0714aa1c76f8dd5a053d8c90100dfc6455adf68e433f8ba080f31d8d76401000000000001eed333a849914463e0c6633300f19c006c777066e73030303030303936f19c006c776b70e7
0ce1dad4-f06e-20dc-e6a1-7010f6f395ca	1799546265366	\\x0226eec5c866b53cb9d5be434d14b0ccc4b116e23811c02d9f467307c4820bf0fcbb313c805f98afa623899e467124c8ae8a4b7db961e5321239a2bd96b2a5cc28920301affba3c822c3fe0162383d4807a3ab3c3b294999e4bfa24827ee208fcf5514ca7ede8216543d3206e015a73a47d5e016d8a57c60c0a6390efd1793327fe0d9251c170f7eac724f81d618e19c7c078a08964e35b8d673e8b21316ff43843c91f402cb70d638199ced34ff62519f8594aafb7505970c835855b045ed020000000000005f89824967b6b20f9766d4b200
73bbc33f-096d-32c8-f75b-e28487389d89	1799546266388	\\x9acb8bda06
7bb79f8a-e713-bd88-6ca2-8aeb2b82844c	1799546266388	\\x02ed694c636380c992832d9ca009c00ac3a38e27e7e9e86321f2b90f972b3b1f461d57337850c35595366ed0c764a90cd540f4062c77c7c9e138e221d274d2c498c9010201c901001966697273742072656365697074206f66207265736f6c7665649344986479fff348d5fb233664e51fca020000000000003a21602c77d66f0e6aa1091700
54462e2e-22e4-0e73-9d41-5a7b03e7afcf	1799546266388	\\x01c36ac0626f76124c3d24e2ff7aface815033dbbe7c7c62eb5788788c6c4f590b29115b9cf93435199d4b1d8416d0b7c7c90101dda29173c4c091e565c02b17c15cc8094fe50e55f7faf0a2818ae38b86cf28aa811f4d84e305d3ee94d64659708847652dfa9938da5d15e2851ad83a8372c43acab13e17495ddce1abab36f2c3d971d04ecec9874eb28bdd50b323eeebc5a8dd708881edfc8d5e316addd512afde58cf4beb39c884af238f9d497ffd49070100000000010130d449396a0cf92ee0c6633301dd3850dda9c391961ab7a9a896f08a26bd4034e3b89b7947cf1645dc5aaf657c01c36ac0626f76124c3d24e2ff7aface815033dbbe7c7c62eb5788788c6c4f590b29115b9cf93435199d4b1d8416d0b7c7c9010058cf4beb39c884af238f9d497ffd49070100000000010130d449396a0cf92ee0c6633301dd3850dda9c391961ab7a9a896f08a26bd4034e3b89b7947cf1645dc5aaf657cf19c006c777066e73030303030313238f19c006c776b70e7
54462e2e-22e4-0e73-a2cb-860aa9de9f48	1799546266388	\\x0161dec7e693aaa8f3ec5387313a7c25ea247f1ca4c784250c187017684beb05fc8c2cde0e7ca1db5a5cbf3c065e005267c901011c87805d064c4652652690cb058108829e7e666a717eaced014a65f5ee755089298936e2d755d549dd844803df798850a65fa7219b90df9764fec3fcc90b2575f12923c898e2f2fbb82d8e54ea56cc84bd3c8cb761e85358cc4c6dec901637477dec3537bc805be415e829ddd7a695a2f74aa2b650182243ddd23a1ac1a60100000000000130d449396a0cf92ee0c6633301dd3850dda9c391961ab7a9a896f08a26bd4034e3b89b7947cf1645dc5aaf657c0161dec7e693aaa8f3ec5387313a7c25ea247f1ca4c784250c187017684beb05fc8c2cde0e7ca1db5a5cbf3c065e005267c9010095a2f74aa2b650182243ddd23a1ac1a60100000000000130d449396a0cf92ee0c6633301dd3850dda9c391961ab7a9a896f08a26bd4034e3b89b7947cf1645dc5aaf657cf19c006c777066e73030303030313238f19c006c776b70e7
60a56228-3a6b-86f1-ade8-0f4242cb6ca4	1799546266388	\\x029c10afb929912947ab1f39394504a1864da347411aebf400b90f515e7ebbdd663296be6fbe0ac5fc93f56ffe9c853d193d65606495732d515ab241a3705c95eec901003ce417dc5ac157c5aa5c8d4ad7ecef9902000000000100598c9fab2a3b9853e1617f6201cf8ebac16097597ee9f796a65ae61036539477f226b9a55e7eb586b62bac5111
60a56228-3a6b-86f1-ea68-1542a81a7838	1799546266388	\\x02eb6fe0294fa569cba549fd67a31ddbcbeeb47ea0679f305fbef62dab0bf5d52bb1c498aec9d5f0f31afb23959321bd357558d25ede52cd20e49a65c7566a6af3c90100af0cfa7e38dcf08a29b050725b11fb4702000000000000598c9fab2a3b9853e1617f6201cf8ebac16097597ee9f796a65ae61036539477f226b9a55e7eb586b62bac5111
3e4eb02d-d4ee-f922-c4c7-996a197c799f	1799546266388	\\x9acb8bda06
\.


--
-- Data for Name: shard; Type: TABLE DATA; Schema: larkwire; Owner: -
--

COPY larkwire.shard (version, membership) FROM stdin;
3	\\x00e8ff8d95caf3ccce5b0602e2b081be86c28ac016009094a0bcb7e3aedb6109800800000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001000100010001009094a0bcb7e3aedb61040a01ffffffffffffffffff01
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

\unrestrict m8egHQUpoLju5WxTzXbzlc1IGHbtUX2bgLDimBwiA5SMWwu7yP3CdL8tiIQLNc4

