# Work that is kept as patches

None of this is in the product. No patch is ready to be merged. The documents inside them are
drafts. Apply one at a time, with `git apply --3way`.

| patch | what it holds |
| --- | --- |
| [late heartbeats](trials/late-heartbeats.patch) | Part of a cure for eviction on a slow network, described below. [Allowances](slow-networks.md) have superseded it, and it no longer applies. |
| [shared dictionaries](trials/shared-dictionaries.patch) | One dictionary for a segment's blocks, which is a new stored encoding, and a load's keys hashed once for all Bloom filters. Its own tests pass, but its gain is not known. It conflicts in `reading/steps.rs`. |
| [paced connections](trials/paced-connections.patch), [grouping at the gateway](trials/grouping-at-the-gateway.patch) | Two changes for many workers, which [a review rejected](wide-day.md#a-review). |
| [planted bugs of rollups](trials/planted-rollup-bugs.patch) | Nine bugs, each turned on by the variable `PLANT`, that [the fuzzer must find](rollups.md#does-the-fuzzer-find-bugs-in-them). |
| [planted bugs of bands](trials/planted-band-bugs.patch) | Three more, of which [the fuzzer finds two](bands.md#does-the-fuzzer-find-bugs-in-them). |
| [sorted bands](trials/sorted-bands.patch) | A period is a slice of a band's groups. It [showed no gain](bands.md#where-a-reports-time-goes-now). |
| [join filters](trials/join-filters.patch) | Precomputed parts of join filters, more outer joins on workers, and better estimates. Two of its tests fail, and it has not been fuzzed. |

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
