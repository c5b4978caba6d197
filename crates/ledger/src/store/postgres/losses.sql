-- When commits were last found to be lost, by the ledger's clock. Programs that know nothing of this table change the
-- identity then, so a trigger fills it. It is added to a ledger of any format.
CREATE TABLE larkwire.losses (noticed_at bigint NOT NULL);

CREATE FUNCTION larkwire.note_loss() RETURNS trigger LANGUAGE plpgsql AS $note$
BEGIN
    DELETE FROM larkwire.losses;
    INSERT INTO larkwire.losses VALUES (NEW.now);
    RETURN NULL;
END
$note$;
CREATE TRIGGER note_loss AFTER UPDATE OF identity ON larkwire.ledger FOR EACH ROW EXECUTE FUNCTION larkwire.note_loss();

-- Being volatile, it sees what the calling statement has written.
CREATE FUNCTION larkwire.lost_at() RETURNS bigint LANGUAGE plpgsql VOLATILE AS $lost$
BEGIN
    RETURN (SELECT noticed_at FROM larkwire.losses LIMIT 1);
END
$lost$;
