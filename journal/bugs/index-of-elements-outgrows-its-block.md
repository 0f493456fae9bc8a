# A join on `= ANY` of long arrays got `53200`

**Found by** the model that wrote the join, which listed it as a known issue.

**How it showed.** Workers of 128 MiB refused a join to 6,000 arrays of 500 integers.

**Cause.** A block was sized for one entry of its index for each row, and got one for each element.

**Fix.** The elements are counted, and a batch that has too many for one block is cut.

**Test.** `a_join_on_the_elements_of_long_arrays_takes_them_in_blocks`. Earlier tests had short
arrays.

**Cost.** Such a join has more blocks, and reads its other side once for each.
