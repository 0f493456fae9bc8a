# How is what has changed found?

**The problem.** A system downstream had to read a whole table to find one change.

**Options.** They were reasoned about, and only the last was built.

1. **A stream of the log.** The log is trimmed within seconds, has no rows for a bulk write, and is
   in no order across slices. Each reader would need a slot that holds back the workers' disks.
2. **The versions that an incremental backup reads.** They lack a hot row's unfolded additions, and
   would need their own rules for privileges, policies, dropped columns and salvages.
3. **Two reads `AS OF`, and their difference in SQL.** Each scan may leave out the versions that the
   other time sees too, which it finds by subtracting two sets of hidden positions.

**Decision.** The third. The answer is right whether or not a scan leaves anything out, so views and
rewritten tables need no code of their own, and every rule of `AS OF` holds by construction. The
other time travels in the table's shape, as a column that no file has. So no message changed, and
every cache that is keyed by a shape tells such a scan from a plain one.

**Measured.** One updated row among 100 million, on 4 workers: 303 ms for the first call, and 45 to
59 ms for four more. That was a development build on a shared, busy machine, with files in memory.

**What is given up.** It gives net changes, and not each commit. The planner takes each side for the
whole table, so admission counts a small answer as a large query.

**What failed.** A materialized view could store a call, which its later refreshes could not bind.
That is now refused. A review found that a row with an unfolded addition was always given, and one
with none left out. So a fold between the two scans gave half of a change that never was. Such a row
is now left out too, unless a commit between the times has touched it.
