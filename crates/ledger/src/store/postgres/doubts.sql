-- Counts the payments in doubt, without the rows that repeat another: see `token.rs`. It is added to a ledger of any format.
CREATE FUNCTION larkwire.count_doubts(silence bigint, mask bigint, repeats bigint) RETURNS bigint
LANGUAGE plpgsql VOLATILE AS $doubts$
BEGIN
    RETURN (SELECT count(*) FROM larkwire.claims AS claim WHERE token & mask <> repeats AND (abandoned OR NOT EXISTS (
        SELECT FROM larkwire.sessions WHERE id = claim.session AND heard >= (SELECT now FROM larkwire.ledger) - silence
    )));
END
$doubts$;

-- The programs that lack this function kept no proofs, so their loss is over after one retention. It is dated a
-- millisecond back, so that no later loss has the same date.
UPDATE larkwire.losses SET noticed_at = noticed_at - 1;
IF FOUND THEN
    EXECUTE format($replace$
        CREATE OR REPLACE FUNCTION larkwire.lost_at() RETURNS bigint LANGUAGE plpgsql VOLATILE AS $lost$
        BEGIN
            RETURN (SELECT noticed_at FROM larkwire.losses
                WHERE noticed_at <> %s OR noticed_at >= (SELECT horizon FROM larkwire.ledger) LIMIT 1);
        END
        $lost$
    $replace$, (SELECT noticed_at FROM larkwire.losses LIMIT 1));
END IF;
