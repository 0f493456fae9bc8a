# A prepared list's other literals took the session's later time zone

**How it showed.** A driver prepared an upsert of 32 literal rows or more, whose `DO UPDATE` also
had a `timestamptz` literal, and ran it after `SET TimeZone`. The rows kept the zone in which they
were prepared, as in PostgreSQL, but that literal was read in the new one.

**Cause.** Shapes and templates were run by separate code, and only a shape was told when it had
been prepared.

**Fix.** Both are now [shortcuts](../statement-spine.md), with one rule.

**Test.** `a_prepared_list_and_the_literals_beside_it_keep_their_time_zone`.
