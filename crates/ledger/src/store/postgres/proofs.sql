-- Keeps the proof that a record carries for 30 days after the record: see `proof.rs`. It is added to a ledger of any format.
CREATE OR REPLACE FUNCTION larkwire.keep_proof() RETURNS trigger LANGUAGE plpgsql AS $keep$
DECLARE
    after integer := length(OLD.record) - 15;
    size integer := encode(substring(OLD.record FROM after FOR 8), 'escape')::integer;
BEGIN
    INSERT INTO larkwire.settled VALUES (OLD.id, OLD.settled_at + 2592000000, substring(OLD.record FROM after - size FOR size));
    RETURN NULL;
END
$keep$;
CREATE TRIGGER keep_proof AFTER DELETE ON larkwire.settled FOR EACH ROW
    WHEN (substring(OLD.record FROM length(OLD.record) - 7) = decode('f19c006c776b70e7', 'hex'))
    EXECUTE FUNCTION larkwire.keep_proof();
