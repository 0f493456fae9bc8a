# A reader whose gateway paused for 30 s got `72000`

**How it showed.** The error blamed the undo budget, which was all but empty.

**Cause.** The leader let go of a silent gateway's snapshots after 30 s, whatever they cost.

**Fix.** They are held until the gateway is known to be dead, or has been silent for an hour. The
workers still give up old snapshots when the budget is full.

**Test.** `a_paused_gateway_is_given_up_and_cannot_commit_afterwards`, which used to demand the
release.

**Cost.** If a gateway's machine vanishes, old versions may fill the undo budget, and dropped tables
keep their files, for an hour or until the gateway starts again. The hour starts anew with each
leader.

**What is left.** A pause of more than an hour still gives `72000`. Without some limit, a machine
that is gone for good would keep every dropped table for ever.
