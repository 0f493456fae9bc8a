# A cancelled report taught admission that its shape was short

**How it showed.** Of 24 reports sent at once, 8 were queued. After 10 others had been cancelled,
none was. In an overload with clients that time out, about 140 heavy queries then ran at once, and
dashboards waited behind them for 10 s.

**Cause.** When an attempt ended, however it ended, the gateway recorded the rows that its tasks had
reported. A task reports with its first page, so those of a cancelled aggregate had reported none. A
failed attempt, and one that a limit cut short, did the same.

**Fix.** A fragment's rows are recorded only if every task has reported: its batches have ended
without a failure, or their merge has begun.

**Test.** `a_report_that_was_cancelled_still_waits_among_the_large`, in `crates/query`.
