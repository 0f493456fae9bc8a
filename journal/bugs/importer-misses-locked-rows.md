# An importer saw older rows than its exporter had locked

**Who found it.** An independent review of the fixes to transactions, by a model.

**How it showed.** With `sources_as_of_start`, a transaction locked a table, counted 101 rows, and
exported its snapshot. The importer counted 100.

**Cause.** Such a transaction reads its sources at its start, and its targets at a snapshot that has
moved. It exported the start. The tests locked only after the export.

**Fix.** No one timestamp shows what it sees, so the export gets `40001`.

**Test.** `a_transaction_that_reads_at_two_timestamps_exports_neither`.

**Cost.** Such a transaction must export before it locks newer rows.
