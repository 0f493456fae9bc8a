# Skipping segments under a function of a time

**The problem.** `WHERE date_trunc('month', sold_on) = ..` read the whole table, though the table
was in order of that column. So did a comparison of its year, or of a cast.

The planner now undoes each function, and gives the scan a range of the column. The condition is
still tested, so the range need only be wide enough. Near a change of the clocks it takes the
widest offset. Dropping the condition where the range is exact would be quicker still, but then a
mistake in either direction would be a wrong answer. That was reasoned, and not built.

These are from 10 million lines, measured as in [the entry on dimension
tables](dimension-tables.md).

| condition | rows read | processor ms (worst) |
| --- | --- | --- |
| one month, by `date_trunc` | 10,001,391, now 424,658 | 653 (684), now 59 (64) |
| one year of two, by `extract` | 10,001,391, now 5,001,391 | 544 (568), now 269 (271) |

Two things had to follow. The estimate must not count the condition twice. And an incremental view
that groups by such a function could not answer a range of its column, so that column gets no range
unless it leads the table's order.

`date_part`, `AT TIME ZONE`, a list of values, and a cast of the year are not yet undone.
