# An export, a long path or a grown manifest killed a gateway

**How it showed.** Each of these took a gateway past three times its memory:

- `COPY .. TO` a file, of a `char(5000000)` or with a long text for `NULL`;
- `COPY` from or to a path of 100,000 folders. With 1,500 it only went on after its timeout;
- a restore whose manifest had been extended with gigabytes of zeros.

Also, a Parquet text that ended in the middle of a character got `XX000`, and a NaN for a
`numeric(p, s)` got an error that did not name its file.

**Cause.** The thread that writes an export had no budget. A missing path was sought in each of its
folders, with a copy of the name for each. The manifest was read whole before it was parsed. In the
encoding `DELTA_LENGTH_BYTE_ARRAY`, the library checks a page's texts only together.

**Fix.** An export has a budget, and encodes few rows at a time if they may grow. A location has at
most 4,096 bytes and 128 slashes. The manifest is parsed as it is read. We check every text.

**Test.** `an_export_keeps_to_the_memory_however_its_rows_grow`,
`a_file_that_lies_in_thousands_of_folders_is_not_sought`,
`a_manifest_that_has_grown_huge_is_not_read_whole`, and `half-characters` in
`make_hostile_files.py`. The last was found by changing each byte of small files in each encoding.

**Cost.** Loads and restores go over their texts once more. An export can get `53200`.

**A flaw in the fix.** The budget also counted the Parquet library's buffers, so small workers
refused to export the largest rows that they store. Those buffers are now left out, and a row group
ends early when memory is short. Large parts take turns, and only a row that no table could hold
asks for room. `the_largest_rows_are_exported_from_small_workers` shows it.

## Several exports at once

**How it showed.** With those buffers left out, four exports at once of rows of 8 MB took a worker
of 128 MiB to 1.4 times its setting, and eight to 1.5. Their scans filled it, and the library then
made about five copies of a row. Exports as text could pass the limit too, by less.

**Rejected.** The best early attempt read one batch ahead in place of two, and reserved those copies
whenever the node was writing another export. One that was refused waited and was run again. That
lowered the usual peak to 1.1 times, but 4 of 20 runs still passed 1.25, and one reached 1.4. It
also gave a new `53200` to an export to a single file, which cannot be run again, so it was not
kept. The likely remainder is that each scan decodes a row between two checkpoints without asking
first. Only looking at the free memory did worse, as did sparing the oldest export.

**Fix.** A large batch has its turn from before it is read until it is written, in any format. Eight
exports now peak at [under 90 MiB](../resources.md#memory), and end sooner.

**Test.** `the_largest_rows_are_exported_from_small_workers` had one export, and now has eight.

**Cost.** On a node of under 256 MiB every export's first batch takes a turn, since its size is not
known. If its rows are slow to come, the next export waits for 2 s or more, and at most 30.
