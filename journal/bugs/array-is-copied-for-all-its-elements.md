# An array of 10,000 elements got `53200` beside its own subscripts

**Found by** an independent review of queries, by a model.

**How it showed.** On a table of one row, `SELECT sum(a[i]) FROM d, generate_series(1,
cardinality(a)) i` needed 382 MiB, although the array has 40 kB. So did `unnest(a)` beside any other
use of `a`.

**Cause.** `unnest` copies a row's other columns for each element, and does one whole row in a step.
Its input could be cut only between rows, so memory grew as the square of the length. Earlier tests
had long arrays that were not used again, or many short ones.

**Fix.** The input is halved until its copies take at most 4 MiB: by rows, and then by elements. One
row becomes several, each with a run of the elements. Arrays that are unnested side by side are cut
at the same places. An array that is carried is first copied out of its batch, since Arrow would
make room for all of that batch's elements in each copy.

**Test.** `a_long_array_is_copied_for_a_few_of_its_elements_at_a_time`.

**Cost.** The time is still quadratic, since each element gets its copy: 1.6 GB are copied for
20,000 integers. Rows that carry over 500 bytes of arrays are unnested in smaller batches.

**A flaw in that fix.** An array of a million elements, which had been refused at once, was now
copied a million times, and `a_greedy_statement_is_refused` did not end. A row whose copies would
pass 16 GiB, as those of 65,000 integers do, is therefore not divided, and gets `53200` as before.
To answer it, the elements would have to share one array.
