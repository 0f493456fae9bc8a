# A collector of logs could not read them

**Found by** an independent review of the upgrade, by a model.

**How it showed.** A user of the group that the changelog's step had given the logs still got
"Permission denied". The log of a node that came to the machine later was closed to it too.

**Cause.** The step left out the machine's directory, which `up` makes for its owner alone. So were
new logs made.

**Fix.** The step opens that directory too. A new log is open to the group of its folder, if the
folder has been opened only to that group.

**Test.** `other_users_can_read_nothing_but_exports`.

**Cost.** None.
