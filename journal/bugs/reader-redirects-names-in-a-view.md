# A reader could redirect names in a view and in its functions

**How it showed.** With `understudy` first in the search path, a function that read `workers` read
the system table. A temporary table captured `'pay'::regclass`. Either made a view give the rows
that it hid.

**Cause.** Only the names of stored tables and functions were sought apart from the reader's path.
System tables, and names in strings, still went by it.

**Fix.** A body is bound in a scope with the view's own path and no temporary schema, so every kind
of name goes by it. So is the text of a view that is a `security_barrier`, or whose reader may not
read its tables.

**Test.** `a_views_reader_cannot_redirect_a_system_table_or_a_name_in_a_string` in `break_in.rs`.
The earlier test tried only tables and functions.

**Cost.** In such a view, a name in a string must be qualified unless it is in `public`, in the
view's schema, or in that of something which the view uses. PostgreSQL uses the reader's path.
