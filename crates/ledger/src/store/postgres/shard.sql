-- This store's place in a sharded ledger, and the map. It is added to a ledger of any format, and is empty if that
-- has one store.
CREATE TABLE larkwire.shard (version bigint NOT NULL, membership bytea NOT NULL);

-- Being volatile, it sees what was committed while the calling statement waited for a lock.
CREATE FUNCTION larkwire.map_version() RETURNS bigint LANGUAGE plpgsql VOLATILE AS $version$
BEGIN
    RETURN coalesce((SELECT version FROM larkwire.shard), 0);
END
$version$;

CREATE FUNCTION larkwire.write_map(previous bigint, next bigint, record bytea) RETURNS boolean
LANGUAGE plpgsql AS $write$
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
$write$;

CREATE FUNCTION larkwire.refuse() RETURNS trigger LANGUAGE plpgsql AS $refuse$
BEGIN
    RAISE 'it is sharded, which this larkwire cannot follow; upgrade larkwire' USING ERRCODE = 'config_file_error';
END
$refuse$;
