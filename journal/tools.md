# What the tools ask for, and functions written in SQL

**The problem.** Power BI's driver, ADBC and pgcli failed as they connected, and `pg_dump` failed in
both directions. Each stopped at its first missing catalog, so nobody knew how many more there were.

**How we found the rest.** We ran each tool against PostgreSQL with every statement logged, and
replayed the log here. Of `pg_dump`'s queries 47 failed. pgAdmin ships its queries as templates, so
we filled in those that list objects or show their properties: 116 ran on PostgreSQL. Recognising a
tool's query by its text was not considered, for [the usual reason](system-catalogs.md).

The failures had few causes.

- *Catalogs of things that we lack* had hand-written columns, and only those that some client had
  asked for. They are now generated from PostgreSQL's own, with every column.
- *A function in `pg_type` was a name.* It is now a `regproc`, and `pg_proc` lists it.
- *No catalog had `tableoid`,* which `pg_dump` selects from all of them.
- *Grants were not shown,* so a dump would have lost them without saying so.
- `pg_dump` dumps every schema that it does not know, and so tried to dump our system views. It
  leaves an extension's members alone, so that is what they are said to be.

## Functions

| option | why not |
| --- | --- |
| Run the body for each row | Workers would need the catalog and a planner, and no condition inside a function could skip data. |
| Bind the body when it is defined, as a view is | It was our first idea. But `pg_dump` makes functions before the tables that they read. |

So a call is replaced by the body when the calling statement is bound. A function is stored as a
relation named by its signature, which gives it ownership, dependencies, comments and backups at no
cost.

One hole was found before it was built. A view resolves names by its own bindings, with its owner's
privileges. Had a function in a view done the same, the function's owner could have replaced its
body to read whatever the view's owner can. The body therefore always uses the session's own names
and privileges.

## `EXCLUDE`

Splitting such a frame in two, and combining the halves, works only for `ROWS` and needs a rule for
each aggregate. We aggregate each row's frame afresh, as PostgreSQL does, so an unbounded frame with
`EXCLUDE` takes time in the square of its partition.

## Not done

Enums, domains, partitioned tables and generated columns are refused with `0A000`, so a dump that
has one does not restore.
