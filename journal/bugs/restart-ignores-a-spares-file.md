# `restart` passed over a setting that was edited on a spare

**Found by** an independent review of the operator's tools, by a model.

**How it showed.** A setting was put in the file of a machine with no nodes, and `restart` was run
there. It succeeded, and no machine had the setting.

**Cause.** `restart` asked only nodes for their machines' edits.

**A first fix** had `restart` read the spare's file too. An independent review, by a model, found
that this brought back an old setting, and so lost history: a restart from another machine did not
record on a spare that its file's edit had been applied. That fix was undone.

**Fix.** A spare's supervisor answers `restart` as a node does, on the machine's first port. So its
edits are found from any machine, and recorded as applied. If it misses a restart, the change that
it then hears of prevails over its own edit of that setting. On a spare that is stopped and has an
edit, `restart` refuses.

**A relative.** A gateway that had not been restarted went on reporting the last change as an edit.
So a later edit of that setting on another machine was refused as a conflict. A process now counts
a setting that it does not use as applied once it is saved.

**Tests.** `tests/system/spares.rs`.

**Cost.** A silent spare delays `restart` by a few seconds.
