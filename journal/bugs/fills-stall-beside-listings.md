# Beside queries of the catalog, the commits of many fills stalled

**Found by** an independent review of transactions under load, by a model.

**How it showed.** Of 24 sessions that each copied a table which never changed, beside three that
queried `pg_class`, one commit took 50 s. One waited 10 s for a paused gateway that had served such
a query.

**Cause.** Every fill tried to be backdated, and so had each listing that had [spared it on
trial](listing-spares-only-four-fills.md) run again, one after another. The longer that took, the
more listings it met. Only each single request had a deadline.

**Fix.** A fill whose trials take 250 ms checks its reads. If they hold, it gives up being backdated
and commits like other DDL. Otherwise it has 20 s for all its trials. On a development build and a
busy machine, the longest of 1,235 commits in 30 s took 0.4 s.

**Test.** `a_copy_of_an_unchanged_source_does_not_wait_for_a_listing_on_a_paused_gateway`. The
earlier ones had one listing for each round of fills.

**Cost.** A fill that gives up is failed by a write to its source in the moment before its commit.
That is why it tries the trials first. A review, by a model, found that it also gave up beside an
insert that was still open, and then waited for that. So its check now counts prepared writers, as
`a_copy_waits_for_a_slow_listing_rather_than_for_an_open_insert` shows.

**What is left.** Each listing is run for each fill, so many fills from a changing source can still
outrun the gateways beside constant listings. They then wait 10 to 20 s and get `40001`. On three
cores, 24 sessions beside three listings failed 10 of 103 commits, and 48 beside six failed 34 of
64. The case is `tests/open_bugs/test_fills_beside_listings.py`.

**What failed.** A listing gave two places in place of four to six, since each doubles the runs.
With a deadline of 10 s, 16 sessions then made 99 commits in 30 s and 27 failed. Eight made 47 in 20
s and 4 failed, against 70 and none before. That was no clear gain.
