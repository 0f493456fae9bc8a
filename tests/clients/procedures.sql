-- Statements whose rows, notices and error codes must be PostgreSQL's. An empty line ends each.

CREATE TABLE takings (day date PRIMARY KEY, amount numeric(14,2) CHECK (amount >= 0));
CREATE TABLE log (n serial, note text);
CREATE PROCEDURE clear_day(d date) LANGUAGE sql AS $$ DELETE FROM takings WHERE day = d $$

CREATE PROCEDURE nightly(first date, last date, INOUT total int DEFAULT 0) LANGUAGE plpgsql AS $$
DECLARE
    r record;
    n int;
BEGIN
    FOR r IN SELECT d::date AS day FROM generate_series(first, last, interval '1 day') d LOOP
        BEGIN
            CALL clear_day(r.day - 2);
            EXECUTE format('INSERT INTO %I VALUES ($1, 0)', 'takings') USING r.day;
            GET DIAGNOSTICS n = ROW_COUNT;
            IF n = 0 THEN RAISE EXCEPTION 'no sales on %', r.day; END IF;
            total := total + n;
        EXCEPTION WHEN unique_violation THEN
            RAISE NOTICE 'skipped %: %', r.day, SQLSTATE;
        END;
        COMMIT;
    END LOOP;
END $$

CALL nightly('2026-01-01', '2026-01-03')

CALL nightly(last => '2026-01-04', first => date '2026-01-03', total => 100)

SELECT * FROM takings ORDER BY 1

BEGIN; CALL nightly('2026-02-01', '2026-02-03')

ROLLBACK

SELECT 1; CALL nightly('2026-02-01', '2026-02-03')

CALL nightly()

CALL nightly(1, 2)

CALL nowhere()

CALL lower('a')

CALL clear_day((SELECT min(day) FROM takings))

DO $$ BEGIN ASSERT (SELECT count(*) FROM takings) = 7, 'not seven'; END $$

DO $$ BEGIN ASSERT false; EXCEPTION WHEN others THEN RAISE NOTICE 'caught'; END $$

DO LANGUAGE plpgsql 'BEGIN RAISE WARNING ''it''''s % %% %'', 1.50, NULL; END'

-- What was committed stays, and the rest is undone.
DO $$ BEGIN
    INSERT INTO log (note) VALUES ('kept'); COMMIT;
    INSERT INTO log (note) VALUES ('rolled back'); ROLLBACK;
    INSERT INTO log (note) VALUES ('chained'); COMMIT AND CHAIN;
    INSERT INTO log (note) VALUES ('failed'); PERFORM 1 / 0;
END $$

SELECT note FROM log ORDER BY n

DO $$ BEGIN BEGIN COMMIT; EXCEPTION WHEN division_by_zero THEN NULL; END; END $$

DO $$ DECLARE n int := 1; BEGIN
    BEGIN
        n := 2; DELETE FROM log; CREATE TABLE undone (a int); RAISE SQLSTATE '22012';
    EXCEPTION WHEN data_exception THEN
        RAISE NOTICE '% % %', n, (SELECT count(*) FROM log), to_regclass('undone');
        COMMIT;
    END;
END $$

DO $$ DECLARE m text; d text; h text; s text; BEGIN
    RAISE EXCEPTION 'no %', 'way' USING ERRCODE = 'X1234', DETAIL = 'why', HINT = 'how';
EXCEPTION WHEN SQLSTATE 'X1234' OR no_data_found THEN
    GET STACKED DIAGNOSTICS m = MESSAGE_TEXT, d = PG_EXCEPTION_DETAIL, h = PG_EXCEPTION_HINT,
        s = RETURNED_SQLSTATE;
    RAISE NOTICE '% % % % %', m, d, h, s, SQLERRM;
    RAISE;
END $$

DO $$ BEGIN RAISE; END $$

DO $$ BEGIN RAISE unique_violation USING MESSAGE = 'mine'; END $$

DO $$ BEGIN RAISE NOTICE '% %', 1; END $$

DO $$ BEGIN NULL; EXCEPTION WHEN nonsense THEN NULL; END $$

DO $$ DECLARE began timestamptz := statement_timestamp(); BEGIN
    COMMIT; ASSERT began = statement_timestamp();
END $$

-- INTO, and FOUND.
DO $$ DECLARE a date; b takings.amount%TYPE; r takings%ROWTYPE; x record; BEGIN
    SELECT day, amount + 1.005 INTO a, b FROM takings ORDER BY day;
    RAISE NOTICE '% % %', a, b, FOUND;
    SELECT INTO a day FROM takings WHERE false;
    RAISE NOTICE '% %', a, FOUND;
    SELECT * FROM takings ORDER BY day DESC LIMIT 1 INTO STRICT r;
    r.amount := r.amount + 2.555;
    RAISE NOTICE '% %', r.day, r.amount;
    UPDATE takings SET amount = r.amount WHERE day = r.day RETURNING amount * 2 AS twice INTO x;
    RAISE NOTICE '% %', x.twice, FOUND;
    DELETE FROM takings WHERE amount < 0;
    RAISE NOTICE '%', FOUND;
    PERFORM FROM takings;
    RAISE NOTICE '%', FOUND;
    EXECUTE 'SELECT $1 + 1, $2' INTO b, a USING 4, date '2020-01-01';
    RAISE NOTICE '% %', a, b;
END $$

DO $$ DECLARE a date; BEGIN SELECT day INTO STRICT a FROM takings; END $$

DO $$ DECLARE a date; BEGIN SELECT day INTO STRICT a FROM takings WHERE false; END $$

DO $$ DECLARE a date; BEGIN UPDATE takings SET amount = 1 RETURNING day INTO a; END $$

DO $$ BEGIN SELECT 1; END $$

DO $$ DECLARE r record; BEGIN RAISE NOTICE '%', r.x; END $$

DO $$ DECLARE r record; BEGIN SELECT 1 AS x INTO r; RAISE NOTICE '%', r.y; END $$

DO $$ BEGIN EXECUTE NULL; END $$

-- Names.
DO $$ DECLARE amount int := 1; BEGIN PERFORM FROM takings WHERE amount = 1; END $$

DO $$ <<own>> DECLARE amount int := 1; BEGIN
    DECLARE amount text := 'inner'; BEGIN
        UPDATE takings SET amount = own.amount WHERE takings.amount = 0;
        RAISE NOTICE '% % %', amount, own.amount, FOUND;
    END;
END $$

DO $$ #variable_conflict use_column
DECLARE amount int := 77; BEGIN RAISE NOTICE '%', (SELECT max(amount) FROM takings); END $$

DO $$ DECLARE takings int := 1; note text := $q$'); DROP TABLE log; --$q$; BEGIN
    INSERT INTO log (note) VALUES (note);
    RAISE NOTICE '% %', (SELECT count(*) FROM takings), (SELECT max(l.note) FROM log l);
END $$

DO $$ BEGIN missing := 1; END $$

DO $$ DECLARE c CONSTANT int := 1; BEGIN c := 2; END $$

DO $$ DECLARE c int NOT NULL := 1; BEGIN c := NULL; END $$

DO $$ DECLARE a int; a int; BEGIN END $$

DO $$ DECLARE v varchar(2); BEGIN v := 'abc'; END $$

DO $$ DECLARE i int; t text := '12'; b boolean; c char(4) := 'a'; BEGIN
    i := t; b := 'yes'; t := 2.5::float8; RAISE NOTICE '% % % [%]', i, b, t, c;
    i := 2.5; RAISE NOTICE '%', i;
    i := count(*) FROM takings; RAISE NOTICE '%', i;
END $$

DO $$ BEGIN IF true THEN SELEC 1; END IF; END $$

DO $$ BEGIN IF false THEN DELETE FROM nowhere; END IF; END $$

DO $$ BEGIN IF true THEN NULL; END $$

-- Loops.
DO $$ DECLARE e int; a text; b int; BEGIN
    FOR i IN REVERSE 9..2 BY 3 LOOP RAISE NOTICE '%', i; END LOOP;
    FOR i IN 2147483646..2147483647 LOOP RAISE NOTICE '%', i; END LOOP;
    FOREACH e IN ARRAY ARRAY[3, NULL, 1] LOOP RAISE NOTICE '%', e; END LOOP;
    FOR a, b IN EXECUTE 'VALUES (''x'', $1), (''y'', 2)' USING 7 LOOP
        RAISE NOTICE '% %', a, b;
    END LOOP;
    CASE b WHEN 1, 2 THEN RAISE NOTICE 'small'; ELSE RAISE NOTICE 'large'; END CASE;
    CASE WHEN b > 5 THEN NULL; END CASE;
END $$

DO $$ BEGIN FOR i IN 1..NULL LOOP END LOOP; END $$

DO $$ BEGIN FOR i IN 1..2 BY 0 LOOP END LOOP; END $$

DO $$ BEGIN EXIT; END $$

-- A loop does not see the rows that it adds.
DO $$ DECLARE r record; BEGIN
    FOR r IN SELECT note FROM log ORDER BY n LOOP
        INSERT INTO log (note) VALUES (r.note || '!');
        COMMIT;
    END LOOP;
END $$

SELECT note FROM log ORDER BY n

-- Definitions within a body.
DO $$ DECLARE least_amount int := 2; BEGIN
    CREATE TEMP TABLE work AS SELECT day FROM takings WHERE amount >= least_amount;
    ALTER TABLE work ADD COLUMN n int DEFAULT 4;
    RAISE NOTICE '%', (SELECT sum(n) FROM work);
    TRUNCATE work;
    DROP TABLE work;
    DROP TABLE IF EXISTS work;
END $$

-- Parameters.
CREATE PROCEDURE halves(whole int, OUT low int, OUT high int) LANGUAGE plpgsql AS $$
DECLARE given ALIAS FOR $1;
BEGIN low := given / 2; high := $1 - halves.low; RETURN; END $$;
CREATE PROCEDURE doubled(INOUT n int) LANGUAGE sql AS 'SELECT n * 2';
CREATE PROCEDURE doubled(INOUT n text) LANGUAGE sql AS 'SELECT n || n';
CREATE PROCEDURE countdown(n int) LANGUAGE plpgsql AS $$
BEGIN IF n > 0 THEN CALL countdown(n - 1); ELSE RAISE NOTICE 'done'; COMMIT; END IF; END $$

CALL halves(7, NULL, NULL)

CALL doubled(4)

CALL doubled('4')

CALL countdown(30)

CALL countdown(100000)

DO $$ DECLARE a int; b int; BEGIN
    CALL halves(9, a, b); CALL doubled(b); RAISE NOTICE '% %', a, b;
END $$

DO $$ BEGIN CALL doubled(1); END $$

SELECT proname, prokind, pronargs, pronargdefaults, proargmodes, proargnames, prosecdef,
    pg_get_function_arguments(oid), pg_get_function_identity_arguments(oid)
FROM pg_proc WHERE pronamespace = 'public'::regnamespace ORDER BY 1, 8

DROP PROCEDURE doubled

DROP FUNCTION doubled(int)

DROP PROCEDURE doubled(int)

CALL doubled(4)

CREATE PROCEDURE doubled(INOUT n text) LANGUAGE sql AS 'SELECT n'

CREATE OR REPLACE PROCEDURE doubled(INOUT n text) LANGUAGE sql AS 'SELECT upper(n)'

CALL doubled('a')

COMMENT ON PROCEDURE doubled IS 'Loud'

CREATE PROCEDURE broken() LANGUAGE plpgsql AS 'BEGIN IF THEN END'

CREATE PROCEDURE broken(a int DEFAULT 1, b int) LANGUAGE sql AS ''

CREATE PROCEDURE broken(a int, a int) LANGUAGE sql AS ''

-- Privileges.
CREATE ROLE clerk; CREATE ROLE keeper; GRANT ALL ON SCHEMA public TO keeper, clerk;
SET ROLE keeper;
CREATE TABLE secret AS SELECT 42 AS n;
CREATE PROCEDURE as_caller() LANGUAGE plpgsql AS $$
BEGIN RAISE NOTICE '% %', current_user, (SELECT n FROM secret); END $$;
CREATE PROCEDURE as_owner(what text) LANGUAGE plpgsql SECURITY DEFINER SET search_path = public
AS $$ BEGIN CALL as_caller(); EXECUTE what; END $$;
SET ROLE clerk

CALL as_caller()

CALL as_owner('SELECT 1')

CALL as_owner('SELECT * FROM takings')

CALL as_owner('RESET ROLE')

CALL as_owner('SET SESSION AUTHORIZATION DEFAULT')

CALL as_owner('SELECT set_config(''role'', ''none'', false)')

CALL as_owner('DO $$ BEGIN COMMIT; END $$')

SELECT current_user, current_setting('search_path')

SELECT * FROM secret

DROP PROCEDURE as_owner

SET ROLE keeper; REVOKE EXECUTE ON PROCEDURE as_owner FROM PUBLIC; SET ROLE clerk

CALL as_owner('SELECT 1')

RESET ROLE; GRANT EXECUTE ON ALL PROCEDURES IN SCHEMA public TO clerk; SET ROLE clerk

CALL as_owner('SELECT 1')

RESET ROLE; REVOKE ALL ON ALL PROCEDURES IN SCHEMA public FROM clerk; SET ROLE clerk

CALL as_owner('SELECT 1')

SET ROLE keeper; GRANT EXECUTE ON PROCEDURE as_owner(text) TO clerk; SET ROLE clerk

CALL as_owner('SELECT 1')

RESET ROLE

DROP ROLE clerk

DROP OWNED BY keeper, clerk; DROP ROLE keeper, clerk

-- Functions: defaults and overloads.
CREATE FUNCTION with_tax(p numeric, rate numeric DEFAULT 0.2) RETURNS numeric
    LANGUAGE sql AS 'SELECT p * (1 + rate)';
CREATE FUNCTION with_tax(p int) RETURNS numeric LANGUAGE sql AS 'SELECT 0.0';
CREATE FUNCTION with_tax(p numeric) RETURNS numeric LANGUAGE sql AS 'SELECT 1.0';
CREATE FUNCTION net(p numeric, rate numeric DEFAULT 0.2) RETURNS numeric RETURN p * (1 - rate);
CREATE VIEW taxed AS SELECT net(10) AS usual, with_tax(10, 0.5) AS high

SELECT *, with_tax(10) FROM taxed

SELECT with_tax(10.0)

SET search_path = public, public; CALL halves(7, NULL, NULL); SELECT with_tax(10); RESET search_path

DROP FUNCTION with_tax(numeric, numeric)

DROP FUNCTION with_tax(numeric), with_tax(int)

CREATE OR REPLACE FUNCTION with_tax(p numeric, rate numeric) RETURNS numeric
    LANGUAGE sql AS 'SELECT p'

-- Advisory locks, within one session.
SELECT pg_advisory_lock(1), pg_try_advisory_lock(1), pg_advisory_lock_shared(0, 1)

SELECT pg_advisory_unlock(1), pg_advisory_unlock(1), pg_try_advisory_lock(NULL)

BEGIN; SELECT pg_advisory_xact_lock(7), pg_advisory_lock(2); ROLLBACK

SELECT pg_advisory_unlock(2), pg_advisory_unlock_shared(0, 1)

DO $$ BEGIN
    IF pg_try_advisory_lock(3) THEN COMMIT; RAISE NOTICE '%', pg_advisory_unlock(3); END IF;
END $$

-- INTO computes no row after the one that it reads.
CREATE SEQUENCE drawn_into

DO $$ DECLARE n bigint; BEGIN
    SELECT nextval('drawn_into') INTO n FROM generate_series(1, 50000);
    RAISE NOTICE '% %', n, nextval('drawn_into');
    SELECT 10 / (3 - g) FROM generate_series(1, 5) g INTO n;
    RAISE NOTICE '%', n;
    SELECT g INTO n FROM generate_series(1, 5) g ORDER BY g DESC LIMIT 3;
    RAISE NOTICE '%', n;
    SELECT 10 / (4 - g) INTO STRICT n FROM generate_series(1, 5) g;
END $$

CREATE TABLE shelf (id int PRIMARY KEY, n int);
INSERT INTO shelf VALUES (1, 2), (2, 1), (3, 0), (4, 0);
CREATE VIEW drawing AS SELECT nextval('drawn_into') AS n FROM generate_series(1, 50000);
CREATE VIEW failing AS SELECT 10 / (3 - g) AS n FROM generate_series(1, 5) g;
CREATE PROCEDURE first_drawn(OUT first bigint) LANGUAGE sql AS $$ SELECT n FROM drawing $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT nextval('drawn_into') INTO v FROM generate_series(1, 100) LIMIT 50;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT nextval('drawn_into') INTO v FROM generate_series(1, 100) LIMIT 50 OFFSET 2;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT nextval('drawn_into') INTO v FROM generate_series(1, 100) OFFSET 2;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT nextval('drawn_into') INTO v FROM generate_series(1, 100) LIMIT ALL;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT nextval('drawn_into') INTO v FROM generate_series(1, 100) LIMIT 0;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT nextval('drawn_into') INTO v FROM generate_series(1, 100) LIMIT -1;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT nextval('drawn_into') INTO v FROM generate_series(1, 100) LIMIT v + 5;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT nextval('drawn_into') INTO v FROM generate_series(1, 100) LIMIT '5';
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT nextval('drawn_into') INTO v FROM generate_series(1, 100) LIMIT (SELECT 9);
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT nextval('drawn_into') INTO v FROM generate_series(1, 100) FETCH FIRST 7 ROWS ONLY;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT nextval('drawn_into') INTO v FROM shelf ORDER BY n FETCH FIRST ROW WITH TIES;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    WITH w AS (SELECT 1)
    (SELECT nextval('drawn_into') FROM generate_series(1, 100) LIMIT 50 OFFSET 1) INTO v;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT nextval('drawn_into') INTO v FROM shelf FOR UPDATE;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT n INTO v FROM drawing;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT n INTO v FROM failing;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT 10 / (3 - g) INTO v FROM generate_series(1, 5) g LIMIT 4;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT 10 / (3 - g) INTO STRICT v FROM generate_series(1, 5) g LIMIT 4;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT 10 / (3 - g) INTO STRICT v FROM generate_series(1, 5) g LIMIT 1;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT 1073741824 * g INTO v FROM generate_series(1, 5) g;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    SELECT 10 / n INTO v FROM shelf WHERE id IN (1, 3) FOR UPDATE;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    WITH moved AS (UPDATE shelf SET n = n RETURNING id)
    SELECT nextval('drawn_into') INTO v FROM moved;
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

DO $$ DECLARE v bigint := 0; BEGIN
    CALL first_drawn(v);
    RAISE NOTICE '% % %', v, FOUND, nextval('drawn_into');
END $$

-- A variable that has the name of a table in its query is ambiguous.
DO $$ DECLARE shelf int := 1; t int; v int; BEGIN
    SELECT count(shelf) INTO v FROM shelf;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf int := 1; t int; v int; BEGIN
    SELECT shelf INTO v FROM shelf;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf int := 1; t int; v int; BEGIN
    SELECT n INTO v FROM shelf WHERE id = shelf;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf int := 1; t int; v int; BEGIN
    SELECT count(*) INTO v FROM shelf WHERE shelf IS NULL;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf int := 1; t int; v int; BEGIN
    SELECT length(shelf::text) INTO v FROM shelf;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf int := 1; t int; v int; BEGIN
    PERFORM to_json(shelf) FROM shelf;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf int := 1; t int; v int; BEGIN
    SELECT (SELECT shelf) INTO v FROM shelf;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf int := 1; t int; v int; BEGIN
    SELECT count(t) INTO v FROM shelf t;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf int := 1; t int; v int; BEGIN
    SELECT t INTO v FROM generate_series(1, 2) t;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf int := 1; t int; v int; BEGIN
    UPDATE shelf SET n = shelf WHERE id = 1;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf int := 1; t int; v int; BEGIN
    DELETE FROM shelf t WHERE id = t;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf int := 1; t int; v int; BEGIN
    INSERT INTO shelf VALUES (9, 9) RETURNING shelf INTO v;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf int := 1; t int; v int; BEGIN
    MERGE INTO shelf USING (VALUES (1)) t (k) ON id = k WHEN MATCHED THEN UPDATE SET n = t;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf int := 1; t int; v int; BEGIN
    SELECT count(shelf) INTO v FROM shelf s WHERE id = shelf;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf int := 1; t int; v int; BEGIN
    INSERT INTO shelf VALUES (shelf + 10, t); SELECT count(shelf.*) INTO v FROM shelf;
    RAISE NOTICE '%', v;
END $$

DO $$ #variable_conflict use_column
DECLARE shelf int; v int; BEGIN
    SELECT count(shelf) INTO v FROM shelf;
    RAISE NOTICE '%', v;
END $$

-- So is a record's star. A name that is qualified by a record's is always taken for its field.
DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    SELECT shelf.* INTO v FROM shelf WHERE n = 2;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    SELECT t.* INTO v FROM shelf t WHERE n = 2;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    SELECT count(shelf.*) INTO v FROM shelf;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    SELECT ROW(t.*)::text INTO v FROM shelf t WHERE n = 2;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    SELECT to_json(shelf) INTO v FROM shelf WHERE n = 2;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    SELECT (t).n INTO v FROM shelf t WHERE n = 2;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    SELECT (t.*)::text INTO v FROM (SELECT 1) t;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    SELECT (SELECT count(t.*)) INTO v FROM generate_series(1, 2) t;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    SELECT t.n INTO v FROM shelf t WHERE n = 2;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    SELECT t.x INTO v FROM shelf t WHERE n = 2;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    SELECT t.id * 2 INTO v FROM takings;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    SELECT public.shelf.* INTO v FROM shelf WHERE n = 2;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    INSERT INTO shelf SELECT t.* FROM shelf t WHERE false;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    INSERT INTO shelf VALUES (90, 9) RETURNING shelf.* INTO v;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    UPDATE shelf t SET n = 2 WHERE id = 1 RETURNING t.* INTO v;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    DELETE FROM shelf WHERE id = 90 RETURNING shelf.* INTO v;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    CREATE TEMP TABLE starred AS SELECT t.* FROM shelf t;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE shelf record; t record; v text; BEGIN
    SELECT 7 AS id, 8 AS x INTO shelf; SELECT 7 AS id, 8 AS x INTO t;
    CREATE TEMP VIEW starred AS SELECT t.* FROM shelf t; DROP VIEW starred;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE t shelf%ROWTYPE; BEGIN SELECT t.* INTO t FROM shelf t WHERE id = 1; END $$

DO $$ DECLARE t record; BEGIN FOR t IN SELECT t.* FROM shelf t LOOP END LOOP; END $$

DO $$ DECLARE t record; BEGIN FOR t IN SELECT t.n FROM shelf t LOOP END LOOP; END $$

DO $$ DECLARE t record; BEGIN FOR t IN SELECT * FROM shelf t LOOP END LOOP; END $$

DO $$ <<shelf>> DECLARE t record; v int; BEGIN
    SELECT shelf.* INTO v FROM shelf WHERE id = 1;
    RAISE NOTICE '%', v;
END $$

DO $$ DECLARE t record; BEGIN
    SELECT 7 AS id INTO t;
    DECLARE t int := 1; BEGIN RAISE NOTICE '%', t.id + t; PERFORM t.* FROM shelf t; END;
END $$

DO $$ DECLARE t record; BEGIN
    SELECT 7 AS id INTO t;
    DECLARE t record; BEGIN SELECT 8 AS n INTO t; RAISE NOTICE '%', t.n; PERFORM t.id; END;
END $$

DO $$ #variable_conflict use_column
DECLARE t record; BEGIN
    FOR t IN SELECT t.*, t.n AS m FROM shelf t WHERE id = 1 LOOP RAISE NOTICE '%', t.m; END LOOP;
    UPDATE shelf t SET n = t.n WHERE id = 1 RETURNING t.* INTO t;
    RAISE NOTICE '%', t.id;
    PERFORM t.missing;
END $$

-- The standard's lists of routines.
CREATE SCHEMA listed;
CREATE PROCEDURE listed.p(a int, OUT b text[], INOUT c int DEFAULT 3) LANGUAGE plpgsql
    SECURITY DEFINER AS 'BEGIN END';
CREATE FUNCTION listed.f(varchar) RETURNS date LANGUAGE sql IMMUTABLE STRICT AS 'SELECT NULL::date';
CREATE FUNCTION listed.g(a int DEFAULT 1) RETURNS TABLE (x int, y int) LANGUAGE sql AS 'SELECT 1, 2';
CREATE ROLE lister;
REVOKE EXECUTE ON PROCEDURE listed.p FROM PUBLIC

SELECT to_jsonb(r) - 'specific_name', to_jsonb(p) - 'specific_name'
FROM information_schema.routines r
    JOIN information_schema.parameters p USING (specific_schema, specific_name)
WHERE routine_schema = 'listed' ORDER BY routine_name, ordinal_position

SET ROLE lister

SELECT routine_name, routine_definition FROM information_schema.routines
WHERE routine_schema = 'listed' ORDER BY 1

RESET ROLE
