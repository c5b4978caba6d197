-- Counts the payments in doubt, without the rows that repeat another: see `token.rs`. It is added to a ledger of any format.
CREATE FUNCTION larkwire.count_doubts(silence bigint, mask bigint, repeats bigint) RETURNS bigint
LANGUAGE plpgsql VOLATILE AS $doubts$
BEGIN
    RETURN (SELECT count(*) FROM larkwire.claims AS claim WHERE token & mask <> repeats AND (abandoned OR NOT EXISTS (
        SELECT FROM larkwire.sessions WHERE id = claim.session AND heard >= (SELECT now FROM larkwire.ledger) - silence
    )));
END
$doubts$;

-- The programs that lack this function kept no proofs, so a loss that lapsed under them is over.
DELETE FROM larkwire.losses WHERE noticed_at < (SELECT horizon FROM larkwire.ledger);
