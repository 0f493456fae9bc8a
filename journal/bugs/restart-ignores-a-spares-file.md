# `restart` passed over a setting that was edited on a spare

**Found by** an independent review of the operator's tools, by a model.

**How it showed.** A setting was put in the file of a machine with no nodes, and `restart` was run
there. It succeeded, and no machine had the setting.

**Cause.** `restart` asked only nodes for their machines' edits.

**A first fix** had `restart` read the spare's file too. An independent review, by a model, found
that this brought back an old setting, and so lost history: a restart from another machine did not
record on a spare that its file's edit had been applied. That fix was undone.

**A second fix** had a spare's supervisor answer `restart` as a node does, and record each edit as
applied. Another review, by a model, brought an old setting back with that too. A spare that was
silent during two restarts offered the first one's edit to a third, as did a machine that had been
healed away. It can tell that a value has changed, but not that it has missed a restart. That would
take a count of restarts in the council.

**It is open, but no longer silent.** A spare's edit is never taken. `restart` refuses if it is run
on that machine, and otherwise warns and names it. Spares are still given the others' changes. A
third review, by a model, showed that an old edit was taken after all once healing had given the
spare a worker. Setting all its edits aside then [dropped right ones
too](returned-machine-keeps-an-old-setting.md), so only one that shortens the retention is.

**A relative.** A gateway that had not been restarted went on reporting the last change as an edit.
So a later edit of that setting on another machine was refused as a conflict. A process now counts
a setting that it does not use as applied once it is saved.

**Tests.** `tests/system/spares.rs`. The open case is in
`tests/open_bugs/test_machines_that_are_away.py`.

**Cost.** A silent spare delays `restart` by a few seconds.
