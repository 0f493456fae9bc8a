# How does a second site follow the first?

**The problem.** Losing the site meant restoring everything from nothing.

**Options.** They were reasoned about, and only the last was built.

1. **A third copy of each slice, far away.** It needs the same layout at both sites, puts a slow
   link into the commit path or lets slices drift apart, and copies every mistake in a segment.
2. **Shipping the workers' logs.** The same layout is needed again, and so is the same release.
3. **Applying each incremental backup in one transaction.** The sites share only a path, and may
   differ in size and in release. The first site needs no new code at all.

**Decision.** The third.

- **The follower's place is in its catalog,** and changes in the transaction that applies the
  backup. So any gateway can carry on after any fault, and no backup is applied twice.
- **A table that cannot be given its changes is staged whole,** as a restore does, and takes the old
  one's place in that same transaction. That one path covers rewrites, short history, salvages and
  changes that pass the undo budget.
- **A damaged backup stops it.** Skipping one would show a state that the first system never had.

**Measured,** once, with a development build on a shared, busy machine, and files in memory. 16
workers followed 8 that ran the small day with 31,000 changes a second, which was all that they
could do of the 50,000 that were asked. With a backup every 10 s, the lag was 1 to 12 s. After the
feed had stopped, the last backup and `promote` took 0.7 s, and every table's hash was the same at
both sites.

**What is given up.** Commits since the last backup are lost. Nothing fences the first site.

**A review of `promote`** found no way to give up a whole backup without a warning. Two of its rules
had no test, and now have: a failed listing is tried twice more, and a backup that only the workers
cannot find fails the promotion. Two stalls are left, and both keep the last good state. A later
chain whose first manifest was damaged when the follower searched is not searched for again, until a
command or a restart. And a later backup with an unknown key hides a sound chain before it.
