# Runtime filters: filtering a large scan by the keys of a join's small side

**The problem.** At TPC-H scale 10, the joins did little but discard rows that had already been
copied, grouped and shuffled. Q17 averaged the lines of 2 million parts, and used 2,044 of the
averages. Q18 joined three whole tables before it applied an `IN` that only 624 orders pass.

**Options.**

1. *DataFusion's dynamic filters.* They work only within one process, and our costly step is the
   shuffle between processes. Not tried.
2. *Longer lists of values in storage's filters.* Such a list is searched for each row, and becomes
   part of range locks and of the validation at commit. Not tried.
3. *A bitmap or Bloom filter, tested just above the scan.* Chosen. Where both sides of the join are
   in one task, the task builds the filter from the keys that it hashes. Otherwise the gateway
   builds it by prefetching the keys of the small side. That costs a round trip, but the large side
   is then planned for the rows that are really left.

Five other changes were made at the same time. The planner infers equalities from other equalities,
pushes `IN` down to its table, and prefers join orders that move no rows. Text is compared through
Arrow's string views, and `LIKE '%a%b%'` runs without a regular expression.

**Measured** as the workers' processor time for one warm run, in seconds, with 8 workers at
scale 10. The machine was overloaded by other work, so elapsed time meant nothing, and these figures
vary by about a fifth. The [elapsed times](benchmarks-before-c70c74a5.md#tpc-h) are from another
machine.

| | Q2 | Q7 | Q9 | Q10 | Q13 | Q16 | Q17 | Q18 | Q19 | Q20 | Q21 | geometric mean of 22 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 0.45 | 1.89 | 5.19 | 2.94 | 4.26 | 0.42 | 9.96 | 14.59 | 1.95 | 2.48 | 2.71 | 1.37 |
| runtime filters, inferred equalities, `IN` pushed down | 0.10 | 0.66 | 4.00 | 2.96 | 5.02 | 0.94 | 0.79 | 4.36 | 2.21 | 2.35 | 1.40 | 0.89 |
| and the rest, with several threads for a task | 0.17 | 0.47 | 4.08 | 1.57 | 3.41 | 1.05 | 0.68 | 4.29 | 0.98 | 0.32 | 1.61 | 0.80 |

Q16 rose because its grouping moved to the workers from the gateway, whose own time fell from 0.28 s
to 0.02 s. Several threads for a task save no processor time, and add a little. They are there
because 8 workers have 24 slices, and so had 24 threads for 32 cores; their gain was not measured
alone.

**What the segments give.** A copy of the eight tables, with its key indexes, takes 3.8 GB. Because
lines and orders are sorted by date, a range of dates is found from the blocks' zone maps, and its
rows are never copied. Writing `l_shipdate + 0` hides that from storage, and also costs an addition
for each row:

| processor seconds | Q3 | Q4 | Q5 | Q6 | Q7 | Q10 | Q14 | Q15 | Q20 | geometric mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| as written | 0.47 | 0.54 | 1.03 | 0.12 | 0.48 | 1.76 | 0.48 | 1.32 | 0.32 | 0.56 |
| dates hidden | 1.11 | 0.77 | 1.55 | 1.06 | 1.40 | 2.15 | 1.09 | 2.43 | 0.57 | 1.23 |

**What the cache gives.** The first run after a restart finds the files in the kernel's cache,
decodes their Parquet, and touches fresh memory:

| processor seconds | Q1 | Q3 | Q6 | Q13 | Q19 |
| --- | --- | --- | --- | --- | --- |
| first run | 9.6 | 1.9 | 0.56 | 5.8 | 19.8 |
| second run | 4.2 | 0.41 | 0.13 | 3.5 | 1.1 |

**What failed, and wrong guesses.**

- We first prefetched keys by running the whole small side. In Q5 and Q9 that ran a shuffle twice.
  The prefetch now runs only the smallest part of that side which has nearly the same keys, and
  nothing that needs an exchange.
- We first built the hash table on the side with fewer bytes. Q9 then hashed 15 million narrow
  orders instead of 3 million wide lines. The cost model now adds 64 bytes for each row.
- Tuning the filter's loop gained little. Four ways of writing it took 2.5 to 3.2 ns a row, where
  merely summing the column took 1.2.
- Three queries are still slow. Q1 reads 16 bytes for each decimal and each one-letter text, Q18
  groups 15 million orders that are not stored in order, and Q9 shuffles its lines twice.
