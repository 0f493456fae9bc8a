# After an upgrade in mid-batch, `check` said that equal copies differed

**How it showed.** A system of `c70c74a5` was killed during a large load, after one worker had been
rebuilt. In the new release `check` failed for that worker's slices, until the load had been rolled
back. No row differed.

**Cause.** A slice now remembers only each writer's latest batch. One copy had all the old batches
in a checkpoint, and the other replayed them from its log and kept the latest. `check` compares the
open transactions too. The type had not changed, so its outline had not either.

**Fix.** A record of format 8 is cut down in the same way as it is read.

**A relative.** A part's history stores an estimate of its size, which a later release takes away
from by its own rule. For a commit of a few rows the new estimate is the larger, so the subtraction
overflowed, which stops a build that checks for that. It now stops at zero.

**Tests.** `a_record_from_a_checkpoint_of_format_8_equals_one_that_is_replayed` and
`a_history_whose_size_format_8_estimated_is_trimmed_to_nothing`.
