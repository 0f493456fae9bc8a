# `AS OF` showed a fill at a time before it was sent

**How it showed.** A transaction read a table, which then changed. Later it ran `INSERT .. SELECT`
from that table, and committed. Its rows were there `AS OF` a time before the `INSERT`.

**Cause.** A backdated commit takes its snapshot as its timestamp, and every time after the snapshot
stands for a later timestamp than that.

**Fix.** The council remembers, for each table that such a commit wrote or made, its timestamp and
that of its decision. A read between the two is moved to just before the commit. Nobody else used
the table in between, so that is its true state. A record is forgotten once no time can reach it.

**Test.** `a_backdated_fill_is_not_seen_before_it_committed`. The simulator reads by timestamp, and
so cannot see a mistake about times.

**Cost.** About 30 bytes of the council's state for each record.
