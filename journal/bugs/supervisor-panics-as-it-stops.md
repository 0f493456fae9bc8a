# A supervisor could panic as it stopped

**Found by** `two_machines_become_four_and_two_again_under_load`, once, at a load average of 170.

**How it showed.** A log had Tokio's panic for a timer whose runtime is being shut down. The rows
were right.

**Cause,** by reading, since the test kept no log of that machine. The supervisor's tasks block in
place while they save or delete files. If it stopped meanwhile, such a task went on to its next
timer.

**Fix.** The runtime is not shut down before the process ends. A test whose node has panicked now
keeps its logs.

**Test.** That one, which fails on any panic. The race is forced by
`a_task_that_is_blocked_when_the_supervisor_stops_can_still_use_a_timer`.

**Cost.** A deletion that is under way is left for the next start, as after a kill.
