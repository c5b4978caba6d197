-- Holds the horizon back, whichever program moves the clock: see `clock.rs`. It is added to a ledger of any format, and
-- again after a backup that lacks it has been restored over it. 2000 is the clock's longest step.
CREATE TABLE IF NOT EXISTS larkwire.retention (id boolean PRIMARY KEY, millis bigint NOT NULL);
CREATE TABLE IF NOT EXISTS larkwire.gains (minute bigint PRIMARY KEY, since bigint NOT NULL, millis bigint NOT NULL);

-- 0.1.0 and 0.2.0 left their retention in the horizon.
INSERT INTO larkwire.retention SELECT true, CASE WHEN horizon > 0 THEN now - horizon - 2000 ELSE 0 END
    FROM larkwire.ledger ON CONFLICT DO NOTHING;

CREATE OR REPLACE FUNCTION larkwire.hold_horizon() RETURNS trigger LANGUAGE plpgsql AS $hold$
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
$hold$;
CREATE TRIGGER hold_horizon BEFORE UPDATE OF now ON larkwire.ledger FOR EACH ROW EXECUTE FUNCTION larkwire.hold_horizon();

-- A restore makes the triggers last. Without them a loss would go unrecorded.
CREATE OR REPLACE FUNCTION larkwire.check_restored() RETURNS boolean LANGUAGE plpgsql VOLATILE AS $check$
BEGIN
    IF (SELECT count(*) FROM pg_trigger
        WHERE tgrelid = 'larkwire.ledger'::regclass AND tgname IN ('hold_horizon', 'note_loss')) < 2 THEN
        RAISE 'it lacks its triggers, so a restore is under way or was cut short';
    END IF;
    RETURN true;
END
$check$;
