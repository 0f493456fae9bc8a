# One policy for retries, and one home for long jobs

## The problem

Four loops decided when to give up on a worker, and they had drifted apart.

| | requests | queries | loads and restores | backups | now |
| --- | --- | --- | --- | --- | --- |
| failures with no news in the map | 120 s | 120 s, or 20 runs | 8 rounds | 4 attempts and 10 s | 120 s, or 20 runs |
| a file that no repair mends | 8 s | 6 s | as requests | as any failure | 8 s |
| pause between attempts | a twentieth of the wait | 50 ms | none | 500 ms | a twentieth of the wait |
| a task's worker is lost after | | 2 s | 2 s of pings | 5 s of `Service::Admin` | 2 s of pings |

Restores waited for a worker as backups did. The timeouts were in five files, related
only by comments. Backups lived in the binary's crate, and rounds in the SQL layer.

## The choice

[`Retry`](../crates/host/src/retry.rs) has every rule for giving up. It is given the time and the
map, and does no I/O. [`timing.rs`](../crates/host/src/timing.rs) has the timeouts whose order
matters, and the build fails if that order is broken. The [`jobs`](../crates/jobs/src) crate has
rounds, the pieces of a load, the publishing of an export, backup and restore. Reasoned, not
measured: none of this is on the path of work that succeeds.

## What was removed

- `losses.rs`, and the counters and limits of all four loops.
- The second `REPAIR_TIMEOUT` and `MIN_OUTAGE_WAIT`, and `SILENCE`, which was `DOUBTFUL_AFTER`.
- `BackupError`, with its 13 variants, and `TaskFailure`. A task fails with a `SqlError`.
- One of two ways to wait for a worker's task, and the function pointer that carried it through
  every function of a backup. With it went the requests about files in `Service::Admin`.
- One of two signed locks, and one of two descriptions of a table in a backup.

The aim was about 300 fewer lines, and **it was missed**. The product's Rust grew by 52 lines, of
which 10 are code. The loops shared less than they seemed to, and the new modules' imports, essays
and assertions took what they saved. Outlasting a store's faults then added 92.

## What was not done, and why

- **One loop for all four.** The router keeps several attempts in flight and hedges, a query chooses
  copies, and a round must be undone. Only their decisions are alike, so only those were moved.
- **One rule for crashes.** Work that is tied to its rows can kill only their copies, and gets three
  crashes. A task that any worker can run could kill them all, so it is stopped sooner.
- **Decoding a load's rows in `jobs`.** That binds defaults and checks, and so needs the catalog and
  the compiler of expressions. It stays in `sql`, as does the query of an export.
- **Retrying a task when a store fails.** That would repeat a file of 60 GB for one bad second. The
  policy is applied [to each request](bugs/backup-gives-up-too-soon.md) instead.
- **Refusing a backup as soon as a slice is down,** as a query is. It still waits 10 s.

A new job, such as moving a worker, needs a `Service`, `Workers::ask` for its tasks, and a `Retry`.
