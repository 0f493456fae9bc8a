# `min` and `max` of a repeated search were those of other rows

**Found by** two independent reviews, of storage and of reuse, each by a model.

**How it showed.** After about 15 searches of a column, `SELECT max(amount) FROM sale WHERE store =
7` gave the greatest amount of any store. It could be that of a deleted row, or of one that a policy
hid.

**Cause.** The searches earned the segment an adaptive index, whose rows are read as an excerpt. An
excerpt has the zone maps of its whole segment. The aggregate took a bound for its result whenever
it had all of a block's rows, which is true of most excerpts.

**Fix.** `Extent` now promises only outer bounds. A result comes from `Extremes`, which
`Zone::extremes` gives only for as many rows as the zone map was made from. `Zone::len`, which
invited the mistake, is gone. The other readers of zone maps were read too: top-N, tests, binary
search, narrow arithmetic, codes, the ranges of cached aggregates and the deletion of whole
segments. Each needs only outer bounds.

**Test.** `extremes_of_a_repeated_search_are_of_the_rows_that_it_finds`. Earlier tests read rows
through adaptive indexes, and never asked them for extremes alone.

**Cost.** Such a query now reads the rows that the index finds.
