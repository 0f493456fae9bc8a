# A reader whose gateway paused for 30 s got `72000`

**How it showed.** The error blamed the undo budget, which was all but empty.

**Cause.** The leader let go of a silent gateway's snapshots after 30 s, whatever they cost.

**Fix.** They are held until the gateway is known to be dead, or has been silent for an hour. The
workers still give up old snapshots when the budget is full.

That alone made one lost machine fail other clients. Dropped tables and old versions of the catalog
count against quotas and disks until the horizon passes them, so a user who kept making scratch
tables got `53400`. So after 30 s the snapshots go as soon as [others are short of
room](../../docs/design/council.md#gateways).

**Test.** `a_paused_gateway_is_given_up_and_cannot_commit_afterwards`, which used to demand the
release, and the four whose names begin with `a_silent_gateway_`.

**Cost.** If a gateway's machine vanishes, old versions and dropped tables are kept for up to an
hour, or until the gateway starts again. The hour starts anew with each leader.

**What is left.** A pause of more than an hour still gives `72000`, and so does one of 30 s in a
system that is short of room. Without some limit, a machine that is gone for good would keep every
dropped table for ever.
