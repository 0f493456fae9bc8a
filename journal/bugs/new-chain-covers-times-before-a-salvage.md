# The chain after a salvage answered for earlier times without the lost rows

**Found by** an independent review of the fixes of backups, by a model.

**How it showed.** The chain that [begins by itself](chain-goes-on-across-a-salvage.md) after a
salvage listed the whole history as covered. `--prune --keep 1` then removed the older chain, which
had the only copy of the lost rows, and `restore --at` gave their times without them.

**Cause.** A salvage takes rows out of the history too. And a chain that the operator had not asked
for counted towards `--keep`. The test restored only the last backup.

**Fix.** No backup covers a time before the last salvage. A chain that follows a salvage is pruned
together with the one before it, so that one lasts as long as it would have without the salvage.

**Test.** `nothing_from_before_a_salvage_is_built_on`.

**Cost.** One more chain is kept for a while. At first all the times from the last backup to the
salvage were refused. The council now [knows up to when the copy was exact](../rewind.md), and only
the times after that are.
