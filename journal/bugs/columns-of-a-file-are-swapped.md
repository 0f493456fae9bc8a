# A file's columns were swapped in silence

**How it showed.** A Parquet file with `On Hand, Item No` was loaded into `(item_no, on_hand)` by
position, and so was `ЦЕНА, КОД` into `(код, цена)`. A CSV file with the header `name,sku` went into
`(sku, name)`.

**Cause.** Parquet fell back to positions whenever no name matched, and folded the case only of
ASCII. A CSV header was not read.

**Fix.** Parquet uses positions only if the statement lists the columns. Case is folded in every
alphabet, and a name that matches two of a file's columns is refused. Without a list, a header that
has two columns' names in other columns' places is refused.

A header that comes below a title, and was loaded as a row of texts, is refused too, and so is one
with another delimiter.

**Test.** `parquet_columns_are_found_by_name_or_not_at_all` and
`a_header_guards_against_swapped_columns`. The fall-back was documented, and no test had a file in
another order with other names.

**Cost.** None.

**An independent review** found that one misplaced name was enough for a refusal. That stopped sound
files, such as a join's `name,title` for `(category, name)`. Such a header cannot be told from a
swap in which one column has another name, so both load by position, as in PostgreSQL. `HEADER
match` refuses them. It also found that listing only a partition's column, as in `COPY stock
(store)`, took the file's one column by position. Folders that give all the listed columns now come
first.
