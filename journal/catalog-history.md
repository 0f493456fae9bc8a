# Where does a restored time get its catalog?

**The problem.** `restore --at` gave a time's rows under the next backup's definitions. That [lost
dropped tables and columns, and mismatched sequences, grants and
constraints](bugs/restored-time-has-later-definitions.md). History could also [expire before the
next backup](bugs/history-expires-before-the-backup.md).

**Options.** They were reasoned about, and only the last was built.

1. **Mend each mismatch,** as `revert` did for a truncated table. Every kind of entry needs a rule,
   and no rule brings back what was dropped.
2. **Hold the horizon at the last backup,** as a snapshot does. The catalog and the dropped tables
   would stay with no new code. But every old version would stay among the current ones, and count
   against the users' quotas and the undo budget of open transactions.
3. **Keep the catalog's before-images in the history, and hold only the history horizon.**

**Decision.** The third. The council notes what each commit replaced. A backup stores those since
its parent, and a restore undoes them from the backup's image. That needs no knowledge of what an
entry means.

- **A change counts from its decision,** and not from the snapshot to which it was backdated, since
  `AS OF` hides its rows until then.
- **A dropped column** is still in the segments. A layer has every column that its table had in the
  times covered.
- **A dropped table** becomes a former table if a hold is earlier than the drop. It [gives way to
  all other history](bugs/dropped-tables-take-the-room.md). Its key is changed, since
  a restore can give the old one to
  another table. If it has not changed since the last backup, the next does not need its rows at
  all.
- **A sequence's position** at a time is recorded nowhere. So a before-image of a counter has how
  much was leased from it in the end, which is past every row of that time.
- **Temporary relations** are left out, or a tool that makes many would push out the rest.
- **The bounds** are 4 MiB, or 32 MiB of what a hold needs, because the council writes its whole
  state every thousand entries. Past them the oldest times are no longer covered.
- **A hold lapses** after the retention and a week, so that a series which was tried once does not
  keep deleted rows for ever. Weekly backups still fit.
- **It begins with a command of its own.** After an upgrade the members replay old entries from
  different snapshots, and would otherwise keep different histories.

**What is given up.** The bounds are shared, so one user's DDL can use them up for everybody. If a
dropped table's history is cut for want of room, the whole system cannot be restored to the times in
its life since the last backup, though other tables can. One that was also made since then [is left
out](bugs/scratch-table-blocks-a-restore.md).
