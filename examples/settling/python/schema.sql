-- A row with no payment is a void. Keep each row for as long as a copy or a retry of its request can arrive.
CREATE TABLE attempts (attempt text PRIMARY KEY, payment text UNIQUE, status smallint, response bytea);

CREATE TABLE wallets (rider text PRIMARY KEY, cents bigint NOT NULL CHECK (cents >= 0));
CREATE TABLE charges (id bigserial PRIMARY KEY, rider text NOT NULL REFERENCES wallets, ride text NOT NULL, cents bigint NOT NULL);
