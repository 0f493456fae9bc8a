# The history showed one user the constants of another's statement

**Found by.** An independent review of roles, privileges and policies, by a model.

**How it showed.** ann and bob each ran `SET ROLE analyst`, and one query with different constants.
bob's entry in `understudy.query_history` had a plan with ann's.

**Cause.** A plan keeps the text of its first run. Plans were shared by the current role, and the
history is shown by who logged in.

**Fix.** Sessions share a plan only if they have the same login too.

**Test.** `a_shared_role_shows_nobody_the_constants_of_another`. The tests of the history were older
than `SET ROLE`.

**Cost.** Users who set one role each make their own plans, as other users do.
