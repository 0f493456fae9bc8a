# A migration tested every other check again

**Found by** an independent review of the operator's tools, by a model.

**How it showed.** With `CHECK (ends > now())` and one old row, changes of other columns got
`23514`. And a default outlived its temporary sequence, so inserts got `42P01`.

**Cause.** A change tested the rows with all of the table's checks. The removal of a session's
relations did not look at defaults.

**Fix.** A change tests only the checks that it adds, or whose columns it converts. The default goes
with its sequence.

**Test.** `tests/sql/migrations_keep_meanings.slt` and `a_default_goes_with_its_temporary_sequence`.

**Cost.** None that is known.
