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
