# A file that was replaced during its load was mixed with its successor

**How it showed.** If both versions had one size, the load succeeded with about half its rows from
each.

**Cause.** Each piece of a file opens it anew, and compared only its size.

**Fix.** The listing notes each file's time of modification, or its tag in an object store. Each
piece compares that before and after it reads, and a difference gives `58030`.

**Test.** `a_file_that_has_changed_but_kept_its_size_is_not_taken_for_the_one_that_was_found`.

**Cost.** If a path is not shared but copied to every machine, the copies must keep the time of
modification.
