# `restore`, `--verify` and `resize` only warned of bad or endangered data

**Found by** an independent review of the known issues, by a model.

**How it showed.** Each of these printed a warning and exited 0, so a script went on:

| command | what it let pass | now |
| --- | --- | --- |
| `restore`, `backup --verify` | an incremental backup of `1edc6bb1`, which [may hold wrong rows](backup-swaps-lifetimes.md) | exits 1, having restored nothing, unless given `--accept-doubt` |
| `restore` | rows that break a key | exits 3, with the rows restored |
| `resize` | shares that put both copies of some rows on one machine; it warned only afterwards | exits 1, having changed nothing, unless given `--accept-copies-together` |

**Cause.** The findings were only text. The tests asserted the warnings, and the status 0.

**Fix.** As in the table. `resize` plans its moves before it stores the new shares, and refuses only
for a slice whose copies are apart now. So a system on one machine can still grow to two.

**Test.** `it_is_in_doubt_and_is_restored_only_on_request_and_not_built_on`,
`an_old_backup_shows_nothing_that_it_hid_and_says_what_no_longer_works` and
`copies_that_are_apart_are_put_on_one_machine_only_on_request`.

**Rejected.** Rolling back a restore that breaks a key: the backup may be the last copy of its rows.
