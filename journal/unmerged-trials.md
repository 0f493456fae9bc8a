# Work that is kept as patches

None of this is in the product. Each patch is against `efdfa3b9`, and none has had the whole suite,
an independent review or the recorded check. The figures and documents inside them are drafts. They
overlap in the catalog and the documents, so apply one at a time, with `git apply --3way`.

| patch | what it holds |
| --- | --- |
| [late heartbeats](trials/late-heartbeats.patch) | Part of a cure for eviction on a slow network, described below. |

## Eviction on a slow network

The Raft library sends a member one heartbeat at a time. It counts the leader's lease of 550 ms from
when the last answered one was sent, so with a longer round trip the leader refuses every proposal.
The patch lets an answer that took some time stand for as long again, so that heartbeats overlap.

With it, `a_slow_network_is_not_taken_for_the_lack_of_a_third_worker` passes under its original
limit of 600 s. But `a_write_on_a_slow_network_succeeds_with_one_worker_down` still fails, at seed
5. That run had 13 terms in two minutes, where earlier ones had 22 to 32. Its leader also accepted
suspicions of healthy workers, whose answers took longer than a ping's 750 ms.

## What an earlier prototype showed

Its code was not kept, so these figures cannot be repeated. They are leads.

- **3,200 workers on 400 machines of two cores** failed twice, at a third of the load from a cold
  start. In the second run the dashboards' p50 was 114 ms and their p99 over 10 s. There were 905
  failed requests, and 205 refusals with `58000` although the workers lived.
- **The late and wide days.** Every dashboard that scanned had a median of 3 to 4 s, while those by
  key took 5 ms. That suggests a shared queue. It was not profiled.
- **Summaries.** Groups kept with each segment gained 0.9 to 23 times, and cost the feed 1.07 times.
- **Analysts' queries.** With our own joins, groupings, sorts and windows, the geometric mean
  against the faster peer was 1.66, and the worst 16.
- **`COPY` of one large file** slowed as the table grew, in `TabletIndex::locate`. By the code, a
  merge takes segments of one size without checking that they are neighbours, so their ranges come
  to overlap. Deleting the oldest month then took 236 times as long as in DuckDB.
