# `char 'abc'` was cut to one character

**Found by** an independent review of reuse, by a model.

**How it showed.** `SELECT char 'abc'` gave `a`.

**Cause.** A typed literal was bound as a cast, where a bare `char` means `char(1)`.

**Fix.** Such a literal has no length.

**Test.** `tests/sql/extreme_values.slt`.

**Cost.** A stored default, check or view with such a literal now means all of it.
