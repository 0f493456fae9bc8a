# A restored default drew from a temporary sequence

**Found by** an independent review of backups, by a model, as a lead.

**How it showed.** A table's default called a temporary sequence. After `restore --at` a time when
that sequence existed, every insert that used the default got `42P01`.

**Cause.** A backup removes temporary sequences from its own catalog, with the defaults that call
them. The catalog's history has no temporary objects, but it has the table's earlier definition.

**Fix.** A restore removes each default that calls a sequence which the restored catalog lacks, as
the end of that sequence's session would have. This also mends the backups that exist. A first
attempt did so for the earlier definitions in a series of format 9 too. Those may call a permanent
sequence that was dropped later, and lost their warning.

**Test.** `a_restored_time_has_no_default_that_draws_from_a_temporary_sequence`. The earlier tests
had no permanent object that named a temporary one.

**Cost.** None was measured.
