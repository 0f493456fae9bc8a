# Nothing said that an upgraded system's clusters may share a rack

**Found by.** It was a known issue, which an independent review by a model reproduced.

**How it showed.** A system from format 8 gave `58000` when two neighbouring machines were off. A
new one answered.

**Cause.** That format made clusters from neighbours in the file, and the warnings about racks need
their names.

**Fix.** `up` and `status` warn of such a layout while no rack is named. Only the operator knows the
racks, and `resize` then parts the copies.

**Tests.** `a_machine_that_missed_the_upgrade_keeps_its_layout_under_other_shares`. The earlier test
named the racks.

**Cost.** The copies stay together until the operator acts.
