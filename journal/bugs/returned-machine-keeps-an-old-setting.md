# A machine that missed a restart kept its old settings, and history was lost

**Found by** an independent review of the operator's tools, by a model.

**How it showed.** A machine hung and was healed away. `history_retention` was raised in every file,
and applied by `restart`. The machine came back as a spare, and was later given a member. Once that
led, `AS OF` got `72000` for all but the old, short time. No `restart` mended or mentioned it.

**Cause.** A leader sets the system's retention to its own. A spare follows only the changes that it
sees the members make, and this one saw none. Its file's edit was then [set
aside](restart-ignores-a-spares-file.md) as possibly old, although it was the right one. A spare
that was started with an old file, or whose saved topology was edited, lost history likewise.

**Fix.** When a spare is given its first node, it takes those of its file's edits that the members
have too. It also takes their retention, if that is longer than its own. A machine that has
lost its nodes asks for the members' settings until it has them, since one attempt may time out.

**Two holes in that fix** were found by another review, by a model. A spare heard no settings at all
if the members differed in any, so it now takes the longest retention of those that answer. And an
edit that was made in every file before a move to new machines was set aside for good. Now only an
edit that would shorten the retention is.

**Rejected.** Taking all the members' settings would overwrite those that differ between machines on
purpose, such as `worker_memory`. Taking a shorter retention could lose history, if all the members
are moved to new machines whose files have a longer one.

**Tests.** The last four in `tests/system/spares.rs`. Earlier ones had spares that had never had a
node, and that ran during every restart that changed their files.

**Cost.** None.

**The root.** A machine that missed a restart and kept its nodes also kept its settings, and its
member discarded history if it came to lead. Now a leader only raises the retention by itself. It
lowers it once it has asked every member and none has a longer one, and `restart` lowers it
outright, in case a member is down. Having only `up --set` and `restart` lower it was rejected,
since an edit of the file between `down` and `up` must work too, and no command can tell that from
an old file. The tests are in the council's `retention.rs`, with the planted `LowerRetentionAlone`,
and in `tests/system/as_of.rs`.

**The same for `undo_budget`**, found by a review of that fix, by a model. A worker that returned
with an old, small budget had history cut on all workers. One that is over its own budget now asks
the council for the members', which changes by the rule above, and cuts only past the larger. The
test is in the worker's `limits.rs`, with the planted `CutHistoryAlone`. An old `worker_memory`
still cuts history, since that process really has no more.
