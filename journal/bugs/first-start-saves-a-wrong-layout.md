# A first start that was cut short left a wrong layout

**Found by.** It was a known issue, which an independent review by a model reproduced.

**How it showed.** All machines were stopped in the first moments, and given other racks. Some
workers then stopped, saying that they had another topology than the council's.

**Cause.** Any machine chose the layout once the members said that they would choose the same,
though none had saved it.

**Fix.** Under [the rule for founding](../deleting-and-founding.md#when-a-system-may-be-founded)
only a member chooses, and the others take what one has saved.

**Tests.** `a_first_start_that_was_cut_short_leaves_no_layout`. The window had been too short to hit
by chance.

**Cost.** None.
