# A LIMIT of 2^32 or more was cut to 32 bits on the workers

**How it showed.** `LIMIT 9223372036854775807 OFFSET 5` gave 11 rows of 29,995, and `CREATE TABLE
AS` stored as few.

**Cause.** Each task is given a limit of its own, which DataFusion encodes in 32 bits.

**Fix.** A task is given no limit that large. To find other things that the encoding loses, a build
with debug assertions decodes each plan of up to 32 KiB that it sends, and compares the two node by
node (`round_trip.rs`).

**Test.** `tests/sql/extreme_bounds.slt`, and `a_number_that_its_encoding_narrows_is_noticed`.

**Cost.** None in a release build. A gateway under test decodes each plan once.
