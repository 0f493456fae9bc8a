# After an upgrade, an old file undid a replacement

**Found by** an independent review of upgrades, by a model.

**How it showed.** Under `1edc6bb1` a member's machine was replaced, and another member's file kept
the old host. After the upgrade no gateway took a connection.

**Cause.** That release recorded no replaced hosts, so `up` took the old file for an edit. Members
with different lists ignore each other, and a council that has stopped needs all three.

**A first remedy** only warned, on the belief that such a file could not be told from an edited one.

**Fix.** It can. The machine records what its file held at the last `up`. A host that is in that
record, and no longer in the saved topology, was replaced meanwhile, so `up` passes over it.

**Test.** `a_file_that_has_missed_an_unrecorded_replacement_does_not_undo_it`.

**Cost.** None was measured.

**What is left.** If `1edc6bb1` itself was started with the old file, the machine has no trace of
the replacement, and its file must be corrected.
