# `salvage` preferred an empty disk to a copy that lacked one file

**How it showed.** The survivor's disk was lost while its peer was fetching files. `salvage` chose
the survivor's new, empty directory, and so emptied tables that were whole on the peer.

**Cause.** It ranked having every file above the length of the log, and an empty copy lacks no file.
Catch-up made this likely, because it replaced its state before it had the files.

**Fix.** `salvage` ranks by the log and shows both copies. If the newer lacks files and the older
has rows, it waits for `--prefer`. Each copy first takes any file that it lacks from the other
holders. Catch-up fetches the primary's files before it changes its own state, which leaves only the
files written meanwhile to fetch afterwards.

**Test.** `a_copy_that_lacks_a_file_is_better_than_an_empty_one`,
`only_the_operator_chooses_between_a_newer_copy_and_a_whole_one` and
`a_returning_copy_stays_whole_while_it_fetches_files`.

**Cost.** One more request in each catch-up, which may fetch files that a compaction then drops. Not
measured.
