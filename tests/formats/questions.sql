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
