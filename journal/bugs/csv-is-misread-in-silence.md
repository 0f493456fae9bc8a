# Five kinds of CSV file were misread in silence

**Found by** an independent review of loads and exports, by a model.

**How it showed.** A stray CR in the first line split rows. A header in another order below a title
was loaded as a row. With `HEADER`, an empty first line cost the first row. Quotes within a quoted
value vanished. A tar archive was read as text. And a header with one misplaced name got no notice.

**Cause.** An LF after a CR passed for an empty line. Only the table's order of names was sought, in
16 rows. The first line that was not empty was taken for the header unread. A field went on after
its closing quote. The signature of tar lies at byte 257.

**Fix.** Each of the five gets an error that names its cause, and the misplaced name a warning. The
same change recognizes `pzstd`, and lets `ON_ERROR ignore` skip a value that gets `0A000`, such as
`NaN` for a `numeric(p, s)`.

**Test.** `text_that_could_be_misread_is_refused`.

**Cost.** `"Big" pizza`, which PostgreSQL loads without its quotes, is now a bad row.

**Rejected.** Taking an empty first line for the header, as PostgreSQL does, would load the real
header below it as a row.
