# `restart` passed over a setting that was edited on a spare

**Found by** an independent review of the operator's tools, by a model.

**How it showed.** A setting was put in the file of a machine with no nodes, and `restart` was run
there. It succeeded, and no machine had the setting.

**Cause.** `restart` asked only nodes for their machines' edits.

**It is open.** A fix had `restart` read the spare's file too. An independent review, by a model,
found that this brought back an old setting, and so lost history: a restart from another machine
does not record on a spare that its file's edit has been applied. The fix was undone.
