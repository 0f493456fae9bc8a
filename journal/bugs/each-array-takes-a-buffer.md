# A grouping by small arrays of texts got `53200`

**Found by** the model that [made wide keys spill](grouping-by-wide-keys-does-not-spill.md), which
listed it as a known issue.

**How it showed.** `count(DISTINCT tags)` over 300,000 rows was refused by workers of 128 MiB,
within 0.2 s.

**Cause.** DataFusion's partial aggregate had been blamed, wrongly. Each stored array was decoded by
a builder of its own, which takes 8 KiB for its first text of over 12 bytes. One batch so held 64
MiB.

**Fix.** All the arrays of a column share one builder. The elements of one that proves invalid are
dropped at the end.

**Test.** `a_grouping_by_many_small_arrays_of_texts_fits_small_workers` and
`the_arrays_of_a_column_share_their_buffers_and_an_invalid_one_leaves_nothing`. The arrays of
earlier tests had numbers or short texts.

**Cost.** A byte for each element while it is decoded.
