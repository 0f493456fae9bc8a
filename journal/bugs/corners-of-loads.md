# A load takes a folder that was put aside, and rounds a whole double

**Found by** an independent review of loads, by a model. Both are open, and no fix has been tried.

**The folder.** `COPY .. FROM 'in/*'` loads both `may.csv` and the folder `may.csv.old`, where
`1edc6bb1` loaded only the file. `is_named_like_data` accepts any of a name's extensions. The last
one, after any of compression, should decide.

**The double.** A Parquet `DOUBLE` of 1234567890123456 becomes 1234567890123460 in a `numeric`,
since the cast keeps 15 digits, as an assignment does. Keeping all would turn the sum of 0.1 and 0.2
into 0.30000000000000004, so a fix should be only for whole numbers.

**Test.** `tests/open_bugs/test_corners_of_loads.py`.
