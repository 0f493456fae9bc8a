# The average of many short intervals was refused

**Found by.** An independent review of clients and reports, by a model.

**How it showed.** `avg(delivered - placed)` got `0A000` over 240,000 orders, none of which took a
day.

**Cause.** An average is a sum and a count. The sum was an interval, whose time has at most 292
years here.

**Fix.** The times are summed apart, as a number of microseconds. They are divided together with the
months and days, so the result is rounded once, as in PostgreSQL. A `sum` still has the limit.

**Test.** The average of 240,000 intervals in `reports.slt`. The earlier cases had a few rows.

**Cost.** Such an average keeps two sums for each group. It was not timed.
