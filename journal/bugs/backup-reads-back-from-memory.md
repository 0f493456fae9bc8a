# A backup read its files back from the page cache

**Found.** An earlier [page](backup-vouches-for-damage.md) admitted it.

**How it showed.** It was not seen, since it takes damage between the cache and the disk. The backup
would succeed, and its restore be refused.

**Cause.** A file that has just been written is in the page cache.

**Fix.** After the sync, the kernel is told to forget the file's pages. `--verify` and `--prune` do
the same before they read.

**Test.** `a_file_is_read_back_from_its_disk`, which counts the thread's reads from the disk.

**Cost.** Each byte is read from the disk once. Not measured.
