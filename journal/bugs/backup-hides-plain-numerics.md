# Other tools could not read a plain `numeric` in a full backup

**Found by** an independent study of the operator's tools, by a model.

**How it showed.** A `numeric` without a precision was a column of bytes in the backup's Parquet
files.

**Cause.** The files had each column's stored form, and the test that reads them had only
`numeric(12,2)`.

**Fix.** It is written as text, as in an export. A restore parses it, unless the backup is from
before format 10.

**Test.** `a_plain_numeric_is_saved_as_text_and_comes_back_with_its_scale`.

**Cost.** Each such value is printed and parsed once. Not measured.
