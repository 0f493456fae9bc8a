# An old snapshot kept privileges that had been revoked

**Found by.** Independent reviews of privileges and of commits, by models. The manual admitted half
of it.

**How it showed.** A transaction that was open at a `REVOKE` went on reading the table. And a user
who logged in afterwards read it by importing anybody's older snapshot. So it was for memberships,
owners, superusers and policies.

**Cause.** Privileges were read from the transaction's catalog, which is that of its snapshot.

**Fix.** A statement may do only what [both its snapshot and the
present](../privileges.md#an-old-snapshot) allow. One whose policies have been tightened, or whose
view has another owner, gets `40001`.

**Test.** The first three in
[`revocations.rs`](../../crates/understudy/tests/system/revocations.rs). The earlier ones revoked
only between transactions.

**Cost.** Within a transaction, each later statement of any user but `understudy` asks the council
for a timestamp, and fails without a majority. A keyed change that returns no rows is spared that,
and goes by what its gateway has heard. After a change to a rule that it uses, a statement is
planned each time until its transaction ends. None of this was timed.

**What a tester found in the fix.** A replaced view or function still showed its old rows, and now
gives `40001` to a reader from whom it hides anything. A lone prepared query got `40001` at `Bind`,
which now starts the transaction again. And dropping a table that a policy's function reads passed
for a change of the policy.

**What a second tester found.** Only the functions that a policy had stored were compared, so a
replaced inner function or helper view still showed its old rows. Now every view and function that
the statement has bound is compared, and a dropped function counts as replaced.

**Later.** A [revocation with a drop](revocation-is-lost-with-a-drop.md) and a [swapped
view](policy-misses-a-swapped-view.md) were still missed.
