# A write that outlived a worker lost or repeated rows with a null distribution value

**How it showed.** `INSERT .. SELECT` or `MERGE` into a table with no primary key took its
distribution column from the padded side of an outer join. A worker died meanwhile. The statement
answered `INSERT 0 320000`, and the table had 312,484 rows. The death of another worker left rows
twice.

**Cause.** A lost task is undone and redone on its own slices alone, if every task writes only to
the slices that it reads. `writes_in_place` believed that of a column which holds either the task's
key or null, because a key is never null. But the hidden key of a table with no primary key includes
its distribution columns, which may be null. So every task also wrote to the slice of null.

**Fix.** `TableShape::is_never_null` says which columns refuse nulls, and `writes_in_place` asks it.
The other users of a table's key were read. Only [the ranged
join](join-in-a-write-drops-null-keys.md) had the same belief.

**Test.** `a_padded_column_is_written_in_place_only_if_its_table_refuses_nulls`, in `placement.rs`.

**Cost.** Such a write is shuffled to its slices, or is redone as a whole after a loss. A shape does
not say whether its key is hidden, so a declared key of the distribution columns and then one column
stored as bytes is treated alike. Not measured. No format changes.
