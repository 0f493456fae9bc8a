# A revocation did not count if its transaction also dropped the object

**Found by** an independent review of the [fix for old
snapshots](snapshot-keeps-revoked-privileges.md), by a model.

**How it showed.** After `REVOKE ..; DROP TABLE t` in one commit, an open transaction went on
reading `t`. So it was for a schema's `USAGE`, a new policy and a narrowed view.

**Cause.** A dropped object keeps its last committed rules, and a commit has only the final value of
each entry, which was its removal.

**Fix.** The drop adds a *remark* to the commit for each rule that the transaction had changed.
Followers of the catalog take it as that rule's last value. It leaves no entry, so nothing needs
sweeping, and no stored type has changed.

**Test.** `a_rule_counts_although_its_transaction_drops_the_object`. The earlier one committed in
between.

**Cost.** Such a commit is larger by those entries.

**Rejected.** To end all access at a drop would fail every report beside dbt's swap of a table.
