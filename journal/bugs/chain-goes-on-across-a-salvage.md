# A backup after a salvage restored what the salvage had given up

**Found by** an independent review of backups, by a model. The manual had asked for a new chain.

**How it showed.** A salvage gave up an `UPDATE`, and the next backup restored it. So did a new
chain, if an interrupted attempt had left layers from before the salvage.

**Cause.** Only the count of a slice's rows showed whether earlier layers still held. No test had
both a salvage and a series.

**Fix.** The council already knows when the last salvage was. A backup builds on no parent and no
layer from before that, and fails if one comes while it runs. A layer is also reused only for the
same parent.

**Test.** `nothing_from_before_a_salvage_is_built_on`.

**Cost.** Everything is stored again after a salvage.
