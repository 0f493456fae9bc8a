# A `RANGE` frame from days to months had a negative length

**Found by** an independent comparison of windows with PostgreSQL's, by a model.

**How it showed.** `count(*)` over `RANGE BETWEEN '30 days' FOLLOWING AND '1 month' FOLLOWING` was
-1 in February. Other calls gave values from outside the frame, or `XX000`.

**Cause.** DataFusion computes the frames with months. It orders two offsets by their months alone
if those differ, so it [refused only half](reversed-range-is-refused.md) of the frames that can end
before they start.

**Fix.** The binder gives `0A000` if the days can outweigh the shortest run of so many months.
Counting 28 days for each month was rejected, since it refuses `'1 year'` to `'350 days'`. Of 1,294
generated statements, 130 went from wrong rows or an error to `0A000`, and all 830 that were right
still are. A first formula for that run was short by up to six days, and an independent review, by a
model, found `'2 months'` to `'59 days'` refused. The runs are now in a table.

**Test.** `tests/sql/frame_exclusion.slt`. No case had months and over 28 days on one side of the
row.

**Cost.** Such a frame is refused even if its rows never meet a month that reverses it.

**Negative months.** An offset whose months and days cancel out, as in `'-1 month 30 days'`, can
point to the other side of its row. It counted -2 rows, or got `XX000`, since the test above takes
the months for the longer part. Such an offset now gets `0A000` over a date or a timestamp, unless
its total is negative, which is `22013` as in PostgreSQL. `'1 month -1 day'` is still answered.
