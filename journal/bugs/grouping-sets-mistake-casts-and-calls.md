# Grouping sets mistook our casts, and a function's spelling, for PostgreSQL's

**Found by** two independent reviews of [the fixes of keys](a-result-misses-its-key.md), by models.

**How it showed.** Under `ROLLUP (id, id::bigint)`, `sum(id) OVER ()` was half of PostgreSQL's.
`ROLLUP (f(b), public.f(b))` was two keys, which the last fix had caused, and `ROLLUP (b + 1,
same(b) + 1)` was one. `d + s` under `ROLLUP (s, s::int)` got `0A000`.

**Cause.** PostgreSQL tells keys apart by their analysed trees, with its own implicit casts and
before it inlines a function. We compared our bound trees, with a label for the top of each as it
was spelled, and a list of the places where our casts differ from PostgreSQL's.

**Fix.** A cast of ours never matches a key. If a key is a cast, each form is resolved against
PostgreSQL's signatures, and bound again with the casts that it would get there, from the operands
that are already bound. An inlined body is treated alike. A key keeps the labels of the calls within
it, and a function in SQL is labelled with its oid.

Lengthening the list of exceptions was rejected. It had been done twice, and each review found more.

**Test.** `tests/sql/written_keys.slt`. It had no window over a cast key and no qualified call. A
model also generated 905 statements from about 110 forms, 16 casts and 20 pairs of keys. Before the
fix 558 differed from PostgreSQL, 514 of them by `0A000`. Now 25 do, 22 of them by `0A000`. Of the
other three, one has an unordered list, one an order that PostgreSQL refuses, and one names by their
positions two results that differ only as `BETWEEN` does from its two comparisons.

**Cost.** Such a form is computed as PostgreSQL computes it, as in plain `numeric`, which is slower.
It runs once for each group.

**A flaw in the fix,** found by an independent review, by a model: `upper(c::varchar)` took the key
`c::text`, since the label of the inner cast was dropped. It is now kept. And `c::varchar` and
`c::text` had always been one key if no other shared their column. A percentile's fraction was not
labelled, being within an aggregate, so `percentile_cont(id / 10.0)` had gone from `0A000` to the
wrong key. It now is.

**Folded casts.** Keeping the inner label is wrong where PostgreSQL folds two casts that change no
bytes, as the next review found: `upper(v::varchar)` of a `varchar(10)` is its key `v::text`. Such a
use now gets `0A000`, if two keys are that value. Imitating the fold was rejected: where the folded
form is no key, PostgreSQL 15 shows a row's own value in a total. Of 10,290 generated queries with
two text casts of one column as keys, 804 differed. All those whose keys and results have single
casts between `text` and `varchar`, without a length, now have the same rows or are refused. That is
276 of the 804, and 398 that had agreed are refused with them.

**`BETWEEN`** had one label where its two comparisons have three, and could not cast for only one of
them. Where keys are labelled it is now bound as those comparisons, as in PostgreSQL, unless its
value has a subquery or another `BETWEEN`. Of 1,680 generated queries, 148 differed before and none
does now. The earlier tests never had both spellings beside a third key.

**Two keys of one text.** A key that is a cast of a cast, a cast to `bpchar`, or that lengthens a
`varchar`, could still be mistaken for another key of the same value. Such a pair now gets `0A000`,
unless every set has both or neither. Comparing bound values would not do, since a cast to a longer
`varchar` is bound to a call, and two chains of casts can be bound to one key. So the casts are read
from the syntax. A first draft forgot a value's length at a cast to `text`, and so missed
`v::text::varchar(20)` beside `v::varchar(20)`.

Of 1,404 generated queries, with 13 casts of three types in pairs, 74 had wrong rows and none has
now. 436 that had been right are refused with them. In 84 that are answered, PostgreSQL 15 shows one
row's value in the grand total, and we show null.

No imitation could be deleted. The label of an inner cast and the refusal of folded uses both serve
pairs that are still answered, such as `c::varchar` and `c::text`. A stored view with a refused pair
keeps its columns and is dumped, and an upgrade or a restore names it.

**A difference that stays.** PostgreSQL 15 moves a `NOT` inwards and flattens an `AND` before it
matches keys, so it misses a condition that is a key, where we and PostgreSQL 18 find it.
