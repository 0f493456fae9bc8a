# UNIQUE and foreign keys without a global index

**The problem.** ORMs and migration tools declare `serial`, `UNIQUE` and `REFERENCES` unasked, and each was refused. Two rows that
clash may lie on any two workers.

**Options.**

1. *Accept and ignore them,* as some warehouses do. That stores wrong data in silence.
2. *A hidden table for each constraint, distributed by its columns.* A check is one keyed write, and a clash waits and then gives `23505`. But both
   write paths, `COPY`, `ALTER TABLE` and restore would each have to keep it in step. Not built.
3. *Write, and then look for a violation with an ordinary query.* Chosen. Transactions are serializable, so the check at commit already fails one of
   two that would break a constraint only together. Nothing below the gateway knows of constraints.

It costs a query to every worker for each statement, narrowed to the values written if the statement is keyed. That suits dimensions, and not the feed.

**Checked** by nine pairs of rival statements in each order, on two gateways (`tests/system/constraints.rs`). Twelve clients also sent twenty kinds of
random change over eight values, for a minute, while another looked for violations 4,700 times and found none. That run was nearly all waiting:
only 330 transactions committed.

**What review found.**

- Two bulk writers each wrote and then wanted to read the whole table, which always deadlocked. A bulk writer now locks the table first.
- After a bulk `DELETE`, a cascade removes every row that has no parent. Under a deferred key that could include a row whose parent was yet to be
  inserted. That combination now gets `0A000`.
