# A policy was dropped with a table that its function had once read

**Found by.** An independent review of roles, privileges and policies, by a model.

**How it showed.** A restrictive policy called a function that read `managed`. That table was
rebuilt under its name, and the old one was dropped with `CASCADE`. The policy went too, and its
users saw every row. Until then they needed `SELECT` on the old table, and a view's owner needed it
on whatever the view's functions read.

**Cause.** A view or a policy keeps bindings for all that was named when it was made, within its
functions too. Dropping and the checks of privileges took them all for its own.

**Fix.** Its [own bindings](../../crates/catalog/src/definitions/body_names.rs) are those that its
text names. That is worked out from the text, so it holds for what is already stored. Only those
keep a relation from being dropped, or need the owner's privileges. When something that only a body
names is dropped, the view or policy notes its schema, and seeks the name there from then on. A
policy no longer goes with a column that only a body reads, either.

**Test.** [`functions_in_policies.slt`](../../tests/sql/functions_in_policies.slt). No test had
dropped what a policy reads through a function.

**Cost.** The text of a view or a policy that calls a function is parsed once more for each plan. As
in PostgreSQL, the table that a function reads now can be dropped, and the view's readers then get
`42P01`.

**What a tester found in the fix.** Dropping a column that only a body reads still took a view, and
the policy that read it. A dump lost a policy whose function was broken for the moment. And a body
followed its table through `SET SCHEMA`, although a new one had taken its place, so the schema is
now noted when the view or the policy is made. One from an earlier release follows the table until
it is made again.
