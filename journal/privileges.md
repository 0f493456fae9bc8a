# Where privileges are checked

**The problem.** There are many ways to a table (keyed and bulk statements, views, `COPY`,
`EXPLAIN`, cursors, prepared and cached plans), a revoked privilege must stop them all on every
gateway, and the keyed path has no time to spare.

**Options.**

1. Keep in each plan a list of what it needs, and test it at each run. Every run decodes roles and
   follows memberships, or needs a cache of its own with its own way of going stale.
2. Check when a name is resolved, and let the entries that the check read join the plan's
   dependencies. Plans are already kept for each user, and already compared with the transaction's
   catalog before each run.

**Decision.** The second. A `REVOKE` changes an entry, the plan is no longer valid, and planning it
again is refused. A writer that is still open relied on that entry, so it gets `40001` at commit. An
open reader is [stopped at its next statement](#an-old-snapshot).

**Measured.** A prepared `SELECT` by key, one connection each, side by side for 4 s, three times, on
a development build and a heavily loaded machine: 1.43, 1.46 and 1.36 ms for the administrator, who
is not checked; 1.40, 1.43 and 1.39 ms for a user with the grant through a role. Any cost is below
that noise.

**Smaller choices.**

- The administrator is not in the catalog. Otherwise a forgotten password or a restore could lock
  the operator out, and the console would need the council just when it is down.
- Owners, grants and sessions refer to a role by oid, so a new role inherits nothing from a dropped
  one of the same name.
- A change that reads its table needs `SELECT`, even `DELETE FROM t`. PostgreSQL asks only if a
  column is mentioned, but our two write paths would each have had to get that right.

## An old snapshot

At first a transaction had the privileges of its snapshot, so
[a revoked one lasted](bugs/snapshot-keeps-revoked-privileges.md) while anybody kept that open. Only
the last of these options was built.

1. Give `40001` when any entry that a check read has changed since. Then every `GRANT` on a table
   would fail its readers, and dbt grants after each build.
2. Go by the newest catalog alone, as PostgreSQL does. Then a new grant would open the rows that an
   old snapshot has, which `AS OF` [takes care not to do](bugs/grant-opens-the-past.md).
3. Allow what both allow. The comparison is of what a role holds, and not of the grants, so a
   privilege may move from a user to its group under a running transaction.

- A dropped table has no rights in the newest catalog, and yet its readers must go on. So a
  transaction follows the commits since its snapshot, and skips those that drop the object. A
  revocation just before the drop therefore counts.
- A newer policy may name a column that the snapshot lacks, so it cannot be applied. If it may allow
  less, the statement gets `40001`.
- A gateway hears of commits a moment late. So a statement first asks the council for a timestamp.
  That would be a round trip for each row of a batch of inserts, so a change that returns no rows
  does without, and its commit is checked instead. By the code, a gateway that is behind could then
  copy a revoked table into a temporary one, though 400 tries and one pause did not show it. So a
  bulk change asks once it has been planned.

## A review as an attacker

Every statement, function and system table was read with the question of what a user without grants
gains from it. `tests/system/break_in.rs` keeps the cases. The two largest have their own entries:
[pasted SQL](stored-sql.md) and [views that hide rows](views-that-hide-rows.md).

| found | now |
| --- | --- |
| a refresh ran as its caller, so an owner could have an administrator run `setval` or `set_config` | it runs as the owner, with settings of its own |
| a sequence named by oid could be another session's temporary one | every use of a relation checks whose it is |
| an error from a cascade, or from the check after it, quoted rows of a table that the user could not read | the detail is left out |
| a table's former owner kept its sequences, and an administrator's `ADD .. serial` made one that the owner could not alter | sequences follow their table |
| `GRANT .. ON ALL TABLES` included sequences, and `REFERENCES` could be granted but was ignored | as in PostgreSQL, with `GRANT ON SEQUENCE` |
| an object could be given to a role without `CREATE` on its schema, and altered without `USAGE` | both are needed |
| anybody could `ANALYZE` any table | it needs `SELECT` |
| a table named by digits could stand in for the relation with that oid | the number comes first |

Nothing was found in the plan cache, whose key has the role's oid; in `pg_stat_activity` and the
`understudy` tables, which show a statement's text only to those who act for its user; in `COMMENT`;
or in settings, none of which changes the user.

**Left as in PostgreSQL.** A foreign key tells whoever may insert a child whether a parent exists. A
default, check or view runs its functions as whoever uses it, so an administrator should not write
to a stranger's table. Definitions, comments and estimated sizes are public.
