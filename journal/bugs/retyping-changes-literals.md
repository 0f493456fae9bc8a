# A change of type changed the meaning of checks and indexes

**Found by** an independent review of the operator's tools, by a model.

**How it showed.** After `char(1)` became `varchar`, a unique index `WHERE deleted = ' '` covered no
row, and duplicates were accepted. Checks and defaults changed in the same way.

**Cause.** The stored text was bound again, so a literal without a type took the column's new one.

**Fix.** Before the change, each literal that is read as the old type gets a cast to it, as it has
in PostgreSQL.

**Test.** `tests/sql/migrations_keep_meanings.slt`. Only dates and times had been tested, which
always get a cast.

**Cost.** A change after which the comparison has no operator gets `42883`, as in PostgreSQL.

**Rejected.** Casting every literal when it is stored would not mend the definitions that exist, and
they would no longer be shown as written.

**What an independent review of the fix, by a model, found.** A list of `IN` is converted to the
column's new type whatever its casts, so it now becomes an array, as in PostgreSQL. A cast before
`COLLATE` did not parse. And `text` that became a number had been left out.

**A list with more than plain literals** cannot become an array. The expression is now bound under
the old and the new types, and where the value sought turns from `char` to `varchar` it gets a cast
back. That would also trim it against a `text` column in the list, so such a change gets `0A000`.
