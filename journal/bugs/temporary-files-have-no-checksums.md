# A flipped bit in a temporary file was served

**Found by** an independent review of the system under stress, by a model.

**How it showed.** With one bit changed in one read, a join that had spilled gave 799,999 rows of
800,000, and `CREATE TABLE AS` committed them. Also, a disk that failed or hung under spooled rows
gave `XX000` or hung the query.

**Cause.** Spill files held bare bytes. Spools and deposits opened theirs by path, past the guard
that times a disk and turns its errors into another attempt.

**Fix.** A temporary file is made of frames of up to 16 KiB. Each has an XXH3 checksum that is
seeded by the file and the offset. A file no longer tells its path, so every read goes through that
check. Damage on a worker moves the query to the other copies, and at the gateway it costs one more
attempt. A result that was already being sent from the damaged file, as a held cursor's is, gets
`58030`.

A first version still gave `58030` when the file held materialized rows: the reader was replaced,
and its replacement asked the same worker for the same file. Such rows now count as lost, and are
computed again.

**What was rejected.** Keeping the checksums in memory would make a query's memory grow with what it
spills.

**Test.** `a_damaged_temporary_file_costs_only_another_attempt` and
`no_changed_byte_and_no_misplaced_frame_is_read`. Earlier tests damaged only lasting files.

**Cost.** Twelve bytes for each frame, and a hash and a copy of each byte on the way out and back.
The time was not measured. A held cursor whose read from its file has failed or been cancelled gives
that error from then on.
