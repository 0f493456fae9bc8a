# In one `ALTER TABLE`, a later `USING` saw what an earlier one had changed

**How it showed.** `ALTER price TYPE int USING price * 100, ALTER total TYPE int USING total * price
* 100` stored 37500 where PostgreSQL stores 375. Swapping two columns overwrote one of them. `ADD
COLUMN IF NOT EXISTS b .., DROP COLUMN b` left no column.

**Cause.** The parts ran in the order in which they were written, and each change of type copied the
table.

**Fix.** The parts run in PostgreSQL's passes: drops, types, new columns, and then constraints and
defaults. All changes of type share one copy, whose every `USING` reads the row as it was before the
statement.

**Test.** `tests/sql/alterations_together.slt`. No earlier test had two parts that depended on each
other.

**Cost.** As in PostgreSQL, a statement cannot now drop the default or the `NOT NULL` of a column
that it adds. It can still change that column's type, which PostgreSQL refuses.
