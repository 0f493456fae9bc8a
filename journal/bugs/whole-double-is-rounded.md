# A load rounds a whole double

**Found by** an independent review of loads, by a model.

**How it shows.** A Parquet `DOUBLE` of 1234567890123456 becomes 1234567890123460 in a `numeric`.
pandas saves integers as doubles if one of them is null. A `bigint` gets every digit.

**Cause.** The cast keeps 15 digits, as an assignment does in PostgreSQL.

**It is open, and no fix has been tried.** Keeping all digits would turn the sum of 0.1 and 0.2 into
0.30000000000000004, so a fix should be only for whole numbers.

**Test.** `tests/open_bugs/test_corners_of_loads.py`.
