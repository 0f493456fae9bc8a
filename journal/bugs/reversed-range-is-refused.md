# A `RANGE` frame that ends before it starts was refused

**Found by** the differential fuzzer.

**How it showed.** `RANGE BETWEEN 1 PRECEDING AND 2 PRECEDING` got `0A000`.

**Cause.** DataFusion refuses such a frame. It is not always empty, since a row with a null key
still has its peers.

**Fix.** The call is made over the peers and over an empty frame, and the key chooses between them.

**Test.** `tests/sql/frame_exclusion.slt`.

**Cost.** None was measured.

**What is left.** A large float absorbs both offsets, and which of `1 month` and `30 days` is longer
depends on the row. Those frames are still refused.
