# One full disk failed writes unless its peer had much room

**Found by** a model's review of the limits that the documents admit.

**How it showed.** Writes got `53100` although the peer could have taken them, unless it had twice
`disk_reserve` free, or three times for a bulk write.

**Cause.** A peer needed a whole reserve to spare, so that disks which fill together would not evict
each other in turn.

**Fix.** It needs a sixteenth of one, which is 4 MiB by default. With no margin at all, a copy would
be given up for a few more writes.

**Tests.** `a_full_disk_is_left_behind_by_peers_that_have_less_than_two_reserves` and
`a_large_write_goes_to_peers_that_have_room_for_it_and_less_than_a_reserve_more`. The test of disks
that fill together had asserted the old margin, and now asserts the new one at three sizes, over
repeated writes. At its old size,
`disks_that_fill_one_after_another_do_not_take_turns_at_leaving_each_other_behind` asserts what the
old margin was for.

**Cost.** Of two disks that fill at nearly the same rate, one is more often left behind shortly
before the other is full too.
