SELECT * FROM sample ORDER BY id
SELECT id FROM sample WHERE t = 'é' AND id = 1
SELECT count(*) FROM sample a JOIN sample b USING (span)
SELECT * FROM shop.store ORDER BY id
SELECT count(*), sum(id), sum(price), sum(till), count(DISTINCT ticket) FROM sale
SELECT price FROM sale WHERE store = 2 AND id = 1001
SELECT count(*) FROM sale WHERE price = 4
SELECT n, count(*) FROM heap GROUP BY n ORDER BY n
SELECT * FROM takings ORDER BY store
SELECT * FROM counted
SELECT stores(), obj_description('sale'::regclass, 'pg_class')
SELECT count(*), sum(on_hand) FROM stock
SELECT count(*), sum(n) FROM late
SELECT has_table_privilege('heap', 'INSERT'), nspowner::regrole::text FROM pg_namespace WHERE nspname = 'shop'
SELECT rolname, rolsuper, rolconnlimit, rolconfig::text FROM pg_roles WHERE rolname IN ('ada', 'reader', 'root2') ORDER BY 1
SELECT count(*), sum(on_hand) FROM stock FOR SYSTEM_TIME AS OF 'MOMENT'
SELECT count(*), sum(price) FROM sale FOR SYSTEM_TIME AS OF 'MOMENT'
SELECT * FROM parities ORDER BY parity
SELECT policyname, permissive, cmd FROM pg_policies WHERE tablename = 'note' ORDER BY 1
SELECT has_column_privilege('ada', 'note', 'body', 'SELECT'), has_column_privilege('ada', 'note', 'author', 'SELECT')
SELECT kind(1), kind(1, '?'), kind('a'::text)
CALL tally(1)
CALL tally('ada'::text, NULL)
SELECT pg_get_function_arguments(oid), prokind, prosecdef, proconfig::text, proacl::text, obj_description(oid, 'pg_proc') FROM pg_proc WHERE proname = 'tally' ORDER BY 1
SELECT pg_get_indexdef('latest_note'::regclass)
SELECT * FROM last_line ORDER BY store
SELECT * FROM sizes ORDER BY size
SELECT count(*), sum(id) FROM customer
SELECT change, count(*), sum(on_hand) FROM understudy.changes('stock', 'MOMENT', now()) GROUP BY 1 ORDER BY 1
SELECT pg_try_advisory_xact_lock(12)
