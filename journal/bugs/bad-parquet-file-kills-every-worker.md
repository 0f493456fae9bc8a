# One bad Parquet file killed every worker

**How it showed.** A file of 40 bytes that claimed 2^31 row groups, or one whose schema was nested
20,000 deep, ended the worker that read it. The load then gave it to each of the others. Other
damage got `XX000`.

**Cause.** The file went unchecked to the library, which allocates what a length claims, and follows
a schema by recursion. The same was true of a page's size, a dictionary's length, the counts in
delta encodings, fixed widths, runs of nulls in lists, and the Arrow schema in the footer.

**Fix.** We read the footer and each page header ourselves, and give the library a new encoding of
the fields that it needs. Each claim is compared with the bytes that are there, and the memory is
asked for before the library takes it. A panic in the library is the file's error, `22P04`. Texts
that the library does not check are checked for UTF-8. A restore uses the same reader.

**Not done.** Only walking the footer would not have been enough: the library ignores the type that
a field declares, so it can read the same bytes in another way. A load still goes on with a lost
worker's peer, because in a system of two there is nobody else.

**Test.** `a_parquet_file_that_claims_too_much_fails_only_its_load` in `memory/files.rs`, and
`every_encoding_of_parquet_is_loaded` in `files.rs` for honest files. The only bad file in earlier
tests was one that had been cut short.

**Cost.** Pages in gzip are decompressed twice, since the library does not stop at the size that
they claim. A page of lists needs room for 24 bytes for each of its elements. A schema may be 100
deep.
