# Procedures, and locks for jobs

**The problem.** A scheduler's night calls procedures, and takes an advisory lock so that no job
runs twice. Both got `0A000`.

## Running a body

1. *PostgreSQL's own parser of PL/pgSQL, through `pg_query`.* It needs `libclang` to build, and
   gives only a tree. Not tried.
2. *Write each variable's value into the text of its statement.* Every run would be parsed and
   planned anew, and a value could be read as syntax. Not built.
3. *A small grammar of our own, whose SQL runs as the session's statements with the variables as
   parameters.* Chosen. Privileges, budgets, plan reuse and the paths by key all apply unchanged.

Only the binder knows whether a name is a column's, so the parser marks the names that could be
variables and leaves them as they are. Replacing them beforehand would turn an ambiguous name into a
silent wrong answer.

`WHEN others` does not catch a conflict. Under optimistic isolation those are common, and a handler
that logs an error and goes on would skip work that had no fault.

## Advisory locks

1. *Row locks on a hidden table.* They end with a transaction, and a job's lock must outlive its
   commits. Not built.
2. *A new kind of state at the council.* It would need its own messages, snapshots and expiry. Not
   built.
3. *An entry of the catalog for each lock.* Chosen. The council already orders those, gateways
   already follow them, and the rule for a dead gateway's transactions ends its locks too. The price
   is a commit at the council for each lock and unlock.

## Measured

With two workers, in a build for tests, on a machine that was overloaded by other work. PostgreSQL
15 had no copy and no `fsync`. Each is the median of three runs, in microseconds for one round of a
loop:

| | Understudy | PostgreSQL |
| --- | --- | --- |
| `s := s + i` | 5 | under 1 |
| a row of `FOR .. IN SELECT`, with that assignment | 7 | under 1 |
| `CALL` of an empty procedure | 62 | 1 |
| `SELECT .. INTO` by key | 155 | 5 |
| `UPDATE` by key | 420 | 12 |
| the same in a block with `EXCEPTION` | 860 | 12 |
| the same with `COMMIT` | 4,100 | 17 |
| an advisory lock and its unlock, from a client | 11,400 | 119 |

**What failed.** For half a second after a silent gateway came back, the locks that it took were
void to the others. It now takes none until the council has heard from it.
