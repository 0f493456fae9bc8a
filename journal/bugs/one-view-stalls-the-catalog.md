# One view made every reading of the catalog take half a minute

**How it showed.** After one user had made a view with 4,000 calls of her own function, `SELECT ..
FROM pg_class` took everybody else 32 s.

**Cause.** A listing makes each view's text, and that tokenized the whole view once for each call.
It also went through the whole text for each mention of a table that had changed.

**Fix.** A view keeps each binding once, and its text is gone through once.

**Test.** `a_view_with_many_calls_leaves_the_catalog_to_others` in `break_in.rs`. Earlier views had
a few calls.

**Cost.** None. A listing still makes the text of every view, whether or not the query reads it.
