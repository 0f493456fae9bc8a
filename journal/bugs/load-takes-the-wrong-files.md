# A load passed over files that it should take, and took others

**Found by** independent reviews of loads and of upgrades, by models.

**How it showed.** `sales/*.parquet` skipped Spark's folder `february.parquet/`.
`_rejected_day=1.csv` and `_attempt=1/` were loaded. `run[1]/` gave the files of `run1/`. A link
beside its folder loaded it twice. An export of no rows to a store did not load back. A lake's table
was not recognized if its log lay above the prefix in `file_locations`.

**Cause.** A pattern's last part matched only files. Any name with `_` and `=` counted as a
partition. A folder's name was never tried as it stood, links were not compared, every empty object
was taken for a folder, and nothing was sought above the prefix.

**Fix.** `store/choosing.rs` now has these rules. A pattern takes the folders that it matches. A
folder such as `_day=1` is a partition if the table has that column, or if nothing else lies beside
it. A folder that exists is taken literally. A link to a file that is listed anyway is left out,
unless it lies in another partition. Logs are sought up to the root.

**Test.** The last four tests in `crates/files/src/store/tests.rs`.

**Cost.** `in/*` now also loads the folders in `in/`. A load from a store makes a few more requests.

**Rejected.** Taking `_day=1` only if the table has the column would drop the rows of partitioned
CSV files, whose partitions give no column.

**A log that may not be listed** was not seen. The node now asks for the files that a log has under
fixed names, and knows the names that Iceberg and Hudi give their own. The test is
`a_table_in_a_lake_is_refused_although_its_log_may_not_be_listed`. It costs up to four requests for
each such folder above the load, and a plain folder of files with those names is refused there.

**A log that may not be read either** was taken for absent, and Delta Lake's files look like any
from Spark. Refusing at every denial would stop every load by a node whose credentials cover one
prefix. So the load is refused only if the files are Parquet with the names that Spark or delta-rs
give, and no `_SUCCESS` lies beside them or their partitions. Spark's plain writer leaves that mark,
and Delta Lake's does not. `PLAIN_FILES` overrides the doubt, but not a log that was seen. The test
is `files_from_spark_need_a_mark_or_the_users_word_if_a_log_may_not_be_read`. One partition of plain
Spark output needs the option if the credentials cover nothing more.

**What is left.** Under such credentials a table still passes if its writer names files otherwise,
or if it was converted in place and has kept its `_SUCCESS`. The files alone do not tell.

**What an independent review of the fix, by a model, found.** An empty marker or a link beside
`_day=1/` hid every partition. Those no longer count, and several such folders beside real files are
refused. And `in/*` had begun to load `in/done/`, which would double a job's rows. A folder that is
not named like a file or a partition is now refused instead.
A second review showed that `done.2024/` passed for a file's name, that an empty `part-0.csv` passed
for a marker, and that one key could be a partition in one folder and hidden in the next.
