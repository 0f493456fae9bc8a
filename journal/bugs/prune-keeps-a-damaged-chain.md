# A prune removed the last chain that could be restored

**Found.** The project's own records admitted it, and an independent review of backups, by a model,
wrote a case for it.

**How it showed.** A file of the newest chain was overwritten with zeros. `--prune --keep 1` removed
the older chain.

**Cause.** It compared only the sizes of the files that it kept. The test had only removed one.

**Fix.** Before it removes a backup, it compares every file that it keeps with its checksum.

**Test.** `an_unfinished_backup_is_continued_and_pruning_leaves_what_is_needed`.

**Cost.** Such a prune reads as much as `--verify` would afterwards.
