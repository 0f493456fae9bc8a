# One model of commit, failover and rejoin together

Each of the three protocols is easy to believe alone. The races are where they meet: a prepare that
one copy has, a promotion that arrives late, a restarted copy that asks the witness a moment too
soon. `crates/model` puts them in one `stateright` model, and checks the four promises in every
reachable state.

## What is in it

One slice with two copies and a witness, the council's epochs and its record of outcomes, and two
transactions: a writer, and either a reader or a rival in a write skew. Beside a reader, the writer
gets its timestamp and its decision in one step. Rivals take timestamps, validate their reads, and
are then decided. A copy may report its peer as failed at any time, and crash with any part of its
unsynced log. One disk may be old, empty, or an earlier diverged log.

A call is one step at its receiver, and the reply is used in a later step or never. That gives
delay, loss and repetition without a queue of messages. Only requests to the council are queued,
since they outlive their senders.

Availability is checked as an invariant. From every state, for each current copy, the checker runs
that copy, the witness and the council with the peer dead, and demands that an open transaction gets
resolved.

## Results

No promise is broken within these bounds. The first four are in the tests, and take 12 s side by
side, on four threads each. The others took 42 s (`cargo test -p understudy-model -- --ignored`).

| second transaction | changes of roles | crashes | witnesses lost | states |
| --- | --- | --- | --- | --- |
| reader | 3 | 1 | 0 | 1,177,855 |
| reader | 2 | 2 | 0 | 828,913 |
| reader | 2 | 1 | 1 | 920,488 |
| rival | 1 | 1 | 0 | 1,547,663 |
| reader | 3 | 2 | 0 | 6,013,847 |
| reader | 4 | 1 | 0 | 4,885,669 |
| reader | 3 | 1 | 1 | 5,866,587 |
| reader | 2 | 2 | 1 | 3,662,791 |
| rival | 2 | 1 | 0 | 8,966,399 |

Those figures are from before [takeovers](third-copy.md) were modelled. With them, the first four
bounds have 9,727,646, 3,663,575, 3,217,772 and 1,680,983 states. The wider ones have not been run
again.

`rules.rs` lists 28 rules. Without any one of them the checker finds a broken promise, in 5 to 14
steps, and the test prints them. For example, unless asking the witness also ends the epoch there:

1. The standby acknowledges an entry, and restarts on an empty disk.
2. It asks the witness, which has not heard of the entry yet, so the empty disk seems current.
3. The primary tells the witness, and the entry is committed.
4. The council makes the empty copy the only one.

## What it taught

- The *floor*, the log position that a copy must reach to become current, has two duties. It must
  cover every entry that is committed before the new roles take effect, or an old disk is believed.
  It must also be durable on every copy named, or a good disk is refused.
- The council first discarded the position that it had witnessed at each change of epoch, trusting
  the new floor. That is right only if no entry is committed while the change is on its way. It now
  keeps the position.
- The no-op entry with which a new primary begins is in the model, but no race within 3 changes of
  roles and 2 crashes needs it.
- When one of a transaction's slices decided it, the same bounds had about twice the states, since a
  decision had to survive failovers too. With the council deciding, the remaining race comes when
  the council forgets a finished commit: a deposed copy still has the transaction prepared, finds no
  commit on record, and must not take that for an abort.

## A second model, of isolation

The model above has one slice, and no locks or catalog, so it could not see that a transaction was
shown [half of another](one-snapshot.md), or that two commits [waited for each
other](committing-ddl.md). Adding those to it would multiply millions of states by millions.
`isolation/` instead takes each slice for the reliable log that the first model shows it to be. It
has two slices, a catalog entry, key locks and the deadlock detector. Its transactions are not
scripted: each may run any statements in any order, because both bugs needed a mixture that nobody
had thought to write down.

| statements in each transaction | states | in the tests |
| --- | --- | --- |
| 5, 5 | 541,710 | yes |
| 2, 2, 2 | 3,268,966 | yes; both together take 4 s |
| 3, 3, 3 | 43,961,677 | with `--ignored`: 65 s on four threads |

Every state keeps four guarantees: one snapshot, serializability, no reader waiting for DDL, and no
deadlock that the detector cannot see. Each of eight rules is shown to be needed. Two of them are
the old design. Without `MoveTheCatalogToo` a transaction sees half of another after 10 steps.
Without `InstallTheCatalogAtTheDecision` a reader waits after 5 steps, and two commits are stuck
after 15. It has no range locks and no early lock release, and a failover in the middle of its steps
is left to the simulator.

## What the first model leaves out

It leaves out locks, early lock release, the catalog, the horizon, files and compaction, the
missed-change record's budget, the council as a witness, and Raft itself. Of timestamps it keeps
only their order. It is a model of the design, written by hand: that the code does the same is for
the simulator to show.
