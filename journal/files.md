# How are files loaded and exported?

**The problem.** Rows could come in only through `COPY FROM STDIN`, as text, through one gateway. A
warehouse is loaded from Parquet files in a folder or an object store, and at 3,200 workers no
gateway can carry those bytes. Files also give SQL its first way to touch the server's disk.

## A load is a job, and an export is a query

DataFusion can scan Parquet and CSV, so a load could have been `INSERT .. SELECT` from a file scan.
That was rejected without being built. Its CSV is not PostgreSQL's, so one file would load
differently from the client and from the server. And a plan loses which line a row came from, and
fails whole batches, so it could neither name a bad row nor skip one.

So the gateway lists the files, cuts them into ranges of bytes without opening any, and sends those
to workers as tasks. A task uses the decoder of `COPY FROM STDIN` and the usual bulk writer. A batch
that fails a cast or a check is halved until the bad row is alone, so good data pays nothing.

A lost worker has sent an unknown part of its rows, and bulk writes are undone only by statement
number. So tasks go in rounds, each with a number of its own, and a death costs one round.

An export needs the whole query engine, so it is one more operator at the top of a plan. It writes
under hidden names, and the gateway moves into place the files of the attempt that succeeded. The
[backup](backup.md) avoided such an operator so that no plan could write files. Now one can, but
only at a `Location`, which a statement gets from one function that checks the role and the prefix.

## Keeping inside `file_locations`

`object_store` reaches S3. Its local file system follows symbolic links wherever they lead, and
checking a path before opening it leaves time to swap a folder for a link. So local files are ours:
a path is opened with `O_PATH`, the kernel is asked where that descriptor is, and the file is then
reached only through it. Names are never decoded, and prefixes are compared by whole components.

Credentials come only from each node's environment. With none in any statement, there is nothing to
redact from logs, plans or `pg_stat_activity`. A store's error may quote the key that signed the
request, so only its code is passed on. The price is one identity for the whole system.

The crate uses a later version of `object_store` than DataFusion does. That keeps the S3 client out
of DataFusion's dependencies, and costs a second, small copy in the program.

## Speed

The aim was at most twice DuckDB's time on the same cores. `scripts/compare-loads` loaded 10 million
rows of eight columns three times with each, alternately, and checked the sums. Both had the same
eight cores. Understudy was a release build with `995c9a7`, with four workers.
The machine's load average was 400 to 1,600 from other work, so the processor times mean more than
the waits.

| table | `worker_memory` | seconds | processor seconds | DuckDB's seconds | its processor seconds |
| --- | --- | --- | --- | --- | --- |
| with a primary key | 1 GiB | 2.8 to 3.4 | 14.2 to 15.8 | 9.0 to 12.5 | 14.5 to 19.0 |
| with a primary key | 8 GiB | 3.5 to 5.9 | 8.7 to 9.6 | 22 to 34 | 13.2 to 17.2 |
| without | 1 GiB | 3.2 to 3.8 | 16.7 to 23.2 | 0.7 to 1.2 | 2.5 to 3.1 |
| without | 8 GiB | 3.2 to 4.1 | 9.6 to 16.1 | 1.0 to 2.5 | 2.4 to 2.7 |

**The aim is met with a key, and missed without one**, by about three times on the clock and four to
seven in processor time. DuckDB builds no index for such a table, while ours has a hidden key, and
every row is still hashed, sent, indexed and stored twice. The threads that read and decode files
took 2% of the processor time. Compaction's threads took a third at 1 GiB, where a writer's buffer
is small and so are its segments. With that setting the largest node peaked at 1,038 MiB over the
six loads and their checks. In another run about 68 MiB of a worker was the program's own pages.

The profile showed two costs of the hidden key. Each batch of row ids had its own random start, so
every segment spanned all ids and every write probed them all. A process now draws one start. That
is in the table, but the noise hid what it gained. And binary keys went through a `Value` for each
row, and a dictionary that could never help. That was mended afterwards, and has not been timed.

**What is given up.** A compressed text file, or one in an object store, has one reader. A duplicate
key fails the load even with a table of rejects, because a slice finds it long after its line has
been forgotten. `ON_ERROR` is only for files. Only SeaweedFS has stood in for S3.

## Which untidy files are loaded, and which refused

PostgreSQL was the only judge of text and CSV, and it misreads some ordinary files in silence. Two
small grocery files were saved in 117 ways and loaded with `HEADER` at `c70c74a5`. Nine gave other
rows with no error. The rule now is to load a file if it has only one sensible meaning, to refuse it
if it contradicts the statement, and otherwise to do as PostgreSQL does.

| file | options | choice |
| --- | --- | --- |
| a header in another order | match by name; refuse | Refuse. Matching by name would make one statement load other columns than in PostgreSQL. |
| a title above the header (3 of the nine) | skip it; refuse | Refuse, since only the owner knows that the lines are not data. |
| spaces after commas, a row of commas, a row of totals (5) | trim or skip; load | Load. Each is also what an export of real values looks like. |
| an empty line | a row; skip it | Skip it, unless there is one column, where it is how a null or an empty text is written. |
| a lone CR | always a line end; by the first line | By the first line. Otherwise a stray CR would split a row of one column in silence. |
| UTF-16 from a client | decode it; refuse | Refuse. psql drops most of it, and what is left can decode as a header. |

Text is converted to UTF-8 before it is cut into blocks, by `encoding_rs`, so nothing later knows of
encodings, and UTF-8 itself is not touched. The price is that each reader of a shared file converts
all that comes before its own range.
