# `rows_as_of` was later than commits that the view lacked

**Who found it.** An independent review of transactions, by a model.

**How it showed.** A view counted 100 sales, and its table `AS OF` its `rows_as_of` had 101.

**Cause.** The gateway dated a snapshot by when it took or moved it. But a snapshot can move to a
commit of any age. Even a new one is older than the answer that brings it, and lacks commits that
are dated but not yet logged. The test only asked for a time within the transaction.

**Fix.** The council's leader issues a time with each timestamp. It is not before the last commit
that has been applied, and is before any that is on its way. A copy does not begin at another
transaction's commit, if it can move on.

**Test.** `a_view_equals_its_query_as_of_the_time_of_its_rows`, which also refreshes beside a feed.

**Cost.** The leader reads its clock for each batch of timestamps. Not measured.

**What was not chosen.** `Client::time_of` is exact too, but gives the time of the last commit,
which is hours old in an idle system. It remains the fallback for a snapshot that is at a commit.
