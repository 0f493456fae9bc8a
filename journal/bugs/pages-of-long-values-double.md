# Reading rows of 8 MB got `53200`, or took a worker past its memory

**Found by** models that tested exports and the limits on memory.

**How it showed.** On workers of 128 MiB, 3 of 48 exports of sixteen such rows were refused. With 32
readers of rows of 4 MB, a worker of 64 MiB reached 110.

**Cause.** A page held whole batches, even in a frugal attempt, and a batch could have two such
rows. The few bytes that end a page then doubled its buffer. A scan also read each block before it
asked for any room, so all the readers took theirs at once.

**Fix.** A page gives back the room that it does not use, and a frugal attempt cuts its batches to
the size of a page. A query asks for room before it reads a block of a mebibyte or more.

**Test.** `a_frugal_page_has_one_long_value_and_takes_little_more_room`. The refusal depended on
which rows shared a block.

**Cost.** One more look at the budget for each such block. Not measured.

**What is left.** A block that has been read counts against the node, but against no statement.
Threads and the allocator's partly used pages are not counted at all.
