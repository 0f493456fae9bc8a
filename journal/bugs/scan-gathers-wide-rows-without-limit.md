# A scan gathered 4,096 rows whatever their size

**How it showed.** With rows of 256 KiB, a query or a backup took workers of 256 MiB to 1.1 GB, or
the column could not be read at all.

**Cause.** A scan joins small batches, and counted only their rows. Wide rows lie few to a segment,
so it held hundreds of segments before any budget saw them.

**Fix.** It also stops at 8 MiB, counting the whole of any text buffer that a few rows keep alive. A
projection of very many columns takes a block in pieces, since added columns make a block wider than
it was stored.

**Test.** `wide_rows_are_scanned_saved_and_restored_a_few_at_a_time`.

**Cost.** Smaller batches from scans of wide rows. Not measured.
