# A fill got `40001` because another gateway was hard to reach

**How it showed.** In seed 10008100324 of `edc466de`, a `CREATE TABLE AS` on a healthy gateway got
`40001`, although nobody had looked for its name. Another gateway's machine was losing 43% of its
packets. A cut link between two gateways did the same every time.

**Cause.** A transaction that has read before it reserves its target [asks the other
gateways](../backdating.md) who has read that target. It asked only directly, and took 10 s without
an answer for a yes.

**Fix.** After a second it also asks through the council's members. It waits for up to a minute
while the other gateway keeps taking timestamps, which shows that it is alive. Meanwhile it checks
its reservation every second, so that whoever revokes it does not wait too.

**Test.** The tests in `crates/worker/tests/transactions/backdating.rs`.

**Cost.** Beside a gateway that can call out but that nobody can call, such a commit fails after a
minute and not after 10 s.

**What is inherent.** Only a gateway knows what was read through it. If it is dead or stays silent,
the fill cannot be shown to be serializable, and gets `40001`.
