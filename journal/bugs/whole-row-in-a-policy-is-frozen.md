# A policy's whole row kept its old columns, and was lost by a dump

**Found by.** An independent review of roles, privileges and policies, by a model.

**How it showed.** A policy had `to_jsonb(sale) ->> 'secret' IS NULL`, and the column was added
later. It hid no row. And once the table had been renamed, a dump still said `to_jsonb(sale)`, so
the policy was not restored.

**Cause.** A condition was bound with the columns of its own time, without the rule by which a
view's whole row has the present ones. Its text was given the present names of columns, but not that
of the table.

**Fix.** A policy's row follows the same rule as a view's. In [its
text](../../crates/compiler/src/scope/policy_text.rs), each whole row names the table as it is now,
and the binder says which words those are.

**Test.** [`policies_of_changes.slt`](../../tests/sql/policies_of_changes.slt) and
`a_dump_keeps_the_whole_rows_of_policies`. No test had a whole row in a policy.

**Cost.** None.
