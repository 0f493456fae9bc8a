# A user who had only a view could lock its whole table

**Who found it.** The project's tests.

**How it showed.** `one_transactions_locks_are_limited_and_leave_room_for_others` hung. No release
had this bug.

**Cause.** To let [`FOR SHARE` through a view](for-update-locks-all-that-is-read.md) take its lock,
the table was exempted from the policy on locks. That also let its locks be escalated to the whole
table.

**Fix.** Only the lock that is asked for passes the policy.

**Test.** The one that hung.

**Cost.** None.
