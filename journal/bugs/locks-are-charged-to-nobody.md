# One transaction's locks could kill both copies

**How it showed.** A transaction deleted 400 MB of keys that did not exist. Both workers outgrew
their memory, while the gateway stayed small.

**Cause.** Each copy keeps a locked key twice, and no budget counted that.

**Fix.** The lock table counts the bytes of each transaction's keys and range filters. A worker has
a third of its memory for them, and refuses a call with `53200` if the transaction would then hold
more than is left. The first 16 KiB in a slice are never refused.

**Test.** `one_transactions_locks_are_limited_and_leave_room_for_others`. The tests of memory had
looked only at what gateways keep for a session.

**Cost.** With 1 GiB, one transaction can lock about half a million short keys on a worker. A
statement that names no keys takes one range lock, and is not affected. Only acting primaries
refuse, so keys that are chosen to share one standby can put more than its budget there.
