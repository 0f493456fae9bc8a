# An object hid the folder of the same name

**How it showed.** `COPY .. FROM 's3://lake/sales/'` loaded the object `sales`, and nothing under
`sales/`.

**Cause.** A location dropped its last slash, and the object was tried first.

**Fix.** A name that ends in a slash is a folder's, and such a pattern matches folders. An empty
object, which some tools make to stand for a folder, gives way to the files under its name. A
partition such as `_day=1` is no longer skipped as hidden.

**Test.** `a_name_that_ends_in_a_slash_is_a_folders`. The tests' store is built on folders, and had
no such pair.

**Cost.** None.
