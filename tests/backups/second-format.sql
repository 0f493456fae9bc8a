-- What `e762e96` was given before it wrote the backup in `second-format`. No test runs this file.
SET TimeZone = 'UTC';
CREATE ROLE analyst;
CREATE USER ann PASSWORD 'correct horse' IN ROLE analyst;
CREATE USER bob;
ALTER ROLE bob SET statement_timeout = '5min';
ALTER ROLE bob CONNECTION LIMIT 10;
ALTER ROLE ALL SET lock_timeout = '7min';
CREATE SCHEMA shop AUTHORIZATION bob;
GRANT USAGE ON SCHEMA shop TO analyst;

CREATE SEQUENCE invoice_no AS int START 100 INCREMENT 10 MAXVALUE 100000 CYCLE;
CREATE TABLE shop.store (
    id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    name varchar(10) NOT NULL UNIQUE,
    code char(3),
    CONSTRAINT one_code UNIQUE NULLS NOT DISTINCT (code)
) DISTRIBUTED OVER 2 WORKERS;
CREATE TABLE sale (
    store int REFERENCES shop.store ON DELETE CASCADE,
    id bigserial,
    seller text DEFAULT current_user,
    invoice text DEFAULT 'INV-' || nextval('invoice_no'),
    amount numeric(8, 2) CONSTRAINT positive CHECK (amount > 0),
    doomed int,
    sold timestamptz(0) DEFAULT '2024-01-01 12:00',
    PRIMARY KEY (store, id)
) DISTRIBUTED BY (store, id) OVER 2 WORKERS PER (store) ORDER BY (sold);
CREATE INDEX by_seller ON sale (seller);
CREATE UNIQUE INDEX one_invoice ON sale (lower(invoice)) WHERE amount > 1;
INSERT INTO shop.store (name, code) VALUES ('north', 'N'), ('south', NULL);
INSERT INTO sale (store, seller, amount) VALUES (1, 'ann', 1.5);
INSERT INTO sale (store, seller, amount) VALUES (2, 'bob', 20);
ALTER TABLE sale DROP doomed;
ALTER TABLE sale ADD tags int[] NOT NULL DEFAULT '{1,2}';
ALTER TABLE sale ADD till smallint NOT NULL DEFAULT 7;
ALTER TABLE sale ADD note text DEFAULT 'none';
ALTER TABLE sale ALTER note SET DEFAULT 'later';
ALTER TABLE sale RENAME amount TO price;

CREATE TABLE every_type (
    a boolean, b real, c double precision, d numeric, e bytea, f uuid, g json, h jsonb, i date,
    j time, k timestamp, l interval, m text[],
    store int REFERENCES shop.store ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED
);
INSERT INTO every_type VALUES (
    true, 1.5, 'NaN', 1.230, '\x00ff', '00000000-0000-0000-0000-000000000001', '{"a" : 1}',
    '{"b" : [2]}', '2024-02-29', '12:34:56.789', 'infinity', '1 month 2 days 3 seconds',
    '{x,NULL}', 2
);

CREATE FUNCTION with_tax(price numeric) RETURNS numeric IMMUTABLE STRICT RETURN price * 2;
CREATE FUNCTION sales_of(who text) RETURNS TABLE (id bigint, price numeric) LANGUAGE sql
    AS 'SELECT id, price FROM sale WHERE seller = who';
CREATE VIEW own_sales WITH (security_barrier) AS
    SELECT id, with_tax(price) AS gross FROM sale WHERE seller = current_user;
CREATE VIEW all_sales WITH (security_invoker) AS
    SELECT name, price FROM sale JOIN shop.store s ON s.id = store;
CREATE MATERIALIZED VIEW takings AS SELECT sum(price) AS total FROM all_sales;
CREATE MATERIALIZED VIEW unfilled AS SELECT id FROM sale WITH NO DATA;
GRANT SELECT ON own_sales, all_sales, shop.store TO analyst;
GRANT USAGE ON SEQUENCE invoice_no TO bob;
ALTER TABLE every_type OWNER TO bob;
COMMENT ON TABLE sale IS 'One line each';
COMMENT ON COLUMN sale.price IS 'Before tax';
ANALYZE;
