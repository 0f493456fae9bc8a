# Backups and restores failed with their gateway

**Found.** The project's own records admitted it, and an independent review of backups, by a model,
wrote a case for it. The early death was that review's own find.

**How it showed.** A full backup or its restore failed if the gateway died, and so did a restore
from a series in its first 200 ms. One whose gateway died just after the commit said that the tables
existed, and `AS OF` could show them half filled.

**Cause.** A second attempt could not tell its own command's work from anybody else's. So only a job
that was known to be resumable was sent again. The history of the loaded tables was cut only after
the commit. The tests killed only workers during a full backup.

**Fix.** Every job is sent again, with its command's id and the attempt's number. A full backup's
lock, files and manifest hold the id, and so does an entry that a restore's commit makes. A later
attempt clears away or accepts what has its id. The history is cut before the commit too.

**Test.** `a_full_backup_and_its_restore_outlive_their_gateway` and
`a_restore_whose_gateway_dies_after_the_commit_has_succeeded`.

**Cost.** A full backup and its restore begin again from the start. Each restore leaves a small
entry in the catalog, until a restore a week later.
