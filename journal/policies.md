# Policies, privileges on columns, and `SET ROLE`

**The problem.** A team of 1,500 needed a superuser for every joiner, a grant after every build of a
table, and a view for every group that may see only some rows or columns. Whatever hides rows must
hold on every way to a table: both write paths, views, functions, kept plans, cached results, errors
and `AS OF`. Nothing here was timed, and the options that were not chosen were not built.

## Reading

1. Filter in the workers' scans. Every cache of results would then have to know the role, and a
   policy could have no subquery.
2. Bind the table as a view under [the barrier](views-that-hide-rows.md).

The second was chosen. The condition is part of the plan, and results are cached by their plans.
The price is that a bound user's statements leave the keyed path, and that a policy which calls
`current_user` is planned for each statement.

A column that may not be read is marked in the binder's scope, and fails wherever a name, a star or
a whole row reaches it. Looking at the optimized plan instead would have made a refusal depend on
which columns the optimizer had pruned.

## Changing

A change is lowered to a query that selects the whole old row, which its user may not do. So it
reads a target that has each column twice: a hidden copy for the lowering, and a marked one for the
user. The tests of `WITH CHECK` wrap a column, as constraints do, and come before those.

- A hidden row must still conflict in an upsert. The user's `SET` finds only nulls in it, so a cast
  there cannot quote it before the policy's error is raised.
- An error's detail names a row by its key, or by all of it. Such a statement's errors have none.
- **What failed.** A `MERGE` with one arm had no column for the arm's number, and the test of the
  old row hung on that column. So it deleted a row that its user could only read. The comparison
  with PostgreSQL in `tests/sql/policies.slt` found it.

## The past

A policy may hide a row by a mark that was set later, so a bound user cannot choose a time. The end
of a table's row-level security, and a role's `BYPASSRLS`, are dated as grants are. Under `SET
ROLE`, the membership's date counts too.

## `SET ROLE`

The role is a variable, so rollbacks, `SET LOCAL`, `set_config` and a login's options need nothing
of their own. Each statement checks it against its catalog. Plans were already kept by role.

## What the review found

Somebody who wrote none of this sent about 250 statements as an ordinary user, and random changes
under random policies, here and to PostgreSQL 15. Kept plans and cached sums were tried by three
users in turn, under six kinds of policy, and showed nothing. These are fixed, each with a test:

| how | what it gave |
| --- | --- |
| An upsert's source named the guarded target, by the schema `""`. An empty name was thought to have no spelling. | every row |
| `ON CONFLICT` named a key that its user may not read. | which row has a guessed value |
| `forbid_optional_rules` kept a view's denied column in the plan. | a value, if computing it fails |
| A table that was restored alone lost its row-level security. Found by reading. | every row, to `pg_read_all_data` |
| `FOR UPDATE` applied the policies for `UPDATE` in subqueries too. Found by reading. | too few rows |
| Whether a change reads its table was guessed from names. It is now bound once with every column denied. | too few rows changed |
| The guarded target did not answer to its schema's name, as SQLAlchemy writes it. | `42P01` |

## Smaller choices

- Default privileges are stored as the rights of an object that is yet to be made. So `GRANT`, `DROP
  ROLE` and `DROP OWNED` treat them like any others.
- The new predefined groups are in `pg_roles` only once they are used, so that an upgrade leaves
  that list as it was.
- An exported snapshot is named by a secret. Its timestamp would have let anybody read the past,
  with the privileges of that time.
