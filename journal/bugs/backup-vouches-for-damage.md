# A backup vouched for a file that the store had damaged

**How it showed.** A store kept one wrong bit of a file. The backup succeeded, and so did its
restore, with a wrong row.

**Cause.** A file's checksum was taken by reading the file back, and was compared with nothing. The
manifest was not read back at all. The tests damaged files only after the backup had ended.

**Fix.** `CheckedFile` hashes the bytes on their way out, reads the file back, and removes it if it
differs. The manifest is written the same way, and a backup counts as complete only once that has
been read back, where it used to be enough that a manifest existed. A slice's file that differs is
written again.

**Test.** `a_file_that_is_not_kept_as_it_was_written_gets_no_checksum`.

**Cost.** Each byte is hashed twice. It was already read back once.

**What was left.** A local file was [read back from the page
cache](backup-reads-back-from-memory.md).
