# A query of the catalog failed all but four of the fills that were under way

**Found by** runs of dbt [beside a feed](../sources.md).

**How it showed.** With more than five threads, models whose source was fed got `40001`, although
nobody had looked for them.

**Cause.** A listing must hold whichever of the fills commit, so it was run for each combination of
them, and revoked all after the fourth.

**Fix.** With more than four, it tests each alone and spares it on trial. A fill that is about to
commit has the listing run again, with those that have been backdated and with each combination of
the few that are committing too.

**Test.** `a_listing_spares_any_number_of_copies_unless_together_they_would_change_it`. The earlier
ones had two fills.

**Cost.** A round trip at the commit for each such listing, and the fill fails if that gateway has
died. Only a few of them commit at once. Gateways have one new request.

**Rejected.** Testing each fill alone and all together is not enough: `count(*) = 7` is changed only
by seven of ten.
