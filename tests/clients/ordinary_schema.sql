-- A schema as an application keeps one in PostgreSQL. The tests dump it there and restore it here.
CREATE SCHEMA shop;
COMMENT ON SCHEMA shop IS 'The stores and their sales';

CREATE TABLE shop.store (
    id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    name varchar(40) NOT NULL UNIQUE,
    opened date DEFAULT '2020-01-01',
    tags text[],
    details jsonb DEFAULT '{}'
);
COMMENT ON TABLE shop.store IS 'One row for each store';
COMMENT ON COLUMN shop.store.name IS 'As on the sign';

CREATE TABLE shop.sale (
    id bigserial PRIMARY KEY,
    store_id integer NOT NULL REFERENCES shop.store ON DELETE CASCADE,
    sold_at timestamptz(3) NOT NULL DEFAULT now(),
    quantity smallint DEFAULT 1 CHECK (quantity > 0),
    amount numeric(12, 2),
    note text
);
CREATE INDEX sale_by_store ON shop.sale (store_id, sold_at);
CREATE UNIQUE INDEX sale_by_note ON shop.sale (lower(note)) WHERE note <> '';

CREATE SEQUENCE invoice_number START 1000 INCREMENT 5;

CREATE VIEW shop.large_sale AS
SELECT s.id, t.name, s.amount FROM shop.sale s JOIN shop.store t ON t.id = s.store_id
WHERE s.amount > 10 AND t.name IN ('North', 'South');

INSERT INTO shop.store (name, tags) VALUES ('North', '{big,"new one"}'), ('South', NULL);
INSERT INTO shop.sale (store_id, sold_at, amount, note)
VALUES (1, '2026-03-01 10:00+00', 12.50, E'tab\there'), (2, '2026-03-02 11:30+00', 3, NULL);
SELECT nextval('invoice_number');

CREATE MATERIALIZED VIEW shop.total AS SELECT store_id, sum(amount) AS amount FROM shop.sale GROUP BY 1;

GRANT USAGE ON SCHEMA shop TO analyst;
GRANT SELECT ON shop.store, shop.large_sale TO analyst;
GRANT SELECT, INSERT ON shop.sale TO analyst;
GRANT USAGE ON SEQUENCE shop.sale_id_seq TO analyst;
GRANT SELECT ON shop.total TO PUBLIC;

CREATE FUNCTION shop.takings(store integer) RETURNS numeric STABLE LANGUAGE sql
AS $$SELECT sum(amount) FROM shop.sale WHERE store_id = store$$;
CREATE FUNCTION with_tax(amount numeric) RETURNS numeric IMMUTABLE STRICT RETURN amount * 1.2;
CREATE VIEW shop.takings AS SELECT name, with_tax(shop.takings(id)) AS amount FROM shop.store;
