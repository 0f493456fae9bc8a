# A machine that was upgraded during a resize saved a wrong layout

**Found by.** An independent review of healing, resizing and replacement, by a model.

**How it showed.** It had been off during the upgrade from format 8. Its workers stopped, saying
that they had another topology than the council's.

**Cause.** That format's layout was worked out from the machines' shares, which the resize had
changed.

**Fix.** It is worked out from the workers' homes, which never change.

**Tests.** `a_machine_that_missed_the_upgrade_keeps_its_layout_under_other_shares`. Upgrades and
resizes had been tested apart.

**Cost.** None.
