# An export that began like a byte-order mark did not load back

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** In `LATIN1`, a first value of `ï»¿name` came back as `name`, and the rest of the
file was read as UTF-8.

**Cause.** The mark was sought in the value before it was converted, and the signatures of archives
were not sought at all.

**Fix.** Each finished line is given to the loader's own tests. If one of them takes it for
something else, its first value is quoted or escaped.

**Test.** `an_export_that_begins_like_another_kind_of_file_loads_back`.

**Cost.** A few comparisons for each exported row. Not measured.
