# What does a function cost for each row?

Division, `avg` and plain `numeric` built a big integer on the heap for each row. `to_char` took its
template apart for each row, and each text result was a new string.

- A `Numeric` now stays in 128 bits, and an operation that does not fit is done again with big
  integers. The stored bytes are the same.
- A costly function with one varying argument runs once for each distinct value of a batch. The
  search is given up if the first 512 rows have few repeats.
- Text functions write into one string that all the rows share.

Milliseconds for 2 million rows on two cores of a busy machine, the best of up to three runs. The
changes were measured in one build, so each row names those that it reaches.

| expression | change | before | after | DuckDB 2.0 |
| --- | --- | --- | --- | --- |
| `sum(price / qty)` | 128 bits | 1,362 | 185 | 13 |
| `sum` of plain `numeric` | 128 bits | 239 | 35 | 3 |
| `sum` of its product | 128 bits | 755 | 117 | 13 |
| a float to `numeric(12,2)` | 128 bits | 1,488 | 205 | 13 |
| `to_char` of unique timestamps | one template, shared string | 2,467 | 255 | 131 |
| `to_char` of 730 dates | those, and distinct values | 1,007 | 64 | 82 |
| `upper` | shared string, ASCII | 322 | 79 | 65 |
| `replace` | shared string, quicker search | 465 | 125 | 108 |

Exact arithmetic still takes 9 to 15 times as long as DuckDB's, which divides floats and has fixed
scales. The likely cause, not yet profiled, is that each step encodes and decodes the stored bytes.

An independent review compared about 70 queries with PostgreSQL as text, over 3,200 numerics at the
edges of 64 and 128 bits and 3,000 texts with repeats and letters outside ASCII. No answer differed,
and numerics that `c70c74a5` had stored equalled those computed anew. It found that [work on long
numerics could not be stopped](bugs/long-numerics-cannot-be-stopped.md).
