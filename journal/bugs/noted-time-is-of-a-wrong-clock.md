# A time from `now()` named another moment if its gateway's clock was wrong

**Who found it.** The documents admitted it, and an independent review of those, by a model,
reproduced it.

**How it showed.** On a gateway that was 5 s ahead, a time that was noted before a `DELETE` gave no
rows `AS OF`.

**Cause.** `now()` went by the council's clock only within the clause.

**Fix.** Each timestamp comes with the council's time, from which a gateway keeps that clock's
offset from its own monotonic one. `now()` and its relatives go by that, unless the machine's clock
is within 1 ms of it.

**Test.** `a_gateway_with_a_wrong_clock_reads_as_of_the_true_present` now notes times too.

**Cost.** Two more readings of the monotonic clock for each time. On a wrong clock, times are exact
only to within a round trip. `clock_timestamp()` that is computed for a table's rows on a worker
still goes by that worker.
