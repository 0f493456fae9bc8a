# One transaction's locks could kill both copies

**How it showed.** A transaction deleted 400 MB of keys that did not exist. Both workers outgrew
their memory, while the gateway stayed small.

**Cause.** Each copy keeps a locked key twice, and no budget counted that.

**Fix.** The lock table counts the bytes of each transaction's keys and range filters. A worker has
a third of its memory for them, in equal shares for its copies of slices. A slice refuses a call if
the transaction would then hold more of its share than is left. The first 16 KiB are exempt, or the
first 2 KiB once nothing is left. The transaction then locks the whole table, and needs no more
locks on it. A user who has no right to write the table gets `53200` instead.

**What failed.** At first every refusal was `53200`. That failed an ordinary transaction after
173,000 inserted rows on workers of 256 MiB, where 400,000 had worked. The budget was one for the
worker, which only acting primaries applied, so several could fill their common standby. And 16 KiB
were always exempt, with which 2,000 sessions took workers of 128 MiB to 217.

**Test.** `one_transactions_locks_are_limited_and_leave_room_for_others`,
`a_transaction_may_write_more_keys_than_it_can_lock`,
`too_many_locks_on_one_slice_become_a_lock_on_the_table` and
`the_locks_of_many_modest_transactions_are_limited_too`. The tests of memory had looked only at what
gateways keep for a session.

**Cost.** With 1 GiB, one transaction can lock about half a million short keys on a worker, if they
are spread evenly over its slices. After that, the other writers of each table that it goes on to
lock wait until it ends. Such a lock needs every slice, so it gets `58000` if any is unavailable.
