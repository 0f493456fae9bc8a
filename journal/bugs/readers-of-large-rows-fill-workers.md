# Readers of large rows took a worker to four times its memory

**Found by** a model that sought which work still runs outside a budget, by measuring each way to
read a row.

**How it showed.** 96 clients on two gateways read rows of 4 MB from workers of 64 MiB. These are
the peaks in MiB, one run each. The later ones are of a development build.

| statement | before | after |
| --- | --- | --- |
| a read by key | 240 | 58 |
| the same, `FOR UPDATE` | 186 | 65 |
| an update by key | 197 | 68 |
| a join on the large column | 258 | 74 |
| a read of 48 rows by a prefix of the key | 99 | 84 |
| a scan, which has a budget | 61 | 48 |

**Cause.** Three kinds of work have no budget, and were bounded in rows or calls but not in bytes.

- A gateway had 16 large reads by key in flight, each of up to a sixteenth of a worker, and each
  gateway had its own 16.
- A worker's half of pushback held the blocks of all the rows that it found, and looked at their
  size only afterwards.
- The planner's sample kept whole values, and sent the least and the greatest to the gateway.

Earlier tests wrote large rows from many sessions, and read them from one.

**Fix.** A worker refuses an answer of over 128 KiB that would take more than an eighth of its free
memory. Answers in flight use that memory up, so the bound holds for any number of gateways. The
gateway asks again five times in 0.6 s, and then without a limit, two reads at a time, since a
worker may stay full. Pushback gives way to a task once its blocks take the same share. A sample
keeps only a hash of a long value.

**Not chosen.** Turns that are weighed by size need the size in the refusal, and still multiply by
the gateways.

**Test.** `large_rows_that_are_read_all_at_once_wait_for_room`.

**Cost.** A worker that is short of memory reads such a row again for each refusal. In the run of
`FOR UPDATE` alone, 49 of the 96 were answered within 5 s, against 79 by the earlier release build.

**What is left.** Statements may together pass the setting by an eighth or 16 MiB between their
checkpoints. Each thread may hold one block outside any budget, and threads and partly used pages
are not counted. The ceilings of journals, locks and summaries add up to more than a worker. No load
was tried that fills all three.

The case in `tests/open_bugs`, with 32 readers on one gateway, passed after the fix. It now has 96
on two gateways, which took a worker of 64 MiB to between 68 and 71. On busy cores it still passes.
