# After a resize, a machine with a new disk could not start first

**Found by.** An independent review of healing, resizing and replacement, by a model.

**How it showed.** It launched the worker that the file numbered for it. Its real worker then failed
at every attempt, saying that the directory held another.

**Cause.** The mistaken node had made its directory, which was taken for another machine's data.

**Fix.** A directory that has only a format's mark and the layout counts as empty.

**Tests.** `after_a_resize_a_machine_with_a_new_disk_may_start_first`. The earlier test started such
a machine last.

**What the first fix missed.** An independent review of it, by a model, found two relatives. A
mistaken member also saves the seats, which counted as data and stopped the real member in 4 cold
starts of 18. And a node with the right name but the file's port went on listening there. The seats
no longer count, and a supervisor now restarts any node whose addresses have changed. The tests are
`a_mistaken_member_that_has_saved_the_seats_does_not_stop_the_real_one` and
`a_node_that_began_on_the_port_that_its_file_gave_it_moves_to_that_of_the_roster`.

**Cost.** The empty directory stays.
