# A CASE in an IN list was taken for its last branch

**How it showed.** `state IN (7, 8, 9, CASE WHEN (SELECT ..) > 9 THEN 1 WHEN .. THEN 2 ELSE 3 END)`
always tested for 3, also in a `DELETE`. So did `coalesce`, and a `CASE` on an aggregate, a window
or the clock.

**Cause.** The binder put any item that named no column into a list. DataFusion computes the items
over an empty batch, and keeps any single value that it gets as a constant.

**Fix.** A list takes only literals, parameters, and casts and non-volatile functions of those.
Other items are compared one by one, and joined to it with `OR`.

**Test.** `tests/sql/in_lists.slt`.

**Cost.** One more comparison for each such item. Not measured.
