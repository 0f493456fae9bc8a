# Why we bind SQL ourselves, and not with DataFusion's SQL planner

*This entry was written after the fact, from the code, the history and DataFusion's source. The two
binders were never compared by measurement.*

**The problem.** A binder turns a syntax tree into a logical plan: it resolves names, assigns types
and chooses among overloaded functions. Understudy must give PostgreSQL's answer or refuse the
statement. It may not give a different answer, or ignore a clause.

**What was known beforehand.** Trial programs on DataFusion 55 had shown three things.

- `DELETE .. WHERE k IN (SELECT ..)` deleted every row, because a table provider is never shown a
  subquery's condition.
- `UPDATE .. FROM`, `DELETE .. USING`, `ON CONFLICT` and `RETURNING` did not plan.
- `FOR UPDATE` was silently ignored. In `datafusion-sql` 55.3, `query.rs` still discards the clause.

The starting design therefore planned only writes itself, and left queries to DataFusion. The first
planner to be committed (`1172f9e`) already bound queries too. Its module comment gives the reason:
DataFusion's types are Arrow's, which cannot express an untyped literal, `char(3)` or an
unconstrained `numeric`.

| option | why not, or why |
| --- | --- |
| Use DataFusion's planner, and list the differences | It is the least code. But a client would get other types and other digits than from PostgreSQL, with no error. |
| Use it with its hooks, and rewrite the tree before it and the plan after it | PostgreSQL chooses an operator by the SQL types of its operands. Once `char(3)` and `text` are the same Arrow type, a later pass cannot make that choice without inferring the types again. Each ignored clause would also have to be found and refused by hand, at each release. |
| **Bind queries ourselves, and give DataFusion a fully typed plan** | Every expression has its PostgreSQL type from the leaves up, and anything that the binder does not understand is refused. |

`sqlparser` still parses queries, and DataFusion still optimizes and executes them.

**What it gave.** [All 99 TPC-DS and 22 TPC-H queries](standard-queries.md) were right at their
first run. [999,744 random statements](differential-fuzzer.md) on one version showed nine
differences from PostgreSQL, of which one was clearly ours. The same binder types the [keyed
path](two-write-paths.md), so a statement means the same with or without a plan.

**What it costs.** At `c684326` the binder was 8,070 lines. Its mistakes are our own: it
[copied subplans that must be computed once](computing-once.md), for example. It also rules out
libraries that plug into DataFusion's planner, such as
[`datafusion-pg-catalog`](system-catalogs.md).

**Would the library do as well?** Not while PostgreSQL's types and answers are required.
