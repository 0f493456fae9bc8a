# Temporary views pushed everything else out of the catalog's history

**Found by** an independent review of the fixes of backups, by a model. It was never released.

**How it showed.** After a session had made and dropped many temporary views, the next backup
covered only its last moments.

**Cause.** The council knew a temporary table by the id of its rows, and a view has none. The test
had only one temporary view.

**Fix.** The gateway marks each change that belongs to a temporary relation, its comments and rights
included, and the council keeps no history of those. So a restore no longer has to weed them out.

**Test.** `temporary_views_take_nothing_from_the_history_of_the_catalog`.

**Cost.** A byte for each change in the council's log. The counter of a temporary sequence is still
recorded, at about 250 bytes.
