# What does an incremental backup store?

**The problem.** The only backup was a full one, which gave one moment, and which a gateway's death
threw away. The goal was 3% of the bytes and a tenth of the time after 1% more rows, and a restore
to any second.

**Options.**

1. **Each segment once,** with each slice's state. In an earlier prototype, which was not kept, an
   increment under the feed took 6 to 7% of the bytes, because merged segments were stored again.
   Its merit is that it needs no history.
2. **The versions of rows that were created or replaced since the last backup,** each with its two
   timestamps. Storage already finds them for validation and for `AS OF`. Compaction does not change
   them, and either copy gives the same ones.

**Decision.** The second. A restore applies each layer's removals and then its new rows, as of the
wanted timestamp. The manifest carries the council's chronology and its backdated commits, so that a
time means what it meant to `AS OF`. Lifetimes are cut where a late addition begins or ends.

- **Resuming a backup** needs no old snapshot. A layer says which timestamps it spans, so the next
  attempt keeps the finished ones, and adds the changes since.
- **A backup removes nothing,** and so has no lock. In the prototype, a paused backup's cleanup
  could delete its successor's files.
- **Resuming a restore** commits each round with a mark, whose key names the backup, the timestamp
  and the source table. The prototype's marks did not, and one restore took another table's rows.
  The mark cannot own its staged table, because the council drops a table with the entry that
  owned it.

**Figures.** One table of 10 million sales with six columns, on four workers and four cores. It was
a development build on a busy machine, so the processor times are steadier than the others. The
third row is three increments in turn, and the rest are one run each.

| | bytes | seconds | processor seconds |
| --- | --- | --- | --- |
| a full backup | 70.4 MB | 2.5 | 4.4 |
| the first of a series | 70.5 MB | 2.4 | 5.1 |
| after 1% more rows | 1.7% | 0.18 to 0.28 | 0.13 to 0.23 |
| after 1% were updated and 0.1% deleted, all over the table | 2.0% | 0.38 | 0.57 |
| restoring the full one | | 5.7 | 9.9 |
| restoring a time within the fifth of the series | | 6.1 | 9.5 |

The floor is 1% of each. Small files compress less well, probably because of their dictionaries.
The time, at 8 to 12% of the first, includes starting the command.

**What is given up.** History must reach the last backup. Only whole chains can be pruned, so
everything is stored again for each. A restore replays every layer of its chain. The simulator does
not run backups; the storage model replays the versions against its oracle.
