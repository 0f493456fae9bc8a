-- What `save.py` stores before it forces checkpoints. Add to it whatever a release learns to store.
CREATE ROLE reader;
CREATE USER ada PASSWORD 'analytical engine' IN ROLE reader CONNECTION LIMIT 9;
CREATE USER root2 SUPERUSER;
ALTER ROLE ada SET statement_timeout = '3min';
CREATE SCHEMA shop AUTHORIZATION ada;

CREATE TABLE sample (
    id int PRIMARY KEY, b boolean UNIQUE, s smallint, l bigint, r real, d float8 UNIQUE,
    fixed numeric(12, 2) UNIQUE, free numeric UNIQUE, t text UNIQUE, v varchar(5), c char(3),
    bytes bytea UNIQUE, u uuid UNIQUE, j json, jb jsonb, day date UNIQUE, clock time(0),
    ts timestamp, tz timestamptz UNIQUE, span interval UNIQUE, ints int[], texts text[]
);
INSERT INTO sample VALUES
    (1, true, -7, 1099511627776, 1.5, -2.25, 19.99, 1e40, 'é', 'five5', 'a', '\x0001',
     'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '{"a" : 1}', '{"b": [1.50]}', '2024-02-29', '10:20:30',
     '2024-01-02 03:04:05', '2024-01-02 03:04:05+09', '1 mon 2 days 3 s', '{1,NULL}', '{"a,b"}'),
    (2, false, 0, -1, 'NaN', 'Infinity', -0.01, 'NaN', '', '', '', '',
     '00000000-0000-0000-0000-000000000000', 'null', 'null', 'infinity', '24:00',
     '-infinity', 'infinity', '-1 day', '{}', '{}');
INSERT INTO sample (id) VALUES (3);

CREATE SEQUENCE ticket START 100 INCREMENT 5;
CREATE SEQUENCE untouched START 42;
CREATE TABLE shop.store (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text NOT NULL)
    DISTRIBUTED OVER 2 WORKERS;
INSERT INTO shop.store (name) VALUES ('hill'), ('dale');
CREATE TABLE sale (
    store int REFERENCES shop.store ON DELETE CASCADE, id int,
    ticket bigint DEFAULT nextval('ticket'), amount numeric(8, 2) CHECK (amount > 0), gone int,
    PRIMARY KEY (store, id)
) DISTRIBUTED BY (store, id) OVER 2 WORKERS PER (store) ORDER BY (amount);
CREATE INDEX ON sale (amount);
INSERT INTO sale (store, id, amount) SELECT 1 + n % 2, n, 1 + n % 9 FROM generate_series(1, 3000) n;
ALTER TABLE sale DROP gone;
ALTER TABLE sale ADD till smallint NOT NULL DEFAULT 7;
ALTER TABLE sale ALTER till TYPE bigint;
CREATE TABLE heap AS SELECT n % 5 AS n FROM generate_series(1, 40000) n;
DELETE FROM heap WHERE n = 3;
CREATE TABLE dropped AS SELECT 1 AS n;
DROP TABLE dropped;

CREATE FUNCTION doubled(n numeric) RETURNS numeric IMMUTABLE RETURN n * 2;
CREATE FUNCTION stores() RETURNS bigint RETURN (SELECT count(*) FROM shop.store);
CREATE VIEW takings WITH (security_barrier) AS
    SELECT store, doubled(sum(amount)) AS total FROM sale GROUP BY store;
ALTER TABLE sale RENAME amount TO price;
CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM sale;
GRANT SELECT ON takings TO reader;
GRANT INSERT ON heap TO ada;
COMMENT ON TABLE sale IS 'One for each line';

CREATE TABLE stock (sku int PRIMARY KEY, on_hand int CHECK (on_hand >= 0));
INSERT INTO stock SELECT n, 100 FROM generate_series(1, 200) n;
CREATE TABLE account (id int PRIMARY KEY, balance bigint NOT NULL);
INSERT INTO account SELECT n, 0 FROM generate_series(0, 39) n;
CREATE TABLE transfer (id int PRIMARY KEY, payer int, payee int);

CREATE MATERIALIZED VIEW parities WITH (incremental) AS
    SELECT n % 2 AS parity, count(*), sum(n) FROM heap GROUP BY 1;
CREATE TABLE note (id int PRIMARY KEY, author text, body text);
INSERT INTO note VALUES (1, 'ada', 'mine'), (2, 'root2', 'theirs');
ALTER TABLE note ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON note TO reader USING (author = current_user);
CREATE POLICY early ON note AS RESTRICTIVE FOR SELECT USING (doubled(id) < 100);
GRANT SELECT (id, body) ON note TO reader;

CREATE FUNCTION kind(n int, suffix text DEFAULT '!') RETURNS text RETURN 'int' || suffix;
CREATE FUNCTION kind(t text) RETURNS text RETURN 'text';
CREATE PROCEDURE tally(wanted int, INOUT total numeric DEFAULT 0) LANGUAGE plpgsql
    SECURITY DEFINER SET search_path = public AS $$
DECLARE line record;
BEGIN
    FOR line IN SELECT price FROM sale WHERE store = wanted AND id < 20 LOOP
        total := total + line.price;
    END LOOP;
END $$;
CREATE PROCEDURE tally(wanted text, OUT total bigint) LANGUAGE sql
    AS 'SELECT count(*) FROM note WHERE author = wanted';
REVOKE EXECUTE ON PROCEDURE tally(int, numeric) FROM PUBLIC;
GRANT EXECUTE ON PROCEDURE tally(int, numeric) TO reader;
COMMENT ON PROCEDURE tally(int, numeric) IS 'The first lines';
CREATE INDEX latest_note ON note (id DESC NULLS LAST, author NULLS FIRST);
CREATE VIEW last_line AS SELECT store, id FROM sale
    QUALIFY row_number() OVER (PARTITION BY store ORDER BY id DESC) = 1;
-- Asking for it leaves files of a rollup with labels.
CREATE TABLE digit (n int PRIMARY KEY, size text);
INSERT INTO digit SELECT n, CASE WHEN n < 2 THEN 'low' ELSE 'high' END FROM generate_series(0, 9) n;
CREATE MATERIALIZED VIEW sizes WITH (incremental) AS
    SELECT size, count(*) FROM heap JOIN digit USING (n) GROUP BY 1;
CREATE TABLE customer AS SELECT n AS id, 'c' || n AS name FROM generate_series(1, 2000) n;
DELETE FROM customer WHERE id = 7;
VACUUM FULL customer;
