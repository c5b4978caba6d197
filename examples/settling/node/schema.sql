-- A row with no payment is a void. Keep each row for as long as a copy or a retry of its request can arrive.
CREATE TABLE attempts (
    attempt text PRIMARY KEY,
    payment text UNIQUE,
    -- The exact body of the call to the processor.
    call text,
    began timestamptz NOT NULL DEFAULT now(),
    status smallint,
    response bytea
);
