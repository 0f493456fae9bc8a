# One member from a copy of the system overwrote the other members' logs

**How it showed.** All of a system's directories were copied, and both copies ran. One member was
then started on its directory from the other copy. Its term was higher, so its log replaced the two
right ones. The workers refused that council, and putting the right directory back did not help:
that was overwritten too.

**Cause.** The copies have one identity, and go through the same terms, so Raft takes the entries of
one for those of the other.

**Fix.** Each member records the latest tenure that it has seen committed. Tenures are random
numbers, so they differ between the copies. In recovery the best log must hold the member's own
tenure, and those of the others unless a majority agrees with that log. Otherwise the member stops,
with its file untouched, and names the two members that disagree.

**Test.** `a_member_from_a_copy_of_the_system_that_has_run_further_overwrites_no_log`.

**Cost.** One more record in each member's log for each election. In a cold start the right members
may stop too, until the wrong directory is replaced or emptied.
