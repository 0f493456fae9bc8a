# A huge `array_agg` took a gateway past its memory

**How it showed.** An `array_agg` of five or ten million `int2` under `ROLLUP` took a gateway of
256 MiB to 340 MiB before it got `53200`.

**Cause.** To give its groups' arrays, DataFusion lists the place of every element in 16 bytes, and
then copies the elements, all between two checkpoints. For narrow elements that is several times
what it has counted. The tests had gathered only wide ones.

**Fix.** [Our wrapper](../../crates/functions/src/gathering.rs) counts the elements, and
refuses that step if the node has not that much free. The same queries now stay under 240 MiB.

**Test.** `a_huge_array_under_rollup_keeps_to_the_memory`.

**Cost.** A query that would have passed the node's setting for a moment gets `53200`. The step is
not held to the statement's own share, since that would refuse queries that fit, and their spills.
