# How does one time always give the same rows?

**The problem.** The council turned a time into a timestamp by a list of readings of its clock,
which it had to thin. So a time [moved as it aged](bugs/as-of-moves-as-it-ages.md), by up to 84 s in
a day, and then lacked commits that were acknowledged before it. A time of just now, or up to 2 s
ahead, got whatever had been committed when it was asked about.

## From a time to a timestamp

| | state for a day of 1,300 entries a second | why not |
| --- | --- | --- |
| thin the readings | 128 KiB | inexact |
| keep every reading | 112 million, at about 5 bytes each | the state is written out every thousand entries |
| keep them in a table of the workers | the same, on disk | every commit would write to one slice |
| **timestamps carry the clock** | about 30 bytes for each election or jump | |

Only the last was built. The others were rejected by this arithmetic. A test of an hour with 360,000
commits keeps under 1 KiB, and finds each commit to the microsecond.

Timestamps were already sparse, since each commit jumps over the leader's whole range, and nothing
counts them. The order of locks only needs them to rise. Now an entry's first timestamp also skips
to 2,048 for each microsecond since its period began. A commit is still above all that was issued
before, so no promise but that of `AS OF` rests on a clock. Workers see no difference.

**The rate and the range pull against each other.** The next entry must be dated after the whole
range of the last, or its commits would carry a time later than their answers. The leader waits for
that, and a timer's step is a millisecond.

| timestamps a µs | range | least gap between entries | 2⁶² last |
| --- | --- | --- | --- |
| 2¹⁰ | 2¹⁸, as before | 256 µs, which a fast disk beats | 142 years |
| 2¹³ | 2¹⁸ | 32 µs | 17 years |
| **2¹¹** | **2¹⁶** | 32 µs | 71 years |

The price is that, while the disks of most members stall, the leader can give out 32,000 to 65,000
snapshots, where it had four times as many. The `full` profile takes 1,600 a second. A system that
keeps no history has the old range.

**A time is answered only once the log has a later entry.** An entry that is on its way has a time
already, and a new leader's clock may differ. Under a feed there nearly always is such an entry. If
not, the question logs one, so `AS OF now()` costs an idle system one sync. A time up to 2 s ahead
is waited for.

**Jumps.** Timestamps do not follow a jump of the clock: one to the year 2200 would use them up.
After a jump back some times have come twice. Letting the first occurrence win would keep every
answer, but a clock that was an hour fast and is then set right would silently give rows an hour old
to whoever notes the time of a bad batch. So such a time still gets `72000`. A step back of up to
100 ms is waited out.

**A wrong guess.** The timestamp of a time seemed to need no other change. But it is now nearly
always later than a snapshot that was taken just after that time, and moving the snapshot fails a
transaction whose other reads have been overwritten. So the slices are first asked whether the table
changed in between. That also saves some transactions that failed before.

**Backdated commits** were forgotten with the readings that fell within them. Now each is kept for
as long as the history is, up to 100,000. Past that the table with most loses its oldest history.

**Format 8.** Its readings stay as periods of another kind, and its log entries are applied as they
were, thinning included, because members replay from different snapshots.

## Privileges and conversions need the time of their own commit

A [grant must not open the past](bugs/grant-opens-the-past.md), and old rows must go through
[each later `USING`](bugs/as-of-ignores-using.md). Both need to know whether a statement committed
before a time.

1. **Record the transaction's snapshot.** It is too early: a transaction that masks rows and then
   grants would open them.
2. **Keep old catalogs** for the retention. They can be large, every gateway would need them, and a
   revoke followed by a grant would open the first spell again.
3. **Let the council write the timestamp into the entry**, for keys under `dated/`. This was built.
   The dates are entries of their own, so no other statement reads them, no stored type changed, and
   a grant without a date, as all of format 8 are, has always held.

A conversion is repeated from its text, in the zone and at the time of its statement. It counts as
repeatable if binding it with no catalog gives the very expression that the statement ran, and that
is not volatile. Storing converted copies of old rows would handle every expression, but would make
`ALTER` rewrite a day of history.

## Review

An independent review read the change and tried it on real processes. It found no wrong answer and
no leak.

- 200 times that `c70c74a5` had stored, and one while the system was down, gave the right rows after
  the upgrade, to a user whose grant was from before it.
- Beside a writer, with a retention of 20 s, the leader was killed four times and the clock was
  stepped by -50 ms, 300 ms, -90 ms, 2 s and -1 s. Of 2,633 times that were read again, none gave
  other rows. Only times that the last step had made come twice were refused.
- Twenty changes of type, with `USING` of many kinds, renames and another time zone, gave the old
  row today's values. None got `0A000`.
- A new member of a group could not reach masked rows by a parameter, `COPY`, `EXPLAIN ANALYZE`, a
  function, or any kind of view.
- The simulator passed 700 new seeds, and caught every planted bug.

It found one limit, [since removed](bugs/present-lacks-a-commit-after-a-step-back.md): a small step
back of the clock could put `now()` before a commit.
