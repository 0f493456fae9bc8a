# One partition of a window got `53200`

**Found by** a model's review of the limits that the documents admit.

**How it showed.** `max(note) OVER ()` over 100 MB of rows was refused by a gateway of 128 MiB. So
were `ntile`, `cume_dist`, and a `lag` or `lead` of very many rows.

**Cause.** Rows wait until their frames are complete, and each call kept the arguments that it had
yet to read. Neither could leave memory.

**Fix.** The waiting rows are in one queue, and each call's arguments in another, from which the
call pulls a batch when it needs it. When the pool refuses them, all the queues move to files.
Frames never move back, so each file is read once, in order.

**Not chosen.** One file with a reader for each call would write a column only once. But each
reader would hold a batch of all the columns.

**Test.** `one_partition_of_a_window_spills`. An earlier test expected the refusal.

**Cost.** A window now spills at about a quarter of its node, where it could have held half. Calls
that share an argument each write it.

## Moving frames and `EXCLUDE`

**How it showed.** `min(note) OVER (ORDER BY k ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)`
over the same rows was still refused, and so was any aggregate under `EXCLUDE`.

**Cause.** Nothing is ever subtracted from a total, so a moving frame kept all of its values.
`EXCLUDE` was left to DataFusion, which cannot spill a window.

**Fix.** Only a frame's oldest values can leave it. Past the first megabyte, the rest are folded in
blocks, and each full block is [parked](../../crates/functions/src/total/long_frame.rs) in a queue
that can spill. A frame with `EXCLUDE` is two or three ranges, none of which ever moves back. So
each is followed as a frame of its own, and their totals are combined in order. A frame of up to 400
floats is still folded value by value, so its digits are PostgreSQL's.

**Not chosen.** Reading the arguments a second time at the frame's start would park nothing. But
every moving frame would then keep a second queue, however short it is.

**Test.** `a_long_moving_frame_spills_and_so_does_one_with_a_hole`, the unit tests of
`long_frame.rs`, and `frame_exclusion.slt`. `gathered_texts_and_windows_are_charged_to_memory`
expected the refusal of a count under `EXCLUDE`, and now asks for `last_value`.

**Cost.** A frame of over a megabyte copies each value twice more. `EXCLUDE` no longer takes
quadratic time.

**What is left.** A ranking keeps 8 bytes for each waiting group of peers, and `RANGE` with an
offset 16 for each waiting row. Lists, ranges of floats or months, and `first_value` and its kin
under `EXCLUDE` are left to DataFusion. The row that those pick can move back, so a queue does not
serve them. One group's list is a single value, which has to fit in memory wherever it is used.
