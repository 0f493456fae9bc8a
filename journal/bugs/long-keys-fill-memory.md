# A few long keys filled both copies' memory for good

**How it showed.** Two rows with keys of 10 MB left each worker with 578 MiB when idle, also after a
restart. A longer key made a checkpoint that no message could carry.

**Cause.** A segment's summary held twenty whole keys: its range, and nine quantiles of the order
and the key. The summary is part of the slice's state.

**Fix.** Those keys are cut to 256 bytes, and the upper bound is rounded up. Long keys are still
accepted, so every backup still restores.

**Test.** `long_keys_are_not_kept_in_memory_and_are_still_found`. Earlier tests had long values, but
only short keys.

**Cost.** Segments whose keys differ only after 256 bytes are told apart by their Bloom filters
alone, and are not sorted together.
