# Valid escapes of bytes and surrogates were a syntax error

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** `E'\303\251'` and `E'\ud83d\ude00'` got `42601`.

**Cause.** `sqlparser` takes each escape for a whole character.

**Fix.** Such escapes are hidden from it, and are joined afterwards.

**Test.** `tests/sql/escapes.slt`.

**Cost.** Each string with escapes is copied once more. Not measured.
