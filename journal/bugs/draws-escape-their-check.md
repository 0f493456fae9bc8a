# Some statements could still draw a number twice

**Who found it.** An independent review of the fixes to transactions, by a model.

**How it showed.** [The check of a statement's draws](running-query-draws-a-number-twice.md) was
skipped for a cursor, for a query with a change in `WITH`, and for a statement that called `setval`
of another sequence.

**Cause.** The draws belonged to the session's latest statement, so each `FETCH` cleared them, as
did any `setval`. A change was checked only if it had written a row. The test had only a plain query
and a definition.

**Fix.** A query keeps its own record of draws, which is checked before each batch is handed on. A
`setval` clears only its own sequence from that record. A change that wrote nothing is checked as a
query is.

**Test.** `a_statement_fails_if_its_sequence_is_set_back_while_it_draws`.

**Cost.** One round trip for each batch with new numbers, in place of one for the query. Not
measured.

## A cursor failed for other statements' draws

A review of that fix, by a model, found that an open query's record took in all of its session's
draws. So a cursor got `40001` when a sequence that it never used was set back. A call of `nextval`
now names its plan, and a query records only its own. A change whose rows are still being fetched
records them all, since it makes more plans as it runs. The test is
`a_cursor_does_not_answer_for_the_draws_of_later_statements`.
