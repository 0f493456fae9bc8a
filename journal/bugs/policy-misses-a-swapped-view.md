# An open transaction missed the swap of a policy's view, and failed for other views

**Found by** an independent review of the [fix for old
snapshots](snapshot-keeps-revoked-privileges.md), by a model.

**How it showed.** A policy's function read a view by name. Once a narrower view had taken that
name, an open transaction still saw the old rows. Yet it got `40001` when a view that had nothing to
do with the policy was replaced, or was dropped by a commit that also made a function.

**Cause.** All that the statement had bound so far was compared with the present, and only by oid. A
removed entry was taken for a function's if the commit touched any function's name.

**Fix.** Only what is looked up while a policy or a restricted view is being bound is compared, and
that includes names. A name may pass to a view of the same text, owner and options, over views that
are alike too, since that is how dbt builds a model again. A dropped function gives a
[remark](revocation-is-lost-with-a-drop.md) of its own.

**Test.** `a_restriction_heeds_just_the_names_and_views_that_it_uses`. The earlier ones replaced
views only in place.

**Cost.** An open transaction also keeps the changes of names since its snapshot. Not timed.

**Left as it was.** A view that the statement itself names is read by its last rules once it has
been dropped, whatever takes its name, as a table is. Otherwise each change to a dbt model would
fail the reports beside it. A `REVOKE` before the drop ends that.

**Still open.** A review of the fix, by a model, found two more swaps. A name that finds nothing
goes back to its meaning at the snapshot, and not to its last one. And a table's own policies are
not compared with its successor's. No fix has been tried. The cases are in
`test_swaps_beneath_a_policy.py`.
