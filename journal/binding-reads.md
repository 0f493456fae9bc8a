# Which reads of sources must hold

**Problem.** [Sources](sources.md) are an exception to validation. It was made in several places,
each by dropping something that the transaction had noted, or by noting nothing. An independent
review, by a model, found six ways in which it reached too far. One [lost an
update](bugs/update-is-lost-through-a-view.md), and
[three](bugs/truncated-report-is-not-validated.md) [allowed](bugs/refresh-drops-other-reads.md)
write skew by default.

**Choice.** Every read of a source is noted with its timestamp, whether it was as of the start, and
the copy that it was for. Every write, lock and read of a copy is noted too. One function,
`binding_reads`, derives from those what must hold, and the commit validates that. A lock asks the
same function, so that a job which will fail never sees two states of one table.

The catalog works alike. A source's entry stays among those that the transaction relies on. A check
looks only for changes of its definition if the transaction has made no other use of its rows. So a
source that is read through a view, and is renamed or altered, now gives `40001` as documented.

Mending each place by itself would have been shorter. But four of the six came from two features
meeting, and each new pair would have needed the same care again.

A view is *acted on* if it is read and the transaction goes on to write. A write that came before
the refresh [has a narrower rule](bugs/write-before-a-refresh-is-not-validated.md).

One rule has a check of its own, since it ends before the commit: a copy [must not lack a commit
whose rows its transaction overwrites](bugs/purge-after-a-refresh-loses-a-row.md).

## A writer that reads the old view

A refresh reads its sources at its snapshot, and its rows appear at its commit. A writer in between
that reads the old view comes before it, so the refresh must not lack that writer's changes. None of
these was measured.

| option | why not, or why |
| --- | --- |
| Backdate the refresh. | Every dashboard would revoke its reservation. |
| The writer locks the view at its commit, and so waits or fails. | A view's owner could stop the tills, even with no cycle. |
| Declare a second resource for writers only, and reserve it. | Every writer would declare twice, and a refresh would depend on all gateways. |
| The council compares its record of what writers have used with the old view. | **Chosen.** That record exists for backdating, so writers pay nothing. |

After such a refusal the refresh validates its sources forward, and is proposed again. So writers
may read a view of quiet tables all day. To validate only up to the last such writer would spare a
few more refreshes, but the next writer would overtake it.

A plain reader can still see a later sale beside the old view, and then a new view without that
sale. That is what a materialized view is: its query's rows at `rows_as_of`.

## Checks

The model in `isolation/past` has backdating, refreshes, sources and exported snapshots, and fails
without any one of its rules. Two transactions of four and three statements have 3.4 million
states. Three of two, two and one have 26.5 million, which passed once and took 49 s, so the test
has fewer. The model's first run showed a rule that had been overlooked in writing it: a writer that
has read the old view must not be backdated after the refresh has committed. The product keeps that,
since the view's catalog entry has then changed.

`interleaved_transactions_have_a_serial_order` runs random transactions through SQL, and searches
the serial orders for one that explains every answer. Its first form failed on `1edc6bb1` in 98
rounds of 6,000, and after the fixes in none of 2,000. But 96 of those had an export, and none
showed write skew by default. So two in five transactions are now plain rivals, and the order of the
steps no longer depends on the answers. Among the rounds whose statements could show them, it then
found these on `1edc6bb1`. It runs those seeds, and the first 100.

| bug | seed | how often |
| --- | --- | --- |
| [A truncated table is filled from a view.](bugs/truncated-report-is-not-validated.md) | 31,234 | over 20 of the first 100,000 seeds |
| [A row is locked in replaced storage before a refresh.](bugs/refresh-drops-other-reads.md) | 328,578 | at least 10 of the first 1.5 million |
| A refresh is rolled back after a bulk insert. | 11,344 | at least 2 of the first 30,000 |

So a short run is unlikely to find a new bug of that depth. `ROUNDS` sets a longer one.
