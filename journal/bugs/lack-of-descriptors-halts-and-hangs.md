# A lack of file descriptors halted nodes, hung a shuffle and failed loads

**Found by.** An independent review of the core under faults, by a model.

| how it showed | cause | fix |
| --- | --- | --- |
| With two descriptors to spare, three of four workers halted within 15 s of loads. | Syncing a directory must open it, and that failure passed for a failed sync. | The node then syncs its whole file system, through the descriptor that holds its lock. |
| Three of five starved members halted, and the majority was gone. | Any failure to rewrite the log was final. | A member waits for a descriptor, as it would for a slow disk. |
| A shuffle spun until it was cancelled, in half of the attempts. | The starved worker kept a reading task. It could call no producer, and had the healthy ones replaced for ever. | A reader that loses a fourth run of one task reports itself as lost. |
| A node that was starved at its first use of a store could never use one. A second review found this. | Starting the store's runtime panicked, and poisoned its cell. | That fails with `53000`, and is tried again. |
| A load, an export or a backup got `58030` at once. | The error was final. | It is `53000`, as in PostgreSQL, and the task goes to another worker. |

Reading the first found one more. A new directory whose parent could not be opened was left
unsynced, and the next attempt took it for durable. The parent is now opened first.

**Rejected.** A sync could wait for a descriptor. But those who wait each hold a file open, so a few
of them could keep all that there are.

**Tests.** `a_sync_needs_no_descriptor_and_a_replacement_waits_for_one`, and the three that end in
`outlives_a_lack_of_descriptors`. That of the shuffle reaches the hang only in some runs. The
earlier tests starved a worker only under plain writes.

**Cost.** A starved node's sync waits for everything that its file system has yet to write.

**A member that waited said nothing.** It now warns in its log every 10 s, for as long as it can
open no file. `crates/host/tests/exhaustion.rs` counts those warnings.
