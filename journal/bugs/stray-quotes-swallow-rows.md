# Two inch marks in a CSV file swallowed the rows between them

**How it showed.** With `pizza 12" thin` on some lines, 900,000 rows were loaded as 100,100. On one
line, `12" x 14"` lost both marks.

**Cause.** As in PostgreSQL, a quote could open anywhere in a field.

**Fix.** Only quotes around a whole value may enclose a line end. Others that do so fail the load,
even with `ON_ERROR ignore`. Quotes within a value that does not begin with one are kept, unless
they enclose a delimiter. Taking every such quote literally would load the first file too, but the
splitter could then no longer find line ends by counting quotes, and `x"y,"z` would change its
meaning.

**Test.** `stray_quotes_swallow_nothing`. The earlier tests took PostgreSQL as their judge, and it
has the same fault.

**Cost.** The checks took about 4% more processor time in a debug load with two quoted fields
a row. So a field with no escape in its quotes now skips them, and is no longer copied.
