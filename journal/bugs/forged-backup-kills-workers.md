# A forged backup killed workers, and could name files outside itself

**How it showed.** A backup was altered, and its checksums were computed anew, as anybody who can
write to it may do. A file that claimed 2^40 rows killed both workers that tried to restore it. A
manifest could name `../other.parquet`, which was read, or name one file twice, which doubled rows
of a table without a key. One that claimed 2^64 objects kept the restore asking the council for
numbers until it was stopped.

**Cause.** A restore trusted whatever matched its checksum. It made an array with an entry for each
row that a group claimed, and gave the library the footer and the offset index unchecked, although
a [load](bad-parquet-file-kills-every-worker.md) does not.

**Fix.** The offset index is read by our own checked decoder, and a row group may have at most four
times the rows that a backup puts in one. A manifest is refused if a path leaves the backup or is
repeated, or if it claims more than 2^44 objects.

**Tests.** `a_forged_file_of_a_backup_is_not_believed` and
`a_forged_manifest_is_refused_although_its_checksum_is_right`.

**Cost.** None was measured.

**What remains.** A backup holds roles and passwords, so whoever can write to it decides what a
restored system contains. Its rows are not tested against their table's constraints, and most
entries of its catalog are not decoded until they are used. Hundreds of forged definitions of a
table, and rows with values that their types do not allow, killed no node.
