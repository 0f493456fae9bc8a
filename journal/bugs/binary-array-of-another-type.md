# A binary array's element type and lower bound were ignored

**How it showed.** The `real[]` `{1}`, bound or copied into an `int[]`, was stored as
`{1065353216}`. `[5:5]={1}` became `{1}`.

**Cause.** The decoder skipped both fields of the header.

**Fix.** Another element type gives `42804`. Another lower bound gives `0A000`, as its text form
does.

**Test.** `a_binary_array_of_another_type_or_with_other_bounds_is_refused`.

**Cost.** None.
