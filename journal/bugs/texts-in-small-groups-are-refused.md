# Aggregates of a few megabytes of text were refused for memory

**How it showed.** Over 8 MB of text in groups of two, on workers of 512 MiB, `array_agg(s)`,
`string_agg(s, ',')`, `json_agg(s)` and `count(DISTINCT s)` beside `count(*)` each got `53200`.

**Cause.** A batch is compacted before it is sent or spooled, since a few views can pin large
buffers. Texts within arrays were left out, so each batch of a grouping's arrays carried the texts
of many other groups. And DataFusion's distinct count gives each group a table and a buffer before
its first value.

**Fix.** Arrays are compacted too. A distinct count of text or binary data in groups keeps a plain
set, unless the optimizer has made it a grouping of its own.

**Test.** `gathering_or_counting_texts_takes_little_for_a_small_group` in `memory/values.rs`.

**Cost.** One more copy of the texts in arrays that are sent, and an allocation for each distinct
value that is counted so. Speed was not measured.
