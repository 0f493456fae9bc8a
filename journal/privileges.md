# Where privileges are checked

**The problem.** There are many ways to a table (keyed and bulk statements, views, `COPY`, `EXPLAIN`, cursors, prepared and
cached plans), a revoked privilege must stop them all on every gateway, and the keyed path has no time to spare.

**Options.**

1. Keep in each plan a list of what it needs, and test it at each run. Every run decodes roles and follows memberships, or
   needs a cache of its own with its own way of going stale.
2. Check when a name is resolved, and let the entries that the check read join the plan's dependencies. Plans are already
   kept for each user, and already compared with the transaction's catalog before each run.

**Decision.** The second. A `REVOKE` changes an entry, the plan no longer holds, and planning it again is refused. A writer
that is still open relied on that entry, so it gets `40001` at commit. An open reader keeps what it had until it ends.

**Measured.** A prepared `SELECT` by key, one connection each, side by side for 4 s, three times, on a development build
and a heavily loaded machine: 1.43, 1.46 and 1.36 ms for the administrator, who is not checked; 1.40, 1.43 and 1.39 ms for a
user with the grant through a role. Any cost is below that noise.

**Smaller choices.**

- The administrator is not in the catalog. Otherwise a forgotten password or a restore could lock the operator out, and
  the console would need the council just when it is down.
- Owners, grants and sessions refer to a role by oid, so a new role inherits nothing from a dropped one of the same name.
- A change that reads its table needs `SELECT`, even `DELETE FROM t`. PostgreSQL asks only if a column is mentioned, but
  our two write paths would each have had to get that right.
