# An exported snapshot moved, gained rows, or lacked earlier commits

**Who found it.** An independent review of transactions, by a model.

**How it showed.** An exporter or an importer counted a later sale after `LOCK TABLE` or `CREATE
TABLE AS`. An importer saw its exporter's fill appear. A snapshot that a first `INSERT` exported
lacked a row that had been acknowledged before.

**Cause.** The export only noted a timestamp, while its statement was planned. The transaction was
not told. So it went on moving its snapshot, could be backdated to that very timestamp, and might
still have had a provisional one. The only test did what `pg_dump` does.

**Fix.** The snapshot gets its timestamp when the statement ends, and is then *fixed*, as an
importer's is. It never moves, and its transaction is not backdated.

**Test.** The three in `exported_snapshots.rs`.

**Cost.** An exporter gets `40001` if it locks a row that is newer than its snapshot, as in
PostgreSQL, and also if it fills a table from one that changes.

**What was not chosen.** Importers could read just below the exporter's timestamp, so that it could
still be backdated. They would have to declare their reads at one timestamp and read at another, for
the sake of a rare writer.
