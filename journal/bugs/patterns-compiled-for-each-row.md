# A regular expression that varied by row was compiled for every row

**How it showed.** `FROM product JOIN rule ON name ~* pattern` took 25 s for 40,000 products and 3
rules.

**Cause.** Each thread kept only the pattern that it had compiled last.

**Fix.** A batch keeps up to 128 patterns, or 4 MB of them, and a thread keeps one between batches.
The join takes 0.09 s, in a build for debugging.

**Test.** `a_batch_keeps_its_first_patterns_and_leaves_one`, and `tests/sql/varying_patterns.slt`.
