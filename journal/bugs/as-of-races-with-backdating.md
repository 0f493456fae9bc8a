# `AS OF` showed a fill that committed while the query waited

**How it showed.** A query that was planned before a backdated fill committed, and ran after, showed
the fill at a time before its commit. Asked again, the same time did not.

**Cause.** The timestamp was corrected for backdated commits in planning, but the table's
reservations were revoked only when the query ran.

**Fix.** Planning revokes them, and then asks for the correction again (`Client::table_entry_at`).
The history horizon also stays before a fill that was running at the earliest time that can be read.

**Test.** `catches_backdating_a_commit_past_a_planned_read_of_the_past`, and the simulator's clients
that it relies on. The earlier test asked only after the fill had committed.

**Cost.** Planning takes two more round trips to the council for each table that is read `AS OF`.
