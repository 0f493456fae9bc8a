# Any command kept an abandoned restore alive

**Found by** an independent review of backups, by a model.

**How it showed.** A restore got Ctrl-C. The operator tried other commands, each of which was
refused, and the restore committed after 25 s.

**Cause.** A request for progress did not say whose job it meant. No test ran a second command
beside an abandoned one.

**Fix.** It has the command's id, and only the job's own command keeps it alive.

**Test.** `other_commands_do_not_keep_an_abandoned_restore_alive`.

**Cost.** None.
