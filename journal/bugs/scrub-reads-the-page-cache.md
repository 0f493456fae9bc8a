# The scrub did not see damage beneath the page cache

**Found.** The design admitted it.

**How it showed.** In a simulated disk, a bit that was flipped on the device and not in the cache
was never repaired. So the files that are read most were the least protected.

**Cause.** The scrub and `check` read through the cache. The simulated disk had always damaged both.

**Fix.** Both first tell the kernel to forget the file's pages. So does the scrub of the logs and
checkpoints.

**Test.** `so_is_damage_that_the_page_cache_hides`.

**Cost.** A cached file is read from the device once in each pass, and a query may wait for that.
`check` always reads the device. Not measured.
