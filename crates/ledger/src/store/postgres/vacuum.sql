-- How the results are vacuumed. Keys are random, so each vacuum rewrites the whole of their index, and copies most of it
-- into the WAL, behind which every commit waits for its standby. The work for a payment is the same at any size.
ALTER TABLE larkwire.results SET (
    autovacuum_vacuum_scale_factor = 0.05,
    -- It dirties at most 40 MB a second, which keeps up with about 10,000 payments a second.
    autovacuum_vacuum_cost_limit = 200,
    autovacuum_vacuum_cost_delay = 2,
    -- A page's first vacuum writes it anyway. Otherwise one against wraparound would write most pages again each day.
    autovacuum_freeze_min_age = 0
);
