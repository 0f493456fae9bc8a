# A join undid replacements, and a replaced machine joined again

**Found by.** An independent review of healing, resizing and replacement, by a model.

**How it showed.** A new machine was started while a replaced one ran and was in its file. The nodes
were then listed on the old machines again, and every query got `58000`. In a system with a roster,
a replaced machine that booted became a spare.

**Cause.** The first roster was made from any one machine's list. And a host that the roster lacked
was taken to be new.

**Fix.** A replacement is now logged. A join that makes the first roster takes it from the council's
members, which must agree. A machine that knows the layout and has lost its place is refused.

**Tests.** `neither_an_old_file_nor_a_join_brings_a_replaced_machine_back`. Joins and replacements
had been tested apart.

**What the first fix broke.** The members had to agree on racks too, so no machine could join once
one of them had restarted with racks. An independent review of the fix, by a model, found it. Racks
are now left out of the comparison, as
`a_member_that_has_rebooted_with_the_new_file_holds_up_no_replacement_or_join` shows.

**Cost.** A replaced machine needs an empty directory to join again.
