# What nobody waits for rides along

**Problem.** Among 3,200 workers no two commits of a batch share a slice. So each visit to a slice
was followed by four more messages and two more syncs, to settle it, and then by its horizon and an
announcement. A gateway writes to one process about seven times a second, so each of those messages
was a packet of its own, which costs about 0.1 ms on the real machines.

## Options

| way | verdict |
| --- | --- |
| Longer batches at the gateway, with one message for each process | With 40 gateways, 250 ms saves only a third of the calls. It does nothing for the copies' messages or syncs, and each batch waits for the slowest machine. |
| The council tells the processes | The leader would make 2,000 more calls a second, and it was the busiest thread of the system. |
| Outcomes wait for their slice's next write | A tenth of the slices would wait over a second, and nearly every basket has one of those. |
| The copies learn outcomes in memory, and log them later | The list could then drop a commit that a restarted copy has lost. It needs a new proof. |
| **Every step waits for a packet or a sync that is needed anyway** | Chosen. Only timing changes, so the model, in which any message may be late, already covers it. |

The longest wait is the system's *leisure*: 0.1 ms for each worker, up to 100 ms, and none below 100
workers. A settlement waits for the gateway's next frame to that process. Its entry waits for the
next frame between the two copies' processes, for a third as long, since those talk more. Each
worker leaves it for its next sync. Both answers wait likewise. Where there is much traffic these
waits end at once, so the list of unsettled commits cannot grow with the rate.

## What it gains

These are from `sim/examples/commits.rs`, with 1,200 workers on machines of their own, 12 gateways,
round trips of 16 ms and about 260 baskets a second. Each worker is written a quarter as often as at
full size, so fewer syncs can be shared. The figures are for each basket, from one seed.

| | messages | of those, may ride | syncs | unsettled commits |
| --- | --- | --- | --- | --- |
| no leisure | 128 | 0 | 53 | 67 |
| 100 ms | 122 | 48 | 42 | 226 |
| the floor: the statements alone, with receipts | 74 | | 24 | |

The simulator has no packets, so it cannot say how many messages find one to ride with.

## What had to be got right

- **A waiter must not wait for the leisure.** If its settlement has already been handed to the
  connection, the gateway sends that worker an empty message, which takes it along. A lock whose
  entry has gone at leisure asks for a prompt sync.
- **Transactions stay open for longer, so more would be asked about as orphans.** The first version
  asked about none that was under 1.6 s old. Four tests of stalls then failed, by up to 0.4 s: a
  gateway's silence counts from the first question, and a waiter that comes after an election had
  relied on that head start. A long grace for standbys alone still failed one, in which the primary
  is lost with the gateway. So both copies now allow just one more sweep.
- **A paused gateway leaves more commits unsettled.** A waiter for one of them sat out the 2 s of
  silence. The slice now asks the council, which has the outcome.
- **A gateway that can call nobody** tested itself against the last workers that had asked it. There
  may now be none, so it draws two.
- **The first version synced the newest record at each tick,** which was often only just written. It
  now syncs the one that began the wait.

## The list that reads carry

In the third run on 200 machines the list took 10 kB in each of a wide query's 200 requests, and was
encoded for each. That was 8 of a gateway's 9 MB a second, and leisure makes the list longer.

| way | bytes for 500 commits | verdict |
| --- | --- | --- |
| As it was | 7,500 | |
| Steps from each of a gateway's commits to its next, encoded once | 3,000 | Built. Stages carry this. |
| **And only the commits with rows on the task's slices** | about 300, by arithmetic | Built. The council names a commit's slices if they are at most 24. |
| One bit for each commit, without its timestamp | 300 | Views order the commits that they learn of, and caches go by the latest. |

Naming the slices makes the leader's updates larger by three quarters. So the answer to a plain
commit, at whose timestamp nobody reads, no longer brings the list.

## Statements behind receipts

An `INSERT` deferred its sync, so that the `UPDATE` could share it. Among thousands of workers the
two have no worker in common, and the `UPDATE` only sent one more request to prepare the `INSERT`'s
slice. With [receipts](receipts.md) nobody waits for a sync anyway, so such a statement no longer
defers it. That saves four messages. Nor does the next statement wait for the primaries' answers to
the last, which are all collected at the commit. The planted bug `PrepareByEarlierAnswer` takes one
call's answer for another's. A scenario that cuts all power at the right moment catches it. Six
minutes of random seeds did not.
