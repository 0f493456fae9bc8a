# A list of numbers kept the texts that had come with them

**Found by** a model that tested the fixes for spilling.

**How it showed.** On a gateway of 128 MiB, `array_agg(n)` beside `count(DISTINCT note)` over a
sorted subquery of 600,000 rows got `53200`. The lists were 2.4 MB in all. A `string_agg` of the
notes, which was forty times as large, was answered.

**Cause.** The two passes read their rows from a temporary file. All the columns of a batch that is
read back lie in one block of memory. DataFusion's `array_agg` keeps its input without copying it,
so the numbers kept all the notes alive. It reported only the numbers, and so was never told to
spill.

**Fix.** A list copies any column, or partial state, whose buffers are over four times its size.

**Test.** `a_list_of_numbers_does_not_keep_the_texts_that_came_with_them`. In earlier tests the list
was of the widest column, or was read straight from a table. Its former case in `tests/open_bugs`
gets `53200` at `5ecab4d9`, and now passes even with 1.6 million rows.

**Cost.** One more copy of such values. Not measured.
