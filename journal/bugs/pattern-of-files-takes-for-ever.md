# A pattern with many stars could not be matched, or stopped

**How it showed.** A `COPY` from `*a*a*a..b/c.csv`, beside a folder with a long name, kept a thread
of its gateway at work after its timeout. The time is exponential in the stars.

**Cause.** The library gives up early when a star reaches the end of the text, but not when it
reaches a slash.

**Fix.** Each component of a pattern is matched against one name, and `**` by dynamic programming.

**Test.** `a_pattern_with_many_stars_is_matched_at_once` in `crates/files/src/store/tests.rs`.

**Cost.** A slash within brackets is now an error.
