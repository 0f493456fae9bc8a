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

**What is left.** A moving frame keeps its values, a ranking keeps 8 bytes for each waiting group of
peers, and `RANGE` with an offset 16 for each waiting row. `EXCLUDE`, lists, and ranges of floats or
months are left to DataFusion, which cannot spill a window.
