# Ordinary files, searches of arrays and a declared cursor were refused

**Found by** trying what users of other warehouses have reported.

**How it showed.** A load failed for a Parquet column of only nulls that had another type, for a
CSV whose lines all end in a delimiter, and for a line of only spaces. `array_remove` and its like
refused arrays of `numeric`, `char(n)`, `interval` and `jsonb`. The protocol's `Execute` and `Close`
did not know a cursor that `DECLARE` had made.

**Cause.** Each was a case that had not been built.

**Fix.** All are accepted. [The manual](../../docs/files.md) says when.

**Test.** `copy`, `files`, `array_equality.slt` and `with_messages.py`.

**Cost.** None.
