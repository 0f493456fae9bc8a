# Three more ways in which a bad file could take the place of good ones

**How it showed.** In a review of the rule that nothing is deleted before its replacement is whole.

**Cause.**

- Only a standby checked a new file. While a slice had one copy, a compaction's output that was
  damaged as it was written went to the third worker as it was, and both then deleted its inputs.
- A file's checksum did not cover its name. One segment under another's name passed the scrub, and
  catch-up took it for the real one, after which the third worker dropped that.
- The list of files to set aside was in memory, so after a restart they were deleted.

**Fix.** A primary checks each new file that no follower has checked, after the third worker has
fetched it. The checksum is seeded with the file's name. An empty file in `set-aside/` marks each
file that is to be moved there.

**Test.** `a_survivor_ships_no_file_that_was_damaged_as_it_was_written`,
`files_are_set_aside_even_if_their_worker_restarts_first`, and the storage test that flips each bit.

**Cost.** While a slice has one copy, each new file is read once more. The files' format changes.
