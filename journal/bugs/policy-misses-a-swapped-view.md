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

## A successor that is gone again, or has policies

A review of that fix, by a model, found two more swaps. A name that found nothing went back to its
meaning at the snapshot, and not to its last one. And a table passed for its predecessor although it
had row security.

**Fix.** The commits since the snapshot are replayed, and the verdict on the last relation that the
name found stands. So a successor also counts as it was just before it was dropped, even within the
commit that drops it. A table with row security is never taken for a rebuilt one.

**Test.** Seven more changes in the same test. The earlier ones made one swap each.

**Cost.** If a table with row security is built again, and a policy's function reads it, open
transactions get `40001` even if its policies are the same. To compare those would take the names in
their functions too. The replay is made only once such a name has changed.
