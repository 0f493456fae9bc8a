# Small tables stayed in memory for ever

**How it showed.** A few thousand tables of 120 KB took workers to several times `worker_memory`,
again after a restart. At 1 GiB in one slice, a returning copy could not catch up.

**Cause.** A run was flushed only for its own size, and nothing added up the runs.

**Fix.** Each copy of a slice keeps the total of its runs. Past its share of a tenth of the worker's
memory, the acting primary flushes the table that has most, and plans new writes into a new run so
that the flush is not overtaken. Past three shares, writers wait. A share for each copy needs no
lock across slices, and bounds the standby too.

**Test.** `many_small_tables_are_flushed`. No earlier test had many tables with rows in them.

**Cost.** Small workers and large clusters write more and smaller segments, and their writers may
wait for a flush sooner.
