# A view that was made anew still made a cycle with a writer

**Who found it.** An independent review of the fixes to transactions, by a model.

**How it showed.** [The cycle](refresh-and-writer-make-a-cycle.md) still committed if the job
dropped the view and created it again, or swapped its name with a new one's.

**Cause.** The old copy was sought under the new copy's catalog key, which only `REFRESH` keeps. The
test had only that.

**Fix.** Every materialized view that the transaction locks and then redefines counts as replaced by
the copies that it keeps.

**Test.** `a_view_that_is_made_anew_makes_no_cycle_either`.

**Cost.** A transaction that makes one view, and drops or alters an unrelated one that a writer is
using, has its sources validated too.

## Through a plain view

A later review found the cycle again where the job kept the old copy, and pointed a plain view at
the new one. Every plain view that the transaction changes now counts as replaced too, at the
same cost. The test is `a_plain_view_that_is_pointed_at_a_new_copy_makes_no_cycle`.

## Through a function, a policy or a name

Another review, by a model, made the cycle with a function that was pointed at the new copy, and
with a copy that hid the old one from an earlier schema of the search path. Now every entry counts
that decides what others read: any name, new or old, a view, a function, and a policy that names
another relation. Grants and tables' definitions do not, or a migration that makes a view and grants
on its source could never commit beside a feed. The test is
`nor_does_a_function_a_policy_or_a_name`.

`CREATE MATERIALIZED VIEW` now shares one cost of `REFRESH`: its sources are validated if writers
use over 16,000 different tables and entries while it runs, since the council then forgets which.
