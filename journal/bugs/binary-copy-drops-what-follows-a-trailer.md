# A binary `COPY` dropped all that followed a trailer

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** Two joined streams of 60,000 rows gave `COPY 60000`.

**Cause.** Data after the trailer was sought only within a block, and a block ended just after the
trailer.

**Fix.** The trailer is never cut off as a row. It stays pending until the data ends, and anything
behind it gets `22P04`.

**Test.** `nothing_may_follow_the_trailer_of_binary_data`, in `tests/clients/with_messages.py`,
which also runs on PostgreSQL. The earlier test's streams fitted in one block.

**Cost.** None that is known.
