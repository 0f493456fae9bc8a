# The query tests ran out of file descriptors now and then

**How it showed.** One run of the whole suite failed in the query crate, for lack of descriptors.

**Cause.** All nodes of all those tests share one process. Eight systems could run at once, whatever
their size, and connections grow with the square of the workers. The six tests of long queries
together needed about as many descriptors as the limit of 20,000 allows.

**Fix.** A system of 16 workers or more takes three of the eight turns. No test's workload, timing
or assertion changed.

**Test.** None. The peak was measured, and is now 12,500.

**Cost.** Those tests wait for each other.
