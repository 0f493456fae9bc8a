# UNIQUE and foreign keys without a global index

**The problem.** ORMs and migration tools declare `serial`, `UNIQUE` and `REFERENCES` unasked, and
each was refused. Two rows that clash may lie on any two workers.

**Options.**

1. *Accept and ignore them,* as some warehouses do. That stores wrong data in silence.
2. *A hidden table for each constraint, distributed by its columns.* A check is one keyed write, and
   a clash waits and then gives `23505`. But both write paths, `COPY`, `ALTER TABLE` and restore
   would each have to keep it in step. Not built.
3. *Write, and then look for a violation with an ordinary query.* Chosen. Transactions are
   serializable, so the check at commit already fails one of two that would break a constraint only
   together. Nothing below the gateway knows of constraints.

It costs a query to every worker for each statement, narrowed to the values written if the statement
names its rows by key. That suits dimension tables, and not the feed.

**Checked** by nine pairs of rival statements in each order, on two gateways
(`tests/system/constraints.rs`). Twelve clients also sent twenty kinds of random change over eight
values, for a minute, while another looked for violations 4,700 times and found none. That run was
nearly all waiting: only 330 transactions committed.

**What review found.**

- Two bulk writers each wrote and then wanted to read the whole table, which always deadlocked. A
  bulk writer now locks the table first.
- After a bulk `DELETE`, a cascade removes every row that has no parent. Under a deferred key that
  could include a row whose parent was yet to be inserted. That combination got `0A000`, until
  actions stopped looking for orphans (below).

## Actions need the old keys

**The problem.** With parents 1 and 2 and a child of 2, `UPDATE parent SET id = id + 1` passed
`ON UPDATE RESTRICT`. Every action was carried out by looking for orphans afterwards, and row 1 had
taken row 2's place. Only `NO ACTION` is a question about the final state. The same cause let a
statement that deleted and reinserted a key pass `ON DELETE RESTRICT` and skip `ON DELETE CASCADE`.
The tests had moved one key at a time.

**Options.** Refusing such statements would have been a fourth `0A000` with this one cause. Instead
a statement now keeps the old and new values of its referenced columns, as PostgreSQL's triggers do,
and each action is a join with that *transition table*. A keyed statement has the rows at hand. A
bulk one stages its rows, as it already did for `RETURNING`, but only if some foreign key has an
action for what it does. That removed the three refusals: `ON UPDATE CASCADE` of many rows, a
cascade under a deferred key, and a `MERGE` that both deletes and changes keys. The cost of staging
was not measured.

## `ON CONFLICT` among the proposed rows

The lowered `INSERT` arm listed the hidden row id as a value, so `ON CONFLICT` failed on any table
without a primary key. No test had one with `UNIQUE`. Trying related cases against PostgreSQL found:

- With two unique indexes, duplicates were removed under one and then under the other. Of `(1, 'a'),
  (2, 'a'), (2, 'b')` that kept only the first, where PostgreSQL also inserts the third. The exact
  answer is sequential. Computing it in one place would limit a load to one node's memory, so the
  query runs a fixed number of rounds of window functions, and refuses a chain that is still
  undecided.
- The arbiters were joined by `OR`, which compares every pair of rows: 20,000 rows into 20,000 took
  2.7 s. Each now has a join of its own.
- Nothing said which of two equal rows came first, and `1.0` and `1.00` were not taken as equal.
