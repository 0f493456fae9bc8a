# A gateway that was cut off said that healthy nodes were down

**Found by** an independent review of the record of requests under faults, by a model.

**How it showed.** Its clients were told that all members, or a slice's workers, were down.

**Cause.** It cannot tell its own isolation from their deaths, and must refuse within 10 s. Its
errors named only one of the two.

**Fix.** If it has just heard no other machine for 3 s, each `58000` and `40003` adds that the
gateway may itself be cut off, and suggests another. That also covers an error that arrives just
after the cut has ended.

**Test.** `a_node_knows_whether_it_may_have_been_cut_off`. The check of the promises had excused
every error at such a gateway.

**Cost.** None.
