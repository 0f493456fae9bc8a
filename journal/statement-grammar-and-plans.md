# Our own grammar for statements, and plans that check themselves

**Nothing may be silently ignored.** `sqlparser` reads the statements of many databases into one
tree; its `CREATE TABLE` has about sixty fields. Refusing each one that we do not honour would be a
list to keep complete for ever, and a new field in a new version would be ignored without a word. So
it reads only queries and expressions, and the statements around them have a small grammar of their
own whose types hold just what is honoured. What that grammar does not read is an error.

Two things were learned on the way. `sqlparser` takes the `ON` of `SELECT 1 ON CONFLICT` for an
alias, so a query that such a clause follows is read from its own text. And defaults, checks and
views are stored as they were written, not as printed from a tree, so that they never depend on
printing being faithful. ([Some literals are now replaced](stored-sql.md) before the text is
stored.)

There are two deliberate exceptions, both because `pgbench -i` sends them: `fillfactor` is accepted
with a notice that it has no effect, and `COPY .. FREEZE` is accepted since no row here ever needs
freezing.

**A plan is valid while the entries that it looked at are unchanged.** Keying the cache by the
catalog's version is simpler, but analysts make and drop scratch tables all day, and each would
discard every plan on every gateway. A plan instead lists the catalog entries that it read, absent
ones included, since a new table earlier in the search path changes what a name means. A transaction
has to note those same entries for its check at commit, so the one walk does both.

That made it affordable to keep temporary tables in the catalog too, where they are transactional
with no further code.

**A default that went wrong.** The default search path starts with `"$user"`, the default user is
`understudy`, and so is the schema of `understudy.locate`. The first `CREATE TABLE` ever run was
refused. `"$user"` now never names a built-in schema.
