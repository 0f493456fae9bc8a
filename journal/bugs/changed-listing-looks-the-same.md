# A listing whose order or nulls had changed was taken to hold

**How it showed.** One transaction ran `(SELECT relname FROM pg_class .. ORDER BY relnatts)`, in
parentheses, and inserted into a table. Another counted that table, and added a column that changed
the order. Both committed, although neither could have come first. The same happened if the change
turned an empty array into a null one. It was found by trying such pairs for 70 ways of looking at
the catalog.

**Cause.** A listing is [run again](listing-conflicts-with-unrelated-ddl.md), and hashes of its rows
are compared. The order counted only if the outermost query had the `ORDER BY`. The values were
hashed by DataFusion, which may give unequal arrays the same hash, as a hash table allows.

**Fix.** The order counts if the plan sorts anywhere, makes rows of an array, or has a list of
`VALUES`, a series, a union of single rows, a window or a recursion. Rows are hashed in Arrow's row
format, in which unequal rows have unequal bytes.

**Failed attempts.** At first only sorts counted, which missed `unnest(array_agg(.. ORDER BY ..))`.
Sorts and arrays then missed `SELECT to_regclass(name) IS NULL FROM (VALUES ('old'), ('new'))
list (name)`, whose two answers change places when `old` is renamed to `new`. A series of 1,000
rows or more was missed after that, since it is streamed and is no array. A review of that
change found nothing: it can only add conflicts, for listings that have such a series.

**Test.** `an_answer_that_differs_only_in_its_order_or_its_nulls_has_changed`. Earlier tests changed
which rows there were.

**Cost.** A listing that has one of those only in a subquery can conflict with DDL that merely
reorders its rows. Eleven listings of the kinds that tools send were each run 40 times beside
unrelated DDL, and none did.
